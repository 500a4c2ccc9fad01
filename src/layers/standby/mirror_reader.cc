#include "layers/standby/mirror_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <iterator>
#include <utility>

#include "block/codec/layer_codec.h"
#include "block/frame/frame_part.h"
#include "common/tile_runs.h"
#include "layers/cascade/parallel_layers.h"
#include "layers/reading/log_scanner.h"
#include "matrix/packed_builder.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// The scanners, which take seconds too, replace a mirror that takes longer, for as long.
constexpr Duration kReadTimeout = std::chrono::seconds(4);
// A job on the mirror decodes at most about this many packets.
constexpr std::uint64_t kMaxJobPacketCount = std::uint64_t{1} << 22;
// The decoded layers, relative to the response.
constexpr std::size_t kDecodedSizeFactor = 3;

}  // namespace

MirrorReader::MirrorReader(ServiceContext& context, const TileConfig& config, ClusterView& cluster,
                           const LayerCatalog& catalog, LayerStore& store, Compactor& compactor,
                           PartReader& reader, PartService& parts, PartMirror& local_mirror)
    : context_(context),
      cluster_(cluster),
      catalog_(catalog),
      store_(store),
      compactor_(compactor),
      reader_(reader),
      parts_(parts),
      local_mirror_(local_mirror),
      max_request_packet_count_(
          std::min(kMaxMirrorReadPacketCount, get_scan_capacity(config, context.memory) / 2)) {}

Task<std::vector<LayerPtr>> MirrorReader::read_gaps(std::vector<LayerKey>& gaps,
                                                    Priority priority) {
  std::vector<Request> requests;
  for (LayerKey& gap : gaps) {
    const std::map<NodeId, TileSet> mirrors = catalog_.find_mirrors(cluster_.get_node_id(), gap);
    if (mirrors.empty() || !reader_.is_split(gap.feed, gap.range)) {
      continue;
    }
    const TileSet local_tiles = find_local_tiles(gap);
    for (const auto& [mirror, tiles] : mirrors) {
      const LayerKey key{gap.feed, gap.range, tiles & ~local_tiles, gap.stamp};
      append_requests(mirror, key, requests);
      gap.tiles &= ~key.tiles;
    }
  }
  std::vector<LayerPtr> layers;
  if (requests.empty()) {
    co_return layers;
  }
  std::erase_if(gaps, [](const LayerKey& gap) { return gap.tiles.none(); });
  std::vector<Task<Outcome>> tasks;
  for (Request& request : requests) {
    WeightedSemaphore* const slot = request.is_whole ? &get_request_slot(request.mirror) : nullptr;
    Task<Outcome> task = run_request(std::move(request), priority);
    tasks.push_back(slot != nullptr ? slot->run_task(1, std::move(task), priority)
                                    : std::move(task));
  }
  for (Outcome& outcome : co_await gather_results(std::move(tasks))) {
    std::ranges::move(outcome.layers, std::back_inserter(layers));
    std::ranges::move(outcome.gaps, std::back_inserter(gaps));
  }
  co_return layers;
}

TileSet MirrorReader::find_local_tiles(const LayerKey& key) const {
  TileSet tiles;
  for (const PartInfo& info :
       parts_.get_store().list_parts(key.feed, {key.range.begin, key.range.begin + 1})) {
    const SharedBytes bytes = parts_.find_cached_part(info.id);
    if (const Result<PartView> part = PartView::parse(bytes.span());
        info.is_committed && !info.is_parity && part.ok()) {
      tiles |= part->tiles;
    }
  }
  return tiles;
}

// Aligned windows are inputs of the cascade, and later cuts request the same ones.
void MirrorReader::append_requests(NodeId mirror, const LayerKey& key,
                                   std::vector<Request>& requests) const {
  // The mirror decodes whole parts, which have about as many tiles as this node.
  const std::size_t tile_count =
      std::max({key.tiles.count(), store_.get_owned_tiles().count(), std::size_t{1}});
  const std::uint64_t max_range_size =
      std::clamp(std::bit_floor(std::min(kMaxJobPacketCount, max_request_packet_count_) *
                                kTileCount / tile_count),
                 get_window_size(kSplitLevel), get_window_size(kMaxMirrorRangeLevel));
  const bool is_whole = get_whole_windows(key.range) == key.range;
  for (LayerKey piece = key; key.tiles.any() && piece.range.begin < key.range.end;
       piece.range.begin = piece.range.end) {
    if (const std::uint64_t begin = piece.range.begin; is_whole) {
      piece.range.end =
          begin + std::min(std::bit_floor(key.range.end - begin),
                           std::uint64_t{1} << std::countr_zero(begin | max_range_size));
    }
    auto request = std::ranges::find_if(requests.rbegin(), requests.rend(), [&](const auto& other) {
      return other.mirror == mirror && other.is_whole == is_whole &&
             other.keys.front().tiles == key.tiles;
    });
    if (request == requests.rend() || request->keys.size() == kMaxMirrorReadRangeCount ||
        request->packet_count + estimate_packet_count(piece) > max_request_packet_count_) {
      requests.push_back({mirror, is_whole});
      request = requests.rbegin();
    }
    request->keys.push_back(piece);
    request->packet_count += estimate_packet_count(piece);
  }
}

WeightedSemaphore& MirrorReader::get_request_slot(NodeId mirror) {
  const std::lock_guard lock(mutex_);
  return request_slots_.try_emplace(mirror, 1).first->second;
}

bool MirrorReader::should_store(const LayerKey& key) const {
  return get_whole_windows(key.range) == key.range &&
         is_subset(key.tiles, store_.get_owned_tiles() | store_.get_standby_tiles());
}

Task<MirrorReader::Outcome> MirrorReader::run_request(Request request, Priority priority) {
  Outcome outcome;
  std::erase_if(request.keys, [&](const LayerKey& key) {
    const LayerCover cover = store_.find_cover(key);
    const bool is_stored = cover.gaps.empty() && cover.supersets.empty();
    if (is_stored) {
      std::ranges::copy(cover.layers, std::back_inserter(outcome.layers));
    }
    return is_stored;
  });
  Result<std::vector<LayerPtr>> layers = std::vector<LayerPtr>(request.keys.size());
  if (!request.keys.empty() && check_not_cancelled()) {
    layers = request.mirror == cluster_.get_node_id()
                 ? co_await local_mirror_.read_layers(request.keys, priority)
                 : co_await call_mirror(request, priority);
  }
  if (!layers.ok()) {
    spdlog::debug("cannot read from mirror={}: {}", request.mirror, layers.error().message);
  }
  for (std::size_t index = 0; index < request.keys.size(); ++index) {
    const LayerKey& key = request.keys[index];
    Result<LayerPtr> layer = layers.ok() ? std::move((*layers)[index]) : nullptr;
    if (*layer && should_store(key)) {
      layer = co_await compactor_.add_pinned_layer(key, std::move(*layer), priority);
    } else if (*layer) {
      layer = co_await compactor_.pin_layer(std::move(*layer), priority);
    }
    if (layer.ok() && *layer) {
      outcome.layers.push_back(std::move(*layer));
    } else {
      outcome.gaps.push_back(key);
    }
  }
  co_return outcome;
}

Task<Result<std::vector<LayerPtr>>> MirrorReader::call_mirror(const Request& request,
                                                              Priority priority) {
  const auto check_mirror = [&]() -> Status {
    if (cluster_.check_peer(request.mirror, PeerService::kTileScan) == PeerState::kFailed ||
        cluster_.get_placement()->is_node_overloaded(request.mirror) ||
        cluster_.get_peer_health().is_avoided(request.mirror, PeerService::kTileScan,
                                              Clock::now())) {
      return Error{ErrorCode::kUnavailable, "it is silent, overloaded or late"};
    }
    return {};
  };
  TRAFMAT_CO_TRY(check_mirror());
  wire::MirrorReadRequest message;
  message.set_tiles(encode_tile_runs(request.keys.front().tiles));
  message.set_is_background(priority == Priority::kBackgroundQuery);
  for (const LayerKey& key : request.keys) {
    wire::MirrorReadRequest::Range& entry = *message.add_ranges();
    entry.set_feed(key.feed);
    *entry.mutable_range() = to_wire(key.range);
    entry.set_generation(store_.get_generation(key.feed));
  }
  const TimePoint deadline = Clock::now() + kReadTimeout;
  const auto call = start_task(
      co_await asio::this_coro::executor,
      cluster_.call(request.mirror, kMirrorReadMethod, message,
                    {.timeout = kReadTimeout, .connection_index = kScanConnectionIndex}));
  while (!co_await call.wait_for(4 * kPeerCheckInterval)) {
    TRAFMAT_CO_TRY(check_mirror());
  }
  if (!call.get_value().ok() && Clock::now() >= deadline) {
    cluster_.get_peer_health().avoid_peer(request.mirror, PeerService::kTileScan,
                                          Clock::now() + kReadTimeout);
  }
  TRAFMAT_CO_ASSIGN(const auto response, std::move(call.get_value()));
  const auto& indexes = response.message.range_indexes();
  if (indexes.size() != std::ssize(response.attachments) ||
      std::ranges::any_of(indexes, [&](auto index) { return index >= request.keys.size(); })) {
    co_return Error{ErrorCode::kInvalidArgument, "range_indexes do not match the attachments"};
  }
  const MemoryReservation reservation = co_await context_.memory.reserve_for_job(
      kDecodedSizeFactor * RpcPayload{.attachments = response.attachments}.get_byte_count(),
      JobKind::kCompute);
  std::vector<LayerPtr> layers(request.keys.size());
  const std::size_t job_count =
      std::min(response.attachments.size(), context_.workers.get_thread_count());
  co_await context_.workers.run_parallel(priority, job_count, [&](std::size_t job) {
    for (std::size_t index = job; index < response.attachments.size(); index += job_count) {
      const std::uint32_t key_index = indexes[static_cast<int>(index)];
      const LayerKey& key = request.keys[key_index];
      if (const Result<LayerPtr> layer = decode_layer(response.attachments[index].span())) {
        // Otherwise the compactor would pack them one at a time.
        const bool is_packed = key.range.size() > get_window_size(kSplitLevel) &&
                               (*layer)->get_link_count() >= kMinPackedLinkCount;
        layers[key_index] = is_packed ? pack_layer(*layer) : *layer;
      }
    }
  });
  co_return layers;
}

}  // namespace trafmat
