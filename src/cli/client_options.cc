#include "cli/client_options.h"

#include <algorithm>
#include <boost/json/parse.hpp>

#include "cli/feed_names.h"
#include "cli/job_progress_bar.h"
#include "common/file.h"
#include "common/text.h"

namespace trafmat {

void ClientOptions::add_options(CLI::App& command) {
  command.add_option("--cluster", cluster_path, "Path of cluster.json")
      ->envname("TRAFMAT_CLUSTER")
      ->type_name("FILE")
      ->required();
  command.add_option("--token-file", token_path, "File that holds a credential's token")
      ->envname("TRAFMAT_TOKEN_FILE")
      ->type_name("FILE");
  command
      .add_option("--timeout", retry_timeout, "How long to retry while the cluster is unavailable")
      ->type_name("DURATION")
      ->capture_default_str();
}

Result<Duration> ClientOptions::parse_retry_timeout() const {
  if (retry_timeout == "unlimited") {
    return Duration::max();
  }
  TRAFMAT_ASSIGN(const Duration timeout, parse_duration("--timeout", retry_timeout));
  return timeout;
}

Result<std::unique_ptr<ApiClient>> ClientOptions::create_client() const {
  TRAFMAT_ASSIGN(const ClusterFile cluster, read_cluster_file(cluster_path));
  TRAFMAT_ASSIGN(const Duration timeout, parse_retry_timeout());
  std::string token;
  if (!token_path.empty()) {
    TRAFMAT_ASSIGN(token, read_text_file(token_path));
  }
  TRAFMAT_ASSIGN(auto client, ApiClient::create(cluster, std::move(token), timeout));
  client->set_job_observer_factory(create_job_progress_bar);
  return client;
}

Result<std::string> ClientOptions::send_request(const ApiRequest& request) const {
  TRAFMAT_ASSIGN(const auto client, create_client());
  return client->send_request(request);
}

Status ClientOptions::print_response(const ApiRequest& request, OutputFormat format,
                                     const ResponsePrinter& print_tables) const {
  TRAFMAT_ASSIGN(const std::string body, send_request(request));
  if (format == OutputFormat::kJson) {
    fmt::print("{}\n", body);
    return {};
  }
  boost::json::value document = boost::json::parse(body);
  if (format == OutputFormat::kTable) {
    show_feed_names(*this, document);
  }
  print_tables(document, format);
  return {};
}

CLI::Option* add_parameter_option(CLI::App& command, Parameters& parameters,
                                  const std::string& name, const std::string& description) {
  std::string flag = "--" + name;
  std::ranges::replace(flag, '_', '-');
  return command.add_option_function<std::string>(
      flag, [&parameters, name](const std::string& value) { parameters[name] = value; },
      description);
}

CLI::Option* add_window_options(CLI::App& command, Parameters& parameters) {
  CLI::Option* level = add_parameter_option(command, parameters, "level",
                                            "A window holds 2^LEVEL valid packets: 17 to 27");
  add_parameter_option(command, parameters, "feeds",
                       "Feed ids or names, such as 0-3,amsterdam (default: all)");
  return level->type_name("LEVEL");
}

void add_selector_options(CLI::App& command, Parameters& parameters) {
  add_window_options(command, parameters);
  add_parameter_option(command, parameters, "index",
                       "A window index, one index per feed (4,9), latest or open");
  add_parameter_option(command, parameters, "at",
                       "Each feed's newest sealed window at: now (default), RFC 3339, or -1h");
  add_parameter_option(command, parameters, "from",
                       "Instead of --level, all packets since: RFC 3339, or relative such as -5m");
  add_parameter_option(command, parameters, "to", "The end of that time range (default: now)");
  add_parameter_option(command, parameters, "sequence_end",
                       "Repeat an open time range up to each FEED:SEQUENCE, such as 0:1000,1:250");
}

void add_filter_options(CLI::App& command, Parameters& parameters) {
  add_parameter_option(command, parameters, "sources",
                       "Use only links from these anonymized addresses or CIDR prefixes");
  add_parameter_option(command, parameters, "destinations", "Use only links to these");
  add_parameter_option(command, parameters, "exclude_sources", "Omit links from these");
  add_parameter_option(command, parameters, "exclude_destinations", "Omit links to these");
}

void add_label_version_option(CLI::App& command, Parameters& parameters) {
  add_parameter_option(command, parameters, "label_version",
                       "The label table of an earlier answer, instead of the current one");
}

void add_weight_option(CLI::App& command, Parameters& parameters) {
  add_parameter_option(command, parameters, "weight",
                       "Rank by packets or bytes (default: packets)");
}

void add_metric_options(CLI::App& command, Parameters& parameters) {
  add_weight_option(command, parameters);
  add_parameter_option(command, parameters, "metrics",
                       "\"all\" adds unique_sources and unique_destinations");
  add_parameter_option(command, parameters, "group",
                       "Rank prefixes of this length, such as 24, or the labels of this table");
  add_filter_options(command, parameters);
}

}  // namespace trafmat
