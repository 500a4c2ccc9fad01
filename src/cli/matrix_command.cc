#include <boost/json/value.hpp>

#include "cli/answer_output.h"
#include "cli/client_options.h"

namespace trafmat {
namespace {

void print_matrix(const boost::json::value& answer, OutputFormat format) {
  Table table = {{"source", "destination", "packets", "bytes", "links"}};
  for (const boost::json::value& pair : answer.at("pairs").as_array()) {
    std::vector<std::string> row;
    for (const std::string& column : table.front()) {
      const bool is_other = row.size() < 2 && pair.at(column).is_null();
      row.push_back(is_other && format == OutputFormat::kTable ? "(others)"
                                                               : format_cell(pair.at(column)));
    }
    table.push_back(std::move(row));
  }
  // Each row of the CSV is a pair, so the cut is on standard error, as that of an export is.
  std::FILE* const cut_file = format == OutputFormat::kTable ? stdout : stderr;
  print_cut(answer.as_object(), cut_file);
  print_totals(answer.as_object(), cut_file);
  fmt::print(cut_file, "\n");
  print_table(table, format);
}

struct MatrixCommand {
  ClientOptions client;
  ApiRequest request{.path = "/v1/matrix"};
  OutputFormat format = OutputFormat::kTable;

  void add_options(CLI::App& command) {
    client.add_options(command);
    add_selector_options(command, request.parameters);
    add_parameter_option(command, request.parameters, "group", "The name of a label table")
        ->required();
    add_label_version_option(command, request.parameters);
    add_parameter_option(command, request.parameters, "top",
                         "Labels per axis: 1 to 1000 (default: 100)");
    add_parameter_option(command, request.parameters, "weight",
                         "Select and order by packets (default) or bytes");
    add_filter_options(command, request.parameters);
    add_format_option(command, format);
  }

  Status run() const { return client.print_response(request, format, print_matrix); }
};

const CommandRegistration kRegistration(
    "matrix", {"Show the packets, bytes and links between pairs of labels, such as AS to AS",
               "  trafmat matrix --token-file labels.token --group as --from=-5m\n"
               "  trafmat matrix --token-file labels.token --group members --level 24 --format csv",
               &configure_command<MatrixCommand>});

}  // namespace
}  // namespace trafmat
