#include "query/labels/delimited_text.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace trafmat {
namespace {

bool is_line_end(char character) { return character == '\n' || character == '\r'; }
bool is_blank(char character) { return character == ' ' || character == '\t'; }

Error make_row_size_error() {
  return make_error(ErrorCode::kInvalidArgument, "the row exceeds {} columns or {} bytes",
                    DelimitedTextReader::kMaxFieldCount, DelimitedTextReader::kMaxRowBytes);
}

}  // namespace

std::string_view DelimitedTextReader::peek_line() const {
  return {text_.begin(), std::ranges::find_if(text_, is_line_end)};
}

void DelimitedTextReader::skip_line() {
  text_.remove_prefix(peek_line().size());
  text_.remove_prefix(text_.starts_with("\r\n") ? 2 : std::min<std::size_t>(text_.size(), 1));
  ++line_number_;
}

void DelimitedTextReader::skip_blanks(char delimiter) {
  while (!text_.empty() && is_blank(text_.front()) &&
         (delimiter == ' ' || text_.front() != delimiter)) {
    text_.remove_prefix(1);
  }
}

Status DelimitedTextReader::read_quoted_field(std::string& field, std::size_t max_bytes) {
  do {
    const std::size_t end = text_.find('"', 1);
    if (end == std::string_view::npos) {
      return Error{ErrorCode::kInvalidArgument, "a quoted field has no closing quote"};
    }
    if (field.size() + end > max_bytes) {
      return make_row_size_error();
    }
    field += text_.substr(1, end - 1);
    text_.remove_prefix(end + 1);
  } while (text_.starts_with('"') && !(field += '"').empty());
  line_number_ += static_cast<std::uint32_t>(std::ranges::count(field, '\n'));
  return {};
}

Status DelimitedTextReader::read_row(TextDialect dialect, std::vector<std::string>& fields) {
  const auto ends_field = [&](char character) {
    return is_line_end(character) || character == dialect.delimiter ||
           (dialect.delimiter == ' ' && is_blank(character));
  };
  fields.clear();
  std::size_t remaining_bytes = kMaxRowBytes;
  for (std::size_t index = 0;; ++index) {
    std::string field;
    skip_blanks(dialect.delimiter);
    if (dialect.has_quotes && text_.starts_with('"')) {
      TRAFMAT_TRY(read_quoted_field(field, remaining_bytes));
      if (dialect.delimiter != ' ') {
        skip_blanks(dialect.delimiter);
      }
      if (!text_.empty() && !ends_field(text_.front())) {
        return Error{ErrorCode::kInvalidArgument, "a quoted field is followed by other text"};
      }
    } else {
      const std::size_t size = std::ranges::find_if(text_, ends_field) - text_.begin();
      if (size > remaining_bytes) {
        return make_row_size_error();
      }
      field = text_.substr(0, size);
      text_.remove_prefix(field.size());
    }
    remaining_bytes -= field.size();
    absl::StripAsciiWhitespace(&field);
    if (!field.empty()) {
      if (index >= kMaxFieldCount) {
        return make_row_size_error();
      }
      fields.resize(index);
      fields.push_back(std::move(field));
    }
    if (text_.empty() || is_line_end(text_.front())) {
      break;
    }
    text_.remove_prefix(1);
  }
  skip_line();
  return {};
}

}  // namespace trafmat
