#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "matrix/link_columns.h"
#include "matrix/top_selector.h"

namespace trafmat {

// Keeps about the `link_count` links with the most packets, and none with a single packet. Links
// within 10% of the last one may replace each other. Not thread-safe.
class HeavyLinks {
 public:
  explicit HeavyLinks(std::size_t link_count) : link_count_(link_count) {}

  // The links must not occur in another call. Ignores their extra packets.
  void add_links(const LinkColumns& links);
  void add_link(LinkKey key, std::uint32_t packets);

  // As the TopSelector functions.
  [[nodiscard]] HeavyLinks fork_links() const;
  void merge_links(const HeavyLinks& other);

  // Call it after the last link.
  [[nodiscard]] std::vector<RankedKey> extract_links();

  // Only links with more packets can still be kept.
  [[nodiscard]] std::uint32_t get_threshold() const { return threshold_; }
  // No link that was rejected or discarded has more packets.
  [[nodiscard]] std::uint32_t get_discarded_bound() const { return discarded_bound_; }

 private:
  void discard_excess_links();

  std::size_t link_count_;
  std::uint32_t threshold_ = 1;
  std::uint32_t discarded_bound_ = 1;
  ColumnBuffer links_;
};

}  // namespace trafmat
