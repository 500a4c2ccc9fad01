#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "control/cluster_view.h"

namespace trafmat {

// One in-process node. Members are destroyed in reverse order after context.stop().
struct TestNode {
  TestNode(std::size_t memory_limit_bytes, RpcServerConfig server_config, ClusterConfig config,
           std::filesystem::path directory);
  ~TestNode();

  // Returns the object made by TestClusterOptions::create_services.
  template <typename Services>
  [[nodiscard]] Services& get_services() const {
    return *static_cast<Services*>(services.get());
  }

  template <typename T>
  T run_blocking(Task<T> task) {
    return context.runtime.run_blocking(std::move(task));
  }

  std::filesystem::path data_directory;  // Exists, and is kept across restarts.
  ServiceContext context;
  RpcServer server;
  ClusterView view;
  std::shared_ptr<void> services;
  // Called before context.stop(), because disk threads post handlers to the event loops.
  std::function<void()> stop_disk_threads = [] {};
};

struct TestClusterOptions {
  std::uint32_t node_count = 3;
  std::uint32_t feed_count = 1;
  std::uint64_t key_fingerprint = 1;
  std::size_t memory_limit_bytes = std::size_t{1} << 30;
  // Called at each start of a node, after ClusterView::initialize(), to construct the services
  // under test and register their handlers.
  std::function<std::shared_ptr<void>(TestNode&)> create_services;
  // Called after the node's RpcServer and ClusterView have started.
  std::function<void(TestNode&)> start_services;
  // Called before a node is constructed.
  std::function<void(RpcServerConfig&, ClusterConfig&)> adjust_config;
};

// A real etcd child process and nodes 0 to node_count - 1 in this process, on free loopback ports.
// Aborts if something fails to start. Use it from the test's thread.
class TestCluster {
 public:
  // Returns after wait_until_converged().
  explicit TestCluster(TestClusterOptions options = {});
  ~TestCluster();

  // Aborts unless the node is running.
  [[nodiscard]] TestNode& get_node(NodeId id);
  [[nodiscard]] bool is_running(NodeId id) const;

  // Destroys the node without notice, as a crash would.
  void stop_node(NodeId id);
  // Restarts a stopped node with its address and data directory, or adds a node with an id below
  // node_count + 8.
  TestNode& start_node(NodeId id);

  // Waits until all running nodes hold the same formed placement, in which exactly they are up
  // and no tile is planned to move.
  PlacementPtr wait_until_converged();

  [[nodiscard]] std::string get_etcd_endpoint() const;
  // Kills etcd, and starts it again with its data.
  void stop_etcd();
  void start_etcd();

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace trafmat
