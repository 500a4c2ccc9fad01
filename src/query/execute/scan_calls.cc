#include "query/execute/scan_calls.h"

#include <algorithm>
#include <iterator>

#include "query/execute/call_group.h"
#include "query/execute/wire_format.h"

namespace trafmat {

Task<Result<RpcPayload>> send_scan_request(ClusterView& cluster, NodeId node,
                                           const wire::EvaluationScanRequest& request,
                                           Attachments encoded_layers, TimePoint deadline) {
  return cluster.send_request(
      node, kScanShardMethod.name, kScanShardMethod.traffic_class,
      serialize_payload(request, std::move(encoded_layers)),
      {.timeout = deadline - Clock::now(), .connection_index = kEvaluationConnectionIndex});
}

Task<Result<ScanResults>> decode_scan_results(
    std::vector<RpcResponse<wire::EvaluationScanResults>> responses, JobContext context) {
  co_return co_await context.workers.run(context.priority, [&]() -> Result<ScanResults> {
    ScanResults results;
    for (auto& response : responses) {
      for (const auto& shard : response.message.shards()) {
        results.shards.push_back(from_wire(shard.id()));
        TRAFMAT_ASSIGN(results.reports.emplace_back(), decode_shard_report(shard.report()));
      }
      std::ranges::move(response.attachments, std::back_inserter(results.encoded_layers));
    }
    return results;
  });
}

wire::EvaluationScanResults encode_scan_results(const ScanResults& results) {
  wire::EvaluationScanResults message;
  for (std::size_t index = 0; index < results.shards.size(); ++index) {
    wire::EvaluationScanResults::Shard& shard = *message.add_shards();
    *shard.mutable_id() = to_wire(results.shards[index]);
    *shard.mutable_report() = encode_shard_report(results.reports[index]);
  }
  return message;
}

}  // namespace trafmat
