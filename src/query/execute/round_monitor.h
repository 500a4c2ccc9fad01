#pragma once

#include <vector>

#include "common/future.h"
#include "control/cluster_view.h"
#include "protocol/evaluate.pb.h"
#include "query/execute/shard_id.h"

namespace trafmat {

// The reducers of a round all wait for its last shard, so the coordinator cannot tell from their
// calls which shard is late.
struct MonitoredRound {
  std::vector<ShardId> shards;
  wire::EvaluationFetchRequest fetch;  // Without reducers.
  Duration restart_time{};             // What a restart of the evaluation is expected to take.
  double token_count = 0;              // What it costs.
  Future<Status> outcome;              // The caller sets it when the round ends.
};

// Once the round has taken restart_time, asks each shard to respond when its totals are ready. If a
// few then take restart_time longer than the others, and the budget allows it, avoids their nodes
// and sets round.outcome to kUnavailable, so that the next attempt replaces them.
Task<> monitor_round(ClusterView& cluster, MonitoredRound round);

}  // namespace trafmat
