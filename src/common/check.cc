#include "common/check.h"

#include <cstdio>
#include <cstdlib>

namespace trafmat {

void abort_on_failed_check(std::string_view file, int line, std::string_view condition,
                           std::string_view detail) {
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, detail);
  std::abort();
}

}  // namespace trafmat
