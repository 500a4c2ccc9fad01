#include "cli/command.h"
#include "common/identifiers.h"
#include "server/deployment.h"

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
        .add_option("--etcd-hosts", options.etcd_hosts, "etcd members (default: the first 3 hosts)")
        ->delimiter(',');
    command.add_option("--feeds", options.feed_count, "Number of feeds; each gets a credential")
        ->check(CLI::Range(1U, kMaxFeedCount))
        ->capture_default_str();
    command.add_option("--analysts", options.analysts, "User names; each gets a credential")
        ->delimiter(',');
    command
        .add_option("--key-file", options.key_file,
                    "Anonymization key of 32 raw bytes (default: generated)")
        ->type_name("FILE");
    command.add_option("--data-dir", options.data_directory, "Where each host stores its data")
        ->type_name("DIRECTORY")
        ->capture_default_str();
    command
        .add_option("--listen-address", options.listen_address, "The address that each host binds")
        ->check(CLI::ValidIPV4)
        ->capture_default_str();
    command
        .add_option("--base-port", options.base_port,
                    "etcd uses this port and the next; nodes use them plus 100")
        ->capture_default_str();
    command.add_option("--set", options.settings, "A configuration setting for every node")
        ->type_name("KEY=VALUE");
  }

  Status run() const {
    TRAFMAT_TRY(write_deployment(options));
    fmt::print(
        "Wrote {}:\n"
        "  etcd-N/     copy to etcd member N and run there: set -a; . ./etcd.env; etcd\n"
        "  node-N/     copy to node N and run there: trafmat node --config node.toml\n"
        "  collector/  copy to each collector, with its file from tokens/\n"
        "  client/     give to each analyst, with their file from tokens/\n"
        "  authority/  keep private and backed up: it holds the key and signs new nodes\n",
        options.output_directory.string());
    return {};
  }
};

const CommandRegistration kRegistration(
    "init", {"Write the configuration, certificates and credentials of a multi-machine cluster",
             "  trafmat init --output-dir site --hosts tm0,tm1,tm2 --feeds 64 --analysts ana,ben\n"
             "  trafmat init --output-dir site --hosts tm0,tm1,tm2,tm3   # adds node 3",
             &configure_command<InitCommand>});

}  // namespace
}  // namespace trafmat
