#pragma once

#include <string_view>
#include <vector>

namespace trafmat {

struct ConsoleAsset {
  const char* url_path;
  const char* content_type;
  std::string_view content;
};

// Returns the text files that web/console_assets.cc embeds in the executable.
[[nodiscard]] std::vector<ConsoleAsset> list_console_assets();

}  // namespace trafmat
