#include "cli/command.h"
#include "common/identifiers.h"
#include "server/deployment/deployment.h"
#include "server/deployment/etcd_directory.h"
#include "server/deployment/port_layout.h"

namespace trafmat {
namespace {

struct InitCommand {
  DeploymentOptions options;

  void add_options(CLI::App& command) {
    command.add_option("--output-dir", options.output_directory, "Where to write the files")
        ->type_name("DIRECTORY")
        ->required();
    command.add_option("--hosts", options.hosts, "One host per node, in id order")
        ->delimiter(',')
        ->required();
    command
        .add_option("--zones", options.zones,
                    "The rack or site of each entry of --hosts (default: the host)")
        ->delimiter(',');
    command
        .add_option("--etcd-hosts", options.etcd_hosts,
                    "etcd members (default: 3, or 5 from 7 nodes, spread over the zones)")
        ->delimiter(',');
    command.add_option("--feeds", options.feed_count, "Number of feeds; each gets a credential")
        ->check(CLI::Range(1U, kMaxFeedCount))
        ->default_str("1");
    command.add_option("--feed-names", options.feed_names, "Names of the feeds 0, 1 and so on")
        ->delimiter(',');
    command.add_option("--analysts", options.analysts, "User names; each gets a credential")
        ->delimiter(',');
    command
        .add_option("--key-file", options.key_file,
                    "Anonymization key of 32 raw bytes (default: generated)")
        ->type_name("FILE");
    command.add_option("--data-dir", options.data_directory, "Where each host stores its data")
        ->type_name("DIRECTORY")
        ->default_str(kDefaultDataDirectory);
    command
        .add_option("--listen-address", options.listen_address, "The address that each host binds")
        ->check(CLI::ValidIPV4)
        ->default_str(kDefaultListenAddress);
    command
        .add_option("--base-port", options.base_port,
                    "etcd uses this port and the next; nodes use them plus 100")
        ->default_str(std::to_string(kDefaultBasePort));
    command
        .add_option("--set", options.settings,
                    "A configuration setting for every node that this run writes")
        ->type_name("KEY=VALUE");
  }

  void print_changes(const DeploymentChanges& changes) const {
    fmt::print("Updated {}:\n", options.output_directory.string());
    for (const NodeId node : changes.written_nodes) {
      fmt::print("  node-{}/  copy to {} and run there: trafmat node --config node.toml\n", node,
                 options.hosts[node]);
    }
    for (const NodeId node : changes.rezoned_nodes) {
      fmt::print("  node-{}/node.toml  has zone={}; copy to {} and restart the node\n", node,
                 options.zones[node], options.hosts[node]);
    }
    if (const auto member = changes.added_etcd_member) {
      fmt::print(
          "  etcd-{}/  for {}, and each etcd.env and node.toml: follow \"Add an etcd member\" in "
          "the runbook\n",
          *member, options.etcd_hosts[*member]);
    }
    if (const auto member = changes.moved_etcd_member) {
      fmt::print(
          "  etcd-{}/  for {}, and each etcd.env and node.toml: follow \"Move an etcd member\" in "
          "the runbook\n",
          *member, options.etcd_hosts[*member]);
    }
    fmt::print("  client/cluster.json, collector/cluster.json  distribute when convenient\n");
  }

  Status run() const {
    TRAFMAT_ASSIGN(const DeploymentChanges changes, write_deployment(options));
    if (!changes.is_new) {
      print_changes(changes);
      return {};
    }
    fmt::print(
        "Wrote {}:\n"
        "  etcd-N/     copy to etcd member N and run there: set -a; . ./etcd.env\n"
        "              then once: trafmat etcd --format {}\n"
        "              and for each start: trafmat etcd\n"
        "  node-N/     copy to node N and run there: trafmat node --config node.toml\n"
        "  collector/  copy to each collector, with its file from tokens/\n"
        "  client/     give to each analyst, with their file from tokens/\n"
        "  authority/  keep private and backed up: it holds the key and signs new nodes\n",
        options.output_directory.string(), generate_cluster_token());
    return {};
  }
};

const CommandRegistration kRegistration(
    "init",
    {"Write the configuration, certificates and credentials of a multi-machine cluster",
     "  trafmat init --output-dir site --hosts tm0,tm1,tm2 --feeds 64 --analysts ana,ben\n"
     "  trafmat init --output-dir site --hosts tm0,tm1,tm2,tm3   # adds node 3, like node 0",
     &configure_command<InitCommand>});

}  // namespace
}  // namespace trafmat
