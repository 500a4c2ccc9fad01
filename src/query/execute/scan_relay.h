#pragma once

#include <cstddef>
#include <vector>

#include "common/future.h"
#include "layers/layer_source.h"
#include "query/execute/evaluator.h"
#include "query/execute/scan_calls.h"

namespace trafmat {

// Extends one scan request to the members of the relay's group.
//
// A shard of few links costs more in messages and tables than in links, and its bounds are too
// loose to be useful. If the relay's own links are that few, it adds those of its members to its
// shard. Otherwise each member scans its own shard, and the relay adds their bounds.
class ScanRelay {
 public:
  ScanRelay(ClusterView& cluster, const EvaluatorConfig& config, JobContext context)
      : cluster_(cluster), config_(config), context_(context) {}

  // Calls request.members() and returns the layers of the relay's shard.
  Task<Result<std::vector<LayerPtr>>> start_scans(LayerSource& source,
                                                  wire::EvaluationScanRequest request);

  // Returns the reports of the group, beginning with the relay's.
  Task<Result<wire::EvaluationScanResults>> finish_scans(ShardId relay_shard,
                                                         ShardReport relay_report);

 private:
  ClusterView& cluster_;
  const EvaluatorConfig& config_;
  JobContext context_;
  Future<Result<ScanResults>> member_results_;
};

// Decodes `encoded_layers`, charges them to the memory budget and appends them to `layers`.
Task<Status> append_decoded_layers(Attachments encoded_layers, JobContext context,
                                   std::vector<LayerPtr>& layers);

}  // namespace trafmat
