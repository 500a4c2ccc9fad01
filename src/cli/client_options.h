#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "cli/command.h"
#include "cli/table.h"
#include "client/api_client.h"

namespace trafmat {

using ResponsePrinter = std::function<void(const boost::json::value&, OutputFormat)>;

// The options of a subcommand that calls the HTTP API.
struct ClientOptions {
  std::string cluster_path;
  std::string token_path;
  std::string retry_timeout = "10s";

  // Adds --cluster, --token-file and --timeout.
  void add_options(CLI::App& command);

  Result<Duration> parse_retry_timeout() const;
  Result<std::unique_ptr<ApiClient>> create_client() const;
  Result<std::string> send_request(const ApiRequest& request) const;

  // Sends `request`, and prints the response unchanged as JSON, or else with `print_tables`. A
  // table also shows the names of feeds.
  Status print_response(const ApiRequest& request, OutputFormat format,
                        const ResponsePrinter& print_tables) const;
};

// Adds the option --NAME, with dashes for underscores, which sets the API parameter `name`.
CLI::Option* add_parameter_option(CLI::App& command, Parameters& parameters,
                                  const std::string& name, const std::string& description);

// Adds --level, which it returns, and --feeds.
CLI::Option* add_window_options(CLI::App& command, Parameters& parameters);

// Adds --level, --feeds, --index, --at, --from and --to.
void add_selector_options(CLI::App& command, Parameters& parameters);

// Adds --sources, --destinations, --exclude-sources and --exclude-destinations.
void add_filter_options(CLI::App& command, Parameters& parameters);
void add_label_version_option(CLI::App& command, Parameters& parameters);
void add_weight_option(CLI::App& command, Parameters& parameters);

// Adds --metrics, --group and the filter options.
void add_metric_options(CLI::App& command, Parameters& parameters);

}  // namespace trafmat
