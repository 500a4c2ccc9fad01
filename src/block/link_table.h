#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <vector>

#include "block/block_links.h"
#include "block/slice.h"
#include "common/packet_header.h"
#include "matrix/layer.h"

namespace trafmat {

// Layer 0: counts the packets of one block by link and slice. The table is set-associative and
// never probes. A full bucket evicts its oldest entry to a list, and sorting later reunites the
// duplicates, so every packet takes O(1) time whatever the keys.
class LinkTable {
 public:
  static constexpr std::size_t kBucketSize = 4;

  // One cache line, newest entry first. An entry whose slice counts are 0 is empty.
  struct alignas(64) Bucket {
    std::array<LinkKey, kBucketSize> keys;
    std::array<PackedSliceCounts, kBucketSize> slice_counts;
  };

  // The table accepts at most `max_packet_count` valid headers.
  explicit LinkTable(std::size_t max_packet_count);

  // Adds the valid `headers` to slice `slice_index`, and all of them to `status_counts`.
  void add_headers(std::span<const PacketHeader> headers, std::size_t slice_index,
                   StatusCounts& status_counts);

  [[nodiscard]] TableEntries take_entries() &&;

 private:
  std::vector<Bucket> buckets_;
  TableEntries evicted_;
};

}  // namespace trafmat
