#include "layers/cascade/layer_store.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <ranges>
#include <utility>

#include "matrix/packed_links.h"

namespace trafmat {
namespace {

// An eviction scans every layer, so it releases at least this share of the limit.
constexpr std::size_t kEvictionBatchDivisor = 32;

// trim_cache() scans every layer too, so it waits for a proportional number of insertions.
constexpr std::size_t kMaxVisitsPerInsertion = 64;
// Old windows leave this share of the budget free, so that a burst of work seldom has to reclaim.
constexpr std::size_t kHeadroomDivisor = 4;

constexpr std::size_t kEntryOverheadBytes = 256;
constexpr std::size_t kPackedBytesPerLink = 5;
// A rebuild decodes windows of kSplitLevel, which have about this many more links than their sum.
constexpr double kRepeatedLinksPerPacket = 0.08;

bool has_layer_in_range(const Hierarchy& hierarchy, OffsetRange range) {
  const auto entry = hierarchy.get_entries().lower_bound({range.begin, 0});
  return entry != hierarchy.get_entries().end() && entry->first.begin < range.end;
}

// Replaces the parts of cover.gaps that `hierarchy`, whose layers have `held_tiles`, can supply
// with layers of at least `min_range_size` packets.
void fill_gaps(LayerCover& cover, const TileSet& held_tiles, Hierarchy& hierarchy,
               std::uint64_t min_range_size, TimePoint use_time) {
  for (const LayerKey& gap : std::exchange(cover.gaps, {})) {
    const TileSet common_tiles = gap.tiles & held_tiles;
    if (common_tiles.none()) {
      append_key(cover.gaps, gap);
      continue;
    }
    const bool needs_filter = common_tiles != held_tiles;
    const bool is_partial = common_tiles != gap.tiles;
    for (Hierarchy::Segment& segment : hierarchy.cover_range(gap.range, use_time)) {
      if (!segment.layer || segment.range.size() < min_range_size) {
        append_key(cover.gaps, {gap.feed, segment.range, gap.tiles});
        continue;
      }
      if (is_partial) {
        append_key(cover.gaps, {gap.feed, segment.range, gap.tiles & ~common_tiles});
      }
      if (needs_filter) {
        cover.supersets.push_back({{gap.feed, segment.range, common_tiles}, segment.layer});
      } else {
        cover.layers.push_back(std::move(segment.layer));
      }
    }
  }
}

// Returns the same parts of one feed in disjoint, increasing ranges. A scan decodes its whole range
// however few tiles it selects, so a range must not be in several gaps.
std::vector<LayerKey> merge_gaps(const std::vector<LayerKey>& gaps) {
  // The gaps are disjoint, so each end of one toggles its tiles.
  std::map<std::uint64_t, TileSet> toggled_tiles;
  for (const LayerKey& gap : gaps) {
    toggled_tiles[gap.range.begin] ^= gap.tiles;
    toggled_tiles[gap.range.end] ^= gap.tiles;
  }
  std::vector<LayerKey> merged_gaps;
  std::uint64_t begin = 0;
  TileSet missing_tiles;
  for (const auto& [end, tiles] : toggled_tiles) {
    if (missing_tiles.any()) {
      append_key(merged_gaps, {gaps.front().feed, {begin, end}, missing_tiles});
    }
    begin = end;
    missing_tiles ^= tiles;
  }
  return merged_gaps;
}

}  // namespace

LayerPtr charge_layer(MemoryBudget& budget, LayerPtr layer) {
  MemoryReservation reservation = budget.force_reserve(layer->get_memory_bytes());
  const auto owner = std::make_shared<std::pair<MemoryReservation, LayerPtr>>(
      std::move(reservation), std::move(layer));
  return {owner, owner->second.get()};
}

struct LayerStore::EvictionCandidate {
  Hierarchy* hierarchy = nullptr;
  OffsetRange range;
  std::size_t byte_count = 0;  // In memory or in a spill file.
  double value = 0;
  bool is_old = false;        // Begins before its feed's newest sealed window of kMaxLevel.
  bool is_newest = false;     // Serves the newest window of some level, however long ago it sealed.
  bool is_redundant = false;  // Superseded and smaller than any merge, or old and spilled.
};

LayerStore::LayerStore(MemoryBudget& budget, LayerStoreConfig config)
    : budget_(budget), config_(std::move(config)) {
  budget_.add_reclaimer([this](std::size_t byte_count) { evict_bytes(byte_count); });
}

void LayerStore::set_owned_tiles(const TileSet& tiles) {
  const std::lock_guard lock(mutex_);
  for (auto& [id, feed] : feeds_) {
    for (Partition& partition : feed.partitions) {
      if ((partition.tiles & owned_tiles_).any()) {
        std::ignore = partition.hierarchy.cover_range(
            {get_newest_window_begin(feed.valid_end, kMaxLevel), feed.valid_end}, Clock::now());
      }
    }
  }
  owned_tiles_ = tiles;
}

void LayerStore::set_planned_tiles(const TileSet& tiles) {
  const std::lock_guard lock(mutex_);
  planned_tiles_ = tiles;
}

TileSet LayerStore::get_owned_tiles() const {
  const std::lock_guard lock(mutex_);
  return owned_tiles_;
}

bool LayerStore::is_required(const LayerKey& key) {
  const std::lock_guard lock(mutex_);
  return is_subset(key.tiles, owned_tiles_) &&
         key.range.begin >= get_newest_window_begin(feeds_[key.feed].valid_end, kMaxLevel);
}

LayerPtr LayerStore::insert_layer(const LayerKey& key, LayerPtr layer) {
  layer = charge_layer(budget_, std::move(layer));
  LayerPtr replaced;
  {
    const std::lock_guard lock(mutex_);
    Feed& feed = feeds_[key.feed];
    feed.valid_end = std::max(feed.valid_end, key.range.end);
    Hierarchy* hierarchy = find_hierarchy(key);
    if (hierarchy == nullptr) {
      feed.partitions.push_back({key.tiles, Hierarchy(config_.cascade_levels)});
      hierarchy = &feed.partitions.back().hierarchy;
    }
    replaced = remove_layer(*hierarchy, key.range);
    hierarchy->insert_layer(key.range, layer, Clock::now());
    ++insertions_since_trim_;
    ++layer_count_;
    memory_bytes_ += layer->get_memory_bytes();
  }
  if (const std::size_t excess_bytes = get_excess_bytes(); excess_bytes != 0) {
    evict_bytes(excess_bytes);
  }
  return layer;
}

void LayerStore::erase_layer(const LayerKey& key) {
  LayerPtr removed;
  const std::lock_guard lock(mutex_);
  if (Hierarchy* hierarchy = find_hierarchy(key)) {
    removed = remove_layer(*hierarchy, key.range);
  }
}

LayerCover LayerStore::find_cover(const LayerKey& key) {
  LayerCover cover;
  if (key.range.empty() || key.tiles.none()) {
    return cover;
  }
  cover.gaps.push_back(key);
  const TimePoint use_time = Clock::now();
  const std::lock_guard lock(mutex_);
  // An equal tile set needs no other, and a subset needs no filter.
  std::multimap<int, Partition*> partitions_by_cost;
  for (Partition& partition : feeds_[key.feed].partitions) {
    if (!has_layer_in_range(partition.hierarchy, key.range)) {
      continue;
    }
    const int cost =
        (partition.tiles == key.tiles ? 0 : 1) + (is_subset(partition.tiles, key.tiles) ? 0 : 1);
    partitions_by_cost.emplace(cost, &partition);
  }
  const auto fill_from_partitions = [&](std::uint64_t min_range_size) {
    for (const auto& [cost, partition] : partitions_by_cost) {
      fill_gaps(cover, partition->tiles, partition->hierarchy, min_range_size, use_time);
    }
  };
  // Large layers come first: a small layer of one partition would split the range into gaps that
  // the large layer of another no longer fits.
  if (partitions_by_cost.size() > 1) {
    for (const int level : std::views::reverse(config_.cascade_levels)) {
      fill_from_partitions(get_window_size(level));
    }
    fill_from_partitions(get_window_size(kSplitLevel + 1));  // Scans below the first of those.
  }
  fill_from_partitions(0);
  cover.gaps = merge_gaps(cover.gaps);
  return cover;
}

std::vector<LayerKey> LayerStore::find_gaps(const std::vector<LayerKey>& keys) {
  std::vector<LayerKey> gaps;
  for (const LayerKey& key : keys) {
    std::ranges::copy(find_cover(key).gaps, std::back_inserter(gaps));
  }
  return gaps;
}

LayerPtr LayerStore::find_layer(const LayerKey& key) {
  const std::lock_guard lock(mutex_);
  Hierarchy* const hierarchy = find_hierarchy(key);
  if (hierarchy == nullptr || !hierarchy->get_entries().contains(key.range)) {
    return nullptr;
  }
  return hierarchy->cover_range(key.range, Clock::now()).front().layer;
}

std::optional<KeyedLayer> LayerStore::find_superset(const LayerKey& key) {
  const std::lock_guard lock(mutex_);
  for (auto& [tiles, hierarchy] : feeds_[key.feed].partitions) {
    if (hierarchy.get_entries().contains(key.range) && is_subset(key.tiles, tiles)) {
      return KeyedLayer{{key.feed, key.range, tiles},
                        hierarchy.cover_range(key.range, Clock::now()).front().layer};
    }
  }
  return std::nullopt;
}

std::optional<Hierarchy::Merge> LayerStore::plan_merge(const LayerKey& key) {
  const std::lock_guard lock(mutex_);
  Hierarchy* const hierarchy = find_hierarchy(key);
  if (hierarchy == nullptr || !is_subset(key.tiles, owned_tiles_ | planned_tiles_)) {
    return std::nullopt;
  }
  return hierarchy->plan_merge(key.range, Clock::now());
}

std::vector<LayerKey> LayerStore::list_foreign_keys() {
  std::vector<LayerKey> keys;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, feed] : feeds_) {
    for (const Partition& partition : feed.partitions) {
      if (partition.tiles == owned_tiles_) {
        continue;
      }
      for (const auto& [range, entry] : partition.hierarchy.get_entries()) {
        if (is_required(feed, partition, range)) {
          keys.push_back({id, range, partition.tiles});
        }
      }
    }
  }
  return keys;
}

void LayerStore::erase_layers_before(FeedId feed, std::uint64_t valid_offset) {
  std::vector<LayerPtr> removed;
  const std::lock_guard lock(mutex_);
  for (auto& [tiles, hierarchy] : feeds_[feed].partitions) {
    const auto& entries = hierarchy.get_entries();
    while (!entries.empty() && entries.begin()->first.end <= valid_offset) {
      removed.push_back(remove_layer(hierarchy, entries.begin()->first));
    }
  }
}

void LayerStore::trim_cache() {
  const auto lacks_headroom = [&] {
    return budget_.get_used_bytes() >
           budget_.get_limit_bytes() - budget_.get_limit_bytes() / kHeadroomDivisor;
  };
  if (insertions_since_trim_ <= layer_count_ / kMaxVisitsPerInsertion) {
    return;
  }
  insertions_since_trim_ = 0;
  const std::lock_guard eviction_lock(eviction_mutex_);
  const std::vector<EvictionCandidate> candidates = list_candidates_by_value();
  std::size_t redundant_bytes = 0;
  for (const EvictionCandidate& candidate : std::views::reverse(candidates)) {
    if (candidate.is_redundant && !candidate.is_newest) {
      redundant_bytes += candidate.byte_count;
      if (redundant_bytes > config_.max_redundant_bytes) {
        evict_layer(candidate);
      }
    }
  }
  for (const EvictionCandidate& candidate : candidates) {
    if (candidate.is_old && lacks_headroom()) {
      evict_layer(candidate);
    }
  }
}

void LayerStore::evict_bytes(std::size_t byte_count) {
  byte_count = std::max(byte_count, config_.limit_bytes / kEvictionBatchDivisor);
  const std::lock_guard eviction_lock(eviction_mutex_);
  std::size_t released_bytes = 0;
  for (const EvictionCandidate& candidate : list_candidates_by_value()) {
    released_bytes += evict_layer(candidate);
    if (released_bytes >= byte_count) {
      break;
    }
  }
}

std::optional<KeyedLayer> LayerStore::find_largest_layer(
    const std::function<bool(const LayerPtr&)>& is_candidate) const {
  std::optional<KeyedLayer> largest;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, feed] : feeds_) {
    for (const Partition& partition : feed.partitions) {
      for (const auto& [range, entry] : partition.hierarchy.get_entries()) {
        if ((!largest || entry.layer->get_memory_bytes() > largest->layer->get_memory_bytes()) &&
            is_candidate(entry.layer)) {
          largest = {{id, range, partition.tiles}, entry.layer};
        }
      }
    }
  }
  return largest;
}

Hierarchy* LayerStore::find_hierarchy(const LayerKey& key) {
  std::list<Partition>& partitions = feeds_[key.feed].partitions;
  const auto partition = std::ranges::find(partitions, key.tiles, &Partition::tiles);
  return partition == partitions.end() ? nullptr : &partition->hierarchy;
}

LayerPtr LayerStore::remove_layer(Hierarchy& hierarchy, OffsetRange range) {
  LayerPtr layer = hierarchy.erase_layer(range);
  if (layer) {
    --layer_count_;
    memory_bytes_ -= layer->get_memory_bytes();
  }
  return layer;
}

bool LayerStore::is_required(const Feed& feed, const Partition& partition,
                             OffsetRange range) const {
  if (range.begin < get_newest_window_begin(feed.valid_end, kMaxLevel) ||
      partition.hierarchy.is_superseded(range) || (partition.tiles & owned_tiles_).none()) {
    return false;
  }
  const auto owned = std::ranges::find(feed.partitions, owned_tiles_, &Partition::tiles);
  return owned == feed.partitions.end() || &*owned == &partition ||
         !(owned->hierarchy.is_superseded(range) || owned->hierarchy.get_entries().contains(range));
}

bool LayerStore::is_planned(const Feed& feed, const Partition& partition, OffsetRange range) const {
  return (partition.tiles & planned_tiles_).any() &&
         range.begin >= align_to_window(feed.valid_end - 1, kMaxLevel) &&
         !partition.hierarchy.is_superseded(range);
}

void LayerStore::append_candidates(Feed& feed, std::vector<EvictionCandidate>& candidates) const {
  const TimePoint now = Clock::now();
  const std::uint64_t min_merge_size =
      config_.cascade_levels.empty() ? 0 : get_window_size(config_.cascade_levels.front());
  const std::uint64_t required_begin = get_newest_window_begin(feed.valid_end, kMaxLevel);
  for (Partition& partition : feed.partitions) {
    auto& [tiles, hierarchy] = partition;
    const bool has_owned_tiles = (tiles & owned_tiles_).any();
    const double tile_share = static_cast<double>(tiles.count()) / kTileCount;
    for (const auto& [range, entry] : hierarchy.get_entries()) {
      if (entry.layer.use_count() > 1 || is_required(feed, partition, range) ||
          is_planned(feed, partition, range)) {
        continue;
      }
      const Layer& layer = *entry.layer;
      EvictionCandidate candidate{
          .hierarchy = &hierarchy,
          .range = range,
          .byte_count =
              std::max(layer.get_memory_bytes(), layer.get_link_count() * kPackedBytesPerLink) +
              kEntryOverheadBytes,
          .is_old = range.begin < required_begin};
      candidate.is_redundant =
          (range.size() < min_merge_size && has_owned_tiles && hierarchy.is_superseded(range)) ||
          (candidate.is_old && is_spilled(entry.layer));
      if (has_owned_tiles && !candidate.is_old) {
        const std::optional<OffsetRange> parent = hierarchy.find_parent_window(range);
        candidate.is_newest = parent && parent->end + parent->size() / 2 > feed.valid_end;
      }
      const double rebuilt_link_count =
          static_cast<double>(layer.get_link_count()) +
          kRepeatedLinksPerPacket * tile_share * static_cast<double>(range.size());
      // Cuts of higher levels cover more packets, so a given larger layer is used more often.
      const double use_frequency = std::sqrt(static_cast<double>(range.size()));
      candidate.value = use_frequency * rebuilt_link_count /
                        static_cast<double>(candidate.byte_count) /
                        to_seconds(now - entry.use_time + Duration(1));
      candidates.push_back(candidate);
    }
  }
}

std::vector<LayerStore::EvictionCandidate> LayerStore::list_candidates_by_value() {
  std::vector<EvictionCandidate> candidates;
  std::unique_lock lock(mutex_);
  for (auto& [id, feed] : feeds_) {
    feed.partitions.remove_if(
        [](const Partition& partition) { return partition.hierarchy.get_entries().empty(); });
    append_candidates(feed, candidates);
    // Deliveries and queries proceed between feeds. No feed is ever erased.
    lock.unlock();
    lock.lock();
  }
  lock.unlock();
  std::ranges::sort(candidates, {}, [](const EvictionCandidate& candidate) {
    return std::pair(candidate.is_newest, candidate.value);
  });
  return candidates;
}

std::size_t LayerStore::evict_layer(const EvictionCandidate& candidate) {
  LayerPtr removed;
  const std::lock_guard lock(mutex_);
  removed = remove_layer(*candidate.hierarchy, candidate.range);
  return removed ? removed->get_memory_bytes() + kEntryOverheadBytes : 0;
}

std::size_t LayerStore::get_excess_bytes() const {
  const std::size_t byte_count = memory_bytes_ + layer_count_ * kEntryOverheadBytes;
  return byte_count - std::min(byte_count, config_.limit_bytes);
}

}  // namespace trafmat
