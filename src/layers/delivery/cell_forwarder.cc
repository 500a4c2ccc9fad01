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

void CellForwarder::apply_placement(PlacementPtr placement) {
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
  const TimePoint start_time = Clock::now();
  FragmentAssembler::Output output = assembler_.take_output(start_time);
  assembler_.drop_largest_windows(
      get_memory_share(context_.memory, config_.open_fragment_fraction));
  std::map<FeedId, std::uint64_t> generations;
  for (const FeedRange& entry : output.progress) {
    generations[entry.feed] = store_.get_generation(entry.feed);
  }
  std::vector<AssembledWindow> windows;
  for (AssembledWindow& window : output.windows) {
    if (!window.is_dropped() || co_await reload_window(window)) {
      windows.push_back(std::move(window));
    } else {
      output.progress.push_back({window.key.feed, {window.key.range.end, window.key.range.end}});
    }
  }
  std::vector<std::vector<Delivery>> deliveries(windows.size());
  std::vector<LayerPtr> sums(windows.size());
  if (!windows.empty()) {
    co_await context_.workers.run_parallel(
        Priority::kMerge, windows.size(), [&, owners = owners_](std::size_t index) {
          sums[index] = windows[index].sum_terms();
          deliveries[index] = split_window(windows[index], *sums[index], *owners);
        });
  }
  for (std::size_t index = 0; index < windows.size() && keeps_layers_; ++index) {
    const LayerKey& key = windows[index].key;
    // Only split frames make a query ask the holders.
    if (windows[index].find_part_row() &&
        generations[key.feed] == store_.get_generation(key.feed)) {
      compactor_.add_layer(key, std::move(sums[index]));
    }
  }
  for (const auto& [feed, range] : output.progress) {
    if (range.empty() && range.end > 0) {
      std::vector<Delivery>& announcements = deliveries.emplace_back();
      for (const NodeId receiver : receivers_) {
        announcements.push_back(make_announcement(receiver, feed, {0, range.end}));
      }
    }
  }
  for (std::vector<Delivery>& batch : deliveries) {
    for (Delivery& delivery : batch) {
      delivery.commit_time = start_time;
      delivery.fragment.set_generation(generations[delivery.fragment.feed()]);
      queues_.enqueue_delivery(std::move(delivery));
    }
  }
  co_return Status{};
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

Task<bool> CellForwarder::reload_window(AssembledWindow& window) {
  Result<std::vector<LayerPtr>> layers =
      co_await loader_.load_layers({window.key}, Priority::kMerge, {});
  if (!layers.ok()) {
    co_return false;
  }
  const Result<LayerPtr> sum =
      co_await sum_in_parallel(context_.workers, Priority::kMerge, std::move(*layers));
  if (sum.ok()) {
    window.terms = {
        {{.key = window.key, .layer = *sum, .part_row = window.find_part_row()}, window.key.tiles}};
  }
  co_return sum.ok();
}

Task<> CellForwarder::wait_for_credit(TimePoint deadline) {
  const std::size_t max_bytes = get_memory_share(context_.memory, config_.delivery_memory_fraction);
  for (TimePoint now = Clock::now(); now < deadline; now = Clock::now()) {
    if (queues_.has_credit(now - (config_.max_delivery_lag / 2), max_bytes)) {
      break;
    }
    co_await sleep_for(kCreditCheckInterval);
  }
}

}  // namespace trafmat
