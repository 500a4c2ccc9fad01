#include <boost/json/value.hpp>

#include "cli/client_options.h"
#include "cli/table.h"

namespace trafmat {
namespace {

namespace json = boost::json;

void print_windows(const json::value& response, OutputFormat format) {
  const json::value& feeds = response.at("feeds");
  if (format == OutputFormat::kTable) {
    print_table(make_table(feeds, {"feed", "retired", "index_begin", "index_end"}), format);
    fmt::print("\n");
  }
  json::array windows;
  for (const json::value& feed : feeds.as_array()) {
    const json::array& feed_windows = feed.at("windows").as_array();
    windows.insert(windows.end(), feed_windows.begin(), feed_windows.end());
  }
  print_table(make_table(windows, {"feed", "index", "valid_begin", "valid_end", "sequence_begin",
                                   "sequence_end", "time_begin", "time_end", "lost_packets",
                                   "unknown_losses", "sampling_rate", "unobserved_seconds",
                                   "skipped_by_reason"}),
              format);
}

struct WindowsCommand {
  ClientOptions client;
  ApiRequest request{.path = "/v1/windows"};
  OutputFormat format = OutputFormat::kTable;

  void add_options(CLI::App& command) {
    client.add_options(command);
    add_window_options(command, request.parameters)->required();
    for (const auto& [name, description] :
         {std::pair("limit", "The newest windows to list per feed (default: 10)"),
          {"before", "List only indexes below this one"},
          {"from", "List only windows sealed after this time: RFC 3339, or relative such as -1h"},
          {"to", "List only windows sealed up to this time"}}) {
      add_parameter_option(command, request.parameters, name, description);
    }
    add_format_option(command, format);
  }

  Status run() const { return client.print_response(request, format, print_windows); }
};

const CommandRegistration kRegistration(
    "windows", {"List the sealed windows that can be queried",
                "  trafmat windows --cluster cluster.json --level 27\n"
                "  trafmat windows --cluster cluster.json --level 20 --feeds 3 --from=-2h --to=-1h",
                &configure_command<WindowsCommand>});

}  // namespace
}  // namespace trafmat
