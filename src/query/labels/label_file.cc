#include "query/labels/label_file.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <arpa/inet.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <optional>
#include <tuple>

#include "common/prefix_text.h"
#include "common/text.h"
#include "query/labels/delimited_text.h"

namespace trafmat {
namespace {

using Fields = std::vector<std::string>;

constexpr std::uint32_t kMaxHeaderRowCount = 20;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

bool is_ipv6(const std::string& field) {
  in6_addr address{};
  return field.find(':') != std::string::npos &&
         inet_pton(AF_INET6, field.substr(0, field.find('/')).c_str(), &address) == 1;
}

// Also true for a mistyped prefix, so that its row is refused instead of being taken for a header.
bool resembles_prefix(const std::string& field) {
  const bool is_numeric = field.find_first_not_of("0123456789./") == std::string::npos;
  const auto dot_count = std::ranges::count(field, '.');
  return is_ipv6(field) ||
         (is_numeric && (dot_count >= 3 || (dot_count > 0 && absl::StrContains(field, '/'))));
}

// Whether any run of digits and dots in `line` looks like an address, which no header has.
bool contains_address(std::string_view line) {
  std::size_t dot_count = 0;
  char previous = ' ';
  for (const char character : line) {
    if (character == '.' && absl::ascii_isdigit(previous)) {
      ++dot_count;
    } else if (character == '/' && dot_count > 0) {
      return true;
    } else if (!absl::ascii_isdigit(character)) {
      dot_count = 0;
    }
    if (dot_count == 3) {
      return true;
    }
    previous = character;
  }
  return false;
}

bool is_comment(std::string_view line) {
  const std::size_t begin = line.find_first_not_of(" \t");
  return begin != std::string_view::npos && absl::StrContains("#;!", line[begin]);
}

struct Layout {
  // What the column after prefix_column has.
  enum class Kind : std::uint8_t { kPrefix, kAddressAndLength, kFirstAndLastAddress };

  TextDialect dialect;
  Kind kind = Kind::kPrefix;
  std::size_t prefix_column = 0;
  std::size_t label_column = 0;
  std::size_t column_count = 0;
  bool is_routing_table = false;  // pfx2as or iptoasn, whose labels are origins.
};

std::optional<std::size_t> find_label_column(const Fields& header) {
  for (const char* name : {"label", "member", "customer", "name", "asn", "as"}) {
    const auto column = std::ranges::find_if(
        header, [&](const std::string& title) { return absl::EqualsIgnoreCase(title, name); });
    if (column != header.end()) {
      return column - header.begin();
    }
  }
  return std::nullopt;
}

// Returns nullopt unless the next row has a prefix when it is split at `delimiter`.
std::optional<Layout> find_layout(std::string_view line, std::string_view header_line,
                                  char delimiter) {
  Layout layout{{delimiter}};
  Fields fields;
  // The descriptions of iptoasn have unbalanced quotes.
  std::ignore = DelimitedTextReader(line).read_row({delimiter, false}, fields);
  const bool is_iptoasn = delimiter == '\t' && fields.size() >= 4 && resembles_prefix(fields[0]) &&
                          resembles_prefix(fields[1]) && parse_integer("", fields[2]).ok();
  layout.dialect.has_quotes = !is_iptoasn;
  std::ignore = DelimitedTextReader(line).read_row(layout.dialect, fields);
  const auto prefix = std::ranges::find_if(fields, resembles_prefix);
  if (prefix == fields.end() || fields.size() < 2) {
    return std::nullopt;
  }
  layout.prefix_column = prefix - fields.begin();
  std::size_t next_column = layout.prefix_column + 1;
  if (fields.size() >= 3 && next_column < fields.size() && !absl::StrContains(*prefix, '/')) {
    if (resembles_prefix(fields[next_column])) {
      layout.kind = Layout::Kind::kFirstAndLastAddress;
    } else if (parse_integer("", fields[next_column], 0, 128).ok()) {
      layout.kind = Layout::Kind::kAddressAndLength;
    }
    next_column += layout.kind == Layout::Kind::kPrefix ? 0 : 1;
  }
  layout.is_routing_table = is_iptoasn || (layout.kind == Layout::Kind::kAddressAndLength &&
                                           (delimiter == '\t' || delimiter == ' '));
  const auto has_text = [](const std::string& field) { return !field.empty(); };
  const auto first_text = std::ranges::find_if(fields, has_text);
  layout.label_column = first_text == prefix ? next_column : first_text - fields.begin();
  Fields header;
  std::ignore = DelimitedTextReader(header_line).read_row(layout.dialect, header);
  if (const std::optional<std::size_t> column = find_label_column(header);
      column && *column != layout.prefix_column) {
    layout.label_column = *column;
  } else if (std::ranges::count_if(fields, has_text) > 2 && layout.kind == Layout::Kind::kPrefix) {
    layout.label_column = SIZE_MAX;
  }
  layout.column_count = is_iptoasn ? SIZE_MAX : std::max(fields.size(), header.size());
  return layout;
}

// Leaves `reader` at the first row that has a prefix.
Result<Layout> skip_header(DelimitedTextReader& reader) {
  std::string_view header_line;
  for (std::uint32_t row_count = 0; !reader.is_at_end() && row_count <= kMaxHeaderRowCount;
       reader.skip_line()) {
    const std::string_view line = reader.peek_line();
    if (is_comment(line) || line.find_first_not_of(" \t,;\"") == std::string_view::npos) {
      continue;
    }
    for (const char delimiter : {'\t', ';', ',', '|', ' '}) {
      if (const std::optional<Layout> layout = find_layout(line, header_line, delimiter)) {
        if (layout->label_column == SIZE_MAX) {
          return make_error(ErrorCode::kInvalidArgument,
                            "line {}: the row has several columns beside the prefix; name one "
                            "\"label\" in the header, or quote a label that contains '{}'",
                            reader.get_line_number(), delimiter);
        }
        return *layout;
      }
    }
    if (resembles_prefix(std::string(line.substr(0, line.find_first_of(" \t,;|"))))) {
      return make_error(ErrorCode::kInvalidArgument, "line {}: the prefix has no label",
                        reader.get_line_number());
    }
    if (contains_address(line)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {}: the row has no column that is an IPv4 address or CIDR prefix",
                        reader.get_line_number());
    }
    header_line = line;
    ++row_count;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "no row up to line {} has a prefix and a label, such as 192.0.2.0/24,Example",
                    reader.get_line_number() - 1);
}

class LabelFileBuilder {
 public:
  explicit LabelFileBuilder(const Layout& layout) : layout_(layout) {}

  Status add_row(Fields& fields, std::uint32_t line_number) {
    if (fields.size() > layout_.column_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the row has {} columns instead of {}; quote a label that contains '{}'",
                        fields.size(), layout_.column_count, layout_.dialect.delimiter);
    }
    fields.resize(std::max({fields.size(), layout_.prefix_column + 2, layout_.label_column + 1}));
    if (is_ipv6(fields[layout_.prefix_column])) {
      ++file_.ipv6_row_count;
      return {};
    }
    TRAFMAT_ASSIGN(const auto range, parse_range(fields));
    // Labels are stored in clear text, so the end of a range must never become one.
    if (layout_.label_column == layout_.prefix_column + 1 &&
        !absl::StrContains(fields[layout_.prefix_column], '/') &&
        resembles_prefix(fields[layout_.label_column])) {
      return Error{ErrorCode::kInvalidArgument,
                   "the label is an address; for ranges, give every row a first address, a last "
                   "address and a label"};
    }
    TRAFMAT_ASSIGN(const std::uint32_t label, add_label(fields[layout_.label_column]));
    for (std::uint64_t first = range.first; first <= range.second;) {
      const int host_bits =
          std::min<int>(std::countr_zero(first), std::bit_width(range.second - first + 1) - 1);
      file_.prefixes.push_back(
          {{static_cast<std::uint32_t>(first), static_cast<std::uint32_t>(32 - host_bits)},
           label,
           line_number});
      first += std::uint64_t{1} << host_bits;
    }
    if (file_.prefixes.size() > kMaxLabeledPrefixCount) {
      return make_error(ErrorCode::kTooLarge, "the file has over {} prefixes",
                        kMaxLabeledPrefixCount);
    }
    return {};
  }

  Result<LabelFile> finish_file() {
    for (const auto& [label, index] : indexes_) {
      file_.labels.push_back(label);
    }
    std::ranges::sort(file_.labels);
    std::vector<std::uint32_t> sorted_indexes(indexes_.size());
    for (std::uint32_t index = 0; index < file_.labels.size(); ++index) {
      sorted_indexes[indexes_.at(file_.labels[index])] = index;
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
  // Returns the first and the last address.
  Result<std::pair<std::uint64_t, std::uint64_t>> parse_range(const Fields& fields) const {
    const std::string& first = fields[layout_.prefix_column];
    const std::string& second = fields[layout_.prefix_column + 1];
    if (layout_.kind == Layout::Kind::kFirstAndLastAddress) {
      TRAFMAT_ASSIGN(const std::uint64_t first_address, parse_address("the first address", first));
      TRAFMAT_ASSIGN(const std::uint64_t last_address, parse_address("the last address", second));
      if (first_address > last_address) {
        return Error{ErrorCode::kInvalidArgument, "the last address precedes the first"};
      }
      return std::pair(first_address, last_address);
    }
    TRAFMAT_ASSIGN(
        const AddressPrefix prefix,
        parse_prefix("the prefix column",
                     layout_.kind == Layout::Kind::kPrefix ? first : first + "/" + second));
    return std::pair<std::uint64_t, std::uint64_t>(prefix.get_first_address(),
                                                   prefix.get_last_address());
  }

  Result<std::uint32_t> add_label(std::string& label) {
    if (layout_.is_routing_table && label.find_first_not_of("0123456789_,") == std::string::npos) {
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
        std::ranges::any_of(label, absl::ascii_iscntrl)) {
      return Error{ErrorCode::kInvalidArgument,
                   "the label is not one line of UTF-8 text; save the file as \"CSV UTF-8\""};
    }
    if (indexes_.size() == kMaxLabelCount) {
      return make_error(ErrorCode::kTooLarge, "the file has over {} labels", kMaxLabelCount - 1);
    }
    return indexes_.emplace(label, indexes_.size()).first->second;
  }

  const Layout layout_;
  LabelFile file_;
  absl::flat_hash_map<std::string, std::uint32_t> indexes_{{std::string(kUnmatchedLabel), 0}};
};

Status read_row(DelimitedTextReader& reader, const Layout& layout, Fields& fields,
                LabelFileBuilder& builder) {
  const std::uint32_t line_number = reader.get_line_number();
  if (!is_comment(reader.peek_line())) {
    TRAFMAT_TRY(reader.read_row(layout.dialect, fields));
    return fields.empty() ? Status{} : builder.add_row(fields, line_number);
  }
  std::ignore = DelimitedTextReader(reader.peek_line()).read_row(layout.dialect, fields);
  reader.skip_line();
  if (layout.prefix_column > 0 && layout.prefix_column < fields.size() &&
      resembles_prefix(fields[layout.prefix_column])) {
    return Error{ErrorCode::kInvalidArgument,
                 "the row can be a comment or have a label; delete it, or quote its label"};
  }
  return {};
}

}  // namespace

Result<LabelFile> parse_label_file(std::string_view text) {
  if (text.size() > kMaxLabelFileBytes) {
    return make_error(ErrorCode::kTooLarge, "the file exceeds {}",
                      format_byte_size(kMaxLabelFileBytes));
  }
  if (text.find('\0') != std::string_view::npos) {
    return Error{ErrorCode::kInvalidArgument,
                 "the file is not UTF-8 text; save a spreadsheet as \"CSV UTF-8\", and convert MRT "
                 "with `bgpdump -m`, as the manual's page on labels shows"};
  }
  text.remove_prefix(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  DelimitedTextReader header_reader(text);
  TRAFMAT_ASSIGN(const Layout layout, skip_header(header_reader));
  LabelFileBuilder builder(layout);
  Fields fields;
  for (DelimitedTextReader reader(text); !reader.is_at_end();) {
    const std::uint32_t line_number = reader.get_line_number();
    if (line_number < header_reader.get_line_number() && !is_comment(reader.peek_line())) {
      reader.skip_line();
    } else if (const Status status = read_row(reader, layout, fields, builder); !status) {
      return make_error(status.error().code, "line {}: {}", line_number, status.error().message);
    }
  }
  return builder.finish_file();
}

}  // namespace trafmat
