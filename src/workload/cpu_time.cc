#include "workload/cpu_time.h"

#include <unistd.h>

#include <fstream>
#include <string>

namespace trafmat {

double read_cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
}

double read_machine_cpu_seconds() {
  std::ifstream file("/proc/stat");
  std::string label;
  struct {
    double user, nice, system, idle, iowait, irq, softirq;
  } ticks{};
  file >> label >> ticks.user >> ticks.nice >> ticks.system >> ticks.idle >> ticks.iowait >>
      ticks.irq >> ticks.softirq;
  return (ticks.user + ticks.nice + ticks.system + ticks.irq + ticks.softirq) /
         static_cast<double>(sysconf(_SC_CLK_TCK));
}

}  // namespace trafmat
