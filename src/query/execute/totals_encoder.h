#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "common/bytes.h"
#include "matrix/address_totals.h"
#include "query/execute/totals_message.h"

namespace trafmat {

// Encodes partial totals of one axis for reducers. A small cache first combines the entries of
// frequent addresses, so a row or column of any size yields few entries. Not thread-safe.
class TotalsEncoder {
 public:
  // Reducer i receives partitions [partition_boundaries[i], partition_boundaries[i + 1]). The span
  // must outlive the encoder, and every added address must belong to a reducer.
  TotalsEncoder(Axis axis, std::span<const std::uint32_t> partition_boundaries);

  void add_batch(const AddressBatch& input);
  void add_totals(AddressHash hash, AddressTotals totals);

  // Returns the messages for each reducer.
  [[nodiscard]] std::vector<TotalsMessages> finish_messages() &&;

 private:
  // The unfinished block of each partition, for one entry format.
  template <typename Word, std::uint8_t kCapacity>
  class OpenBlocks {
   public:
    OpenBlocks() {
      for (std::uint32_t block = 0; block < cursors_.size(); ++block) {
        cursors_[block] = get_first_cursor(block);
      }
    }

    // Appends entries[i] to blocks[i]. `finish_block` must take the entries of a full block.
    template <typename Finisher>
    void append_entries(std::span<const Word> entries, const std::uint32_t* blocks,
                        Finisher finish_block) {
      Word* const storage = entries_.get();
#pragma clang loop unroll_count(4)
      for (std::size_t index = 0; index < entries.size(); ++index) {
        const std::uint32_t block = blocks[index];
        const std::uint32_t cursor = cursors_[block] += kCursorStep;
        storage[cursor >> 8] = entries[index];
        __builtin_prefetch(&storage[cursor >> 8] + 1);
        if (static_cast<std::uint8_t>(cursor) == 0) [[unlikely]] {
          finish_block(block);
        }
      }
    }

    // The result is valid until the next entry is appended.
    std::span<const Word> take_entries(std::uint32_t block) {
      const std::uint8_t free_count = std::exchange(cursors_[block], get_first_cursor(block));
      return {&entries_[block * kCapacity + 1], std::size_t{kCapacity} - free_count};
    }

   private:
    // A cursor is the position of a block's last entry, then one byte that counts its free entries.
    static constexpr std::uint32_t kCursorStep = (1 << 8) - 1;
    static std::uint32_t get_first_cursor(std::uint32_t block) {
      return block * kCapacity << 8 | kCapacity;
    }

    std::array<std::uint32_t, kAxisPartitionCount> cursors_;
    std::unique_ptr<Word[]> entries_ =
        std::make_unique_for_overwrite<Word[]>(cursors_.size() * kCapacity + 1 + kLinkPadding);
  };

  // Returns `batch` without the entries of dominant_hash_, which it adds.
  const AddressBatch& add_dominant_entries(const AddressBatch& batch);
  // Returns the number of entries that the cache absorbed.
  std::size_t add_through_cache(std::span<const AddressHash> hashes, const PackedTotals* totals);
  [[nodiscard]] AddressHash find_dominant_hash(const AddressBatch& batch) const;
  void flush_cache();
  // Skips the entries whose totals are zero.
  void append_entries(std::span<const AddressHash> hashes, std::span<const PackedTotals> totals);
  void finish_block(std::uint32_t index);

  Axis axis_;
  std::span<const std::uint32_t> partition_boundaries_;
  std::vector<AddressHash> cached_hashes_;  // Direct-mapped.
  std::vector<PackedTotals> cached_totals_;
  std::size_t cached_link_count_ = 0;   // An upper bound.
  std::size_t bypass_batch_count_ = 0;  // How many further batches skip the cache.
  // The capacities are odd numbers of cache lines, so that blocks start in different cache sets.
  OpenBlocks<std::uint32_t, 240> narrow_blocks_;
  OpenBlocks<std::uint64_t, 56> wide_blocks_;
  std::vector<TotalsMessageWriter> writers_;  // One per reducer.
  // An address with a large share of the entries, such as the victim of a flood. Vector code adds
  // its entries, so that the others can bypass the cache.
  std::optional<AddressHash> dominant_hash_;
  AddressBatch remainder_;
  AddressBatch evicted_;
};

}  // namespace trafmat
