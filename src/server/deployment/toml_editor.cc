#include "server/deployment/toml_editor.h"

#include <fmt/format.h>
#include <toml++/toml.h>

namespace trafmat {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

bool is_utf8_continuation(char byte) { return (byte & 0xC0) == 0x80; }

// Lines and columns start at 1. Columns count code points, and exclude a byte order mark.
std::size_t find_byte_offset(std::string_view document, toml::source_position position) {
  std::size_t offset = document.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  for (; position.line > 1; --position.line) {
    offset = document.find('\n', offset) + 1;
  }
  while (offset < document.size() &&
         (position.column > 1 || is_utf8_continuation(document[offset]))) {
    position.column -= is_utf8_continuation(document[offset++]) ? 0 : 1;
  }
  return offset;
}

}  // namespace

void set_toml_value(std::string_view key, std::string_view value, std::string& document) {
  if (!document.empty() && !document.ends_with('\n')) {
    document += '\n';
  }
  const toml::table table = toml::parse(document);
  if (const toml::node* node = table.get(key)) {
    const std::size_t begin = find_byte_offset(document, node->source().begin);
    document.replace(begin, find_byte_offset(document, node->source().end) - begin, value);
  } else {
    document += fmt::format("{} = {}\n", key, value);
  }
}

}  // namespace trafmat
