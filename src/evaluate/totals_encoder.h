#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/bytes.h"
#include "evaluate/totals_format.h"
#include "matrix/address_totals.h"

namespace trafmat {

// Encodes partial totals of one axis for reducers. A small cache first combines the entries of
// frequent addresses, so a row or column of any size yields few entries. Not thread-safe.
class TotalsEncoder {
 public:
  // Reducer i receives partitions [partition_boundaries[i], partition_boundaries[i + 1]). The span
  // must outlive the encoder, and every added address must belong to a reducer.
  TotalsEncoder(Axis axis, std::span<const std::uint32_t> partition_boundaries);

  void add_batch(const AddressBatch& batch);
  void add_totals(AddressHash hash, AddressTotals totals);

  // Returns the messages for each reducer.
  [[nodiscard]] std::vector<TotalsMessages> finish_messages() &&;

 private:
  // The unfinished block of each partition, for one entry format.
  template <typename Word, std::size_t kCapacity>
  class OpenBlocks {
   public:
    // Returns whether the block is full.
    bool append_entry(std::uint32_t block, Word entry) {
      const std::size_t size = sizes_[block]++;
      Word* const slot = &entries_[block * kCapacity + size];
      *slot = entry;
      __builtin_prefetch(slot + kPrefetchDistance, 1);
      return size == kCapacity - 1;
    }

    // The result is valid until the next call of append_entry().
    std::span<const Word> take_entries(std::uint32_t block) {
      return {&entries_[block * kCapacity], std::exchange(sizes_[block], 0)};
    }

   private:
    static constexpr std::size_t kPrefetchDistance = 2;

    std::unique_ptr<Word[]> entries_ =
        std::make_unique_for_overwrite<Word[]>(kAxisPartitionCount * kCapacity + kPrefetchDistance);
    std::array<std::uint16_t, kAxisPartitionCount> sizes_ = {};
  };

  // Returns the number of entries that the cache absorbed.
  std::size_t add_through_cache(const AddressBatch& batch);
  void flush_cache();
  // Skips the entries whose totals are zero.
  void append_entries(std::span<const AddressHash> hashes, std::span<const PackedTotals> totals);
  template <typename Blocks>
  void finish_block(Blocks& blocks, std::uint32_t index);

  Axis axis_;
  std::span<const std::uint32_t> partition_boundaries_;
  std::vector<AddressHash> cached_hashes_;  // Direct-mapped.
  std::vector<PackedTotals> cached_totals_;
  std::size_t cached_link_count_ = 0;   // An upper bound.
  std::size_t bypass_batch_count_ = 0;  // How many further batches skip the cache.
  // The capacities are odd numbers of cache lines, so that blocks start in different cache sets.
  OpenBlocks<std::uint32_t, 240> narrow_blocks_;
  OpenBlocks<std::uint64_t, 56> wide_blocks_;
  std::vector<std::string> open_messages_;  // One per reducer.
  std::vector<TotalsMessages> messages_;
  AddressBatch evicted_;
};

}  // namespace trafmat
