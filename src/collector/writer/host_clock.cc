#include "collector/writer/host_clock.h"

#include <sys/utsname.h>
#include <xxhash.h>

#include <fstream>
#include <string>

namespace trafmat {

std::uint64_t get_host_clock_id() {
  std::string text;
  utsname host{};
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> text) || uname(&host) != 0) {
    return 0;
  }
  text += host.nodename;
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace trafmat
