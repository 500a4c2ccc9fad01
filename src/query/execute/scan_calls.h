#pragma once

#include <vector>

#include "control/cluster_view.h"
#include "protocol/evaluate.pb.h"
#include "query/execute/job_context.h"
#include "query/execute/shard_report.h"

namespace trafmat {

struct ScanCall {
  NodeId node = 0;
  wire::EvaluationScanRequest request;
  Attachments encoded_layers;
};

struct ScanResults {
  std::vector<NodeId> nodes;         // Those that now hold a shard.
  std::vector<ShardReport> reports;  // One per node.
  Attachments encoded_layers;        // From the nodes that returned their links instead.
};

// Makes `calls` concurrently, as a CallGroup, and concatenates their results in order.
Task<Result<ScanResults>> run_scan_calls(ClusterView& cluster, std::vector<ScanCall> calls,
                                         JobContext context, TimePoint deadline);

// Omits results.encoded_layers.
[[nodiscard]] wire::EvaluationScanResults encode_scan_results(const ScanResults& results);

}  // namespace trafmat
