#include "query/labels/label_rows.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <optional>

#include "common/text.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxTitleCount = 20;
constexpr std::array kDelimiters = {'\t', ';', ',', '|', ' '};
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Returns the fields before any error.
Fields split_line(std::string_view line, TextDialect dialect) {
  Fields fields;
  std::ignore = DelimitedTextReader(line).read_row(dialect, fields);
  return fields;
}

char get_first_character(std::string_view line) {
  const std::size_t begin = line.find_first_not_of(" \t");
  return begin == std::string_view::npos ? '\n' : line[begin];
}

bool has_comment_mark(std::string_view line) {
  return absl::StrContains("#;!", get_first_character(line));
}

bool has_prefix(const Fields& fields) { return std::ranges::any_of(fields, resembles_prefix); }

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

bool is_iptoasn_row(std::string_view line) {
  const Fields fields = split_line(line, {'\t', false});
  const auto is_integer = [](const std::string& field) { return parse_integer("", field).ok(); };
  return fields.size() >= 4 && is_integer(fields[2]) &&
         ((resembles_prefix(fields[0]) && resembles_prefix(fields[1])) ||
          (is_integer(fields[0]) && is_integer(fields[1])));
}

// Returns the delimiter with which a field of `line` is a prefix.
std::optional<char> find_row_delimiter(std::string_view line) {
  for (const char delimiter : kDelimiters) {
    if (std::ranges::count(line, delimiter) > 0 && has_prefix(split_line(line, {delimiter}))) {
      return delimiter;
    }
  }
  return is_iptoasn_row(line) ? std::optional('\t') : std::nullopt;
}

// Returns the fields of `line` if they name a column, and otherwise none. A comment must name the
// addresses, and have no spaces as delimiters, so that prose is no header.
Fields parse_header(std::string_view line, char delimiter) {
  const bool is_comment = has_comment_mark(line) && get_first_character(line) != delimiter;
  if (is_comment) {
    line.remove_prefix(std::min(line.size(), line.find_first_not_of(" \t#;!")));
  }
  const Fields fields = split_line(line, {delimiter});
  const auto names_column = [&](const std::string& title) {
    const ColumnRole role = parse_column_name(title).role;
    return role != ColumnRole::kNone && (!is_comment || role != ColumnRole::kLabel);
  };
  const bool is_header = fields.size() >= 2 && std::ranges::any_of(fields, names_column) &&
                         !has_prefix(fields) && !(is_comment && delimiter == ' ');
  return is_header ? fields : Fields();
}

// The lines before the first one that has a prefix.
struct Preamble {
  std::vector<DelimitedTextReader> lines;  // Those that are neither comments nor empty.
  std::vector<DelimitedTextReader> last_comments;
  DelimitedTextReader first_row;
  char delimiter = 0;  // 0 if no line has a prefix.
};

Preamble read_preamble(std::string_view text, bool has_semicolon_comments) {
  Preamble preamble{.first_row = DelimitedTextReader(text)};
  for (DelimitedTextReader& reader = preamble.first_row;
       !reader.is_at_end() && preamble.lines.size() <= kMaxTitleCount; reader.skip_line()) {
    const std::string_view line = reader.peek_line();
    if (has_comment_mark(line) && (has_semicolon_comments || get_first_character(line) != ';')) {
      if (preamble.last_comments.size() == kMaxTitleCount) {
        preamble.last_comments.erase(preamble.last_comments.begin());
      }
      preamble.last_comments.push_back(reader);
    } else if (const std::optional<char> delimiter = find_row_delimiter(line)) {
      // A title can mention a prefix.
      DelimitedTextReader next = reader;
      do {
        next.skip_line();
      } while (!next.is_at_end() && get_first_character(next.peek_line()) == '\n');
      const auto has_header = [&](char other) {
        return other != ' ' && !parse_header(next.peek_line(), other).empty();
      };
      if (*delimiter != ' ' || !std::ranges::any_of(kDelimiters, has_header)) {
        preamble.delimiter = *delimiter;
        break;
      }
    } else if (line.find_first_not_of(" \t,;\"") != std::string_view::npos) {
      preamble.lines.push_back(reader);
    }
  }
  return preamble;
}

Status check_title(const DelimitedTextReader& title) {
  const std::string_view line = title.peek_line();
  if (resembles_prefix(std::string(absl::StripAsciiWhitespace(std::string(line.substr(0, 64)))))) {
    return make_error(ErrorCode::kInvalidArgument, "line {}: the prefix has no label",
                      title.get_line_number());
  }
  const std::string_view word = line.substr(0, line.find_first_of(" \t,;|"));
  const bool is_abbreviated = std::ranges::count(word, '/') == 1 &&
                              word.find_first_not_of("0123456789/") == std::string_view::npos;
  if (is_abbreviated || contains_address(line)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "line {}: the row has no column that is an IPv4 address or CIDR prefix",
                      title.get_line_number());
  }
  return {};
}

// Every line after the header is a row. The header is the last line that names the addresses, or
// else the first that names any column. Without a known name, it is the first that is as wide as
// the first row, which it may also be.
Status find_header(const Preamble& preamble, LabelRows& rows) {
  const bool has_spaces = rows.dialect.delimiter == ' ';
  const std::size_t row_width = split_line(preamble.first_row.peek_line(), rows.dialect).size();
  const auto rate_header = [&](const DelimitedTextReader& line) {
    const Fields names = parse_header(line.peek_line(), rows.dialect.delimiter);
    const std::size_t width = split_line(line.peek_line(), rows.dialect).size();
    if (line.peek_line().starts_with("sep=") || (has_spaces && width != row_width)) {
      return 0U;
    }
    const auto names_addresses = [](const std::string& title) {
      const ColumnRole role = parse_column_name(title).role;
      return role != ColumnRole::kNone && role != ColumnRole::kLabel;
    };
    if (std::ranges::any_of(names, names_addresses)) {
      return 2 + line.get_line_number();
    }
    return !names.empty() ? 2U
                          : static_cast<unsigned>(width >= std::max<std::size_t>(row_width, 2));
  };
  auto header = std::ranges::max_element(preamble.lines, {}, rate_header);
  if (header != preamble.lines.end() && rate_header(*header) == 0) {
    header = preamble.lines.end();
  }
  for (auto title = preamble.lines.begin(); title != preamble.lines.end() && title <= header;
       ++title) {
    TRAFMAT_TRY(check_title(*title));
  }
  if (header != preamble.lines.end()) {
    rows.reader = *header;
    return rows.reader.read_row(rows.dialect, rows.header);
  }
  for (auto line = preamble.last_comments.rbegin();
       line != preamble.last_comments.rend() && rows.header.empty(); ++line) {
    rows.header = parse_header(line->peek_line(), rows.dialect.delimiter);
  }
  // A comment that has a prefix can be a row whose label begins with a comment mark.
  rows.reader =
      preamble.last_comments.empty() ? preamble.first_row : preamble.last_comments.front();
  if (!preamble.lines.empty() &&
      preamble.lines.back().get_line_number() > rows.reader.get_line_number()) {
    rows.reader = preamble.first_row;
  }
  return {};
}

}  // namespace

ColumnName parse_column_name(std::string_view title) {
  static const auto* const kNames = [] {
    auto* names = new absl::flat_hash_map<std::string, ColumnName>;
    const auto add_names = [&](ColumnName name, std::initializer_list<const char*> words) {
      for (const std::string word : words) {
        names->emplace(word, name);
      }
    };
    add_names({ColumnRole::kPrefix}, {"prefix", "prefixes", "cidr", "network", "subnet", "net",
                                      "route", "netblock", "block", "inetnum"});
    add_names({ColumnRole::kAddress}, {"", "host"});
    add_names({ColumnRole::kLength},
              {"length", "len", "prefixlength", "prefixlen", "masklength", "masklen", "mask",
               "netmask", "subnetmask", "bits", "maskbits", "cidrlength"});
    add_names({ColumnRole::kFirst},
              {"first", "start", "from", "begin", "rangestart", "starting", "low", "min", "von"});
    add_names({ColumnRole::kLast},
              {"last", "end", "to", "rangeend", "ending", "stop", "high", "max", "bis"});
    add_names({ColumnRole::kLabel, 0}, {"label"});
    add_names({ColumnRole::kLabel, 1}, {"member", "membername"});
    add_names({ColumnRole::kLabel, 2}, {"customer", "customername"});
    add_names({ColumnRole::kLabel, 3}, {"name"});
    add_names({ColumnRole::kLabel, 4, true}, {"asn", "asnumber", "autonomoussystemnumber"});
    add_names({ColumnRole::kLabel, 5, true}, {"as"});
    return names;
  }();
  std::string word;
  std::ranges::copy_if(absl::AsciiStrToLower(std::string(title.substr(0, 64))),
                       std::back_inserter(word),
                       [](char character) { return !absl::StrContains(" _-", character); });
  if (word.empty()) {
    return {};
  }
  // Such as "IPv4 address", "start_ip" or "ip_from".
  const std::size_t size = word.size();
  for (const std::string_view noun : {"address", "addr", "ipv4", "ip"}) {
    if (word.starts_with(noun)) {
      word.erase(0, noun.size());
    } else if (word.ends_with(noun)) {
      word.resize(word.size() - noun.size());
    }
  }
  const auto entry = kNames->find(word);
  const bool is_known =
      entry != kNames->end() && (entry->second.role != ColumnRole::kLabel || word.size() == size);
  return is_known ? entry->second : ColumnName();
}

bool is_ipv6(const std::string& field) {
  in6_addr address{};
  return field.find(':') != std::string::npos &&
         inet_pton(AF_INET6, field.substr(0, field.find('/')).c_str(), &address) == 1;
}

bool resembles_prefix(const std::string& field) {
  const bool is_numeric = std::ranges::all_of(field, [](char character) {
    return absl::ascii_isdigit(character) || character == '.' || character == '/';
  });
  if (!is_numeric) {
    return is_ipv6(field);
  }
  const auto dot_count = std::ranges::count(field, '.');
  return dot_count >= 3 || (dot_count > 0 && absl::StrContains(field, '/'));
}

Status LabelRows::visit_rows(const Visitor& visit, const Visitor& visit_comment) const {
  Fields fields;
  const auto visit_row = [&](DelimitedTextReader& next, std::uint32_t line_number) -> Status {
    const std::string_view line = next.peek_line();
    // The rule below the header of a Markdown or psql table.
    if (dialect.delimiter == '|' && line.find_first_not_of("-+|: ") == std::string_view::npos) {
      next.skip_line();
      return {};
    }
    if (has_comment_mark(line)) {
      fields = split_line(line, dialect);
      if (has_semicolon_comments || get_first_character(line) != ';' || !has_prefix(fields)) {
        next.skip_line();
        return visit_comment ? visit_comment(fields, line_number) : Status{};
      }
    }
    TRAFMAT_TRY(next.read_row(dialect, fields));
    if (!header.empty() && fields.size() > header.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the row has {} columns instead of {}; quote a label that contains '{}'",
                        fields.size(), header.size(), dialect.delimiter);
    }
    return fields.empty() ? Status{} : visit(fields, line_number);
  };
  for (DelimitedTextReader next = reader; !next.is_at_end();) {
    const std::uint32_t line_number = next.get_line_number();
    if (const Status status = visit_row(next, line_number); !status) {
      return make_error(status.error().code, "line {}: {}", line_number, status.error().message);
    }
  }
  return {};
}

Result<LabelRows> find_label_rows(std::string_view text) {
  text.remove_prefix(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  Preamble preamble = read_preamble(text, true);
  // A leading semicolon can delimit an empty field, unless the prefixes are in the first column.
  bool has_semicolon_comments = preamble.delimiter != 0;
  if (preamble.delimiter == ';') {
    has_semicolon_comments = resembles_prefix(split_line(preamble.first_row.peek_line(), {';'})[0]);
  }
  if (!has_semicolon_comments) {
    if (Preamble other = read_preamble(text, false); other.delimiter == ';') {
      preamble = std::move(other);
    }
  }
  if (preamble.delimiter == 0) {
    for (const DelimitedTextReader& line : preamble.lines) {
      TRAFMAT_TRY(check_title(line));
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "no row up to line {} has a prefix and a label, such as 192.0.2.0/24,Example",
                      preamble.first_row.get_line_number() - 1);
  }
  LabelRows rows{.dialect = {preamble.delimiter}, .has_semicolon_comments = has_semicolon_comments};
  TRAFMAT_TRY(find_header(preamble, rows));
  rows.is_iptoasn = rows.header.empty() && is_iptoasn_row(preamble.first_row.peek_line());
  // The descriptions of iptoasn have unbalanced quotes.
  rows.dialect.has_quotes = !rows.is_iptoasn;
  return rows;
}

}  // namespace trafmat
