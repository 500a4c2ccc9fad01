#include "query/explore/drill_down.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "layers/layer_source.h"
#include "protocol/conversions.h"
#include "query/execute/evaluator.h"
#include "query/explore/ordered_pipeline.h"
#include "query/explore/scan_jobs.h"
#include "query/explore/shard_messages.h"
#include "query/volume/volume_evaluator.h"

namespace trafmat {
namespace {

using Layers = std::vector<LayerPtr>;

constexpr RpcMethod<wire::DrillDownRequest, wire::DrillDownResponse> kDrillDownMethod{
    "drill_down.scan", TrafficClass::kBulk};

// The peers of a prefix with up to about this many links are computed from the links themselves.
constexpr std::uint32_t kMaxCollectedLinkCount = 1U << 17;
constexpr std::size_t kPeerCacheDivisor = 512;

wire::DrillDownResponse encode_scan(const PrefixScan& scan) {
  wire::DrillDownResponse response;
  response.set_scanned_packet_count(scan.scanned_packet_count);
  for (const PrefixTraffic& traffic : scan.traffic) {
    wire::DrillDownResponse::Traffic& message = *response.add_axes();
    *message.mutable_totals() = to_wire(traffic.totals);
    for (const LinkTotals& totals : traffic.feed_totals) {
      *message.add_feed_totals() = to_wire(totals);
    }
    for (const RankedKey link : traffic.top_links) {
      message.add_top_link_keys(link.key);
      message.add_top_link_packets(link.value);
    }
  }
  return response;
}

Status add_shard_scan(const wire::DrillDownResponse& response, std::size_t feed_count,
                      PrefixScan& sum) {
  const auto is_consistent = [&](const wire::DrillDownResponse::Traffic& message) {
    return std::cmp_equal(message.feed_totals_size(), feed_count) &&
           message.top_link_keys_size() == message.top_link_packets_size();
  };
  if (response.axes_size() != kAxes.size() ||
      !std::all_of(response.axes().begin(), response.axes().end(), is_consistent)) {
    return make_error(ErrorCode::kInternal, "a DrillDownResponse has inconsistent array sizes");
  }
  sum.scanned_packet_count += response.scanned_packet_count();
  for (const Axis axis : kAxes) {
    const wire::DrillDownResponse::Traffic& message = response.axes(axis);
    PrefixTraffic& traffic = sum.traffic[axis];
    traffic.totals += from_wire(message.totals());
    traffic.feed_totals.resize(feed_count);
    for (int index = 0; index < message.feed_totals_size(); ++index) {
      traffic.feed_totals[index] += from_wire(message.feed_totals(index));
    }
    for (int index = 0; index < message.top_link_keys_size(); ++index) {
      traffic.top_links.push_back({message.top_link_keys(index), message.top_link_packets(index)});
    }
  }
  return {};
}

Task<RpcResult<wire::DrillDownResponse>> scan_local_shard(wire::DrillDownRequest request,
                                                          LayerSource& source, JobContext context) {
  if (request.prefix_length() > 32 || request.top_link_count() == 0 ||
      request.top_link_count() > kMaxCollectedLinkCount) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "prefix_length={} or top_link_count={} is out of range",
                         request.prefix_length(), request.top_link_count());
  }
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_set(request.shard().tiles()));
  const Cut cut = from_wire(request.shard().cut());
  std::vector<Layers> layers_by_feed;
  PipelineDepth depth(choose_concurrent_feed_count(cut, tiles, context.memory, 32));
  TRAFMAT_CO_TRY(co_await run_ordered_pipeline<Layers>(
      cut.size(), depth,
      [&](std::size_t index) {
        return source.acquire_layers({cut[index]}, tiles, context.priority);
      },
      [&](Layers layers) -> Task<Status> {
        layers_by_feed.push_back(std::move(layers));
        co_return Status{};
      }));
  const bool has_volume = std::ranges::any_of(layers_by_feed, count_volume_bytes);
  const AddressPrefix prefix{request.prefix_address(), request.prefix_length()};
  TRAFMAT_CO_ASSIGN(const PrefixScan scan, co_await scan_prefix(std::move(layers_by_feed), prefix,
                                                                request.top_link_count(), context));
  wire::DrillDownResponse response =
      co_await context.workers.run(context.priority, [&] { return encode_scan(scan); });
  response.set_has_volume(has_volume);
  co_return response;
}

// Sets the peers of `summary` from `links`, whose addresses on `axis` are in the prefix.
void rank_peers(const std::vector<RankedKey>& links, Axis axis, std::uint32_t top_count,
                PeerSummary& summary) {
  absl::flat_hash_map<std::uint32_t, std::uint64_t> packets_by_peer(links.size());
  for (const auto& [key, packets] : links) {
    packets_by_peer[axis == kSourceAxis ? get_destination(key) : get_source(key)] += packets;
  }
  TopSelector top_peers(top_count);
  for (const auto& [peer, packets] : packets_by_peer) {
    top_peers.offer_entry({peer, packets});
  }
  summary.peer_count = packets_by_peer.size();
  for (const auto& [peer, packets] : top_peers.get_sorted_entries()) {
    summary.top_peers.push_back({static_cast<std::uint32_t>(peer), packets});
  }
}

}  // namespace

DrillDownEvaluator::DrillDownEvaluator(JobContext context, ClusterView& cluster,
                                       LayerSource& layers, Evaluator& evaluator)
    : context_(context),
      cluster_(cluster),
      layers_(layers),
      evaluator_(evaluator),
      peers_(context.memory, context.memory.get_limit_bytes() / kPeerCacheDivisor) {
  cluster.get_rpc_server().register_handler(kDrillDownMethod, [&layers, context](auto request) {
    return scan_local_shard(std::move(request.message), layers, adopt_work_priority(context));
  });
}

Task<Result<PerAxis<PeerSummary>>> DrillDownEvaluator::evaluate_query(DrillDownQuery query) {
  bool has_volume = false;
  TRAFMAT_CO_ASSIGN(const PrefixScan scan, co_await scan_shards(query, has_volume));
  // One at a time, because the request has the slots and the memory of one evaluation.
  PerAxis<PeerSummary> summaries;
  for (const Axis axis : kAxes) {
    TRAFMAT_CO_ASSIGN(summaries[axis], co_await summarize_peers(query, axis, scan.traffic[axis]));
    if (query.weight == Weight::kBytes || query.needs_services.value_or(has_volume)) {
      TRAFMAT_CO_TRY(co_await add_volume(query, axis, summaries[axis]));
    }
  }
  co_return summaries;
}

Task<Status> DrillDownEvaluator::add_volume(const DrillDownQuery& query, Axis axis,
                                            PeerSummary& summary) {
  const bool is_sent = axis == kSourceAxis;
  VolumeQuery ranking{{.top_count = query.top_count, .weight = query.weight}};
  (is_sent ? ranking.options.source_filter : ranking.options.destination_filter).included = {
      query.prefix};
  if (query.weight == Weight::kBytes) {
    ranking.dimensions.push_back(is_sent ? Dimension::kDestination : Dimension::kSource);
  }
  const bool ranks_services = query.needs_services.value_or(true);
  if (ranks_services) {
    ranking.dimensions.push_back(Dimension::kService);
  }
  VolumeEvaluator evaluator(cluster_, layers_, evaluator_, query.cut,
                            adopt_work_priority(context_));
  TRAFMAT_CO_ASSIGN(VolumeAnswer answer, co_await evaluator.rank_keys(std::move(ranking)));
  if (query.weight == Weight::kBytes) {
    TRAFMAT_CO_TRY(co_await evaluator.require_coverage(answer.coverage, DetailLevel::kBytes));
    summary.top_peers = convert_to_byte_ranking(answer.rankings.front());
  }
  if (query.needs_services.value_or(false)) {
    TRAFMAT_CO_TRY(co_await evaluator.require_coverage(answer.coverage, DetailLevel::kServices));
  }
  if (answer.coverage.length_packet_count == count_packets(query.cut)) {
    summary.byte_count = answer.byte_count;
  }
  if (ranks_services && answer.coverage.service_packet_count == count_packets(query.cut)) {
    summary.top_services = std::move(answer.rankings.back());
  }
  co_return Status{};
}

Task<Result<PrefixScan>> DrillDownEvaluator::scan_shards(const DrillDownQuery& query,
                                                         bool& has_volume) {
  CutShards shards(cluster_, layers_, query.cut, adopt_work_priority(context_));
  wire::DrillDownRequest request;
  request.set_prefix_address(query.prefix.address);
  request.set_prefix_length(query.prefix.length);
  request.set_top_link_count(query.prefix.length == 32
                                 ? query.top_count
                                 : kMaxCollectedLinkCount /
                                       shards.get_plan().assignment.nodes.size());
  TRAFMAT_CO_ASSIGN(const auto responses,
                    co_await call_each_shard(shards, kDrillDownMethod, std::move(request)));
  co_return co_await context_.workers.run(context_.priority, [&]() -> Result<PrefixScan> {
    PrefixScan scan;
    for (const auto& response : responses) {
      has_volume |= response.message.has_volume();
      TRAFMAT_TRY(add_shard_scan(response.message, query.cut.size(), scan));
    }
    TRAFMAT_TRY(shards.check_packet_count(scan.scanned_packet_count));
    return scan;
  });
}

Task<Result<PeerSummary>> DrillDownEvaluator::summarize_peers(const DrillDownQuery& query,
                                                              Axis axis,
                                                              const PrefixTraffic& traffic) {
  PeerSummary summary{traffic.totals, traffic.feed_totals};
  // Each link of a single address has its own peer, so its top links give its top peers.
  const std::uint64_t omitted_link_count = traffic.totals.link_count - traffic.top_links.size();
  if (omitted_link_count == 0 || query.prefix.length == 32) {
    co_await context_.workers.run(
        context_.priority, [&] { rank_peers(traffic.top_links, axis, query.top_count, summary); });
    summary.peer_count += omitted_link_count;
    co_return summary;
  }

  const CacheStamp stamp;
  const PeersKey key(query.cut, query.prefix.address, query.prefix.length, axis, query.top_count);
  {
    const std::lock_guard lock(mutex_);
    if (const std::shared_ptr<const PeerSummary> cached = peers_.find_value(key)) {
      co_return *cached;
    }
  }
  const bool is_sent = axis == kSourceAxis;
  QueryOptions options{.top_count = query.top_count, .count_unique_addresses = true};
  (is_sent ? options.source_filter : options.destination_filter).included = {query.prefix};
  TRAFMAT_CO_ASSIGN(
      Summary metrics,
      co_await evaluator_.evaluate(query.cut, options, adopt_work_priority(context_).priority));
  summary.peer_count = (is_sent ? metrics.unique_destinations : metrics.unique_sources).value_or(0);
  summary.top_peers = std::move(is_sent ? metrics.top_destinations : metrics.top_sources);
  const std::lock_guard lock(mutex_);
  peers_.insert_value(key, std::make_shared<const PeerSummary>(summary),
                      (summary.top_peers.size() * sizeof(Ranking::value_type)) +
                          (query.cut.size() * (sizeof(FeedRange) + sizeof(LinkTotals))),
                      stamp);
  co_return summary;
}

}  // namespace trafmat
