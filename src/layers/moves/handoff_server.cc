#include "layers/moves/handoff_server.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "block/codec/layer_codec.h"
#include "layers/cascade/parallel_layers.h"
#include "layers/reading/log_scanner.h"
#include "matrix/layer_sum.h"
#include "matrix/tile_split.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// Flat layers have nearly one link per packet.
bool is_flat(const LayerCover& cover) {
  return std::ranges::any_of(cover.layers, is_flat_or_spilled) ||
         std::ranges::any_of(cover.supersets, is_flat_or_spilled, &KeyedLayer::layer);
}

Status check_link_count(std::uint64_t link_count, std::uint64_t max_link_count) {
  if (link_count > max_link_count) {
    return make_error(ErrorCode::kTooLarge, "link_count={} exceeds max_link_count={}", link_count,
                      max_link_count);
  }
  return {};
}

}  // namespace

HandoffServer::HandoffServer(ServiceContext& context, const TileConfig& config, RpcServer& server,
                             LayerStore& store, DeliveryCache& deliveries, PartReader& parts)
    : context_(context),
      store_(store),
      deliveries_(deliveries),
      parts_(parts),
      running_packets_(get_scan_capacity(config, context.memory) / 2) {
  server.register_handler(
      kTileHandoffMethod, context.runtime.get_next_executor(),
      [this](auto request) { return handle_handoff(std::move(request.message)); });
}

Task<RpcResult<wire::TileHandoffResponse>> HandoffServer::handle_handoff(
    wire::TileHandoffRequest request) {
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_set(request.tiles()));
  std::vector<Task<Result<Attachments>>> tasks;
  const Cut ranges = from_wire(request.ranges());
  for (const auto& [feed, range] : ranges) {
    const LayerKey key{feed, range, tiles};
    if (feed >= kMaxFeedCount || range.begin >= range.end || get_whole_windows(range) != range) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "range [{}, {}) of feed={} does not consist of windows of level {}",
                           range.begin, range.end, feed, kSplitLevel);
    }
    const std::uint64_t max_link_count =
        range.size() > get_window_size(kSplitLevel) ? request.max_link_count() : range.size();
    tasks.push_back(running_packets_.run_task(estimate_packet_count(key),
                                              encode_held_layer(key, max_link_count)));
  }
  RpcResponse<wire::TileHandoffResponse> response;
  Cut oversized_ranges;
  for (Result<Attachments>& parts : co_await gather_results(std::move(tasks))) {
    if (!parts.ok() && parts.error().code == ErrorCode::kTooLarge) {
      oversized_ranges.push_back(ranges[response.message.part_counts_size()]);
    }
    response.message.add_part_counts(parts.ok() ? parts->size() : 0);
    if (parts.ok()) {
      std::ranges::move(*parts, std::back_inserter(response.attachments));
    }
  }
  *response.message.mutable_oversized_ranges() = to_wire(oversized_ranges);
  co_return response;
}

Task<Result<Attachments>> HandoffServer::encode_held_layer(LayerKey key,
                                                           std::uint64_t max_link_count) {
  LayerCover cover = store_.find_cover(key);
  if (is_flat(cover)) {
    TRAFMAT_CO_TRY(check_link_count(estimate_packet_count(key), max_link_count));
  }
  for (const LayerKey& gap : std::exchange(cover.gaps, {})) {
    // One scan serves all receivers of a larger gap.
    if (is_small_scan(gap.range)) {
      if (KeyedLayer own = co_await parts_.read_own_tiles(gap, kHandoffPriority); own.key == gap) {
        cover.layers.push_back(std::move(own.layer));
        continue;
      }
    }
    const auto decode_gap = [&] { return decode_cached_windows(gap); };
    TRAFMAT_CO_ASSIGN(std::vector<LayerPtr> windows,
                      co_await context_.workers.run(kHandoffPriority, decode_gap));
    std::ranges::move(windows, std::back_inserter(cover.layers));
  }
  TRAFMAT_CO_ASSIGN(std::vector<LayerPtr> layers,
                    co_await restrict_cover(context_.workers, kHandoffPriority, std::move(cover)));
  TRAFMAT_CO_TRY(check_link_count(count_stored_links(layers), max_link_count));
  const auto encode_slices = [](const std::vector<LayerPtr>& slices) {
    return encode_layer(*sum_layers(slices));
  };
  co_return co_await map_key_ranges<SharedBytes>(context_.workers, kHandoffPriority,
                                                 std::move(layers), encode_slices);
}

Result<std::vector<LayerPtr>> HandoffServer::decode_cached_windows(const LayerKey& key) const {
  std::vector<LayerPtr> layers;
  for (std::uint64_t index = key.range.begin >> kSplitLevel; index < key.range.end >> kSplitLevel;
       ++index) {
    const CachedWindow cached =
        deliveries_.find_window(key.feed, get_window_range(kSplitLevel, index));
    if (!is_subset(key.tiles, cached.tiles)) {
      return make_error(ErrorCode::kNotFound, "window index={} of feed={} is not held", index,
                        key.feed);
    }
    TRAFMAT_ASSIGN(const LayerPtr layer, decode_layer(cached.encoded_layer.span()));
    layers.push_back(filter_layer(layer, key.tiles));
  }
  return layers;
}

}  // namespace trafmat
