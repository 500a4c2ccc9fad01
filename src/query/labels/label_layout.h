#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "query/labels/label_rows.h"

// Decides which columns of a label file have the prefixes and the labels. The names in a header
// decide. What they leave open must have one reading over all rows, whatever their order.
namespace trafmat {

struct LabelLayout {
  LabelRows rows;
  std::size_t prefix_column = 0;
  std::optional<std::size_t> length_column;  // For the addresses that have no "/LENGTH".
  std::optional<std::size_t> last_column;    // The last address of a range.
  std::size_t label_column = 0;
  bool has_origin_labels = false;  // AS numbers, of which a row can list several.

  // Upper bounds, by which memory is reserved. Nested ranges can exceed prefix_count.
  std::size_t prefix_count = 0;
  std::size_t range_count = 0;
  std::size_t label_count = 0;
  std::size_t label_bytes = 0;

  // Such as "prefix=2 length=3 label=1", counted from 1.
  [[nodiscard]] std::string describe_columns() const;
};

// The result refers to `text`. An error names its line, but no address. Takes O(1) memory.
Result<LabelLayout> find_label_layout(std::string_view text);

// Accepts "24", "/24", "24.0" and "255.255.255.0".
[[nodiscard]] std::optional<std::uint32_t> parse_prefix_length(std::string_view field);

}  // namespace trafmat
