#pragma once

#include "common/clock.h"

namespace trafmat {

// Blocks SIGINT and SIGTERM. Call it before starting any thread.
void block_termination_signals();

// Returns whether one of them arrived within `timeout`, and consumes it.
[[nodiscard]] bool wait_for_termination_signal(Duration timeout);

}  // namespace trafmat
