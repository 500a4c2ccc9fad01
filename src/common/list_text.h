#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <string>
#include <string_view>
#include <vector>

namespace trafmat {

// Returns the comma-separated items of `text`, without the white space around each. Keeps empty
// items.
[[nodiscard]] inline std::vector<std::string> split_list(std::string_view text) {
  std::vector<std::string> items = absl::StrSplit(std::string(text), ',');
  for (std::string& item : items) {
    absl::StripAsciiWhitespace(&item);
  }
  return items;
}

}  // namespace trafmat
