#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <string>
#include <string_view>
#include <vector>

namespace trafmat {

// Returns the comma-separated items of `text`, without the white space around each. Keeps empty
// items, but the last item may be followed by a comma. A "+" next to a comma counts as a space,
// which is how forms encode one in a URL.
[[nodiscard]] inline std::vector<std::string> split_list(std::string_view text) {
  std::vector<std::string> items = absl::StrSplit(std::string(text), ',');
  for (std::string& item : items) {
    if (&item != &items.front()) {
      item.erase(0, item.find_first_not_of('+'));
    }
    if (&item != &items.back()) {
      item.erase(item.find_last_not_of('+') + 1);
    }
    absl::StripAsciiWhitespace(&item);
  }
  if (items.size() > 1 && items.back().empty()) {
    items.pop_back();
  }
  return items;
}

}  // namespace trafmat
