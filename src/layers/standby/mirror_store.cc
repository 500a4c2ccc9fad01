#include "layers/standby/mirror_store.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

#include "block/frame/frame_part.h"

namespace trafmat {
namespace {

// Of a frame with its checksums, and of a part.
constexpr std::size_t kFrameOverheadBytes = 512;
constexpr std::size_t kPartOverheadBytes = 1024;
// A node that only receives commits keeps this many.
constexpr std::size_t kMaxFrameCount = std::size_t{1} << 15;

}  // namespace

MirrorStore::MirrorStore(MemoryBudget& budget, std::size_t limit_bytes)
    : budget_(budget), limit_bytes_(limit_bytes) {
  budget.add_reclaimer(std::bind_front(&MirrorStore::evict_bytes, this));
}

MirrorStore::Frame& MirrorStore::get_frame(const FrameKey& key, MemoryReservation& reservation) {
  const auto [entry, is_new] = frames_.try_emplace(key);
  if (is_new) {
    insertion_order_.push_back(entry);
    entry->second.reservation = std::move(reservation);
    memory_bytes_ += kFrameOverheadBytes;
  }
  return entry->second;
}

void MirrorStore::insert_part(const PartId& id, SharedBytes bytes) {
  const Result<PartView> view = PartView::parse(bytes.span());
  if (!view.ok()) {
    return;
  }
  // The allocator rounds a size up by an eighth on average.
  const std::size_t byte_count = (bytes.size() * 9 / 8) + kPartOverheadBytes;
  MemoryReservation reservation = budget_.force_reserve(kFrameOverheadBytes, MemoryPool::kCaches);
  Part part{view->tiles, std::move(bytes), budget_.force_reserve(byte_count, MemoryPool::kCaches)};
  if (const std::lock_guard lock(mutex_);
      get_frame({id.feed, id.valid_begin, id.attempt}, reservation)
          .parts.try_emplace(id.index, std::move(part))
          .second) {
    memory_bytes_ += byte_count;
  }
  evict_bytes(0);
}

void MirrorStore::record_commit(FrameCommit commit) {
  MemoryReservation reservation = budget_.force_reserve(kFrameOverheadBytes, MemoryPool::kCaches);
  {
    const std::lock_guard lock(mutex_);
    Frame& frame = get_frame({commit.feed, commit.valid.begin, commit.attempt}, reservation);
    frame.commit = std::move(commit);
  }
  evict_bytes(0);
}

MirrorStore::Cover MirrorStore::find_cover(const LayerKey& key, std::uint64_t generation) const {
  Cover cover;
  OffsetRange remainder = key.range;
  const std::lock_guard lock(mutex_);
  const std::uint64_t min_begin =
      key.range.begin - std::min<std::uint64_t>(key.range.begin, kMaxFrameHeaderCount);
  const auto end = frames_.lower_bound({key.feed, key.range.end, 0});
  for (auto entry = frames_.lower_bound({key.feed, min_begin, 0}); entry != end; ++entry) {
    const auto& [commit, parts, reservation] = entry->second;
    PartSeries frame{intersect_ranges(commit.valid, remainder)};
    if (frame.range.empty() || commit.generation != generation) {
      continue;
    }
    for (const auto& [index, part] : parts) {
      if (index < commit.checksums.size() && (part.tiles & key.tiles).any()) {
        frame.tiles |= part.tiles;
        frame.parts.push_back({part.bytes, commit.checksums[index]});
      }
    }
    if (!is_subset(key.tiles, frame.tiles)) {
      continue;
    }
    if (frame.range.begin > remainder.begin) {
      cover.gaps.push_back({remainder.begin, frame.range.begin});
    }
    remainder.begin = frame.range.end;
    if (PartSeries* const last = cover.series.empty() ? nullptr : &cover.series.back();
        last != nullptr && last->range.end == frame.range.begin && last->tiles == frame.tiles) {
      last->range.end = frame.range.end;
      std::ranges::move(frame.parts, std::back_inserter(last->parts));
    } else {
      cover.series.push_back(std::move(frame));
    }
  }
  if (!remainder.empty()) {
    cover.gaps.push_back(remainder);
  }
  return cover;
}

bool MirrorStore::has_earlier_frame(FeedId feed, std::uint64_t valid_offset) const {
  const std::lock_guard lock(mutex_);
  return frames_.lower_bound({feed, 0, 0}) != frames_.upper_bound({feed, valid_offset, UINT64_MAX});
}

bool MirrorStore::has_earlier_part(FeedId feed, std::uint64_t valid_offset) const {
  const std::lock_guard lock(mutex_);
  return std::any_of(frames_.lower_bound({feed, 0, 0}),
                     frames_.upper_bound({feed, valid_offset, UINT64_MAX}),
                     [](const auto& entry) { return !entry.second.parts.empty(); });
}

void MirrorStore::evict_bytes(std::size_t byte_count) {
  std::vector<Frames::node_type> evicted;  // Freed after the mutex is released.
  const std::lock_guard lock(mutex_);
  const std::size_t target_bytes =
      std::min(limit_bytes_, memory_bytes_ - std::min(memory_bytes_, byte_count));
  for (; memory_bytes_ > target_bytes || frames_.size() > kMaxFrameCount;
       insertion_order_.pop_front()) {
    evicted.push_back(frames_.extract(insertion_order_.front()));
    memory_bytes_ -= kFrameOverheadBytes;
    for (const auto& [index, part] : evicted.back().mapped().parts) {
      memory_bytes_ -= part.reservation.size();
    }
  }
}

std::size_t MirrorStore::get_memory_bytes() const {
  const std::lock_guard lock(mutex_);
  return memory_bytes_;
}

}  // namespace trafmat
