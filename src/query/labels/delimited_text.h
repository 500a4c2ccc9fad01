#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace trafmat {

struct TextDialect {
  char delimiter = ',';  // A space stands for any run of spaces and tabs.
  bool has_quotes = true;
};

// Reads rows of delimited fields, with the quoting of RFC 4180 and any of the three line endings.
class DelimitedTextReader {
 public:
  static constexpr std::size_t kMaxFieldCount = 1024;
  static constexpr std::size_t kMaxRowBytes = std::size_t{1} << 20;

  explicit DelimitedTextReader(std::string_view text) : text_(text) {}

  [[nodiscard]] bool is_at_end() const { return text_.empty(); }
  // Of the next row, from 1.
  [[nodiscard]] std::uint32_t get_line_number() const { return line_number_; }
  [[nodiscard]] std::string_view peek_line() const;
  void skip_line();

  // Replaces `fields` with those of the next row, without surrounding whitespace and without the
  // empty fields at its end. Refuses a row that exceeds kMaxFieldCount or kMaxRowBytes without
  // them.
  Status read_row(TextDialect dialect, std::vector<std::string>& fields);

 private:
  Status read_quoted_field(std::string& field, std::size_t max_bytes);
  void skip_blanks(char delimiter);

  std::string_view text_;
  std::uint32_t line_number_ = 1;
};

}  // namespace trafmat
