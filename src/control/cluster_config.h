#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/tls_files.h"
#include "control/metadata/etcd_client.h"
#include "control/metadata/etcd_history.h"
#include "control/placement/placement.h"

namespace trafmat {

struct ClusterConfig {
  NodeId node_id = 0;
  // The host:port addresses that others connect to. An empty rpc_address means the RpcServer's.
  std::string rpc_address;
  std::string http_address;
  std::map<std::string, std::string> address_overrides;  // As in RpcClientConfig.
  std::uint32_t weight = kDefaultNodeWeight;             // As in NodeInfo.
  std::string zone;                                      // As in NodeInfo.
  std::uint32_t max_cell_count = kDefaultMaxCellCount;   // As in NodeInfo.
  std::uint64_t memory_budget_bytes = 0;                 // As in NodeInfo.
  // With 2, a holder also merges and caches its cell's layers, and evaluates larger cuts from them.
  // With 1, it only forwards windows. See journal/cells.md.
  std::uint32_t cell_stage_count = 2;
  // While this node is the publisher, it balances the load of all nodes this often, or less often
  // in a large cluster, and looks for overloaded nodes four times as often. Zero means that roles
  // do not follow the load.
  Duration balance_interval = std::chrono::seconds(1);

  std::vector<std::string> etcd_endpoints;  // host:port
  TlsFiles etcd_tls;
  std::optional<UnixMicros> certificate_expiry;  // The earliest of those that this node loaded.

  // Must equal the fingerprint given by the node that created the cluster.
  std::uint64_t key_fingerprint = 0;
  // The cluster id stored on this node's disk, or 0 for an empty disk. If it is not 0, the node
  // never creates a cluster and refuses an etcd that holds another one.
  std::uint64_t expected_cluster_id = 0;
  // The state of etcd that this node's disk has recorded. The node refuses an etcd without it.
  EtcdHistory saved_history;
  // The disk has recorded this node as a member, so the node refuses to return after its removal.
  bool was_member = false;
  // A file outside the data directory. The node never creates a cluster while it exists.
  std::filesystem::path cluster_id_file;
  // How long the nodes of a cluster that etcd has lost get to object to the creation of another.
  Duration creation_delay{};

  // The node that finds etcd empty creates nodes and feeds with ids from 0. A node with another id
  // is added when it first joins.
  std::uint32_t initial_node_count = 1;
  std::uint32_t initial_feed_count = 1;

  Duration heartbeat_interval = std::chrono::milliseconds(125);
  // A peer that is silent this long is marked down once other nodes confirm the silence.
  Duration failure_timeout = std::chrono::milliseconds(500);
  // After a cluster starts or restarts, how long after the latest join the nodes that have not
  // joined are still expected.
  Duration startup_timeout = std::chrono::seconds(5);
};

// Accepts an empty `zone`.
Status validate_zone(std::string_view zone);

// Both return kInvalidArgument, naming the setting. Only the second checks the etcd settings.
Status validate_cluster_config(const ClusterConfig& config);
Result<EtcdConfig> create_etcd_config(const ClusterConfig& config);

}  // namespace trafmat
