#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "block/aggregation/table_kernels.h"

namespace trafmat {

// Layer 0: counts the packets of consecutive fragments by link and slice. The table is
// direct-mapped and fits the L2 cache. What it does not hold goes to buckets, where duplicates are
// added later, so every packet takes O(1) time. The miss ratio selects the replacement policy.
class LinkTable {
 public:
  enum class Policy : std::uint8_t {
    kEviction,   // For a cold table, and for links whose packets arrive in trains.
    kAdmission,  // For interleaved links. Faster, unless it misses much more.
    kBypass,     // While few packets repeat a link, as in a scan.
  };

  // `max_packet_count` is the expected limit of a fragment's valid headers, and sizes the table.
  explicit LinkTable(std::size_t max_packet_count);

  // Adds the valid `headers` to slice `slice_index`, and all of them to `status_counts`.
  void add_headers(HeaderSpan headers, std::size_t slice_index, StatusCounts& status_counts);

  // Reads the whole table into the cache, which is faster than missing its lines one by one.
  void load_slots() const;

  // Ends the fragment.
  [[nodiscard]] CountedPackets take_packets();

  [[nodiscard]] Policy get_policy() const { return policy_; }

 private:
  CountedPackets& get_packets();
  void finish_sample();
  // `policy` lasts for `packet_count` packets, unless its misses end it.
  void set_policy(Policy policy, std::size_t packet_count);

  std::size_t max_packet_count_;
  std::vector<TableEntry> slots_;
  Policy policy_ = Policy::kEviction;
  std::size_t remaining_packet_count_;  // Of policy_.
  double eviction_miss_ratio_ = 0;      // In the last sample of kEviction.
  std::size_t sampled_packet_count_ = 0;
  std::size_t sampled_miss_count_ = 0;

  // Of the open fragment.
  std::optional<CountedPackets> packets_;
  std::size_t table_packet_count_ = 0;
  std::size_t bypassed_packet_count_ = 0;
};

}  // namespace trafmat
