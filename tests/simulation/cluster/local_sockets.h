#pragma once

#include "simulation/cluster/scheduler.h"

// On scheduled threads, every TCP socket is a Unix socket whose name is private to this program.
// Unlike TCP, those deliver within the sending call, and have no timers.
namespace trafmat::simulation {

// Stops the threads of `process` and closes its sockets, as SIGKILL does.
void crash_process(Process& process);

// Holds back all that `source` sends to `target` for `duration`, and then delivers it, as TCP does
// after a partition. Blocks until then.
void block_link(const Process& source, const Process& target, Duration duration);

}  // namespace trafmat::simulation
