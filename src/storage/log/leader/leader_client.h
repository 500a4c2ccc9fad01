#pragma once

#include <vector>

#include "control/cluster_view.h"
#include "protocol/log.pb.h"

namespace trafmat {

inline constexpr RpcMethod<wire::log::LeaderRequest, wire::log::LeaderResponse> kLeaderMethod{
    "log.leader", TrafficClass::kLookup};

[[nodiscard]] wire::log::LeaderQuery make_leader_query(LogId log);
[[nodiscard]] wire::log::LeaderAnswer make_error_answer(const Error& error);

// Sends each query to the leader of its log, with one request per leader, and returns the answers
// in the same order.
Task<std::vector<Result<wire::log::LeaderAnswer>>> query_leaders(
    ClusterView& cluster, std::vector<wire::log::LeaderQuery> queries);

// As query_leaders, but a large cluster sends queries for many logs through the publisher's node,
// which already has a connection to each leader.
Task<std::vector<Result<wire::log::LeaderAnswer>>> query_leaders_through_publisher(
    ClusterView& cluster, std::vector<wire::log::LeaderQuery> queries);

// Serves query_leaders_through_publisher.
void register_leader_relay(ClusterView& cluster);

}  // namespace trafmat
