#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "cli/command.h"
#include "cli/restored_backup.h"
#include "cli/termination_signals.h"
#include "common/text.h"
#include "server/deployment/local_cluster.h"
#include "server/deployment/port_layout.h"

namespace trafmat {
namespace {

// A move across file systems and the restore of a backup leave the same files, so both start.
void warn_of_copied_cluster(const std::filesystem::path& directory) {
  const auto configs = LocalCluster::list_node_configs(directory);
  const auto is_copied = [&](const auto& entry) {
    const std::filesystem::path path = directory / entry.second.stem();
    if (!std::filesystem::exists(path)) {
      return false;
    }
    const Result<DataDirectory> node_directory = DataDirectory::open(path, entry.first);
    const auto membership =
        node_directory ? read_membership(node_directory->get_membership_file()) : std::nullopt;
    return membership && !membership->is_newly_restored() &&
           is_copied_directory(*node_directory, *membership);
  };
  if (!configs.empty() && std::ranges::all_of(configs, is_copied)) {
    spdlog::warn(
        "--data-dir={0} is a copy. If the original ran after it was copied, later batches and "
        "revocations are missing: stop this cluster, delete {0}/etcd-* and run `trafmat recover "
        "--data-dir {0} --restore` with --credentials or --new-operator-token",
        directory.string());
  }
}

struct UpCommand {
  LocalClusterOptions options{.base_port = kDefaultBasePort};
  std::string memory_limit;

  void add_options(CLI::App& command) {
    command
        .add_option("--data-dir", options.directory,
                    "Directory of the cluster; reopened if it exists")
        ->type_name("DIRECTORY")
        ->required();
    command
        .add_option("--nodes", options.node_count, "Number of nodes (default for a new cluster: 3)")
        ->check(CLI::Range(1U, kMaxNodeCount));
    command.add_option("--zones", options.zone_count, "Puts node i in zone i mod this number")
        ->check(CLI::Range(1U, kMaxNodeCount));
    command
        .add_option("--feeds", options.feed_count, "Number of feeds (default for a new cluster: 1)")
        ->check(CLI::Range(1U, kMaxFeedCount));
    command.add_option("--feed-names", options.feed_names, "Names of the feeds 0, 1 and so on")
        ->delimiter(',');
    command
        .add_option("--key-file", options.key_file,
                    "Anonymization key of 32 raw bytes (default: generated)")
        ->type_name("FILE");
    command
        .add_option("--base-port", options.base_port,
                    "First of 100 + 4 * nodes ports; 0 selects free ones")
        ->capture_default_str();
    command
        .add_option("--memory-limit", memory_limit,
                    "Per node, such as 8GiB (default: half of the memory in all)")
        ->type_name("SIZE");
    command.add_option("--set", options.settings, "A configuration setting for every node")
        ->type_name("KEY=VALUE");
  }

  Status run() {
    if (!memory_limit.empty()) {
      TRAFMAT_ASSIGN(options.memory_limit_bytes, parse_byte_size("--memory-limit", memory_limit));
    }
    warn_of_copied_cluster(options.directory);
    block_termination_signals();
    options.is_cancelled = [] { return wait_for_termination_signal(Duration::zero()); };
    TRAFMAT_ASSIGN(const auto cluster, LocalCluster::start(options));
    const auto& nodes = cluster->get_cluster_file().nodes;
    fmt::print("{} nodes are ready at http://{} (--cluster {}). Press Ctrl-C to stop them.\n",
               nodes.size(), nodes.front().http_address, cluster->get_cluster_file_path().string());
    std::fflush(stdout);

    std::set<NodeId> exited_nodes;
    while (!wait_for_termination_signal(std::chrono::milliseconds(100))) {
      for (const ClusterFileNode& node : nodes) {
        const auto exit_code = cluster->get_node_process(node.id).wait_for_exit(Duration::zero());
        if (exit_code && exited_nodes.insert(node.id).second) {
          spdlog::warn("node={} ended with exit_code={}; restart it with: trafmat node --config {}",
                       node.id, *exit_code, node.config_path.string());
        }
      }
    }
    return {};
  }
};

const CommandRegistration kRegistration(
    "up", {"Run a cluster on this machine",
           "  trafmat up --data-dir cluster --nodes 3 --feeds 4\n"
           "  trafmat up --data-dir cluster --memory-limit 8GiB --set retention_age=6h",
           &configure_command<UpCommand>});

}  // namespace
}  // namespace trafmat
