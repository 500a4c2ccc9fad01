#include "query/execute/scan_calls.h"

#include <algorithm>
#include <iterator>

#include "query/execute/call_group.h"
#include "query/execute/wire_format.h"

namespace trafmat {

Task<Result<ScanResults>> run_scan_calls(ClusterView& cluster, std::vector<ScanCall> calls,
                                         JobContext context, TimePoint deadline) {
  std::vector<NodeId> nodes;
  std::vector<Attachments> attachments;
  for (ScanCall& call : calls) {
    nodes.push_back(call.node);
    attachments.push_back(std::move(call.encoded_layers));
  }
  const auto get_request = [&](std::size_t index) -> const auto& { return calls[index].request; };
  TRAFMAT_CO_ASSIGN(auto responses,
                    co_await CallGroup::call_nodes(cluster, nodes, kScanShardMethod, get_request,
                                                   {deadline, std::move(attachments)}));
  co_return co_await context.workers.run(context.priority, [&]() -> Result<ScanResults> {
    ScanResults results;
    for (auto& response : responses) {
      for (const auto& shard : response.message.shards()) {
        results.nodes.push_back(shard.node());
        TRAFMAT_ASSIGN(results.reports.emplace_back(), decode_shard_report(shard.report()));
      }
      std::ranges::move(response.attachments, std::back_inserter(results.encoded_layers));
    }
    return results;
  });
}

wire::EvaluationScanResults encode_scan_results(const ScanResults& results) {
  wire::EvaluationScanResults message;
  for (std::size_t index = 0; index < results.nodes.size(); ++index) {
    wire::EvaluationScanResults::Shard& shard = *message.add_shards();
    shard.set_node(results.nodes[index]);
    *shard.mutable_report() = encode_shard_report(results.reports[index]);
  }
  return message;
}

}  // namespace trafmat
