#include <absl/strings/str_replace.h>

#include <boost/json.hpp>

#include "cli/client_options.h"
#include "cli/label_input.h"
#include "cli/secret_files.h"
#include "cli/table.h"
#include "server/credential_table.h"

namespace trafmat {
namespace {

struct AdminOperation {
  const char* name;
  const char* method;
  const char* path;  // "*" stands for the argument.
  const char* argument_name;
  const char* description;
};

constexpr auto kOperations = std::to_array<AdminOperation>({
    {"add-feed", "PUT", "/v1/feeds/*", "FEED", "Add a feed"},
    {"retire-feed", "DELETE", "/v1/feeds/*", "FEED",
     "Refuse a feed's batches permanently; its history stays"},
    {"name-feed", "PUT", "/v1/feeds/*/name", "FEED",
     "Name or rename a feed; its former names keep working"},
    {"list-feeds", "GET", "/v1/feeds", nullptr, "List the feeds and their names"},
    {"set-labels", "PUT", "/v1/labels/*", "NAME",
     "Store a table of real prefixes and their labels, for --group NAME"},
    {"remove-labels", "DELETE", "/v1/labels/*", "NAME", "Remove the name of a label table"},
    {"list-labels", "GET", "/v1/labels", nullptr, "List the label tables"},
    {"drain-node", "PUT", "/v1/nodes/*/drain", "NODE",
     "Move a node's roles and copies to other nodes"},
    {"undrain-node", "DELETE", "/v1/nodes/*/drain", "NODE", "Return a draining node to service"},
    {"remove-node", "DELETE", "/v1/nodes/*", "NODE", "Remove a drained, stopped node"},
    {"raise-feature-version", "PUT", "/v1/feature-version/*", "VERSION",
     "Enable a release's features once every node supports them; permanent"},
    {"add-credential", "POST", "/v1/credentials/*", "NAME",
     "Create a credential and print its token"},
    {"remove-credential", "DELETE", "/v1/credentials/*", "NAME", "Revoke a credential"},
    {"list-credentials", "GET", "/v1/credentials", nullptr, "List the credentials"},
});

struct AdminCommand {
  ClientOptions client;
  ApiRequest request;
  std::string argument;
  std::string label_path;

  void add_options(CLI::App& command) {
    client.add_options(command);
    command.require_subcommand(1);
    for (const AdminOperation& operation : kOperations) {
      CLI::App* subcommand =
          command.add_subcommand(operation.name, operation.description)->fallthrough();
      if (operation.argument_name != nullptr) {
        subcommand->add_option(operation.argument_name, argument)->required();
      }
      subcommand->callback([this, &operation] {
        request.method = operation.method;
        request.path = absl::StrReplaceAll(operation.path, {{"*", argument}});
      });
    }
    command.get_subcommand("name-feed")
        ->add_option_function<std::string>(
            "NAME", [this](const std::string& name) { request.parameters["name"] = name; })
        ->required();
    command.get_subcommand("set-labels")
        ->add_option("FILE", label_path,
                     "CSV of prefix and label, pfx2as, pyasn or iptoasn; - for standard input")
        ->required();
    command.get_subcommand("remove-node")
        ->add_flag_callback(
            "--confirm-stopped", [this] { request.parameters["confirm_stopped"] = "true"; },
            "State that its process has ended, so that revocations no longer wait for it");
    command.get_subcommand("remove-node")
        ->add_flag_callback(
            "--accept-data-loss", [this] { request.parameters["accept_data_loss"] = "true"; },
            "Remove it even if it has the only copies of audit records");
    CLI::App& add_credential = *command.get_subcommand("add-credential");
    add_parameter_option(add_credential, request.parameters, "roles",
                         "Any of analyst,operator,reveal,labels");
    add_parameter_option(add_credential, request.parameters, "feeds",
                         "Feeds that it may write, such as 0-3,7");
  }

  Status run() {
    if (request.method == "POST") {  // Its token is returned only once.
      TRAFMAT_TRY(restrict_standard_output());
      request.body = generate_token();  // A retry cannot obtain a token that a node chose.
    }
    if (!label_path.empty()) {
      TRAFMAT_ASSIGN(request.body, read_label_file(label_path));
    }
    TRAFMAT_ASSIGN(const auto api, client.create_client());
    TRAFMAT_ASSIGN(const std::string body, request.method == "GET"
                                               ? api->send_request(request)
                                               : api->send_admin_change(request));
    const boost::json::object response = boost::json::parse(body).as_object();
    if (const auto* token = response.if_contains("token")) {
      fmt::print("{}\n", format_cell(*token));
    } else if (const auto* credentials = response.if_contains("credentials")) {
      print_table(make_table(*credentials, {"name", "roles", "feeds"}), OutputFormat::kTable);
    } else if (const auto* tables = response.if_contains("label_tables")) {
      print_table(make_table(*tables, {"name", "label_version", "prefixes", "labels"}),
                  OutputFormat::kTable);
    } else if (response.contains("label_version")) {
      print_table(
          make_table(boost::json::array{response}, {"name", "label_version", "prefixes", "labels",
                                                    "skipped_ipv6_rows", "columns"}),
          OutputFormat::kTable);
    } else if (const auto* feeds = response.if_contains("feeds")) {
      print_table(make_table(*feeds, {"feed", "name", "retired", "former_names"}),
                  OutputFormat::kTable);
    }
    return {};
  }
};

const CommandRegistration kRegistration(
    "admin", {"Manage the feeds, labels, nodes and credentials of a running cluster",
              "  export TRAFMAT_CLUSTER=cluster.json TRAFMAT_TOKEN_FILE=tokens/operator.token\n"
              "  trafmat admin add-feed 64\n"
              "  trafmat admin name-feed 64 amsterdam\n"
              "  trafmat admin add-credential feed-64 --feeds 64 > feed-64.token\n"
              "  trafmat admin drain-node 2",
              &configure_command<AdminCommand>});

}  // namespace
}  // namespace trafmat
