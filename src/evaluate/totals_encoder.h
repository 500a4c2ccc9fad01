#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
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

  // Returns the messages, indexed by reducer.
  [[nodiscard]] std::vector<TotalsMessages> finish_messages() &&;

 private:
  // Uninitialized parallel arrays.
  struct EntryArrays {
    explicit EntryArrays(std::size_t capacity)
        : hashes(std::make_unique_for_overwrite<AddressHash[]>(capacity)),
          totals(std::make_unique_for_overwrite<PackedTotals[]>(capacity)) {}

    std::unique_ptr<AddressHash[]> hashes;
    std::unique_ptr<PackedTotals[]> totals;
  };

  void flush_cache();
  // Skips the entries whose totals are zero.
  void stage_entries(std::span<const AddressHash> hashes, std::span<const PackedTotals> totals);
  void encode_staged_entries();
  // Writes `headers` to `buffer`, which holds their entries, and gives each reducer its slice.
  void distribute_blocks(std::span<const TotalsBlockHeader> headers, ByteBuffer buffer);

  Axis axis_;
  std::span<const std::uint32_t> partition_boundaries_;
  std::vector<AddressHash> cached_hashes_;  // Direct-mapped.
  std::vector<PackedTotals> cached_totals_;
  std::size_t cached_link_count_ = 0;  // An upper bound.
  AddressBatch evicted_;
  EntryArrays staged_;  // Each entry fits a WideEntry.
  std::size_t staged_count_ = 0;
  std::vector<TotalsMessages> messages_;
};

}  // namespace trafmat
