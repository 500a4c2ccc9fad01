#include "layers/reading/log_scanner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "layers/cascade/parallel_layers.h"
#include "layers/reading/frame_sum.h"
#include "layers/reading/scan_response.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// With one link per packet, a scan holds the frames, their layers and the sum.
constexpr std::size_t kMaxScanBytesPerPacket = 32;
// A scan holds one frame, or as many as fit this fraction of the budget.
constexpr std::size_t kFrameMemoryDivisor = 8;
// Every owner can ask for every range at once. A waiting request takes about 16 KiB, and all of
// them get a quarter of the budget.
constexpr std::size_t kBudgetBytesPerRequest = std::size_t{64} << 10;

// The frames take a quarter of kMaxScanBytesPerPacket, and only the selected tiles are decoded.
std::uint64_t get_scan_weight(const LayerKey& key) {
  return (key.range.size() + 3 * estimate_packet_count(key)) / 4;
}

// No scan may delay deliveries. Nearly every query waits for a small scan or for moved tiles, so
// the scans that analysts need overtake the rest of a rebuild.
Priority get_scan_priority(const LayerKey& key, bool is_background) {
  if (is_small_scan(key.range)) {
    return Priority::kUrgentQuery;
  }
  if (is_background) {
    return Priority::kBackgroundQuery;
  }
  return key.tiles.all() ? Priority::kQuery : Priority::kUrgentQuery;
}

}  // namespace

std::uint64_t get_scan_capacity(const TileConfig& config, const MemoryBudget& budget) {
  return get_memory_share(budget, config.scan_memory_fraction) / kMaxScanBytesPerPacket;
}

std::uint64_t get_cluster_scan_capacity(const TileConfig& config, const MemoryBudget& budget) {
  return static_cast<std::uint64_t>(config.scan_memory_fraction *
                                    static_cast<double>(budget.get_cluster_limit_bytes())) /
         kMaxScanBytesPerPacket;
}

LogScanner::LogScanner(ServiceContext& context, const TileConfig& config, RpcServer& server,
                       LogService& log, PartReader& parts, LayerStore& cache,
                       LayerStore& rebuild_cache)
    : context_(context),
      log_(log),
      reader_(log, kDefaultReadBytes, ScanReader::kMaxManifestBytes,
              get_memory_share(context.memory, config.scan_cache_fraction)),
      parts_(parts),
      cache_(cache),
      rebuild_cache_(rebuild_cache),
      rebuilds_single_windows_(get_scan_capacity(config, context.memory) <
                               get_window_size(kSplitLevel + 1)),
      max_request_count_(context.memory.get_limit_bytes() / kBudgetBytesPerRequest),
      small_scan_packets_(get_scan_capacity(config, context.memory) / 4),
      large_scan_packets_(get_scan_capacity(config, context.memory) * 3 / 4),
      scanned_packets_(context.metrics.get_counter(
          "tile_scanned_packets_total", "Packets decoded from the log for queries and rebuilds.")),
      part_scanner_(context, log, parts, rebuild_cache,
                    get_scan_capacity(config, context.memory) / 2, scanned_packets_) {
  server.register_handler(kTileScanMethod, context.runtime.get_next_executor(),
                          [this](RpcRequest<wire::TileScanRequest> request) {
                            return handle_scan(std::move(request));
                          });
}

bool LogScanner::uses_small_queue(OffsetRange range) const {
  return is_small_scan(range) &&
         !(rebuilds_single_windows_ && range.size() == get_window_size(kSplitLevel));
}

Task<RpcResult<wire::TileScanResponse>> LogScanner::handle_scan(
    RpcRequest<wire::TileScanRequest> request) {
  const OffsetRange range = from_wire(request.message.range());
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_set(request.message.tiles()));
  if (range.begin >= range.end || range.size() > get_window_size(kMaxSplitScanLevel) ||
      estimate_packet_count({0, range, tiles}) > get_window_size(kMaxScanLevel)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "scan range [{}, {}) is empty, or too large for tile_count={}",
                         range.begin, range.end, tiles.count());
  }
  TileSet shared_tiles = get_all_tiles();
  if (!request.message.shared_tiles().empty()) {
    TRAFMAT_CO_ASSIGN(shared_tiles, decode_tile_set(request.message.shared_tiles()));
  }
  const LayerKey key{request.message.feed(), range, shared_tiles | tiles};
  const Priority priority = get_scan_priority(key, request.message.is_background());
  const ConcurrencyLimit::Permit permit = pending_requests_.try_acquire_permit(max_request_count_);
  if (!permit) {
    co_return make_error(ErrorCode::kOverloaded, "the scanner has {} pending requests, its limit",
                         max_request_count_);
  }
  std::vector<LayerPtr> layers;
  if (range.size() > get_window_size(kMaxScanLevel) || parts_.is_split(key.feed, range)) {
    TRAFMAT_CO_ASSIGN(layers,
                      co_await part_scanner_.scan_parts({key.feed, range, tiles}, priority));
  } else {
    TRAFMAT_CO_ASSIGN(layers.emplace_back(), co_await get_layer(key, tiles, priority));
  }
  TRAFMAT_CO_ASSIGN(Attachments parts,
                    co_await encode_scan_response(context_.workers, context_.memory, priority,
                                                  std::move(layers), tiles));
  co_return RpcResponse<wire::TileScanResponse>({}, std::move(parts));
}

Task<Result<LayerPtr>> LogScanner::get_layer(LayerKey key, TileSet tiles, Priority priority) {
  KeyedLayer scan = (uses_small_queue(key.range) ? cache_ : rebuild_cache_)
                        .find_superset({key.feed, key.range, tiles})
                        .value_or(KeyedLayer());
  while (!scan.layer || !is_subset(tiles, scan.key.tiles)) {
    TRAFMAT_CO_ASSIGN(
        scan, co_await running_scans_.run_task({key.feed, key.range}, queue_scan(key, priority)));
  }
  co_return scan.layer;
}

Task<Result<KeyedLayer>> LogScanner::queue_scan(const LayerKey& key, Priority priority) {
  const std::uint64_t weight = get_scan_weight(key);
  if (uses_small_queue(key.range)) {
    return small_scan_packets_.run_task(weight, build_layer(key, priority), priority);
  }
  return reader_.run_scan({key.feed, key.range}, large_scan_packets_.run_task(
                                                     weight, build_layer(key, priority), priority));
}

Task<Result<KeyedLayer>> LogScanner::build_layer(LayerKey key, Priority priority) {
  TRAFMAT_CO_TRY(check_not_cancelled());
  // That costs less than another scan for the tiles that move next.
  if (key.tiles.count() > kTileCount / 2) {
    key.tiles = get_all_tiles();
  }
  LayerStore& cache = uses_small_queue(key.range) ? cache_ : rebuild_cache_;
  LayerCover cover = (key.tiles.all() ? cache_ : cache).find_cover(key);
  for (const KeyedLayer& superset : cover.supersets) {
    TRAFMAT_CO_ASSIGN(cover.layers.emplace_back(),
                      co_await sum_in_parallel(context_.workers, priority, {superset.layer},
                                               {.tiles = superset.key.tiles}));
  }
  for (const LayerKey& gap : cover.gaps) {
    TRAFMAT_CO_TRY(co_await decode_range(gap, priority, cover.layers));
  }
  TRAFMAT_CO_ASSIGN(LayerPtr sum,
                    co_await sum_in_parallel(context_.workers, priority, std::move(cover.layers)));
  co_return KeyedLayer{key, cache.insert_layer(key, std::move(sum))};
}

OffsetRange LogScanner::limit_to_memory(FeedId feed, OffsetRange range) const {
  const auto estimate_bytes = [&](std::uint64_t end) {
    return log_.estimate_record_bytes(feed, {range.begin, end});
  };
  const std::size_t max_bytes = std::max(context_.memory.get_limit_bytes() / kFrameMemoryDivisor,
                                         estimate_bytes(range.begin + 1));
  if (estimate_bytes(range.end) > max_bytes) {
    range.end = *std::ranges::partition_point(
        std::views::iota(range.begin, range.end), [&](std::uint64_t offset) {
          return offset == range.begin || estimate_bytes(offset + 1) <= max_bytes;
        });
  }
  return range;
}

Task<Status> LogScanner::decode_range(LayerKey key, Priority priority,
                                      std::vector<LayerPtr>& layers) {
  spdlog::debug("scanning [{}, {}) of feed={} for tile_count={} at priority={}", key.range.begin,
                key.range.end, key.feed, key.tiles.count(), static_cast<int>(priority));
  for (OffsetRange remainder = key.range; !remainder.empty();) {
    const OffsetRange range = limit_to_memory(key.feed, remainder);
    // A frame is read whole, however little of it the range has.
    const std::size_t frame_bytes = log_.estimate_record_bytes(key.feed, range);
    MemoryReservation reservation = co_await context_.memory.reserve_for_job(
        frame_bytes +
        std::min(frame_bytes * kFrameSumMemoryFactor,
                 2 * kBytesPerLink * estimate_packet_count({key.feed, range, key.tiles})));
    TRAFMAT_CO_ASSIGN(
        ScanInput input,
        co_await (uses_small_queue(key.range) ? reader_.read_input(key.feed, range)
                                              : reader_.read_input_exclusively(key.feed, range)));
    const auto sum_run = [&](std::size_t index) -> Result<LayerPtr> {
      TRAFMAT_ASSIGN(const LayerPtr layer,
                     sum_frames(input.runs[index].frames, input.runs[index].range, key.tiles));
      return charge_layer(context_.memory, layer);
    };
    TRAFMAT_CO_ASSIGN(
        std::vector<LayerPtr> sums,
        co_await map_in_parallel<LayerPtr>(context_.workers, priority, input.runs.size(), sum_run));
    std::ranges::move(sums, std::back_inserter(layers));
    input.runs.clear();
    reservation = {};
    TRAFMAT_CO_ASSIGN(sums, co_await parts_.decode_frames(input.manifests, key, priority));
    std::ranges::move(sums, std::back_inserter(layers));
    scanned_packets_.Increment(static_cast<double>(input.valid_end - range.begin));
    remainder.begin = input.valid_end;
  }
  co_return Status{};
}

}  // namespace trafmat
