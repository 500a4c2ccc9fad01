#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <tuple>
#include <vector>

#include "common/memory_budget.h"
#include "layers/cascade/layer_key.h"
#include "storage/files/part_types.h"

namespace trafmat {

// What the manifest of a frame says about its data parts.
struct FrameCommit {
  FeedId feed = 0;
  OffsetRange valid;
  std::uint64_t attempt = 0;
  std::uint64_t generation = 0;          // As in wire::TileFragment.
  std::vector<std::uint64_t> checksums;  // By part index.
};

// Consecutive committed frames whose parts have the same tiles.
struct PartSeries {
  struct Part {
    SharedBytes bytes;
    std::uint64_t checksum = 0;  // The manifest's, which `bytes` may not have.
  };

  OffsetRange range;
  TileSet tiles;  // Of the parts of each frame together.
  std::vector<Part> parts;
};

// The data parts that other nodes have mirrored to this one, as they were encoded. Parts and
// commits arrive in any order. The oldest frames are evicted first. Performs no I/O. Thread-safe.
class MirrorStore {
 public:
  struct Cover {
    std::vector<PartSeries> series;
    std::vector<OffsetRange> gaps;
  };

  // Registers a reclaimer with `budget`.
  MirrorStore(MemoryBudget& budget, std::size_t limit_bytes);

  // Ignores bytes that are no part, and an id that is present.
  void insert_part(const PartId& id, SharedBytes bytes);
  void record_commit(FrameCommit commit);

  // Divides key.range into the series whose parts have all of key.tiles, and gaps. Only commits of
  // `generation` count.
  [[nodiscard]] Cover find_cover(const LayerKey& key, std::uint64_t generation) const;
  // Whether a frame of `feed` that begins at or before `valid_offset` is known, or has a part here.
  [[nodiscard]] bool has_earlier_frame(FeedId feed, std::uint64_t valid_offset) const;
  [[nodiscard]] bool has_earlier_part(FeedId feed, std::uint64_t valid_offset) const;

  // Evicts at least `byte_count` bytes, or all, and any excess over the limit.
  void evict_bytes(std::size_t byte_count);
  [[nodiscard]] std::size_t get_memory_bytes() const;

 private:
  using FrameKey = std::tuple<FeedId, std::uint64_t, std::uint64_t>;  // With begin and attempt.
  struct Part {
    TileSet tiles;
    SharedBytes bytes;
    MemoryReservation reservation;
  };
  struct Frame {
    FrameCommit commit;  // Without checksums until it commits.
    std::map<std::uint32_t, Part> parts;
    MemoryReservation reservation;
  };
  using Frames = std::map<FrameKey, Frame>;

  // Requires mutex_. A new frame takes `reservation`.
  [[nodiscard]] Frame& get_frame(const FrameKey& key, MemoryReservation& reservation);

  MemoryBudget& budget_;
  const std::size_t limit_bytes_;

  mutable std::mutex mutex_;
  Frames frames_;
  std::deque<Frames::iterator> insertion_order_;
  std::size_t memory_bytes_ = 0;
};

}  // namespace trafmat
