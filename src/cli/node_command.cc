#include <atomic>
#include <cstdlib>
#include <thread>

#include "cli/allocator_monitor.h"
#include "cli/command.h"
#include "cli/heap_prefault.h"
#include "cli/termination_signals.h"
#include "rpc/address.h"
#include "server/node.h"

namespace trafmat {
namespace {

struct NodeCommand {
  std::string config_path;

  void add_options(CLI::App& command) {
    command.add_option("--config", config_path, "The node's TOML file")
        ->type_name("FILE")
        ->required();
  }

  Status run() const {
    TRAFMAT_ASSIGN(NodeConfig config, read_node_config(config_path));
    config.cluster.cluster_id_file = std::filesystem::absolute(config_path + ".cluster-id");
    // Everything that a node has acknowledged is durable, so it can exit at any point.
    block_termination_signals();
    static std::atomic<Node*> serving_node = nullptr;
    std::thread([] {
      while (!wait_for_termination_signal(std::chrono::hours(1))) {
      }
      if (Node* const node = serving_node.load()) {
        node->prepare_exit();
      }
      std::_Exit(0);
    }).detach();

    preallocate_memory(config.preallocated_bytes);
    const bool is_preallocated = config.preallocated_bytes > 0;
    // A node that listens on loopback shares its machine with the rest of the cluster.
    TRAFMAT_ASSIGN(const HostPort address, parse_host_port(config.cluster.rpc_address));
    Node node(std::move(config));
    if (!is_preallocated) {
      start_heap_prefault(node.get_memory_limit_bytes(), !address.is_loopback());
    }
    TRAFMAT_TRY(node.start());
    serving_node = &node;
    run_allocator_monitor(node.get_memory_limit_bytes(), node.get_memory_budget());
  }
};

const CommandRegistration kRegistration("node",
                                        {"Run one node",
                                         "  trafmat node --config /etc/trafmat/node/node.toml",
                                         &configure_command<NodeCommand>});

}  // namespace
}  // namespace trafmat
