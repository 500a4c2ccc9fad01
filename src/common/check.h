#pragma once

#include <fmt/core.h>

#include <string_view>

namespace trafmat {

[[noreturn]] void abort_on_failed_check(std::string_view file, int line, std::string_view condition,
                                        std::string_view detail = {});

}  // namespace trafmat

// Aborts, in release builds too, unless the invariant `condition` holds. Optional further
// arguments are a format string and its values.
#define TRAFMAT_CHECK(condition, ...)                         \
  (__builtin_expect(static_cast<bool>(condition), 1)          \
       ? static_cast<void>(0)                                 \
       : ::trafmat::abort_on_failed_check(__FILE__, __LINE__, \
                                          #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))
