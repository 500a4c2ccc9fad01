#include "query/labels/label_layout.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "common/address_filter.h"
#include "common/text.h"
#include "query/labels/label_file.h"

namespace trafmat {
namespace {

using Columns = std::vector<std::size_t>;

// What all rows have in one column. Each count is of rows.
struct ColumnProfile {
  ColumnName name;
  std::size_t text_count = 0;    // Not empty.
  std::size_t prefix_count = 0;  // With an address or a prefix of either family.
  std::size_t ipv4_count = 0;
  std::size_t slash_count = 0;
  std::size_t bare_count = 0;     // With an IPv4 address and no slash.
  std::size_t aligned_count = 0;  // Those of them that are multiples of 4, as networks are.
  std::size_t origin_count = 0;
  // With a length or netmask that leaves no host bit in the row's preceding IPv4 address.
  std::size_t length_count = 0;
  std::size_t text_bytes = 0;
  std::size_t max_text_bytes = 0;
  std::size_t range_prefix_count = 0;  // Bounds the prefixes of the ranges that end in it.
  std::uint32_t first_line = 0;

  [[nodiscard]] bool has_addresses() const { return 2 * prefix_count > text_count; }
};

std::optional<std::uint32_t> try_parse_address(const std::string& field, bool is_integer) {
  if (is_integer) {
    const Result<std::uint64_t> value = parse_integer("", field, 0, UINT32_MAX);
    return value ? std::optional<std::uint32_t>(*value) : std::nullopt;
  }
  const Result<std::uint32_t> address = parse_address("", field);
  return address ? std::optional(*address) : std::nullopt;
}

void profile_row(const Fields& fields, std::uint32_t line_number, bool is_iptoasn,
                 std::vector<ColumnProfile>& columns) {
  columns.resize(std::max(columns.size(), fields.size()));
  std::optional<std::uint32_t> address;  // The last one so far.
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const std::string& field = fields[index];
    ColumnProfile& column = columns[index];
    if (field.empty()) {
      continue;
    }
    column.first_line = column.text_count++ == 0 ? line_number : column.first_line;
    column.text_bytes += field.size();
    column.max_text_bytes = std::max(column.max_text_bytes, field.size());
    column.origin_count += field.find_first_not_of("0123456789._,") == std::string::npos ? 1 : 0;
    if (const std::optional<std::uint32_t> length =
            address ? parse_prefix_length(field) : std::nullopt) {
      const bool is_whole_range = *address == 0 && *length == 32;
      column.length_count += (*address & ~get_prefix_mask(*length)) == 0 && !is_whole_range ? 1 : 0;
    }
    const bool is_prefix = resembles_prefix(field);
    if (!is_prefix && !(is_iptoasn && index < 2)) {
      continue;
    }
    ++column.prefix_count;
    column.ipv4_count += absl::StrContains(field, ':') ? 0 : 1;
    if (absl::StrContains(field, '/')) {
      ++column.slash_count;
    } else if (const std::optional<std::uint32_t> value = try_parse_address(field, !is_prefix)) {
      // The blocks of a range first grow from its start, and then shrink toward its end.
      const std::uint64_t end = std::uint64_t{*value} + 1;
      const std::uint32_t first = address.value_or(0);
      const std::uint64_t mask = (std::uint64_t{1} << std::bit_width(first ^ *value)) - 1;
      column.range_prefix_count +=
          1 + std::popcount(-std::uint64_t{first} & mask) + std::popcount(end & mask);
      ++column.bare_count;
      column.aligned_count += *value % 4 == 0 ? 1 : 0;
      address = value;
    }
  }
}

class ColumnSelector {
 public:
  ColumnSelector(LabelLayout& layout, std::vector<ColumnProfile> columns)
      : layout_(layout), header_(layout.rows.header), columns_(std::move(columns)) {
    columns_.resize(std::max(columns_.size(), header_.size()));
    for (std::size_t index = 0; index < header_.size(); ++index) {
      columns_[index].name = parse_column_name(header_[index]);
    }
  }

  Status select_columns() {
    if (layout_.rows.is_iptoasn) {
      layout_.last_column = 1;
      layout_.label_column = 2;
      layout_.has_origin_labels = true;
    } else {
      TRAFMAT_TRY(select_prefix_columns());
      TRAFMAT_TRY(select_label_column());
      TRAFMAT_TRY(check_header());
    }
    const ColumnProfile& labels = columns_[layout_.label_column];
    layout_.prefix_count = layout_.last_column ? columns_[*layout_.last_column].range_prefix_count
                                               : columns_[layout_.prefix_column].ipv4_count;
    layout_.range_count = layout_.last_column ? columns_[*layout_.last_column].ipv4_count : 0;
    layout_.label_count = std::min(labels.text_count, kMaxLabelCount);
    layout_.label_bytes = std::min(
        labels.text_bytes, layout_.label_count * std::min(labels.max_text_bytes, kMaxLabelBytes));
    return {};
  }

 private:
  template <typename Predicate>
  [[nodiscard]] Columns list_columns(Predicate is_selected) const {
    Columns indexes;
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      if (is_selected(columns_[index]) && std::ranges::count(used_, index) == 0) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  [[nodiscard]] Columns list_named_addresses(ColumnRole role) const {
    return list_columns([&](const ColumnProfile& column) {
      return column.name.role == role && column.ipv4_count > 0;
    });
  }

  [[nodiscard]] Error make_ambiguity_error(const Columns& candidates, std::string_view role,
                                           std::string_view remedy) const {
    std::uint32_t line_number = 1;
    for (const std::size_t index : candidates) {
      line_number = std::max(line_number, columns_[index].first_line);
    }
    const auto numbers =
        candidates | std::views::transform([](std::size_t index) { return index + 1; });
    return make_error(ErrorCode::kInvalidArgument,
                      "line {}: the row has several columns that can be the {} ({}); {}",
                      line_number, role, fmt::join(Columns(numbers.begin(), numbers.end()), ", "),
                      remedy);
  }

  std::size_t use_column(std::size_t index) { return used_.emplace_back(index); }

  // Returns the columns that can have the prefixes, by the most specific evidence.
  [[nodiscard]] Columns list_prefix_candidates(const Columns& addresses) const {
    const auto has_slash = [&](std::size_t index) { return columns_[index].slash_count > 0; };
    Columns named = list_named_addresses(ColumnRole::kPrefix);
    const Columns hosts = list_named_addresses(ColumnRole::kAddress);
    if (std::ranges::any_of(named, has_slash)) {
      return named;
    }
    if (!std::ranges::any_of(addresses, has_slash) && !(named.empty() && hosts.empty())) {
      return named.empty() ? hosts : named;
    }
    // Without any address, the rows are then counted as IPv6, or refused.
    return !addresses.empty()
               ? addresses
               : Columns{static_cast<std::size_t>(
                     std::ranges::max_element(columns_, {}, &ColumnProfile::prefix_count) -
                     columns_.begin())};
  }

  Status select_prefix_columns() {
    const Columns addresses = list_columns([](const ColumnProfile& column) {
      return column.has_addresses() && column.ipv4_count > 0 &&
             column.name.role != ColumnRole::kLength &&
             2 * column.length_count <= column.ipv4_count;
    });
    const Columns candidates = list_prefix_candidates(addresses);
    const ColumnProfile& best = columns_[candidates[0]];
    const bool is_bare = std::ranges::all_of(
        candidates, [&](std::size_t index) { return columns_[index].slash_count == 0; });
    // A range beside a network with its length is a part of it, such as a pool.
    const bool is_network = candidates.size() == 1 && best.name.role != ColumnRole::kFirst &&
                            (!is_bare || !list_named_lengths().empty());
    Columns firsts = list_named_addresses(ColumnRole::kFirst);
    firsts = firsts.empty() && candidates.size() == 1 ? candidates : firsts;
    const Columns lasts = list_named_addresses(ColumnRole::kLast);
    if (!is_network && firsts.size() == 1 && lasts.size() == 1 && firsts != lasts) {
      return select_range(firsts[0], lasts[0]);
    }
    if (header_.empty() && is_bare && candidates.size() == 2 &&
        candidates[1] == candidates[0] + 1) {
      return select_range(candidates[0], candidates[1]);
    }
    if (candidates.size() > 1) {
      return make_ambiguity_error(candidates, "prefix",
                                  R"(name one "prefix" in the header, or two "first" and "last")");
    }
    layout_.prefix_column = use_column(candidates[0]);
    return select_length_column();
  }

  // "prefix" and "cidr" also name the length beside an address.
  [[nodiscard]] Columns list_named_lengths() const {
    return list_columns([](const ColumnProfile& column) {
      return column.name.role == ColumnRole::kLength ||
             (column.name.role == ColumnRole::kPrefix && column.length_count > 0);
    });
  }

  Status select_range(std::size_t first, std::size_t last) {
    layout_.prefix_column = use_column(first);
    layout_.last_column = use_column(last);
    return {};
  }

  Status select_length_column() {
    const ColumnProfile& prefixes = columns_[layout_.prefix_column];
    if (prefixes.bare_count == 0) {
      return {};
    }
    if (const Columns named = list_named_lengths(); !named.empty()) {
      layout_.length_column = use_column(named[0]);
      return {};
    }
    const Columns others = list_label_candidates();
    if (others.size() < 2) {
      return {};
    }
    Columns candidates = list_columns([&](const ColumnProfile& column) {
      return column.name.role != ColumnRole::kLabel &&
             2 * column.length_count > prefixes.bare_count;
    });
    // Only beside the address and the label is it the one reading. A header can name anything else.
    if (!candidates.empty() && others.size() == 2 && list_named_labels().empty()) {
      layout_.length_column = use_column(candidates[0]);
      return {};
    }
    // The addresses are hosts only if no column can be their size, their mask or their last
    // address.
    const bool resemble_networks = prefixes.name.role == ColumnRole::kPrefix ||
                                   prefixes.name.role == ColumnRole::kFirst ||
                                   2 * prefixes.aligned_count > prefixes.bare_count;
    if (candidates.empty() && 2 * prefixes.bare_count >= prefixes.ipv4_count) {
      candidates = list_columns([&](const ColumnProfile& column) {
        return column.name.role != ColumnRole::kLabel &&
               (2 * column.bare_count > column.text_count ||
                (resemble_networks && 2 * column.origin_count > column.text_count));
      });
    }
    if (candidates.empty()) {
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "line {}: the addresses have no length, which column {} can be; name it "
                      "\"length\" or \"last\" in the header, or write hosts with /32",
                      columns_[candidates[0]].first_line, candidates[0] + 1);
  }

  [[nodiscard]] Columns list_named_labels() const {
    Columns named = list_columns(
        [](const ColumnProfile& column) { return column.name.role == ColumnRole::kLabel; });
    const auto get_rank = [&](std::size_t index) { return columns_[index].name.label_rank; };
    const int rank = named.empty() ? 0 : get_rank(std::ranges::min(named, {}, get_rank));
    std::erase_if(named, [&](std::size_t index) { return get_rank(index) != rank; });
    return named;
  }

  // An untitled column under a header is an index or a note.
  [[nodiscard]] Columns list_label_candidates() const {
    Columns candidates = list_columns([](const ColumnProfile&) { return true; });
    std::erase_if(candidates, [&](std::size_t index) {
      return columns_[index].text_count == 0 || (!header_.empty() && header_[index].empty());
    });
    return candidates;
  }

  Status select_label_column() {
    Columns candidates = list_named_labels();
    candidates = candidates.empty() ? list_label_candidates() : candidates;
    // A range, its AS number and the AS's name.
    if (header_.empty() && layout_.last_column == 1 && candidates == Columns{2, 3} &&
        columns_[2].origin_count == columns_[2].text_count &&
        columns_[3].origin_count < columns_[3].text_count) {
      candidates.pop_back();
    }
    if (candidates.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "line {}: the prefix has no label",
                        columns_[layout_.prefix_column].first_line);
    }
    const char delimiter = layout_.rows.dialect.delimiter;
    if (candidates.size() > 1) {
      return make_ambiguity_error(
          candidates, "label",
          fmt::format("name one \"label\" in the header, or quote a label that contains '{}'",
                      delimiter));
    }
    layout_.label_column = candidates[0];
    const ColumnProfile& labels = columns_[candidates[0]];
    const bool is_pfx2as = layout_.length_column && (delimiter == '\t' || delimiter == ' ');
    layout_.has_origin_labels = is_pfx2as && labels.origin_count == labels.text_count &&
                                (header_.empty() || labels.name.is_origin);
    return {};
  }

  // A first row with an abbreviated or missing prefix is no header.
  [[nodiscard]] Status check_header() const {
    const std::string& title = header_.empty() ? "-" : header_[layout_.prefix_column];
    if (title.empty() ? columns_[layout_.label_column].name.role != ColumnRole::kLabel
                      : absl::ascii_isdigit(title.front())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {}: the row has no column that is an IPv4 address or CIDR prefix",
                        layout_.rows.reader.get_line_number() - 1);
    }
    return {};
  }

  LabelLayout& layout_;
  const Fields& header_;
  std::vector<ColumnProfile> columns_;
  Columns used_;
};

}  // namespace

std::optional<std::uint32_t> parse_prefix_length(std::string_view field) {
  if (field.size() > 5 && absl::ascii_isdigit(field.front())) {
    if (std::ranges::count(field, '.') != 3) {
      return std::nullopt;
    }
    const Result<std::uint32_t> mask = parse_address("", field);
    const bool is_netmask = mask && *mask == get_prefix_mask(std::popcount(*mask));
    return is_netmask ? std::optional<std::uint32_t>(std::popcount(*mask)) : std::nullopt;
  }
  field.remove_prefix(field.starts_with('/') ? 1 : 0);
  field.remove_suffix(field.ends_with(".0") ? 2 : 0);
  if (field.empty() || field.size() > 2 || !std::ranges::all_of(field, absl::ascii_isdigit)) {
    return std::nullopt;
  }
  const Result<std::uint64_t> length = parse_integer("", field, 0, 32);
  return length ? std::optional<std::uint32_t>(*length) : std::nullopt;
}

std::string LabelLayout::describe_columns() const {
  std::vector<std::string> parts;
  const auto add_column = [&](std::string_view role, std::optional<std::size_t> index) {
    if (index) {
      parts.push_back(fmt::format("{}={}", role, *index + 1));
    }
  };
  add_column(last_column ? "first" : "prefix", prefix_column);
  add_column("length", length_column);
  add_column("last", last_column);
  add_column("label", label_column);
  return fmt::format("{}", fmt::join(parts, " "));
}

Result<LabelLayout> find_label_layout(std::string_view text) {
  if (text.size() > kMaxLabelFileBytes) {
    return make_error(ErrorCode::kTooLarge, "the file exceeds {}",
                      format_byte_size(kMaxLabelFileBytes));
  }
  if (text.find('\0') != std::string_view::npos) {
    return Error{ErrorCode::kInvalidArgument,
                 "the file is not UTF-8 text; save a spreadsheet as \"CSV UTF-8\", and convert MRT "
                 "with `bgpdump -m`, as the manual's page on labels shows"};
  }
  LabelLayout layout;
  TRAFMAT_ASSIGN(layout.rows, find_label_rows(text));
  std::vector<ColumnProfile> columns(1);
  TRAFMAT_TRY(layout.rows.visit_rows([&](Fields& fields, std::uint32_t line_number) {
    profile_row(fields, line_number, layout.rows.is_iptoasn, columns);
    return Status{};
  }));
  TRAFMAT_TRY(ColumnSelector(layout, std::move(columns)).select_columns());
  return layout;
}

}  // namespace trafmat
