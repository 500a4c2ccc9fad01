#pragma once

#include <boost/json/value.hpp>
#include <cstdint>
#include <string>
#include <vector>

#include "cli/command.h"

namespace trafmat {

enum class OutputFormat : std::uint8_t { kTable, kJson, kCsv };

// Adds --format table|json|csv.
void add_format_option(CLI::App& command, OutputFormat& format);

// The first row holds the column names.
using Table = std::vector<std::vector<std::string>>;

// Strings lose their quotes, null is empty, and array items are separated by spaces.
[[nodiscard]] std::string format_cell(const boost::json::value& value);

// Returns one row per object. A missing field is an empty cell.
[[nodiscard]] Table make_table(const boost::json::value& objects,
                               const std::vector<std::string>& columns);

// As above, with a column for each field that occurs.
[[nodiscard]] Table make_table(const boost::json::value& objects);

// Appends a row of two cells for each scalar in `value`: `path` followed by the scalar's JSON
// pointer, and the scalar.
void flatten_fields(const boost::json::value& value, const std::string& path, Table& table);

// Prints RFC 4180 CSV for kCsv, and aligned columns otherwise.
void print_table(const Table& table, OutputFormat format, std::FILE* file = stdout);

}  // namespace trafmat
