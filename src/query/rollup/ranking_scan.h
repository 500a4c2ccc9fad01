#pragma once

#include <map>
#include <vector>

#include "control/cluster_view.h"
#include "layers/layer_source.h"
#include "query/execute/job_context.h"
#include "query/history/peak_evaluation.h"
#include "query/rollup/address_watch.h"

namespace trafmat {

// Ranks the addresses and prefixes of each feed and of all feeds, in one pass and one round trip.
class RankingScanner {
 public:
  // Registers the RPC handler, so every node needs one.
  RankingScanner(ServiceContext& context, ClusterView& cluster, LayerSource& layers);

  // Returns an interval that has only rankings, and totals of bytes. `ranges` must be in feed
  // order, and those of a feed consecutive.
  Task<Result<Rollup>> scan_ranges(const std::vector<SampledRange>& ranges,
                                   const WatchedAddresses& watched);

 private:
  JobContext context_;
  ClusterView& cluster_;
  LayerSource& layers_;
};

}  // namespace trafmat
