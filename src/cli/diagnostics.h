#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <string>
#include <utility>

namespace trafmat {

// Prints to standard error. Unlike fmt::print, it ignores a failed write, as to a full disk or a
// closed pipe, which must not end a command.
template <typename... Args>
void print_diagnostic(fmt::format_string<Args...> format, Args&&... args) {
  const std::string text = fmt::format(format, std::forward<Args>(args)...);
  std::fwrite(text.data(), 1, text.size(), stderr);
}

}  // namespace trafmat
