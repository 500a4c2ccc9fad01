#pragma once

#include <boost/json/object.hpp>

#include "cli/table.h"

namespace trafmat {

// Adds the first value of each ranking of `answer`, as max_fan_out and so on.
void append_maxima_json(boost::json::object& answer);

// Returns the level or time range of an answer, and its state, as a heading.
[[nodiscard]] std::string describe_selection(const boost::json::object& answer);

// Prints the state, level and windows of an answer, and the feeds that it names as missing or
// silent.
void print_cut(const boost::json::object& answer, std::FILE* file = stdout);

// Prints the numbers of an answer, and its label_version, one per line.
void print_totals(const boost::json::object& answer, std::FILE* file = stdout);

// Returns a row of name and value for each field of `answer` that is neither a total nor a ranking:
// `state`, `missing_feeds`, `windows/0/index` and so on.
[[nodiscard]] Table tabulate_cut(const boost::json::object& answer);

// Prints an object with the fields of append_summary_json, and its cut if it has one. The CSV
// columns are metric, rank, address and value.
void print_answer(const boost::json::object& answer, OutputFormat format);

}  // namespace trafmat
