#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/future.h"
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

// In a cluster with many leaders, sends the queries for many logs through the publisher's node,
// which already has a connection to each leader. That node sends its own and the relayed queries in
// batches, so its calls depend on neither the number of nodes nor that of analysts. A query joins
// only a batch that is not yet sent, so its answer is as recent as that of a direct call.
class LeaderRelay {
 public:
  LeaderRelay(Executor executor, ClusterView& cluster);

  // As query_leaders. Equal queries must be idempotent. Callable from any thread.
  Task<std::vector<Result<wire::log::LeaderAnswer>>> send_queries(
      std::vector<wire::log::LeaderQuery> queries);

 private:
  struct BatchedQuery {
    wire::log::LeaderQuery query;
    Future<Result<wire::log::LeaderAnswer>> answer;
  };

  // These run on `executor_`.
  Task<std::vector<Result<wire::log::LeaderAnswer>>> join_batch(
      std::vector<wire::log::LeaderQuery> queries);
  Task<> send_batches();
  Task<> call_leader(std::vector<BatchedQuery> queries);

  const Executor executor_;
  ClusterView& cluster_;
  std::map<std::string, BatchedQuery> next_batch_;  // By serialized query.
  bool is_sending_ = false;
};

}  // namespace trafmat
