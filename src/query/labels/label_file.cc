#include "query/labels/label_file.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <numeric>
#include <optional>
#include <ranges>

#include "common/prefix_text.h"
#include "common/text.h"
#include "query/labels/label_layout.h"

namespace trafmat {
namespace {

// Also true for the C1 controls, the line separators and the bidirectional overrides and isolates.
bool has_control_character(std::string_view text) {
  for (std::size_t index = 0; index < text.size(); ++index) {
    const std::string_view two = text.substr(index, 2);
    const std::string_view three = text.substr(index, 3);
    if (absl::ascii_iscntrl(text[index]) || ("\xC2\x80" <= two && two <= "\xC2\x9F") ||
        ("\xE2\x80\xA7" < three && three < "\xE2\x80\xAF") ||
        ("\xE2\x81\xA5" < three && three < "\xE2\x81\xAA")) {
      return true;
    }
  }
  return false;
}

struct LabeledRange {
  std::uint32_t first = 0;
  std::uint32_t last = 0;
  std::uint32_t label = 0;
  std::uint32_t line_number = 0;
};

class LabelFileBuilder {
 public:
  explicit LabelFileBuilder(const LabelLayout& layout) : layout_(layout) {
    file_.columns = layout.describe_columns();
    file_.prefixes.reserve(std::min(layout.prefix_count, kMaxLabeledPrefixCount));
    indexes_.emplace(labels_.emplace_back(kUnmatchedLabel), 0);
  }

  Status add_row(Fields& fields, std::uint32_t line_number) {
    fields.resize(std::max({fields.size() - 1, layout_.prefix_column, layout_.label_column,
                            layout_.length_column.value_or(0), layout_.last_column.value_or(0)}) +
                  1);
    const std::string& address = fields[layout_.prefix_column];
    if (address.empty() ? std::ranges::any_of(fields, is_ipv6) : is_ipv6(address)) {
      ++file_.ipv6_row_count;
      return {};
    }
    if (!layout_.last_column) {
      TRAFMAT_ASSIGN(const AddressPrefix prefix, parse_row_prefix(fields));
      // Labels are stored as they are, so the end of a range must not become one.
      if (prefix.length == 32 && resembles_prefix(fields[layout_.label_column])) {
        return Error{ErrorCode::kInvalidArgument,
                     "the label is an address; for ranges, give every row a first address, a last "
                     "address and a label"};
      }
      TRAFMAT_ASSIGN(const std::uint32_t label, add_label(fields[layout_.label_column]));
      return add_prefix({{prefix.get_first_address(), prefix.length}, label, line_number});
    }
    const std::string& last = fields[*layout_.last_column];
    LabeledRange range{.line_number = line_number};
    TRAFMAT_ASSIGN(range.first, parse_range_end("the first address", address));
    TRAFMAT_ASSIGN(range.last, parse_range_end("the last address", last));
    if (range.first > range.last) {
      return Error{ErrorCode::kInvalidArgument, "the last address precedes the first"};
    }
    if (const std::uint32_t length = parse_prefix_length(last).value_or(0);
        absl::StrContains(last, '.') && 8 <= length && length < 32) {
      return Error{ErrorCode::kInvalidArgument,
                   "the last address is a netmask, unlike in other rows"};
    }
    TRAFMAT_ASSIGN(range.label, add_label(fields[layout_.label_column]));
    ranges_.push_back(range);
    return check_prefix_count(ranges_.size());
  }

  Result<LabelFile> finish_file() {
    TRAFMAT_TRY(divide_ranges());
    indexes_ = {};
    std::vector<std::uint32_t> order(labels_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {},
                      [&](std::uint32_t index) -> const std::string& { return labels_[index]; });
    std::vector<std::uint32_t> sorted_indexes(order.size());
    file_.labels.reserve(order.size());
    for (const std::uint32_t index : order) {
      sorted_indexes[index] = file_.labels.size();
      file_.labels.push_back(std::move(labels_[index]));
    }
    for (LabeledPrefix& entry : file_.prefixes) {
      entry.label = sorted_indexes[entry.label];
    }
    std::ranges::sort(file_.prefixes, {}, [](const LabeledPrefix& entry) {
      return std::pair(entry.prefix, entry.line_number);
    });
    const auto conflict = std::ranges::adjacent_find(
        file_.prefixes, [](const LabeledPrefix& left, const LabeledPrefix& right) {
          return left.prefix == right.prefix && left.label != right.label;
        });
    if (conflict != file_.prefixes.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {}: the prefix has another label in line {}", conflict[1].line_number,
                        conflict->line_number);
    }
    const auto duplicates = std::ranges::unique(file_.prefixes, {}, &LabeledPrefix::prefix);
    file_.prefixes.erase(duplicates.begin(), duplicates.end());
    if (file_.prefixes.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "the file has no IPv4 prefix, and {} of IPv6",
                        file_.ipv6_row_count);
    }
    return std::move(file_);
  }

 private:
  static Status check_prefix_count(std::size_t count) {
    if (count > kMaxLabeledPrefixCount) {
      return make_error(ErrorCode::kTooLarge, "the file has over {} prefixes",
                        kMaxLabeledPrefixCount);
    }
    return {};
  }

  Status add_prefix(const LabeledPrefix& entry) {
    TRAFMAT_TRY(check_prefix_count(file_.prefixes.size() + 1));
    file_.prefixes.push_back(entry);
    return {};
  }

  Result<AddressPrefix> parse_row_prefix(const Fields& fields) const {
    const std::string& text = fields[layout_.prefix_column];
    TRAFMAT_ASSIGN(AddressPrefix prefix, parse_prefix("the prefix column", text));
    if (layout_.length_column && !absl::StrContains(text, '/')) {
      const std::optional<std::uint32_t> length =
          parse_prefix_length(fields[*layout_.length_column]);
      if (!length) {
        return make_error(ErrorCode::kInvalidArgument,
                          "column {} is neither a prefix length nor a netmask",
                          *layout_.length_column + 1);
      }
      prefix.length = *length;
    }
    return prefix;
  }

  Result<std::uint32_t> parse_range_end(std::string_view name, const std::string& text) const {
    if (layout_.rows.is_iptoasn && !absl::StrContains(text, '.')) {
      if (const Result<std::uint64_t> value = parse_integer(name, text, 0, UINT32_MAX)) {
        return static_cast<std::uint32_t>(*value);
      }
    }
    return parse_address(name, text);
  }

  // Adds the prefixes that cover [first, end) exactly.
  Status add_prefixes(std::uint64_t first, std::uint64_t end, const LabeledRange& range) {
    while (first < end) {
      const int host_bits = std::min<int>(std::countr_zero(first), std::bit_width(end - first) - 1);
      TRAFMAT_TRY(add_prefix(
          {{static_cast<std::uint32_t>(first), static_cast<std::uint32_t>(32 - host_bits)},
           range.label,
           range.line_number}));
      first += std::uint64_t{1} << host_bits;
    }
    return {};
  }

  // An address gets the label of its smallest range.
  Status divide_ranges() {
    std::ranges::sort(ranges_, {}, [](const LabeledRange& range) {
      return std::tuple(range.first, ~range.last, range.line_number);
    });
    std::vector<LabeledRange> open_ranges;  // They contain `position`, smallest last.
    std::uint64_t position = 0;
    const auto advance_to = [&](std::uint64_t end) -> Status {
      for (; !open_ranges.empty(); open_ranges.pop_back()) {
        const std::uint64_t range_end = std::uint64_t{open_ranges.back().last} + 1;
        TRAFMAT_TRY(add_prefixes(position, std::min(end, range_end), open_ranges.back()));
        position = std::max(position, range_end);
        if (range_end > end) {
          break;
        }
      }
      position = end;
      return {};
    };
    for (const LabeledRange& range : ranges_) {
      TRAFMAT_TRY(advance_to(range.first));
      for (const LabeledRange& outer : std::ranges::reverse_view(open_ranges)) {
        const bool is_nested =
            range.last < outer.last || (range.last == outer.last && range.first > outer.first);
        if (!is_nested && outer.label != range.label) {
          return make_error(ErrorCode::kInvalidArgument,
                            "line {}: the range overlaps that of another label in line {}",
                            range.line_number, outer.line_number);
        }
        if (range.last <= outer.last) {
          break;
        }
      }
      while (!open_ranges.empty() && open_ranges.back().last < range.last) {
        open_ranges.pop_back();
      }
      open_ranges.push_back(range);
    }
    ranges_ = {};
    return advance_to(std::uint64_t{1} << 32);
  }

  Result<std::uint32_t> add_label(std::string& label) {
    if (layout_.has_origin_labels) {
      label.resize(std::min(label.size(), label.find_first_of("_,")));
      label = label == "0" ? std::string(kUnmatchedLabel) : label;
    }
    if (const auto entry = indexes_.find(label); entry != indexes_.end()) {
      return entry->second;
    }
    if (label.empty() || label.size() > kMaxLabelBytes) {
      return make_error(ErrorCode::kInvalidArgument, "the label has {} bytes, expected 1 to {}",
                        label.size(), kMaxLabelBytes);
    }
    if (!google::protobuf::internal::IsStructurallyValidUTF8(label) ||
        has_control_character(label)) {
      return Error{ErrorCode::kInvalidArgument,
                   "the label is not one line of UTF-8 text; save the file as \"CSV UTF-8\""};
    }
    if (indexes_.size() == kMaxLabelCount) {
      return make_error(ErrorCode::kTooLarge, "the file has over {} labels", kMaxLabelCount - 1);
    }
    return indexes_.emplace(labels_.emplace_back(label), indexes_.size()).first->second;
  }

  const LabelLayout& layout_;
  LabelFile file_;
  std::vector<LabeledRange> ranges_;
  std::deque<std::string> labels_;
  absl::flat_hash_map<std::string_view, std::uint32_t> indexes_;  // In labels_.
};

}  // namespace

Result<LabelFile> parse_label_rows(const LabelLayout& layout) {
  const auto check_comment = [&](Fields& fields, std::uint32_t) -> Status {
    if (layout.prefix_column > 0 && layout.prefix_column < fields.size() &&
        resembles_prefix(fields[layout.prefix_column])) {
      return Error{ErrorCode::kInvalidArgument,
                   "the row can be a comment or have a label; delete it, or quote its label"};
    }
    return {};
  };
  LabelFileBuilder builder(layout);
  TRAFMAT_TRY(
      layout.rows.visit_rows(std::bind_front(&LabelFileBuilder::add_row, &builder), check_comment));
  return builder.finish_file();
}

Result<LabelFile> parse_label_file(std::string_view text) {
  TRAFMAT_ASSIGN(const LabelLayout layout, find_label_layout(text));
  return parse_label_rows(layout);
}

}  // namespace trafmat
