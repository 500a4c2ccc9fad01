#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/cluster_file.h"
#include "common/port_range.h"
#include "common/process.h"
#include "server/deployment/etcd_directory.h"
#include "server/node_config.h"

namespace trafmat {

struct LocalClusterOptions {
  std::filesystem::path directory;
  // 0 keeps the counts of an existing cluster, and gives a new one 3 nodes and 1 feed.
  std::uint32_t node_count = 0;
  std::uint32_t feed_count = 0;
  // Node i is in zone "zone-(i mod zone_count)". 0 keeps the zones of an existing cluster.
  std::uint32_t zone_count = 0;
  std::filesystem::path key_file;  // If empty: the cluster's existing key, or a generated one.
  std::uint16_t base_port = 0;     // 0 selects free ports.
  // Per node. 0 keeps an earlier limit, or divides half of the machine's memory among the nodes.
  std::uint64_t memory_limit_bytes = 0;
  // Further settings for every node, each "key=value" as in the node's configuration file, such as
  // "retention_size=1GiB".
  std::vector<std::string> feed_names;  // Of the feeds 0, 1 and so on, which are added if needed.
  std::vector<std::string> settings;
  std::filesystem::path executable = "/proc/self/exe";  // The trafmat binary.
  bool starts_nodes = true;  // If false, start() returns as soon as it has started etcd.
  std::function<bool()> is_cancelled = [] { return false; };  // Polled during start().
};

// etcd and node processes on loopback, with all their files in one directory:
//
//   cluster.json  key  tokens/  config/  logs/  etcd-N/  node-N/
//
// The processes end with this object, or with the thread that started them. Not thread-safe.
class LocalCluster {
 public:
  // Creates or reopens options.directory. Returns once the cluster serves and cluster.json exists.
  static Result<std::unique_ptr<LocalCluster>> start(LocalClusterOptions options);

  // Returns the configuration files in a cluster's directory, including those of removed nodes.
  [[nodiscard]] static std::map<NodeId, std::filesystem::path> list_node_configs(
      const std::filesystem::path& directory);

  explicit LocalCluster(LocalClusterOptions options) : options_(std::move(options)) {}
  ~LocalCluster();

  [[nodiscard]] const ClusterFile& get_cluster_file() const { return cluster_file_; }
  [[nodiscard]] std::filesystem::path get_cluster_file_path() const;
  [[nodiscard]] std::filesystem::path get_node_log_path(NodeId node) const;

  // Has the current etcd endpoints, unlike the file of a removed node.
  [[nodiscard]] const ClusterConfig& get_cluster_config() const {
    return node_configs_.front().cluster;
  }

  [[nodiscard]] ChildProcess& get_node_process(NodeId node) { return nodes_.at(node); }

 private:
  [[nodiscard]] std::filesystem::path get_config_path(NodeId node) const;
  [[nodiscard]] EtcdDirectory get_etcd_directory(std::size_t member) const;
  [[nodiscard]] std::filesystem::path get_etcd_log_path(std::size_t member) const;

  Status lock_directory();
  Result<NodeConfig> create_initial_config() const;
  Status load_node_configs();
  Status prepare_key();
  Status assign_addresses();
  Status write_node_configs() const;
  Status start_node(ClusterFileNode& entry);
  Status start_etcd();
  Status start_etcd_member(std::size_t member, const std::optional<EtcdBootstrap>& bootstrap);
  Status check_processes_running();
  Status wait_until_serving();
  Status report_pending_takeover(const std::string& problem) const;
  Status retry_request(const ClusterFileNode& node, const std::string& method,
                       const std::string& target, bool requires_success = false);

  LocalClusterOptions options_;
  FileDescriptor directory_lock_;
  std::vector<NodeConfig> node_configs_;  // Without removed nodes, like cluster_file_.nodes.
  PortRange ports_;
  ClusterFile cluster_file_;
  std::map<std::size_t, ChildProcess> etcd_;  // Without members that have lost their data.
  std::map<NodeId, ChildProcess> nodes_;
};

}  // namespace trafmat
