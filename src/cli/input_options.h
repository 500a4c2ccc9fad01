#pragma once

#include <boost/json/object.hpp>
#include <cstddef>
#include <map>
#include <string>

#include "capture/input.h"
#include "cli/command.h"

// The options and output that `collect` and `analyze` share.
namespace trafmat {

template <typename T, typename Destination>
CLI::Option* add_choice_option(CLI::App& command, const std::string& name, Destination& destination,
                               const std::map<std::string, T>& choices,
                               const std::string& description) {
  return command
      .add_option_function<std::string>(
          name,
          [&destination, choices](const std::string& text) { destination = choices.at(text); },
          description)
      ->check(CLI::IsMember(choices));
}

struct InputOptions {
  InputSettings settings;
  std::size_t thread_count = 0;

  // Adds --threads and the options that say how to decode an input.
  void add_options(CLI::App& command);
};

// Adds total_packets, valid_packets, skipped_packets and `skipped`, the counts by reason.
void append_status_counts_json(const StatusCounts& counts, boost::json::object& output);

[[nodiscard]] boost::json::object convert_input_statistics(const Input& input,
                                                           const InputStatistics& statistics);

// Prints a warning on standard error for each sentence of describe_warnings().
void print_input_warnings(const Input& input, const InputStatistics& statistics);

// Prints the skip reasons and sampling rates of a report that has the fields above, with the
// statistics in the array `inputs`.
void print_input_details(const boost::json::object& report);

}  // namespace trafmat
