#pragma once

#include <ctime>

namespace trafmat {

// `clock` is CLOCK_PROCESS_CPUTIME_ID or CLOCK_THREAD_CPUTIME_ID.
[[nodiscard]] double read_cpu_seconds(clockid_t clock = CLOCK_PROCESS_CPUTIME_ID);

// Returns the busy time of all processors, including kernel threads and interrupts.
[[nodiscard]] double read_machine_cpu_seconds();

}  // namespace trafmat
