#include "layers/moves/handoff_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>
#include <unordered_map>
#include <utility>

#include "layers/cascade/parallel_layers.h"
#include "layers/reading/log_scanner.h"
#include "layers/tile_protocol.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// Long, because a busy cluster would take far longer to scan the log instead.
constexpr Duration kHandoffTimeout = std::chrono::seconds(30);
constexpr std::uint64_t kMaxBatchPacketCount = std::uint64_t{1} << 23;
constexpr std::size_t kMaxBatchRangeCount = 64;
constexpr std::size_t kMaxConcurrentBatches = 2;

}  // namespace

HandoffClient::HandoffClient(ServiceContext& context, const TileConfig& config,
                             ClusterView& cluster, const TileMoves& moves, LayerStore& store,
                             Compactor& compactor)
    : context_(context),
      config_(config),
      cluster_(cluster),
      moves_(moves),
      store_(store),
      compactor_(compactor),
      max_batch_packet_count_(
          std::min(kMaxBatchPacketCount,
                   get_scan_capacity(config, context.memory) / (2 * kMaxConcurrentBatches))),
      copied_links_(context.metrics.get_counter(
          "tile_copied_links_total",
          "Links that this node copied from the previous owners of its tiles.")) {}

Task<bool> HandoffClient::copy_layers(std::vector<LayerKey> keys, KeyPredicate is_needed,
                                      bool is_urgent) {
  // A donor keeps only the largest layers of its cascade, so it cannot supply a part of one.
  std::vector<Batch> batches = plan_batches(keys, get_window_size(kMaxLevel));
  const bool has_donors = !batches.empty();
  const auto copy_batches = [&]() -> Task<Status> {
    while (!batches.empty()) {
      Batch batch = std::move(batches.back());
      batches.pop_back();
      std::erase_if(batch.ranges, [&](const FeedRange& entry) {
        return !is_needed({entry.feed, entry.range, batch.tiles});
      });
      const Result<Cut> oversized_ranges =
          co_await running_batches_.run_task(batch, copy_batch(batch));
      if (!oversized_ranges.ok()) {
        batches.clear();
        co_return oversized_ranges.error();
      }
      for (const auto& [feed, range] : *oversized_ranges) {
        std::ranges::move(plan_batches({{feed, range, batch.tiles}}, range.size() / 2),
                          std::back_inserter(batches));
      }
    }
    co_return Status{};
  };
  std::vector<Task<Status>> runners;
  std::generate_n(std::back_inserter(runners), std::min(kMaxConcurrentBatches, batches.size()),
                  std::cref(copy_batches));
  urgent_copy_count_ += is_urgent ? 1 : 0;
  for (const Status& status : co_await gather_results(std::move(runners))) {
    if (!status.ok()) {
      spdlog::debug("cannot copy the layers of moved tiles: {}", status.error().message);
    }
  }
  urgent_copy_count_ -= is_urgent ? 1 : 0;
  co_return has_donors;
}

std::vector<HandoffClient::Batch> HandoffClient::plan_batches(const std::vector<LayerKey>& keys,
                                                              std::uint64_t max_window_size) const {
  std::vector<Batch> batches;
  std::unordered_map<TileSet, Batch> open_batches;
  const TimePoint now = Clock::now();
  for (LayerKey key : keys) {
    if (!open_batches.contains(key.tiles)) {
      const std::map<NodeId, TileSet> donors = moves_.find_donors(key.tiles, now);
      if (key.range.empty() || donors.empty() || donors.contains(cluster_.get_node_id())) {
        continue;
      }
    }
    Batch& batch = open_batches.try_emplace(key.tiles, Batch{key.tiles}).first->second;
    while (!key.range.empty()) {
      const LayerKey window = get_first_window(key, max_window_size);
      const bool is_full =
          batch.ranges.size() == kMaxBatchRangeCount ||
          batch.packet_count + estimate_packet_count(window) > max_batch_packet_count_;
      if (is_full && !batch.ranges.empty()) {
        batches.push_back(std::exchange(batch, {key.tiles}));
      }
      batch.ranges.push_back({key.feed, window.range});
      batch.packet_count += estimate_packet_count(window);
      key.range.begin = window.range.end;
    }
  }
  for (auto& [tiles, batch] : open_batches) {
    batches.push_back(std::move(batch));
  }
  return batches;
}

LayerKey HandoffClient::get_first_window(const LayerKey& key, std::uint64_t max_window_size) const {
  const auto get_window = [&](int level) {
    return LayerKey{key.feed, get_window_range(level, key.range.begin >> level), key.tiles};
  };
  for (const int level : std::views::reverse(config_.cascade_levels)) {
    if (const LayerKey window = get_window(level);
        window.range.size() <= max_window_size && key.range.contains(window.range)) {
      return window;
    }
  }
  return get_window(kSplitLevel);
}

Task<Result<Cut>> HandoffClient::copy_batch(Batch batch) {
  // Every evaluation that waits for moved tiles plans its own batches.
  std::erase_if(batch.ranges, [&](const FeedRange& entry) {
    return store_.find_cover({entry.feed, entry.range, batch.tiles}).gaps.empty();
  });
  if (batch.ranges.empty()) {
    co_return Cut();
  }
  std::vector<Task<Result<DonorLayers>>> fetches;
  for (const auto& [donor, tiles] : moves_.find_donors(batch.tiles, Clock::now())) {
    fetches.push_back(fetch_layers(donor, tiles, batch));
  }
  if (fetches.empty()) {
    co_return Error{ErrorCode::kUnavailable, "the tiles no longer have donors"};
  }
  std::vector<std::vector<LayerPtr>> parts(batch.ranges.size());
  std::set<FeedRange> oversized_ranges;
  for (Result<DonorLayers>& result : co_await gather_results(std::move(fetches))) {
    TRAFMAT_CO_ASSIGN(DonorLayers donated, std::move(result));
    oversized_ranges.merge(donated.oversized_ranges);
    for (std::size_t index = 0; index < parts.size(); ++index) {
      parts[index].push_back(donated.layers[index]);
    }
  }
  const auto store_sum = [&](std::size_t index) -> Task<Status> {
    TRAFMAT_CO_ASSIGN(LayerPtr sum, co_await sum_in_parallel(context_.workers, kHandoffPriority,
                                                             std::move(parts[index])));
    copied_links_.Increment(static_cast<double>(sum->get_link_count()));
    const LayerKey key{batch.ranges[index].feed, batch.ranges[index].range, batch.tiles};
    TRAFMAT_CO_TRY(co_await compactor_.add_pinned_layer(key, std::move(sum), kHandoffPriority));
    co_return Status{};
  };
  std::vector<Task<Status>> sums;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    if (std::ranges::count(parts[index], LayerPtr()) == 0) {
      sums.push_back(store_sum(index));
    }
  }
  std::vector<Status> statuses = co_await gather_results(std::move(sums));
  for (Status& status : statuses) {
    TRAFMAT_CO_TRY(std::move(status));
  }
  co_return Cut(oversized_ranges.begin(), oversized_ranges.end());
}

Task<Result<HandoffClient::DonorLayers>> HandoffClient::fetch_layers(NodeId donor, TileSet tiles,
                                                                     const Batch& batch) {
  const Cut& ranges = batch.ranges;
  wire::TileHandoffRequest request;
  request.set_tiles(encode_tile_set(tiles));
  *request.mutable_ranges() = to_wire(ranges);
  // Twice the mean, so that a window whose packets fit a batch is not refused for uneven tiles.
  request.set_max_link_count(2 * max_batch_packet_count_ * tiles.count() / batch.tiles.count());
  const CallOptions options{.timeout = kHandoffTimeout, .connection_index = kScanConnectionIndex};
  const Executor executor = co_await asio::this_coro::executor;
  const auto call =
      start_task(executor, cluster_.call(donor, kTileHandoffMethod, request, options));
  while (!co_await call.wait_for(config_.urgent_handoff_timeout)) {
    // An overloaded donor must not prevent its own relief.
    if (urgent_copy_count_ > 0 || cluster_.get_placement()->is_node_overloaded(donor)) {
      co_return make_error(ErrorCode::kTimeout, "node={} sent no layers in {:.3f} s", donor,
                           to_seconds(config_.urgent_handoff_timeout));
    }
  }
  TRAFMAT_CO_ASSIGN(auto response, std::move(call.get_value()));
  TRAFMAT_CO_ASSIGN(const std::vector<LayerPtr> parts,
                    co_await decode_in_parallel(context_.workers, kHandoffPriority,
                                                std::move(response.attachments)));
  std::vector<LayerPtr> layers;
  std::span<const LayerPtr> remaining_parts = parts;
  for (const std::size_t part_count : response.message.part_counts()) {
    if (part_count > remaining_parts.size()) {
      break;
    }
    layers.push_back(
        part_count == 0
            ? nullptr
            : charge_layer(context_.memory, concatenate_layers(remaining_parts.first(part_count))));
    remaining_parts = remaining_parts.subspan(part_count);
  }
  if (layers.size() != ranges.size()) {
    co_return make_error(ErrorCode::kCorrupt, "node={} sent layer_count={}, expected {}", donor,
                         layers.size(), ranges.size());
  }
  DonorLayers donated{std::move(layers)};
  for (const FeedRange& entry : from_wire(response.message.oversized_ranges())) {
    if (entry.range.size() > get_window_size(kSplitLevel) &&
        std::ranges::count(ranges, entry) > 0) {
      donated.oversized_ranges.insert(entry);
    }
  }
  co_return donated;
}

}  // namespace trafmat
