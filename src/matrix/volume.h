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

// Blocks of entries in increasing order, and their index. Thread-safe.
struct VolumeTable {
  struct Block {
    KeyRange links;  // The first and the last. A link can continue in the next block.
    std::size_t byte_offset = 0;
    std::uint32_t byte_count = 0;
  };
  // Returns `length` bytes at `offset`.
  using ByteReader = std::function<Result<SharedBytes>(std::size_t offset, std::size_t length)>;

  // Returns the blocks that may have a link in `range`.
  [[nodiscard]] std::span<const Block> find_blocks(KeyRange range) const;

  std::vector<Block> blocks;  // Never empty.
  SharedBytes bytes;
  ByteReader reader;  // Replaces `bytes` if the table is in a spill file.
};

// The entries of a table that pass three filters.
struct VolumeRun {
  static constexpr std::uint8_t kAllSlices = 0xFF;

  [[nodiscard]] bool is_whole_table() const {
    return links == KeyRange{} && !tiles && slice_mask == kAllSlices;
  }

  std::shared_ptr<const VolumeTable> table;
  KeyRange links;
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
  // in memory. The first call reads those tables.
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

[[nodiscard]] std::size_t count_volume_bytes(std::span<const LayerPtr> layers);

[[nodiscard]] VolumePtr sum_volumes(std::span<const LayerPtr> layers);
[[nodiscard]] VolumePtr slice_volume(const VolumePtr& volume, KeyRange range);
[[nodiscard]] VolumePtr filter_volume(const VolumePtr& volume, const TileSet& tiles);

}  // namespace trafmat
