#pragma once

#include <string>
#include <string_view>

namespace trafmat {

// Replaces the value of the top-level `key`, or appends the key, and keeps all other bytes of
// `document`. `document` must be valid TOML without tables, and `value` must be in TOML syntax.
void set_toml_value(std::string_view key, std::string_view value, std::string& document);

}  // namespace trafmat
