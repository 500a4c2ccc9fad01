#include "common/cpu_time.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace trafmat {

double read_cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
}

double MachineCpuTime::compute_utilization(const MachineCpuTime& earlier) const {
  const double used_seconds =
      busy_seconds - earlier.busy_seconds + stolen_seconds - earlier.stolen_seconds;
  return used_seconds <= 0
             ? 0
             : used_seconds / (used_seconds + std::max(0.0, idle_seconds - earlier.idle_seconds));
}

MachineCpuTime read_machine_cpu_time() {
  std::ifstream file("/proc/stat");
  std::string label;
  struct {
    double user, nice, system, idle, iowait, irq, softirq, steal;
  } ticks{};
  file >> label >> ticks.user >> ticks.nice >> ticks.system >> ticks.idle >> ticks.iowait >>
      ticks.irq >> ticks.softirq >> ticks.steal;
  const auto tick_rate = static_cast<double>(sysconf(_SC_CLK_TCK));
  return {(ticks.user + ticks.nice + ticks.system + ticks.irq + ticks.softirq) / tick_rate,
          ticks.steal / tick_rate, (ticks.idle + ticks.iowait) / tick_rate};
}

}  // namespace trafmat
