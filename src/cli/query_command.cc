#include <boost/json/value.hpp>

#include "cli/answer_output.h"
#include "cli/client_options.h"

namespace trafmat {
namespace {

struct QueryCommand {
  ClientOptions client;
  ApiRequest request{.path = "/v1/query"};
  OutputFormat format = OutputFormat::kTable;

  void add_options(CLI::App& command) {
    client.add_options(command);
    add_selector_options(command, request.parameters);
    add_parameter_option(command, request.parameters, "top",
                         "Entries per ranking: 1 to 10000 (default: 10)");
    add_metric_options(command, request.parameters);
    add_label_version_option(command, request.parameters);
    add_format_option(command, format);
  }

  Status run() const {
    return client.print_response(request, format, [](const auto& answer, OutputFormat selected) {
      print_answer(answer.as_object(), selected);
    });
  }
};

const CommandRegistration kRegistration(
    "query",
    {"Show top senders, fan-out, fan-in and unique links of windows or a time range",
     "  trafmat query --cluster cluster.json --from=-5m\n"
     "  trafmat query --cluster cluster.json --level 23\n"
     "  trafmat query --cluster cluster.json --level 27 --at=-1h --group 24\n"
     "  trafmat query --cluster cluster.json --level 17 --index open --feeds 0 --format csv",
     &configure_command<QueryCommand>});

}  // namespace
}  // namespace trafmat
