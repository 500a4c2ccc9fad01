#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "query/labels/delimited_text.h"

// Separates the rows of a label file from its titles, its header and its comments.
namespace trafmat {

using Fields = std::vector<std::string>;

// What the name of a column says about it.
enum class ColumnRole : std::uint8_t { kNone, kPrefix, kAddress, kLength, kFirst, kLast, kLabel };

struct ColumnName {
  ColumnRole role = ColumnRole::kNone;
  int label_rank = 0;  // Of several label columns, the lowest is used.
  bool is_origin = false;
};

// Ignores case, spaces and punctuation.
[[nodiscard]] ColumnName parse_column_name(std::string_view title);

[[nodiscard]] bool is_ipv6(const std::string& field);
// Also true for a mistyped prefix.
[[nodiscard]] bool resembles_prefix(const std::string& field);

// Where the rows are, and how they are split.
struct LabelRows {
  DelimitedTextReader reader{""};  // At the first line after the header.
  TextDialect dialect;
  bool has_semicolon_comments = true;
  bool is_iptoasn = false;
  Fields header;  // Empty if there is none.

  // Calls `visit` for each row that is not empty, and `visit_comment` for each comment. An error
  // gets the line's number.
  using Visitor = std::function<Status(Fields& fields, std::uint32_t line_number)>;
  [[nodiscard]] Status visit_rows(const Visitor& visit, const Visitor& visit_comment = {}) const;
};

// The result refers to `text`.
Result<LabelRows> find_label_rows(std::string_view text);

}  // namespace trafmat
