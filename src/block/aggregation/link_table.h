#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "block/aggregation/entry_buckets.h"
#include "block/codec/slice.h"
#include "common/packet_header.h"
#include "matrix/layer.h"

namespace trafmat {

// Layer 0: counts the packets of one block by link and slice. The table is direct-mapped and fits
// the L2 cache. A collision evicts the resident entry to a bucket, where its duplicates are added
// later, so every packet takes O(1) time and no branch depends on its key. While few packets
// repeat a link, as in a scan, most bypass the table.
class LinkTable {
 public:
  // add_headers prefetches the memory this many headers ahead, even past the end of its argument.
  static constexpr std::size_t kHeaderPrefetchDistance = 4096;

  // The table accepts at most `max_packet_count` valid headers.
  explicit LinkTable(std::size_t max_packet_count);

  // Adds the valid `headers` to slice `slice_index`, and all of them to `status_counts`.
  void add_headers(std::span<const PacketHeader> headers, std::size_t slice_index,
                   StatusCounts& status_counts);

  // Reads the whole table into the cache, which is faster than missing its lines one by one.
  void load_slots() const;

  // Returns single packets if most have bypassed the table.
  [[nodiscard]] CountedPackets take_entries() &&;

 private:
  std::size_t max_packet_count_;
  std::size_t table_packet_count_ = 0;  // That did not bypass the table.
  std::vector<TableEntry> slots_;
  EntryBuckets evicted_;
  std::optional<PacketBuckets> bypassed_;
  std::size_t sampled_packet_count_ = 0;
  std::size_t sampled_entry_count_ = 0;  // That those packets evicted.
  std::size_t bypass_count_ = 0;         // Of the next headers.
};

}  // namespace trafmat
