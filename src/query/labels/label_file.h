#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/address_filter.h"
#include "common/result.h"

namespace trafmat {

inline constexpr std::size_t kMaxLabelFileBytes = std::size_t{128} << 20;
inline constexpr std::size_t kMaxLabeledPrefixCount = std::size_t{1} << 22;
inline constexpr std::size_t kMaxLabelCount = std::size_t{1} << 18;
inline constexpr std::size_t kMaxLabelBytes = 255;

// The label of the addresses that are in no prefix.
inline constexpr std::string_view kUnmatchedLabel = "unmatched";

struct LabelLayout;

struct LabeledPrefix {
  AddressPrefix prefix;  // Without host bits.
  std::uint32_t label = 0;
  std::uint32_t line_number = 0;
};

struct LabelFile {
  std::vector<std::string> labels;      // Sorted and distinct. Includes kUnmatchedLabel.
  std::vector<LabeledPrefix> prefixes;  // Real addresses; sorted and distinct.
  std::uint64_t ipv6_row_count = 0;     // Skipped.
  std::string columns;                  // See LabelLayout::describe_columns.
};

// Reads the formats of docs/analysts/labels.md. An error names its line, but no address.
Result<LabelFile> parse_label_file(std::string_view text);
// Its second step, after find_label_layout.
Result<LabelFile> parse_label_rows(const LabelLayout& layout);

}  // namespace trafmat
