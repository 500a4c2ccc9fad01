#pragma once

#include <climits>
#include <filesystem>
#include <string>
#include <string_view>

namespace trafmat {

// Appends `suffix` to `path`. If the file name would exceed NAME_MAX, it is first truncated at a
// UTF-8 character boundary.
inline std::string make_temporary_path(std::filesystem::path path, std::string_view suffix) {
  std::string name = path.filename().string();
  if (std::size_t max_size = NAME_MAX - suffix.size(); name.size() > max_size) {
    while (max_size > 0 && (static_cast<unsigned char>(name[max_size]) & 0xC0U) == 0x80U) {
      --max_size;
    }
    name.resize(max_size);
  }
  return path.replace_filename(name.append(suffix)).string();
}

}  // namespace trafmat
