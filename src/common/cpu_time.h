#pragma once

#include <ctime>

namespace trafmat {

// `clock` is CLOCK_PROCESS_CPUTIME_ID or CLOCK_THREAD_CPUTIME_ID.
[[nodiscard]] double read_cpu_seconds(clockid_t clock = CLOCK_PROCESS_CPUTIME_ID);

// Sums over all processors since boot.
struct MachineCpuTime {
  double busy_seconds = 0;  // Includes kernel threads and interrupts.
  double stolen_seconds = 0;
  double idle_seconds = 0;

  // Returns the share of the time since `earlier` that was not idle.
  [[nodiscard]] double compute_utilization(const MachineCpuTime& earlier) const;
};

[[nodiscard]] MachineCpuTime read_machine_cpu_time();

}  // namespace trafmat
