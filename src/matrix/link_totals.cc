#include "matrix/link_totals.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/link_totals.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// The compiler vectorizes the plain loop for each target.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

template <typename Count>
LinkTotals sum_counts(const Count* counts, std::size_t size) {
  std::uint64_t packet_count = 0;
  Count max_link_packets = 0;
  for (std::size_t index = 0; index < size; ++index) {
    packet_count += counts[index];
    max_link_packets = std::max(max_link_packets, counts[index]);
  }
  return {packet_count, size, max_link_packets};
}

LinkTotals sum_narrow_counts(const LinkColumns& links) {
  return sum_counts(links.counts, links.size);
}
LinkTotals sum_wide_counts(const LinkBatch& links) { return sum_counts(links.counts, links.size); }

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(sum_narrow_counts);
HWY_EXPORT(sum_wide_counts);

}  // namespace

LinkTotals& LinkTotals::operator+=(const LinkTotals& other) {
  packet_count += other.packet_count;
  link_count += other.link_count;
  max_link_packets = std::max(max_link_packets, other.max_link_packets);
  return *this;
}

LinkTotals compute_link_totals(const LinkBatch& links) {
  return HWY_DYNAMIC_DISPATCH(sum_wide_counts)(links);
}

LinkTotals compute_link_totals(const LinkColumns& links) {
  LinkTotals totals = HWY_DYNAMIC_DISPATCH(sum_narrow_counts)(links);
  if (links.extra_packet_count > 0) {
    totals += {links.extra_packet_count, 0, links.get_count(0)};
  }
  return totals;
}

}  // namespace trafmat
#endif
