#include "layers/cascade/layer_store.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <ranges>
#include <utility>

#include "matrix/packed_links.h"
#include "matrix/volume.h"

namespace trafmat {
namespace {

// An eviction releases at least this share of the limit, so that few insertions need one.
constexpr std::size_t kEvictionBatchDivisor = 32;

// Listing the candidates visits every layer, so it waits for a proportional number of insertions or
// evictions.
constexpr std::size_t kMaxVisitsPerInsertion = 64;
constexpr std::size_t kMaxVisitsPerEviction = 256;
// The owners of a large cluster have many small layers, so while the budget has headroom, a trim
// waits until the insertions have added this share of the layers or of max_redundant_bytes.
constexpr std::size_t kTrimGrowthDivisor = 4;
// Old windows leave this share of the budget free, so that a burst of work seldom has to reclaim.
constexpr std::size_t kHeadroomDivisor = 4;

constexpr std::size_t kEntryOverheadBytes = 256;
// A rebuild decodes windows of kSplitLevel, which have about this many more links than their sum.
constexpr double kRepeatedLinksPerPacket = 0.08;
// A layer without owned tiles serves only failures and moves.
constexpr double kForeignValueFactor = 0.25;

bool has_layer_in_range(const Hierarchy& hierarchy, OffsetRange range) {
  const auto entry = hierarchy.get_entries().lower_bound({range.begin, 0});
  return entry != hierarchy.get_entries().end() && entry->first.begin < range.end;
}

// Includes the bytes in a spill file.
std::size_t estimate_stored_bytes(const Layer& layer) {
  const VolumePtr& volume = layer.get_volume();
  const bool has_spilled_volume = volume && volume->get_runs().front().table->reader;
  return std::max(layer.get_memory_bytes(),
                  (layer.get_link_count() * kPackedBytesPerLink) +
                      (has_spilled_volume ? measure_volume(volume).encoded_bytes : 0)) +
         kEntryOverheadBytes;
}

// Returns LayerPiece::link_count for `tile_count` of the `stored_tile_count` tiles of `layer`.
std::uint64_t estimate_piece_links(const Layer& layer, std::size_t tile_count,
                                   std::size_t stored_tile_count) {
  const std::uint64_t volume_count =
      measure_volume(layer.get_volume()).encoded_bytes / kBytesPerLink;
  // Links are spread evenly over the tiles, but one of them can have most of a large volume.
  const std::uint64_t even_count =
      std::min<std::uint64_t>(volume_count, 2 * layer.get_link_count());
  return ((layer.get_link_count() + even_count) * tile_count / stored_tile_count) + volume_count -
         even_count;
}

// Removes the parts of `gaps` that `hierarchy`, whose layers have `held_tiles`, can supply with
// layers of at least `min_range_size` packets, and passes them to `add_layer`.
template <typename Function>
void fill_gaps(std::vector<LayerKey>& gaps, const TileSet& held_tiles, Hierarchy& hierarchy,
               std::uint64_t min_range_size, TimePoint use_time, Function& add_layer) {
  for (const LayerKey& gap : std::exchange(gaps, {})) {
    const TileSet common_tiles = gap.tiles & held_tiles;
    if (common_tiles.none()) {
      append_key(gaps, gap);
      continue;
    }
    const bool is_partial = common_tiles != gap.tiles;
    for (Hierarchy::Segment& segment : hierarchy.cover_range(gap.range, use_time)) {
      if (!segment.layer || segment.range.size() < min_range_size) {
        append_key(gaps, {gap.feed, segment.range, gap.tiles});
        continue;
      }
      if (is_partial) {
        append_key(gaps, {gap.feed, segment.range, gap.tiles & ~common_tiles});
      }
      add_layer(LayerKey{gap.feed, segment.range, common_tiles}, std::move(segment.layer),
                held_tiles);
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

LayerPtr charge_layer(MemoryBudget& budget, LayerPtr layer, MemoryPool pool) {
  MemoryReservation reservation = budget.force_reserve(layer->get_memory_bytes(), pool);
  const auto owner = std::make_shared<std::pair<MemoryReservation, LayerPtr>>(
      std::move(reservation), std::move(layer));
  return {owner, owner->second.get()};
}

LayerStore::LayerStore(MemoryBudget& budget, LayerStoreConfig config)
    : budget_(budget), config_(std::move(config)) {
  budget_.add_reclaimer([this](std::size_t byte_count) { evict_bytes(byte_count); }, config_.pool);
}

std::vector<std::unique_lock<std::mutex>> LayerStore::lock_tiles() {
  std::vector<std::unique_lock<std::mutex>> locks;
  locks.emplace_back(tiles_mutex_);
  for (Stripe& stripe : stripes_) {
    locks.emplace_back(stripe.mutex);
  }
  return locks;
}

void LayerStore::set_owned_tiles(const TileSet& tiles) {
  const auto locks = lock_tiles();
  for (Stripe& stripe : stripes_) {
    for (auto& [id, feed] : stripe.feeds) {
      for (Partition& partition : feed.partitions) {
        if ((partition.tiles & owned_tiles_).any()) {
          std::ignore = partition.hierarchy.cover_range(
              {get_newest_window_begin(feed.valid_end, kMaxLevel), feed.valid_end}, Clock::now());
        }
      }
    }
  }
  owned_tiles_ = tiles;
}

void LayerStore::set_standby_tiles(const TileSet& tiles) {
  const auto locks = lock_tiles();
  standby_tiles_ = tiles;
}

void LayerStore::set_cell_tiles(const TileSet& tiles) {
  const auto locks = lock_tiles();
  cell_tiles_ = tiles;
}

TileSet LayerStore::get_owned_tiles() const {
  const std::lock_guard lock(tiles_mutex_);
  return owned_tiles_;
}

TileSet LayerStore::get_standby_tiles() const {
  const std::lock_guard lock(tiles_mutex_);
  return standby_tiles_;
}

bool LayerStore::advance_generation(FeedId feed, std::uint64_t generation) {
  std::vector<LayerPtr> removed;
  const std::lock_guard lock(get_stripe(feed).mutex);
  Feed& state = get_feed(feed);
  if (generation <= state.generation) {
    return false;
  }
  remove_layers_before(feed, UINT64_MAX, removed);
  state.generation = generation;
  state.min_stamp_sequence = LayerStamp::advance_sequence();
  state.valid_end = 0;
  state.valid_ends.reset();
  return true;
}

std::uint64_t LayerStore::get_generation(FeedId feed) {
  const std::lock_guard lock(get_stripe(feed).mutex);
  return get_feed(feed).generation;
}

bool LayerStore::is_current(const LayerKey& key) {
  const std::lock_guard lock(get_stripe(key.feed).mutex);
  return is_current(get_feed(key.feed), key.stamp);
}

bool LayerStore::is_current(const Feed& feed, const LayerStamp& stamp) {
  return stamp.is_current() && stamp.get_sequence() >= feed.min_stamp_sequence;
}

bool LayerStore::is_required(const LayerKey& key) {
  const std::lock_guard lock(get_stripe(key.feed).mutex);
  return is_subset(key.tiles, owned_tiles_) &&
         key.range.begin >= get_newest_window_begin(get_feed(key.feed).valid_end, kMaxLevel);
}

LayerPtr LayerStore::insert_layer(const LayerKey& key, LayerPtr layer) {
  layer = charge_layer(budget_, std::move(layer), config_.pool);
  LayerPtr replaced;
  {
    const std::lock_guard lock(get_stripe(key.feed).mutex);
    Feed& feed = get_feed(key.feed);
    if (!is_current(feed, key.stamp)) {
      return layer;
    }
    feed.valid_end = std::max(feed.valid_end, key.range.end);
    if (!feed.valid_ends) {
      feed.valid_ends.emplace(config_.live_horizon, key.range.begin);
    }
    feed.valid_ends->record_offset(feed.valid_end, Clock::now());
    Partition* partition = find_partition(key);
    if (partition == nullptr) {
      partition = &feed.partitions.emplace_back(key.tiles, Hierarchy(config_.cascade_levels));
    }
    replaced = remove_layer(key.feed, partition->hierarchy, key.range);
    partition->hierarchy.insert_layer(key.range, layer, Clock::now());
    get_stripe(key.feed).layers_by_size.try_emplace(
        {layer->get_memory_bytes(), &partition->hierarchy, key.range}, key.feed, partition);
    ++insertions_since_trim_;
    bytes_since_trim_ += estimate_stored_bytes(*layer);
    visit_credit_ += kMaxVisitsPerInsertion;
    if ((key.tiles & standby_tiles_).any()) {
      kept_bytes_ += estimate_stored_bytes(*layer);
    }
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
  const std::lock_guard lock(get_stripe(key.feed).mutex);
  if (Hierarchy* hierarchy = find_hierarchy(key)) {
    removed = remove_layer(key.feed, *hierarchy, key.range);
  }
}

void LayerStore::erase_superseded_layer(const LayerKey& key) {
  LayerPtr removed;
  const std::lock_guard lock(get_stripe(key.feed).mutex);
  if (Hierarchy* hierarchy = find_hierarchy(key);
      hierarchy && hierarchy->is_superseded(key.range)) {
    removed = remove_layer(key.feed, *hierarchy, key.range);
  }
}

template <typename Function>
std::vector<LayerKey> LayerStore::visit_cover(const LayerKey& key, Function add_layer) {
  if (key.range.empty() || key.tiles.none()) {
    return {};
  }
  const TimePoint use_time = Clock::now();
  // An equal tile set needs no other, and a subset needs no filter.
  std::multimap<int, Partition*> partitions_by_cost;
  for (Partition& partition : get_feed(key.feed).partitions) {
    if (!has_layer_in_range(partition.hierarchy, key.range)) {
      continue;
    }
    if (partition.tiles == key.tiles) {
      partitions_by_cost.emplace(0, &partition);
    } else if ((partition.tiles & key.tiles).any()) {
      partitions_by_cost.emplace(is_subset(partition.tiles, key.tiles) ? 1 : 2, &partition);
    }
  }
  std::vector<LayerKey> gaps;
  // The usual case, which needs no operations on tile sets.
  if (partitions_by_cost.size() == 1 && partitions_by_cost.begin()->first == 0) {
    LayerKey part = key;
    for (Hierarchy::Segment& segment :
         partitions_by_cost.begin()->second->hierarchy.cover_range(key.range, use_time)) {
      part.range = segment.range;
      segment.layer ? add_layer(part, std::move(segment.layer), key.tiles) : append_key(gaps, part);
    }
    return gaps;
  }
  gaps.push_back(key);
  const auto fill_from_partitions = [&](std::uint64_t min_range_size) {
    for (const auto& [cost, partition] : partitions_by_cost) {
      fill_gaps(gaps, partition->tiles, partition->hierarchy, min_range_size, use_time, add_layer);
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
  return merge_gaps(gaps);
}

LayerCover LayerStore::find_cover(const LayerKey& key) {
  LayerCover cover;
  const std::lock_guard lock(get_stripe(key.feed).mutex);
  cover.gaps = visit_cover(key, [&](const LayerKey& part, LayerPtr layer, const TileSet& tiles) {
    if (part.tiles == tiles) {
      cover.layers.push_back(std::move(layer));
    } else {
      cover.supersets.push_back({part, std::move(layer)});
    }
  });
  return cover;
}

LayerPieces LayerStore::find_pieces(const LayerKey& key) {
  LayerPieces held;
  const std::lock_guard lock(get_stripe(key.feed).mutex);
  held.gaps = visit_cover(key, [&](const LayerKey& part, LayerPtr layer, const TileSet& tiles) {
    const std::uint64_t link_count =
        estimate_piece_links(*layer, part.tiles.count(), tiles.count());
    held.pieces.push_back({part, std::move(layer), link_count, get_feed(key.feed).generation});
  });
  return held;
}

std::vector<LayerKey> LayerStore::find_gaps(const std::vector<LayerKey>& keys) {
  std::vector<LayerKey> gaps;
  for (const LayerKey& key : keys) {
    std::ranges::copy(find_cover(key).gaps, std::back_inserter(gaps));
  }
  return gaps;
}

LayerPtr LayerStore::find_layer(const LayerKey& key) {
  const std::lock_guard lock(get_stripe(key.feed).mutex);
  Hierarchy* const hierarchy = find_hierarchy(key);
  if (hierarchy == nullptr || !hierarchy->get_entries().contains(key.range)) {
    return nullptr;
  }
  return hierarchy->cover_range(key.range, Clock::now()).front().layer;
}

std::optional<KeyedLayer> LayerStore::find_superset(const LayerKey& key) {
  const std::lock_guard lock(get_stripe(key.feed).mutex);
  for (auto& [tiles, hierarchy] : get_feed(key.feed).partitions) {
    if (hierarchy.get_entries().contains(key.range) && is_subset(key.tiles, tiles)) {
      return KeyedLayer{{key.feed, key.range, tiles},
                        hierarchy.cover_range(key.range, Clock::now()).front().layer};
    }
  }
  return std::nullopt;
}

std::optional<Hierarchy::Merge> LayerStore::plan_merge(const LayerKey& key) {
  const std::lock_guard lock(get_stripe(key.feed).mutex);
  Hierarchy* const hierarchy = find_hierarchy(key);
  if (hierarchy == nullptr ||
      (key.tiles != cell_tiles_ && !is_subset(key.tiles, owned_tiles_ | standby_tiles_))) {
    return std::nullopt;
  }
  return hierarchy->plan_merge(key.range, Clock::now());
}

std::vector<LayerKey> LayerStore::list_foreign_keys() {
  std::vector<LayerKey> keys;
  for (const Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    for (const auto& [id, feed] : stripe.feeds) {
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
  }
  return keys;
}

void LayerStore::erase_layers_before(FeedId feed, std::uint64_t valid_offset) {
  std::vector<LayerPtr> removed;
  const std::lock_guard lock(get_stripe(feed).mutex);
  remove_layers_before(feed, valid_offset, removed);
}

void LayerStore::remove_layers_before(FeedId feed, std::uint64_t valid_offset,
                                      std::vector<LayerPtr>& removed) {
  for (auto& [tiles, hierarchy] : get_feed(feed).partitions) {
    const auto& entries = hierarchy.get_entries();
    while (!entries.empty() && entries.begin()->first.end <= valid_offset) {
      removed.push_back(remove_layer(feed, hierarchy, entries.begin()->first));
    }
  }
}

void LayerStore::trim_cache() {
  const auto lacks_headroom = [&] {
    return budget_.get_used_bytes() >
           budget_.get_limit_bytes() - budget_.get_limit_bytes() / kHeadroomDivisor;
  };
  const bool is_due =
      lacks_headroom() || bytes_since_trim_ * kTrimGrowthDivisor >=
                              std::min(config_.max_redundant_bytes, get_limit_bytes());
  if (insertions_since_trim_ <=
      layer_count_ / (is_due ? kMaxVisitsPerInsertion : kTrimGrowthDivisor)) {
    return;
  }
  insertions_since_trim_ = 0;
  bytes_since_trim_ = 0;
  const std::lock_guard eviction_lock(eviction_mutex_);
  update_candidates();
  std::size_t redundant_bytes = 0;
  for (const EvictionCandidate& candidate : candidates_) {
    if (candidate.is_redundant && candidate.tier == Tier::kCache) {
      redundant_bytes += candidate.byte_count;
      if (redundant_bytes > config_.max_redundant_bytes) {
        evict_layer(candidate);
      }
    }
  }
  for (const EvictionCandidate& candidate : std::views::reverse(candidates_)) {
    if (candidate.is_old && lacks_headroom()) {
      evict_layer(candidate);
    }
  }
}

void LayerStore::evict_bytes(std::size_t byte_count) {
  byte_count = std::max(byte_count, get_limit_bytes() / kEvictionBatchDivisor);
  const std::lock_guard eviction_lock(eviction_mutex_);
  // An earlier list lacks the newer cache, which must go before the higher tiers.
  evict_candidates(Tier::kCache, byte_count);
  visit_credit_ += kMaxVisitsPerEviction;
  if (byte_count > 0 && visit_credit_ >= layer_count_) {
    update_candidates();
    evict_candidates(Tier::kNewest, byte_count);
  }
}

void LayerStore::evict_candidates(Tier max_tier, std::size_t& byte_count) {
  for (; byte_count > 0 && !candidates_.empty() && candidates_.back().tier <= max_tier;
       candidates_.pop_back()) {
    byte_count -= std::min(byte_count, evict_layer(candidates_.back()));
  }
}

std::optional<KeyedLayer> LayerStore::find_largest_layer(
    const std::function<bool(const LayerPtr&)>& is_candidate) const {
  std::optional<KeyedLayer> largest;
  std::size_t largest_bytes = 0;
  for (const Stripe& stripe : stripes_) {
    LayerPtr replaced;
    const std::lock_guard lock(stripe.mutex);
    for (const auto& [key, location] : std::views::reverse(stripe.layers_by_size)) {
      if (largest && key.memory_bytes <= largest_bytes) {
        break;
      }
      if (const LayerPtr& layer = key.hierarchy->get_entries().at(key.range).layer;
          is_candidate(layer)) {
        replaced = largest ? std::move(largest->layer) : nullptr;
        largest = KeyedLayer{{location.first, key.range, location.second->tiles}, layer};
        largest_bytes = key.memory_bytes;
      }
    }
  }
  return largest;
}

LayerStore::Partition* LayerStore::find_partition(const LayerKey& key) {
  std::list<Partition>& partitions = get_feed(key.feed).partitions;
  const auto partition = std::ranges::find(partitions, key.tiles, &Partition::tiles);
  return partition == partitions.end() ? nullptr : &*partition;
}

Hierarchy* LayerStore::find_hierarchy(const LayerKey& key) {
  Partition* const partition = find_partition(key);
  return partition == nullptr ? nullptr : &partition->hierarchy;
}

LayerPtr LayerStore::remove_layer(FeedId feed, Hierarchy& hierarchy, OffsetRange range) {
  LayerPtr layer = hierarchy.erase_layer(range);
  if (layer) {
    --layer_count_;
    get_stripe(feed).layers_by_size.erase({layer->get_memory_bytes(), &hierarchy, range});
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

std::size_t LayerStore::append_candidates(FeedId id, Feed& feed,
                                          std::vector<EvictionCandidate>& candidates) const {
  std::size_t kept_bytes = 0;
  const TimePoint now = Clock::now();
  const std::uint64_t min_merge_size =
      config_.cascade_levels.empty() ? 0 : get_window_size(config_.cascade_levels.front());
  const std::uint64_t required_begin = get_newest_window_begin(feed.valid_end, kMaxLevel);
  const std::uint64_t past_end = feed.valid_ends ? feed.valid_ends->get_past_offset(now) : 0;
  const std::uint64_t live_begin = get_newest_window_begin(past_end, kMaxLevel);
  for (Partition& partition : feed.partitions) {
    auto& [tiles, hierarchy] = partition;
    const bool has_owned_tiles = (tiles & owned_tiles_).any();
    const bool has_standby_tiles = (tiles & standby_tiles_).any();
    const double tile_share = static_cast<double>(tiles.count()) / kTileCount;
    for (const auto& [range, entry] : hierarchy.get_entries()) {
      const Layer& layer = *entry.layer;
      const bool is_required_layer = has_owned_tiles && is_required(feed, partition, range);
      const bool is_standby = has_standby_tiles && !is_required_layer &&
                              range.begin >= required_begin && !hierarchy.is_superseded(range);
      kept_bytes += is_required_layer || is_standby ? estimate_stored_bytes(layer) : 0;
      if (entry.layer.use_count() > 1 || is_required_layer) {
        continue;
      }
      EvictionCandidate candidate{.feed_id = id,
                                  .feed = &feed,
                                  .partition = &partition,
                                  .range = range,
                                  .use_time = entry.use_time,
                                  .byte_count = estimate_stored_bytes(layer),
                                  .tier = is_standby ? Tier::kStandby : Tier::kCache,
                                  .is_old = range.begin < live_begin};
      candidate.is_redundant =
          (range.size() < min_merge_size && has_owned_tiles && hierarchy.is_superseded(range)) ||
          (candidate.is_old && is_spilled(entry.layer));
      if (has_owned_tiles && !candidate.is_old) {
        const std::optional<OffsetRange> parent = hierarchy.find_parent_window(range);
        if (!hierarchy.is_superseded(range) ||
            (parent && parent->end + parent->size() / 2 > past_end)) {
          candidate.tier = Tier::kNewest;
        }
      }
      const double rebuilt_link_count =
          static_cast<double>(layer.get_link_count()) +
          kRepeatedLinksPerPacket * tile_share * static_cast<double>(range.size());
      // Cuts of higher levels cover more packets, so a given larger layer is used more often.
      const double use_frequency = std::sqrt(static_cast<double>(range.size())) *
                                   (has_owned_tiles ? 1 : kForeignValueFactor);
      candidate.value = use_frequency * rebuilt_link_count /
                        static_cast<double>(candidate.byte_count) /
                        to_seconds(now - entry.use_time + Duration(1));
      candidates.push_back(candidate);
    }
  }
  return kept_bytes;
}

void LayerStore::update_candidates() {
  candidates_.clear();
  visit_credit_ = 0;
  visited_layer_count_ += layer_count_;
  std::size_t kept_bytes = 0;
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    for (auto& [id, feed] : stripe.feeds) {
      feed.partitions.remove_if(
          [](const Partition& partition) { return partition.hierarchy.get_entries().empty(); });
      kept_bytes += append_candidates(id, feed, candidates_);
    }
  }
  kept_bytes_ = kept_bytes;
  for (EvictionCandidate& candidate : candidates_) {
    if (candidate.tier == Tier::kStandby && !has_standby_room()) {
      candidate.tier = Tier::kExcessStandby;
    }
  }
  std::ranges::sort(candidates_, std::greater(), [](const EvictionCandidate& candidate) {
    return std::pair(candidate.tier, candidate.value);
  });
}

std::size_t LayerStore::evict_layer(const EvictionCandidate& candidate) {
  LayerPtr removed;
  const std::lock_guard lock(get_stripe(candidate.feed_id).mutex);
  Hierarchy& hierarchy = candidate.partition->hierarchy;
  const auto entry = hierarchy.get_entries().find(candidate.range);
  if (entry == hierarchy.get_entries().end() || entry->second.use_time != candidate.use_time ||
      is_required(*candidate.feed, *candidate.partition, candidate.range)) {
    return 0;
  }
  removed = remove_layer(candidate.feed_id, hierarchy, candidate.range);
  return removed->get_memory_bytes() + kEntryOverheadBytes;
}

std::size_t LayerStore::get_excess_bytes() const {
  const std::size_t byte_count = memory_bytes_ + layer_count_ * kEntryOverheadBytes;
  return byte_count - std::min(byte_count, get_limit_bytes());
}

}  // namespace trafmat
