#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <tuple>
#include <vector>

#include "common/cut.h"
#include "common/summary.h"
#include "query/execute/job_context.h"
#include "query/explore/prefix_scan.h"
#include "query/summary/lru_cache.h"
#include "query/volume/marginal.h"

namespace trafmat {

class ClusterView;
class Evaluator;
class LayerSource;

// The links whose address on one axis is in a prefix. Their peers are their other addresses.
struct PeerSummary {
  LinkTotals totals;
  std::vector<LinkTotals> feed_totals;  // Parallel to the cut.
  std::uint64_t peer_count = 0;
  Ranking top_peers;  // By the query's weight.
  // Each is set if the whole cut has it.
  std::optional<std::uint64_t> byte_count;
  std::optional<std::vector<KeyedVolume>> top_services;
};

struct DrillDownQuery {
  Cut cut;  // As for Evaluator::evaluate.
  AddressPrefix prefix;
  std::uint32_t top_count = kDefaultTopCount;  // In [1, kMaxTopCount].
  Weight weight = Weight::kPackets;
  // True refuses a cut that lacks services. False omits them, and bytes unless they are the weight.
  std::optional<bool> needs_services;
};

// Computes the exact traffic of an address or prefix in any cut, and serves this node's shards of
// other nodes' drill-downs. Thread-safe.
class DrillDownEvaluator {
 public:
  // The references must outlive the evaluator.
  DrillDownEvaluator(JobContext context, ClusterView& cluster, LayerSource& layers,
                     Evaluator& evaluator);

  // The source axis has what the prefix sent, and the destination axis what it received.
  Task<Result<PerAxis<PeerSummary>>> evaluate_query(DrillDownQuery query);

 private:
  Task<Result<PrefixScan>> scan_shards(const DrillDownQuery& query, bool& has_volume);
  Task<Status> add_volume(const DrillDownQuery& query, Axis axis, PeerSummary& summary);
  Task<Result<PeerSummary>> summarize_peers(const DrillDownQuery& query, Axis axis,
                                            const PrefixTraffic& traffic);

  JobContext context_;
  ClusterView& cluster_;
  const LayerSource& layers_;
  Evaluator& evaluator_;
  // The peers of recent evaluations, so that a retry of a drill-down that timed out continues.
  using PeersKey = std::tuple<Cut, std::uint32_t, std::uint32_t, Axis, std::uint32_t>;
  std::mutex mutex_;
  LruCache<PeersKey, std::shared_ptr<const PeerSummary>> peers_;
};

}  // namespace trafmat
