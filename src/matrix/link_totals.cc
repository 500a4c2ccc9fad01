#include "matrix/link_totals.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/link_totals.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// The compiler vectorizes the plain loop for each target.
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

LinkTotals copy_empty_links(LinkColumns links, MutableLinkColumns output) {
  const WordTag d;
  const std::uint32_t* const first_source = output.sources;
  Words sums = hn::Zero(d);
  Words maxima = hn::Zero(d);
  visit_vectors(links.size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
    const Words counts = hn::IfThenElseZero(in_range, hn::LoadU(d, links.counts + index));
    const WordMask is_empty = hn::And(in_range, hn::Eq(counts, hn::Zero(d)));
    sums = hn::Add(sums, counts);
    maxima = hn::Max(maxima, counts);
    append_selected(hn::LoadU(d, links.sources + index), is_empty, output.sources);
    append_selected(hn::LoadU(d, links.destinations + index), is_empty, output.destinations);
  });
  const std::size_t empty_count = output.sources - first_source;
  std::fill_n(output.counts, empty_count, 0);
  return {hn::GetLane(hn::SumOfLanes(d, sums)), links.size - empty_count,
          hn::GetLane(hn::MaxOfLanes(d, maxima))};
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(sum_narrow_counts);
HWY_EXPORT(sum_wide_counts);
HWY_EXPORT(copy_empty_links);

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

LinkTotals append_empty_links(const LinkColumns& links, ColumnBuffer& output) {
  const LinkTotals totals =
      HWY_DYNAMIC_DISPATCH(copy_empty_links)(links, output.reserve_links(links.size));
  output.set_size(output.size() + links.size - totals.link_count);
  return totals;
}

}  // namespace trafmat
#endif
