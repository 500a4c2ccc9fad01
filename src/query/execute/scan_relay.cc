#include "query/execute/scan_relay.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "block/codec/layer_codec.h"
#include "layers/cascade/layer_store.h"
#include "layers/cascade/parallel_layers.h"
#include "matrix/layer_sum.h"
#include "matrix/tile_split.h"
#include "protocol/conversions.h"
#include "query/execute/combine_bounds.h"
#include "query/execute/shard_scatter.h"

namespace trafmat {
namespace {

// The shares of the memory limit for a group's tails, at one link per packet, and for the links
// that its members return.
constexpr std::size_t kTailMemoryDivisor = 4;
constexpr std::size_t kReturnedMemoryDivisor = 16;
// An encoded link and its entry in a volume.
constexpr std::size_t kTailBytesPerPacket = 2 * kBytesPerLink;

struct CutParts {
  Cut whole_windows;  // What the tile owners hold.
  Cut tails;          // Both ends of the ranges, which are only in the log.
};

CutParts separate_tails(const Cut& cut) {
  CutParts parts;
  for (const auto& [feed, range] : cut) {
    const OffsetRange windows = get_whole_windows(range);
    parts.whole_windows.push_back({feed, windows});
    for (const OffsetRange tail :
         {OffsetRange{range.begin, windows.begin}, OffsetRange{windows.end, range.end}}) {
      if (!tail.empty()) {
        parts.tails.push_back({feed, tail});
      }
    }
  }
  return parts;
}

// Encoded tails cannot spill. Without this memory, each member reads its own tails, which can.
std::optional<MemoryReservation> try_reserve_tails(MemoryBudget& memory, const Cut& tails,
                                                   const TileSet& tiles) {
  const std::size_t byte_count =
      count_packets(tails) * tiles.count() / kTileCount * kTailBytesPerPacket;
  if (tails.empty() || byte_count > memory.get_limit_bytes() / kTailMemoryDivisor) {
    return std::nullopt;
  }
  return memory.is_large(byte_count) ? memory.try_borrow(byte_count)
                                     : memory.force_reserve(byte_count);
}

// Returns the encoded sum of `layers` for each of `tile_sets`, which must be disjoint.
Task<Result<std::vector<Attachments>>> split_layers(std::vector<LayerPtr> layers,
                                                    std::span<const TileSet> tile_sets,
                                                    JobContext context) {
  const TileSplitter splitter(tile_sets);
  const auto split_slices = [&](const std::vector<LayerPtr>& slices) {
    Attachments parts;
    for (const LayerPtr& part : splitter.split_layer(*sum_layers(slices))) {
      parts.push_back(encode_layer(*part));
    }
    return parts;
  };
  TRAFMAT_CO_ASSIGN(const std::vector<Attachments> parts_by_range,
                    co_await map_key_ranges<Attachments>(context.workers, context.priority,
                                                         std::move(layers), split_slices));
  std::vector<Attachments> parts_by_set(tile_sets.size());
  for (const Attachments& parts : parts_by_range) {
    for (std::size_t index = 0; index < parts.size(); ++index) {
      parts_by_set[index].push_back(charge_bytes(context.memory, parts[index]));
    }
  }
  co_return parts_by_set;
}

struct MemberScans {
  ShardAssignment assignment;
  wire::EvaluationScanRequest request;
  std::vector<Attachments> tails;  // By member: its links of the ranges that request.cut() omits.
  wire::Cut whole_cut;             // A substitute reads the tails itself.
};

Task<Result<ScanResults>> scan_members(ClusterView& cluster, MemberScans scans, HedgeConfig config,
                                       JobContext context, TimePoint deadline) {
  const Cut cut = from_wire(scans.whole_cut);
  const auto send_call = [&](const ShardCall& call) {
    wire::EvaluationScanRequest request = scans.request;
    request.set_tiles(encode_tile_set(call.tiles));
    if (!call.shard_index) {
      *request.mutable_cut() = scans.whole_cut;
    }
    return send_scan_request(
        cluster, call.node, request,
        call.shard_index ? std::move(scans.tails[*call.shard_index]) : Attachments(), deadline);
  };
  TRAFMAT_CO_ASSIGN(
      std::vector<RpcPayload> payloads,
      co_await scatter_shards(cluster, cut, scans.assignment, send_call, config, context.priority));
  TRAFMAT_CO_ASSIGN(auto responses,
                    parse_payloads<wire::EvaluationScanResults>(std::move(payloads)));
  co_return co_await decode_scan_results(std::move(responses), context);
}

}  // namespace

Task<Result<std::vector<LayerPtr>>> ScanRelay::start_scans(LayerSource& source,
                                                           wire::EvaluationScanRequest request) {
  const TimePoint deadline = Clock::now() + std::chrono::milliseconds(request.timeout_ms());
  const auto members = std::exchange(*request.mutable_members(), {});
  std::vector<TileSet> tile_sets;  // The relay's, then the members'.
  TRAFMAT_CO_ASSIGN(tile_sets.emplace_back(), decode_tile_set(request.tiles()));
  TileSet group_tiles = tile_sets.front();
  for (const auto& member : members) {
    TRAFMAT_CO_ASSIGN(tile_sets.emplace_back(), decode_tile_set(member.tiles()));
    if ((group_tiles & tile_sets.back()).any()) {
      co_return make_error(ErrorCode::kInvalidArgument, "node={} shares a tile with another member",
                           member.node());
    }
    group_tiles |= tile_sets.back();
  }

  MemberScans scans{.whole_cut = request.cut()};
  // One scan of each tail serves the whole group.
  Cut cut = from_wire(request.cut());
  std::vector<Attachments> tails(tile_sets.size());
  CutParts parts = separate_tails(cut);
  if (const auto reservation = try_reserve_tails(context_.memory, parts.tails, group_tiles)) {
    TRAFMAT_CO_ASSIGN(std::vector<LayerPtr> layers,
                      co_await source.acquire_layers(parts.tails, group_tiles, context_.priority));
    TRAFMAT_CO_ASSIGN(tails, co_await split_layers(std::move(layers), tile_sets, context_));
    cut = std::move(parts.whole_windows);
    *request.mutable_cut() = to_wire(cut);
  }
  TRAFMAT_CO_ASSIGN(std::vector<LayerPtr> layers,
                    co_await source.acquire_layers(cut, tile_sets.front(), context_.priority));
  TRAFMAT_CO_TRY(co_await append_decoded_layers(std::move(tails.front()), context_, layers));

  const std::size_t max_mean_link_count = std::min(
      config_.min_shard_link_count, context_.memory.get_cluster_limit_bytes() /
                                        kReturnedMemoryDivisor / kBytesPerLink / tile_sets.size());
  const bool gathers_links = count_stored_links(layers) * group_tiles.count() <
                             max_mean_link_count * tile_sets.size() * tile_sets.front().count();
  // A member with far more links than expected keeps its own shard.
  request.set_returned_link_limit(gathers_links ? 2 * max_mean_link_count : 0);
  request.set_parent(cluster_.get_node_id());
  for (int index = 0; index < members.size(); ++index) {
    scans.assignment.nodes.push_back(members[index].node());
    scans.assignment.tiles.push_back(tile_sets[index + 1]);
    scans.tails.push_back(std::move(tails[index + 1]));
  }
  scans.request = std::move(request);
  member_results_ =
      start_task(co_await asio::this_coro::executor,
                 scan_members(cluster_, std::move(scans), config_.hedging, context_, deadline));
  if (gathers_links) {
    TRAFMAT_CO_TRY(co_await member_results_.wait());
    TRAFMAT_CO_TRY(co_await append_decoded_layers(
        std::move(member_results_.get_value()->encoded_layers), context_, layers));
  }
  co_return layers;
}

Task<Result<wire::EvaluationScanResults>> ScanRelay::finish_scans(ShardId relay_shard,
                                                                  ShardReport relay_report) {
  co_await member_results_.wait_until(TimePoint::max());
  TRAFMAT_CO_ASSIGN(ScanResults results, std::move(member_results_.get_value()));
  results.shards.insert(results.shards.begin(), relay_shard);
  results.reports.insert(results.reports.begin(), std::move(relay_report));
  co_return co_await context_.workers.run(context_.priority, [&] {
    combine_bounds(results.reports);
    return encode_scan_results(results);
  });
}

Task<Status> append_decoded_layers(Attachments encoded_layers, JobContext context,
                                   std::vector<LayerPtr>& layers) {
  TRAFMAT_CO_ASSIGN(
      std::vector<LayerPtr> decoded_layers,
      co_await decode_in_parallel(context.workers, context.priority, std::move(encoded_layers)));
  for (LayerPtr& layer : decoded_layers) {
    layers.push_back(charge_layer(context.memory, std::move(layer)));
  }
  co_return Status{};
}

}  // namespace trafmat
