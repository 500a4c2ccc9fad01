#include "cli/table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

namespace trafmat {
namespace {

void append_csv_cell(std::string* line, const std::string& cell) {
  // A spreadsheet would evaluate a cell that starts with one of these as a formula. In many
  // locales, a cell also starts after a semicolon.
  std::string text;
  for (bool starts_cell = true; const char character : cell) {
    if (starts_cell && absl::StrContains("=+-@\t\r", character)) {
      text += '\'';
    }
    text += character;
    starts_cell = character == ';' || (starts_cell && character == '"' && text.size() > 1);
  }
  *line += text.find_first_of(",\"\r\n") == std::string::npos
               ? text
               : '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

void print_aligned(const Table& table, std::FILE* file) {
  std::vector<std::string> lines(table.size());
  for (std::size_t column = 0; column < table.front().size(); ++column) {
    std::size_t width = 0;
    for (const auto& row : table) {
      width = std::max(width, row[column].size());
    }
    const bool is_numeric = std::all_of(table.begin() + 1, table.end(), [&](const auto& row) {
      return row[column].ends_with('%') || std::ranges::all_of(row[column], absl::ascii_isdigit);
    });
    for (std::size_t index = 0; index < table.size(); ++index) {
      const std::string& cell = table[index][column];
      lines[index] +=
          is_numeric ? fmt::format("{:>{}}  ", cell, width) : fmt::format("{:<{}}  ", cell, width);
    }
  }
  for (std::string& line : lines) {
    absl::StripTrailingAsciiWhitespace(&line);
    fmt::print(file, "{}\n", line);
  }
}

}  // namespace

void add_format_option(CLI::App& command, OutputFormat& format) {
  static const std::map<std::string, OutputFormat> kFormats = {
      {"table", OutputFormat::kTable}, {"json", OutputFormat::kJson}, {"csv", OutputFormat::kCsv}};
  command
      .add_option_function<std::string>(
          "--format", [&format](const std::string& name) { format = kFormats.at(name); },
          "Output format (default: table)")
      ->check(CLI::IsMember(kFormats));
}

std::string format_cell(const boost::json::value& value) {
  if (value.is_string()) {
    return std::string(value.get_string());
  }
  if (value.is_array()) {
    return absl::StrJoin(value.get_array(), " ",
                         [](std::string* text, const auto& item) { *text += format_cell(item); });
  }
  if (value.is_object()) {
    return absl::StrJoin(value.get_object(), " ", [](std::string* text, const auto& field) {
      *text += fmt::format("{}:{}", std::string_view(field.key()), format_cell(field.value()));
    });
  }
  if (value.is_double()) {
    return fmt::format("{}", value.get_double());
  }
  return value.is_null() ? "" : boost::json::serialize(value);
}

Table make_table(const boost::json::value& objects, const std::vector<std::string>& columns) {
  Table table = {columns};
  for (const boost::json::value& object : objects.as_array()) {
    auto& row = table.emplace_back();
    for (const std::string& column : columns) {
      const boost::json::value* field = object.as_object().if_contains(column);
      row.push_back(field != nullptr ? format_cell(*field) : "");
    }
  }
  return table;
}

Table make_table(const boost::json::value& objects) {
  std::vector<std::string> columns;
  for (const boost::json::value& object : objects.as_array()) {
    for (const auto& field : object.as_object()) {
      if (std::ranges::find(columns, field.key()) == columns.end()) {
        columns.emplace_back(field.key());
      }
    }
  }
  return make_table(objects, columns);
}

void flatten_fields(const boost::json::value& value, const std::string& path, Table& table) {
  if (value.is_object()) {
    for (const auto& [key, field] : value.get_object()) {
      flatten_fields(field, fmt::format("{}/{}", path, std::string_view(key)), table);
    }
  } else if (value.is_array()) {
    for (std::size_t index = 0; index < value.get_array().size(); ++index) {
      flatten_fields(value.at(index), fmt::format("{}/{}", path, index), table);
    }
  } else {
    table.push_back({path, format_cell(value)});
  }
}

void print_table(const Table& table, OutputFormat format, std::FILE* file) {
  if (format != OutputFormat::kCsv) {
    print_aligned(table, file);
    return;
  }
  for (const auto& row : table) {
    fmt::print(file, "{}\n", absl::StrJoin(row, ",", append_csv_cell));
  }
}

}  // namespace trafmat
