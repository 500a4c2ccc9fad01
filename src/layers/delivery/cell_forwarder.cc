#include "layers/delivery/cell_forwarder.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <utility>

#include "block/volume/volume_merge.h"
#include "layers/cascade/parallel_layers.h"

namespace trafmat {
namespace {

constexpr Duration kCreditCheckInterval = std::chrono::milliseconds(20);
constexpr std::size_t kMaxPendingReloadCount = 16;

}  // namespace

CellForwarder::CellForwarder(ServiceContext& context, const TileConfig& config, Executor executor,
                             ClusterView& cluster, LayerStore& store, Compactor& compactor,
                             LayerLoader& loader, Distributor& distributor)
    : context_(context),
      config_(config),
      node_(cluster.get_node_id()),
      keeps_layers_(cluster.get_config().cell_stage_count > 1),
      store_(store),
      compactor_(compactor),
      loader_(loader),
      distributor_(distributor),
      queues_(context, config, std::move(executor), cluster, DeliveryHop::kWithinCell) {}

void CellForwarder::apply_placement(const PlacementPtr& placement) {
  cells_.reset();
  if (placement->has_cells()) {
    cell_ = cells_.emplace(placement).get_cell(node_);
    std::vector<NodeId> nodes;
    std::vector<TileSet> tile_sets;
    tiles_.reset();
    for (const auto& [owner, tiles] : placement->get_tiles_by_owner()) {
      if (cells_->get_cell(owner) == cell_) {
        nodes.push_back(owner);
        tile_sets.push_back(tiles);
        tiles_ |= tiles;
      }
    }
    std::set<NodeId> receivers(nodes.begin(), nodes.end());
    for (const auto& [tile, receiver] : placement->planned_tiles) {
      if (cells_->get_cell(receiver) == cell_) {
        receivers.insert(receiver);
      }
    }
    receivers_.assign(receivers.begin(), receivers.end());
    owners_ = std::make_shared<const Owners>(Owners{std::move(nodes), TileSplitter(tile_sets)});
    assembler_.set_tiles(tiles_);
  }
  store_.set_cell_tiles(cells_ && keeps_layers_ ? tiles_ : TileSet());
  for (const FeedInfo& feed : placement->feeds) {
    if (!is_holder(feed.id)) {
      for (const Fragment& fragment : assembler_.erase_feed(feed.id)) {
        distributor_.forward_fragment(fragment, store_.get_generation(feed.id));
      }
    }
  }
}

bool CellForwarder::is_holder(FeedId feed) const {
  return cells_ && cells_->get_holder(cell_, feed) == node_;
}

void CellForwarder::add_fragment(Fragment fragment) {
  const FeedId feed = fragment.key.feed;
  const bool holds_feed = is_holder(feed);
  if (!holds_feed || !is_subset(fragment.key.tiles, tiles_)) {
    distributor_.forward_fragment(fragment, store_.get_generation(feed));
  }
  if (holds_feed) {
    assembler_.add_fragment(std::move(fragment));
  }
}

void CellForwarder::add_part(Fragment fragment) {
  if (cells_) {
    fragment.part_row = cells_->get_feed_row(fragment.key.feed);
  }
  add_fragment(std::move(fragment));
}

Task<> CellForwarder::forward_windows() {
  if (is_active()) {
    std::ignore = co_await running_passes_.run_task(1, forward_output(), Priority::kMerge);
  }
}

Task<Status> CellForwarder::forward_output() {
  FragmentAssembler::Output output = assembler_.take_output(Clock::now());
  assembler_.drop_largest_windows(
      get_memory_share(context_.memory, config_.open_fragment_fraction));
  Generations generations;
  for (const FeedRange& entry : output.progress) {
    generations[entry.feed] = store_.get_generation(entry.feed);
  }
  Cut reloads = std::move(output.incomplete_windows);
  const auto is_reloaded = [&](FeedId feed, std::uint64_t valid_end) {
    return std::ranges::any_of(reloads, [&](const FeedRange& entry) {
      return entry.feed == feed && entry.range.end == valid_end;
    });
  };
  // The empty range of an incomplete window is no announcement.
  for (const auto& [feed, range] : reloads) {
    output.progress.erase(
        std::ranges::find(output.progress, FeedRange{feed, {range.end, range.end}}));
  }
  std::vector<AssembledWindow> windows;
  for (AssembledWindow& window : output.windows) {
    if (is_reloaded(window.key.feed, window.key.range.end)) {
      continue;
    }
    window.is_dropped() ? reloads.push_back({window.key.feed, window.key.range})
                        : windows.push_back(std::move(window));
  }
  const Executor executor = co_await asio::this_coro::executor;
  for (const auto& [feed, range] : reloads) {
    ++reload_count_;
    spawn_task(bind_work_context(executor, WorkContext::create({})),
               reload_window({feed, range, tiles_}, generations[feed]));
  }
  co_await send_windows(std::move(windows), generations);
  for (const auto& [feed, range] : output.progress) {
    if (range.empty() && range.end > 0) {
      co_await announce_position(feed, range.end, generations[feed]);
    }
  }
  co_return Status{};
}

Task<> CellForwarder::send_windows(std::vector<AssembledWindow> windows, Generations generations) {
  if (windows.empty()) {
    co_return;
  }
  const TimePoint start_time = Clock::now();
  std::vector<std::vector<Delivery>> deliveries(windows.size());
  std::vector<LayerPtr> sums(windows.size());
  co_await context_.workers.run_parallel(
      Priority::kMerge, windows.size(), [&, owners = owners_](std::size_t index) {
        sums[index] = windows[index].sum_terms();
        deliveries[index] = split_window(windows[index], *sums[index], *owners);
      });
  for (std::size_t index = 0; index < windows.size(); ++index) {
    const LayerKey& key = windows[index].key;
    if (generations[key.feed] != store_.get_generation(key.feed)) {
      continue;
    }
    // Only split frames make a query ask the holders.
    if (keeps_layers_ && windows[index].find_part_row()) {
      compactor_.add_layer(key, std::move(sums[index]));
    }
    for (Delivery& delivery : deliveries[index]) {
      delivery.commit_time = start_time;
      delivery.fragment.set_generation(generations[key.feed]);
      delivery.fragment.set_valid_floor(valid_floors_[key.feed]);
      queues_.enqueue_delivery(std::move(delivery));
    }
  }
}

std::vector<Delivery> CellForwarder::split_window(const AssembledWindow& window, const Layer& sum,
                                                  const Owners& owners) {
  const std::vector<LayerPtr> layers = split_and_compact_layer(owners.splitter, sum);
  std::vector<Delivery> deliveries;
  for (std::size_t index = 0; index < layers.size(); ++index) {
    if (const TileSet tiles = owners.splitter.get_tiles(index) & window.key.tiles; tiles.any()) {
      deliveries.push_back(make_delivery(owners.nodes[index],
                                         {window.key.feed, window.key.range, tiles}, *layers[index],
                                         window.find_part_row()));
    }
  }
  return deliveries;
}

Task<> CellForwarder::reload_window(LayerKey key, std::uint64_t generation) {
  Result<std::vector<LayerPtr>> layers = co_await loader_.load_layers({key}, Priority::kMerge, {});
  const Result<LayerPtr> sum =
      layers.ok() ? co_await sum_in_parallel(context_.workers, Priority::kMerge, std::move(*layers))
                  : layers.error();
  if (sum.ok()) {
    const Fragment fragment{
        .key = key, .layer = *sum, .part_row = co_await find_last_row(key.feed, key.range.end)};
    co_await send_windows({{key, {{fragment, key.tiles}}}}, {{key.feed, generation}});
  } else {
    co_await announce_position(key.feed, key.range.end, generation);
  }
  --reload_count_;
}

Task<> CellForwarder::announce_position(FeedId feed, std::uint64_t valid_end,
                                        std::uint64_t generation) {
  const PartRows::Row row = co_await find_last_row(feed, valid_end);
  for (const NodeId receiver : receivers_) {
    Delivery announcement = make_announcement(receiver, feed, {0, valid_end});
    announcement.fragment.set_generation(generation);
    if (row) {
      announcement.fragment.set_part_row(*row);
    }
    queues_.enqueue_delivery(std::move(announcement));
  }
}

Task<PartRows::Row> CellForwarder::find_last_row(FeedId feed, std::uint64_t valid_end) {
  const OffsetRange range{valid_end - 1, valid_end};
  if (parts_.get_rows().has_feed(feed)) {
    co_return parts_.get_rows().find_row(feed, range);
  }
  const auto manifests = co_await parts_.read_manifests(feed, range);
  if (manifests.ok() && cells_) {
    for (const ManifestEntry& part : manifests->front()->parts) {
      if ((part.tiles & tiles_).any()) {
        co_return cells_->get_row(part.node);
      }
    }
  }
  co_return std::nullopt;
}

Task<> CellForwarder::wait_for_credit(TimePoint deadline) {
  const std::size_t max_bytes = get_memory_share(context_.memory, config_.delivery_memory_fraction);
  for (TimePoint now = Clock::now(); now < deadline; now = Clock::now()) {
    if (reload_count_ <= kMaxPendingReloadCount &&
        queues_.has_credit(now - (config_.max_delivery_lag / 2), max_bytes)) {
      break;
    }
    co_await sleep_for(kCreditCheckInterval);
  }
}

}  // namespace trafmat
