#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/address_filter.h"
#include "matrix/address_totals.h"
#include "matrix/top_selector.h"
#include "query/execute/job_context.h"

namespace trafmat {

// The links whose address on one axis is in a prefix. Additive over disjoint sets of links.
struct PrefixTraffic {
  LinkTotals totals;                    // Of the sum of the feeds.
  std::vector<LinkTotals> feed_totals;  // Of each feed by itself.
  std::vector<RankedKey> top_links;     // Link keys with their packets, in any order.
};

struct PrefixScan {
  std::uint64_t scanned_packet_count = 0;  // Of all links, selected or not.
  PerAxis<PrefixTraffic> traffic;
};

// Reads each link of `layers_by_feed`, which may be packed, once. `top_link_count` must be
// positive.
Task<Result<PrefixScan>> scan_prefix(std::vector<std::vector<LayerPtr>> layers_by_feed,
                                     AddressPrefix prefix, std::size_t top_link_count,
                                     JobContext context);

}  // namespace trafmat
