#include "query/explore/cluster_link_reader.h"

#include <random>
#include <utility>

#include "common/future.h"
#include "layers/cascade/parallel_layers.h"
#include "query/execute/wire_format.h"
#include "query/explore/export_protocol.h"

namespace trafmat {

ClusterLinkReader::ClusterLinkReader(ClusterView& cluster, const LayerSource& layers, Cut cut,
                                     const LinkSelection& selection, JobContext context)
    : cluster_(cluster),
      context_(context),
      shards_(cluster, layers, std::move(cut), context, {}, CutShards::RetryPolicy::kAlways),
      has_filter_(selection.has_filter()) {
  std::random_device device;
  session_request_.set_export_id(std::uniform_int_distribution<std::uint64_t>()(device));
  *session_request_.mutable_filters() = encode_query_options(selection.get_filters());
  session_request_.set_swaps_bytes(selection.swaps_bytes);
}

Task<Result<LinkIndex>> ClusterLinkReader::build_index(std::size_t sample_stride) {
  wire::ExportRequest request = session_request_;
  request.set_sample_stride(sample_stride);
  TRAFMAT_CO_ASSIGN(const auto responses,
                    co_await call_each_shard(shards_, kIndexExportMethod, std::move(request)));
  LinkIndex index;
  for (const auto& response : responses) {
    index.totals += from_wire(response.message.totals());
    const auto& keys = response.message.sample_keys();
    index.sample_keys.insert(index.sample_keys.end(), keys.begin(), keys.end());
  }
  if (!has_filter_) {
    TRAFMAT_CO_TRY(shards_.check_packet_count(index.totals.packet_count));
  }
  co_return index;
}

Task<Result<std::vector<LayerPtr>>> ClusterLinkReader::read_links(KeyRange range) {
  wire::ExportRequest request = session_request_;
  request.set_first_key(range.first);
  request.set_last_key(range.last);
  TRAFMAT_CO_ASSIGN(const auto responses,
                    co_await call_each_shard(shards_, kReadExportMethod, std::move(request)));
  Attachments encoded_layers;
  for (const auto& response : responses) {
    encoded_layers.insert(encoded_layers.end(), response.attachments.begin(),
                          response.attachments.end());
  }
  co_return co_await decode_in_parallel(context_.workers, context_.priority,
                                        std::move(encoded_layers));
}

Task<> ClusterLinkReader::close_sessions() {
  std::vector<Task<RpcResult<wire::ExportResponse>>> calls;
  const ShardPlan& plan = shards_.get_plan();
  for (const NodeId node : plan.assignment.nodes) {
    if (cluster_.check_peer(node, PeerService::kShard) != PeerState::kHealthy) {
      continue;
    }
    calls.push_back(cluster_.call(
        node, kCloseExportMethod, session_request_,
        {.timeout = std::chrono::seconds(1), .relay = shards_.choose_next_hop(plan, node)}));
  }
  co_await gather_results(std::move(calls));
}

}  // namespace trafmat
