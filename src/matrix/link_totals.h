#pragma once

#include <cstddef>
#include <cstdint>

#include "matrix/link_columns.h"
#include "matrix/link_sum.h"

namespace trafmat {

// The scalar metrics of a set of distinct links.
struct LinkTotals {
  std::uint64_t packet_count = 0;
  std::uint64_t link_count = 0;
  std::uint64_t max_link_packets = 0;

  // `other` must describe a disjoint set of links.
  LinkTotals& operator+=(const LinkTotals& other);
  bool operator==(const LinkTotals&) const = default;
};

[[nodiscard]] LinkTotals compute_link_totals(const LinkBatch& links);
[[nodiscard]] LinkTotals compute_link_totals(const LinkColumns& links);

}  // namespace trafmat
