#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"
#include "common/tile_set.h"
#include "matrix/key_range.h"
#include "matrix/layer.h"

// The *volume* of a layer has the packets and bytes of each (link, service), for the packets that
// came with a length. It is a sum of views of encoded tables, so the functions here decode nothing
// and take O(runs) time. block/volume/ reads and merges the tables.
namespace trafmat {

// A link in the high half, and a ServiceKey in the low half.
using VolumeKey = __uint128_t;

[[nodiscard]] constexpr VolumeKey make_volume_key(LinkKey link, std::uint64_t service) {
  return VolumeKey{link} << 64 | service;
}

// Both ends are inclusive. Unlike a KeyRange, it can divide the services of one link.
struct VolumeRange {
  [[nodiscard]] static constexpr VolumeRange from_links(KeyRange links) {
    return {make_volume_key(links.first, 0), make_volume_key(links.last, UINT64_MAX)};
  }
  [[nodiscard]] constexpr KeyRange get_links() const {
    return {static_cast<LinkKey>(first >> 64), static_cast<LinkKey>(last >> 64)};
  }
  bool operator==(const VolumeRange&) const = default;

  VolumeKey first = 0;
  VolumeKey last = ~VolumeKey{0};
};

// Blocks of entries in increasing order, and their index. Thread-safe.
struct VolumeTable {
  struct Block {
    // Bounds, whose links are exact. Neither end decreases from a block to the next, in which a
    // link can continue.
    VolumeRange keys;
    std::size_t byte_offset = 0;
    std::uint32_t byte_count = 0;
    std::uint32_t entry_end = 0;  // The entries of this block and the earlier ones.
  };
  // Returns `length` bytes at `offset`.
  using ByteReader = std::function<Result<SharedBytes>(std::size_t offset, std::size_t length)>;

  // Returns the blocks that may have a key in `range`.
  [[nodiscard]] std::span<const Block> find_blocks(VolumeRange range) const;
  // `span` must be a part of `blocks`.
  [[nodiscard]] std::size_t count_entries(std::span<const Block> span) const;

  std::vector<Block> blocks;  // Never empty.
  SharedBytes bytes;
  std::size_t extra_byte_count = 0;  // The rest of the buffer that `bytes` keeps alive.
  ByteReader reader;                 // Replaces `bytes` if the table is in a spill file.
  std::uint64_t spill_id = 0;        // Unique in this process, if the table is in a spill file.
};

// The entries of a table that pass three filters.
struct VolumeRun {
  static constexpr std::uint8_t kAllSlices = 0xFF;

  [[nodiscard]] bool is_whole_table() const {
    return keys == VolumeRange{} && !tiles && slice_mask == kAllSlices;
  }
  [[nodiscard]] std::span<const VolumeTable::Block> find_blocks() const {
    return table->find_blocks(keys);
  }
  // Of those blocks, before the filters.
  [[nodiscard]] std::size_t count_entries() const { return table->count_entries(find_blocks()); }

  std::shared_ptr<const VolumeTable> table;
  VolumeRange keys;
  std::shared_ptr<const TileSet> tiles;  // Null for all.
  std::uint8_t slice_mask = kAllSlices;  // Only the tables of frames have several slices.
};

class Volume {
 public:
  explicit Volume(std::vector<VolumeRun> runs);

  [[nodiscard]] std::span<const VolumeRun> get_runs() const { return runs_; }
  // Of the whole tables, which the runs keep alive.
  [[nodiscard]] std::size_t get_memory_bytes() const { return memory_bytes_; }
  // A 128-bit hash with a random seed per process. It is equal for the same views of equal tables
  // in memory, or of the same spilled ones. The first call reads the tables in memory.
  [[nodiscard]] __uint128_t get_fingerprint() const;

 private:
  std::vector<VolumeRun> runs_;
  std::size_t memory_bytes_ = 0;
  mutable std::once_flag fingerprint_flag_;
  mutable __uint128_t fingerprint_ = 0;
};

// Null for no runs.
[[nodiscard]] VolumePtr make_volume(std::vector<VolumeRun> runs);

// Returns a layer with the links of `layer`, and `volume` in place of its own.
[[nodiscard]] LayerPtr attach_volume(LayerPtr layer, VolumePtr volume);

// Returns the links of `layers`. Keep those too, if they hold a memory reservation.
[[nodiscard]] std::vector<LayerPtr> omit_volumes(std::span<const LayerPtr> layers);

// The memory of the volumes, which is only the index of a spilled table.
[[nodiscard]] std::size_t count_volume_bytes(std::span<const LayerPtr> layers);

// Of the blocks that a reader of a volume decodes, whether they are in memory or spilled. Work on
// a volume is proportional to this, and not to the layer's links: one link can have 2^30 services.
struct VolumeSize {
  std::size_t entry_count = 0;
  std::size_t encoded_bytes = 0;
};
[[nodiscard]] VolumeSize measure_volume(const VolumePtr& volume);
[[nodiscard]] VolumeSize measure_volumes(std::span<const LayerPtr> layers);

// Returns consecutive ranges that cover all keys, with equal shares of the entries. Each has at
// most `max_entry_count`, plus two blocks per run.
[[nodiscard]] std::vector<VolumeRange> partition_volume(const VolumePtr& volume,
                                                        std::size_t max_entry_count);

// Returns volumes whose sum is `volume`, each of at most `max_entry_count` entries plus two blocks.
// They can have keys in common, and therefore decode fewer blocks twice than key ranges do.
[[nodiscard]] std::vector<VolumePtr> divide_volume(const VolumePtr& volume,
                                                   std::size_t max_entry_count);

struct VolumeSample {
  VolumePtr volume;
  double scale = 1;  // The entries of the whole volume, divided by those of the sample.
};
// Returns evenly spaced blocks of `volume` with about `entry_count` entries, or all of it.
[[nodiscard]] VolumeSample sample_volume(const VolumePtr& volume, std::size_t entry_count);

[[nodiscard]] VolumePtr sum_volumes(std::span<const LayerPtr> layers);
[[nodiscard]] VolumePtr slice_volume(const VolumePtr& volume, VolumeRange range);
[[nodiscard]] inline VolumePtr slice_volume(const VolumePtr& volume, KeyRange range) {
  return slice_volume(volume, VolumeRange::from_links(range));
}
[[nodiscard]] VolumePtr filter_volume(const VolumePtr& volume, const TileSet& tiles);

// Returns `links`, which are those of `layer` in `tiles`, with their volume. If the filter has
// removed every link, the result has no view that would keep the tables of other tiles alive.
[[nodiscard]] LayerPtr attach_filtered_volume(LayerPtr links, const Layer& layer,
                                              const TileSet& tiles);

}  // namespace trafmat
