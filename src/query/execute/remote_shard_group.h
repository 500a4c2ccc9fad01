#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/cut.h"
#include "control/cluster_view.h"
#include "query/execute/cut_shards.h"
#include "query/execute/shard_group.h"

namespace trafmat {

struct EvaluationAttempt {
  std::uint64_t evaluation_id = 0;
  Cut cut;
  QueryOptions options;
  const ShardPlan& plan;
  Duration timeout;  // Of the scan, and of each round.
};

// The shards of a cut on the ShardServers of several nodes.
class RemoteShardGroup final : public ShardGroup {
 public:
  RemoteShardGroup(ClusterView& cluster, EvaluationAttempt attempt, JobContext context)
      : cluster_(cluster), attempt_(std::move(attempt)), context_(context) {}

  Task<Result<std::vector<ShardReport>>> scan_shards() override;
  Task<Result<std::vector<Rankers>>> exchange_totals(const ExchangeRound& round,
                                                     bool is_last_round) override;

 private:
  [[nodiscard]] std::vector<std::vector<NodeId>> group_nodes(std::span<const NodeId> nodes) const;
  [[nodiscard]] NodeId choose_relay(std::span<const NodeId> group, NodeId peer) const;
  [[nodiscard]] std::uint32_t get_timeout_ms() const;

  ClusterView& cluster_;
  EvaluationAttempt attempt_;
  JobContext context_;
  std::vector<NodeId> shard_nodes_;  // Those that kept a shard, group by group.
  std::uint32_t next_round_index_ = 0;
};

}  // namespace trafmat
