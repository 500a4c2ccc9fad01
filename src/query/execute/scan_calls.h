#pragma once

#include <vector>

#include "control/cluster_view.h"
#include "protocol/evaluate.pb.h"
#include "query/execute/job_context.h"
#include "query/execute/shard_id.h"
#include "query/execute/shard_report.h"

namespace trafmat {

struct ScanResults {
  std::vector<ShardId> shards;       // Those that the nodes now hold.
  std::vector<ShardReport> reports;  // One per shard.
  Attachments encoded_layers;        // From the nodes that returned their links instead.
};

// Queues `request` for ShardSender.
Task<Result<RpcPayload>> send_scan_request(ClusterView& cluster, NodeId node,
                                           const wire::EvaluationScanRequest& request,
                                           Attachments encoded_layers, TimePoint deadline);

// Concatenates the results in order.
Task<Result<ScanResults>> decode_scan_results(
    std::vector<RpcResponse<wire::EvaluationScanResults>> responses, JobContext context);

// Omits results.encoded_layers.
[[nodiscard]] wire::EvaluationScanResults encode_scan_results(const ScanResults& results);

}  // namespace trafmat
