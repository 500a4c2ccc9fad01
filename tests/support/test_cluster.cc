#include "support/test_cluster.h"

#include <algorithm>
#include <map>

#include "support/test_etcd.h"

namespace trafmat {
namespace {

constexpr std::size_t kAddedNodeLimit = 8;

}  // namespace

TestNode::TestNode(std::size_t memory_limit_bytes, RpcServerConfig server_config,
                   ClusterConfig config, std::filesystem::path directory)
    : data_directory(std::move(directory)),
      context(/*loop_count=*/2, /*worker_count=*/2, memory_limit_bytes),
      server(context, std::move(server_config)),
      view(context, std::move(config), server) {
  for (const Status& status : {make_directories(data_directory), server.listen()}) {
    TRAFMAT_CHECK(status.ok(), "{}", status.error().message);
  }
}

TestNode::~TestNode() {
  stop_disk_threads();
  context.stop();
}

struct TestCluster::State {
  explicit State(TestClusterOptions settings)
      : options(std::move(settings)),
        ports(reserve_port_range(options.node_count + kAddedNodeLimit).value()) {}

  TestClusterOptions options;
  TemporaryDirectory directory;
  PortRange ports;
  TestEtcd etcd;
  std::map<NodeId, std::unique_ptr<TestNode>> nodes;  // The running ones.
};

TestCluster::TestCluster(TestClusterOptions options)
    : state_(std::make_unique<State>(std::move(options))) {
  for (NodeId id = 0; id < state_->options.node_count; ++id) {
    start_node(id);
  }
  wait_until_converged();
}

TestCluster::~TestCluster() = default;

TestNode& TestCluster::get_node(NodeId id) {
  TRAFMAT_CHECK(is_running(id), "node={}", id);
  return *state_->nodes.at(id);
}

bool TestCluster::is_running(NodeId id) const { return state_->nodes.contains(id); }

void TestCluster::stop_node(NodeId id) { state_->nodes.erase(id); }

TestNode& TestCluster::start_node(NodeId id) {
  const TestClusterOptions& options = state_->options;
  TRAFMAT_CHECK(!is_running(id) && id < options.node_count + kAddedNodeLimit, "node={}", id);
  RpcServerConfig server_config{.listen_address =
                                    fmt::format("127.0.0.1:{}", state_->ports.first_port + id)};
  ClusterConfig config{.node_id = id,
                       .balance_interval = {},  // Keeps placements independent of timing.
                       .etcd_endpoints = state_->etcd.get_endpoints(),
                       .key_fingerprint = options.key_fingerprint,
                       .initial_node_count = options.node_count,
                       .initial_feed_count = options.feed_count};
  if (options.adjust_config) {
    options.adjust_config(server_config, config);
  }
  auto node = std::make_unique<TestNode>(options.memory_limit_bytes, server_config, config,
                                         state_->directory.get_path() / fmt::format("node-{}", id));
  Status status;
  const bool has_finished = wait_until([&] {
    status = node->run_blocking(node->view.initialize());
    return status.ok() || !is_retryable(status.error().code);
  });
  TRAFMAT_CHECK(has_finished && status.ok(), "{}", status.error().message);
  if (options.create_services) {
    node->services = options.create_services(*node);
  }
  node->server.start();
  node->view.start();
  if (options.start_services) {
    options.start_services(*node);
  }
  return *(state_->nodes[id] = std::move(node));
}

PlacementPtr TestCluster::wait_until_converged() {
  TRAFMAT_CHECK(!state_->nodes.empty());
  PlacementPtr placement;
  const auto agrees = [&](const auto& entry) {
    const ClusterView& view = entry.second->view;
    return view.get_placement()->version == placement->version && placement->is_formed() &&
           placement->is_process_up(entry.first, view.get_incarnation());
  };
  const bool has_converged = wait_until([&] {
    placement = state_->nodes.begin()->second->view.get_placement();
    return placement->get_up_nodes().size() == state_->nodes.size() &&
           placement->planned_tiles.empty() && std::ranges::all_of(state_->nodes, agrees);
  });
  TRAFMAT_CHECK(has_converged);
  return placement;
}

std::string TestCluster::get_etcd_endpoint() const { return state_->etcd.get_endpoints().front(); }

void TestCluster::stop_etcd() { state_->etcd.kill_member(0); }

void TestCluster::start_etcd() {
  state_->etcd.start_member(0);
  state_->etcd.wait_until_readable();
}

}  // namespace trafmat
