#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/cut.h"
#include "common/phase_trace.h"
#include "control/cluster_view.h"
#include "query/execute/cut_shards.h"
#include "query/execute/shard_group.h"
#include "query/execute/shard_id.h"

namespace trafmat {

struct RemoteEvaluation {
  std::uint64_t id = 0;  // New for each attempt.
  Cut cut;
  QueryOptions options;
  std::vector<Dimension> volume_dimensions;  // Empty for the metrics of packets.
};

// The shards of a cut on the ShardServers of several nodes. The scan is hedged, and decides which
// shards count. Only those take part in the exchange, so the loss of one fails the attempt. So does
// a shard of a mirrored cut that is late in the exchange of the first attempt.
class RemoteShardGroup final : public ShardGroup {
 public:
  RemoteShardGroup(ClusterView& cluster, HedgeConfig hedging, RemoteEvaluation evaluation,
                   ShardAttempt& attempt, JobContext context)
      : cluster_(cluster),
        hedging_(hedging),
        evaluation_(std::move(evaluation)),
        attempt_(attempt),
        context_(context) {}

  Task<Result<std::vector<ShardReport>>> scan_shards() override;
  Task<Result<std::vector<Rankers>>> exchange_totals(const ExchangeRound& round,
                                                     bool is_last_round) override;
  Task<bool> try_release_shards() override;

 private:
  using ScanResponses = std::vector<RpcResponse<wire::EvaluationScanResults>>;

  Task<Result<ScanResponses>> scan_directly(wire::EvaluationScanRequest request);
  Task<Result<ScanResponses>> scan_through_relays(wire::EvaluationScanRequest request);
  // Each shard is its own group unless the plan has relays.
  [[nodiscard]] std::vector<std::vector<ShardId>> group_shards() const;
  [[nodiscard]] ShardId choose_relay(std::span<const ShardId> group, NodeId peer) const;
  [[nodiscard]] std::uint32_t get_timeout_ms() const;

  ClusterView& cluster_;
  const HedgeConfig hedging_;
  const RemoteEvaluation evaluation_;
  ShardAttempt& attempt_;
  const Duration timeout_ = attempt_.deadline - Clock::now();  // Of the scan, and of each round.
  JobContext context_;
  std::vector<ShardId> shards_;  // In the order of their reports.
  Duration scan_time_{};
  std::uint32_t next_round_index_ = 0;
  PhaseTrace trace_{"evaluation", evaluation_.id, kQuerySamplePeriod};
};

}  // namespace trafmat
