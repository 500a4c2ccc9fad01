#include <unistd.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <cerrno>
#include <cstdio>
#include <filesystem>

#include "cli/client_options.h"
#include "common/file.h"

namespace trafmat {
namespace {

namespace json = boost::json;

struct FollowCommand {
  ClientOptions client{.retry_timeout = "unlimited"};
  ApiRequest request{.path = "/v1/follow"};
  std::string cursor_path;
  std::uint64_t max_window_count = UINT64_MAX;
  std::uint64_t max_response_window_count = 256;

  void add_options(CLI::App& command) {
    client.add_options(command);
    add_window_options(command, request.parameters)->required();
    add_parameter_option(command, request.parameters, "from",
                         "Without a cursor, start at: now (default), RFC 3339, or -1h");
    CLI::Option* cursor = add_parameter_option(command, request.parameters, "cursor",
                                               "Resume after the line that has this cursor");
    command
        .add_option("--cursor-file", cursor_path,
                    "Resume from this file if it exists, and save the cursor in it")
        ->type_name("FILE")
        ->excludes(cursor);
    command.add_option("--count", max_window_count, "Exit after this many windows")
        ->check(CLI::PositiveNumber);
    command.add_option("--limit", max_response_window_count, "The most windows per request")
        ->check(CLI::PositiveNumber);
    add_parameter_option(command, request.parameters, "wait",
                         "The longest wait of one request: at most 30s (default: 20s)");
    add_parameter_option(command, request.parameters, "top",
                         "Entries per ranking: 1 to 100 (default: 10)");
    add_metric_options(command, request.parameters);
    command.get_option("--metrics")
        ->description(R"("all" adds unique address counts; "none" prints only the windows)");
  }

  // The cursor is saved after the lines are written, so a crash can repeat lines but omits none.
  Status print_response(const json::value& response) {
    for (const json::value& answer : response.at("answers").as_array()) {
      fmt::print("{}\n", json::serialize(answer));
      --max_window_count;
    }
    if (std::fflush(stdout) != 0) {
      return make_system_error(errno, "write to standard output");
    }
    const std::string cursor = format_cell(response.at("cursor"));
    if (std::exchange(request.parameters["cursor"], cursor) == cursor || cursor_path.empty()) {
      return {};
    }
    // A pipe or a terminal gives EINVAL.
    if (fdatasync(STDOUT_FILENO) != 0 && errno != EINVAL) {
      return make_system_error(errno, "fdatasync of standard output");
    }
    return write_file_atomically(cursor_path, cursor + "\n");
  }

  Status run() {
    TRAFMAT_ASSIGN(const auto api, client.create_client());
    if (!cursor_path.empty() && std::filesystem::exists(cursor_path)) {
      TRAFMAT_ASSIGN(const std::string cursor, read_text_file(cursor_path));
      if (!cursor.empty()) {
        request.parameters["cursor"] = cursor;
      }
    }
    while (max_window_count > 0) {
      request.parameters["limit"] =
          std::to_string(std::min(max_window_count, max_response_window_count));
      TRAFMAT_ASSIGN(const std::string body, api->send_request(request));
      TRAFMAT_TRY(print_response(json::parse(body)));
    }
    return {};
  }
};

const CommandRegistration kRegistration(
    "follow",
    {"Print one line of JSON for each window as it seals",
     "  trafmat follow --cluster cluster.json --level 23 --cursor-file scanners.cursor |\n"
     "    jq -c 'select(.top_fan_out[0].value > 100000)'\n"
     "  trafmat follow --cluster cluster.json --level 17 --feeds 3 --from=-1h --metrics none",
     &configure_command<FollowCommand>});

}  // namespace
}  // namespace trafmat
