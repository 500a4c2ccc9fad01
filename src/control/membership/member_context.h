#pragma once

#include "control/cluster_config.h"
#include "control/metadata/etcd_client.h"
#include "control/metadata/history_guard.h"
#include "control/placement/placement_cache.h"
#include "control/transport/peer_transport.h"

namespace trafmat {

// What the components of a ClusterView share.
struct MemberContext {
  const ClusterConfig& config;
  std::uint64_t cluster_id;
  Incarnation incarnation;
  Executor executor;  // The control loop, to which the components confine their state.
  Metrics& metrics;
  RpcServer& server;
  EtcdClient& etcd;
  HistoryGuard& history_guard;
  Runtime& runtime;
  PlacementCache& placements;
  PeerTransport& peers;

  [[nodiscard]] bool is_listed_up(const Placement& placement) const {
    return placement.is_process_up(config.node_id, incarnation);
  }
};

}  // namespace trafmat
