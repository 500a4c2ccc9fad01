#pragma once

#include <vector>

#include "cluster/cluster_view.h"
#include "protocol/log.pb.h"

namespace trafmat {

inline constexpr RpcMethod<wire::log::LeaderRequest, wire::log::LeaderResponse> kLeaderMethod{
    "log.leader", TrafficClass::kControl};

[[nodiscard]] wire::log::LeaderQuery make_leader_query(LogId log);

// Sends each query to the leader of its log, with one request per leader, and returns the answers
// in the same order.
Task<std::vector<Result<wire::log::LeaderAnswer>>> query_leaders(
    ClusterView& cluster, std::vector<wire::log::LeaderQuery> queries);

}  // namespace trafmat
