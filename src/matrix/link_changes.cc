#include "matrix/link_changes.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/link_changes.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

// The compiler vectorizes the scalar loops for each target.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr WordTag kTag;

void make_count_pairs(LinkColumns links, std::size_t added_end, std::size_t removed_end,
                      std::uint64_t* HWY_RESTRICT pairs) {
  for (std::size_t index = 0; index < added_end; ++index) {
    pairs[index] = links.counts[index];
  }
  for (std::size_t index = added_end; index < removed_end; ++index) {
    pairs[index] = std::uint64_t{links.counts[index]} << 32;
  }
  for (std::size_t index = removed_end; index < links.size; ++index) {
    pairs[index] = std::uint64_t{links.counts[index]} << 32 | links.counts[index];
  }
}

// Keeps the links whose two counts differ, and returns their number.
std::size_t keep_changed_links(MutableLinkColumns links, std::size_t size,
                               const std::uint64_t* pairs, std::uint32_t* old_counts) {
  MutableLinkColumns output = links;
  visit_vectors(size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
    Words new_count;
    Words old_count;
    load_halves(pairs + index, new_count, old_count);
    const WordMask is_changed = hn::AndNot(hn::Eq(new_count, old_count), in_range);
    append_selected(hn::LoadU(kTag, links.sources + index), is_changed, output.sources);
    append_selected(hn::LoadU(kTag, links.destinations + index), is_changed, output.destinations);
    append_selected(new_count, is_changed, output.counts);
    append_selected(old_count, is_changed, old_counts);
  });
  return output.counts - links.counts;
}

// No 32-bit sum overflows, because the counts of each matrix sum to less than 2^32.
ChangeTotals sum_changes(LinkChanges changes) {
  std::uint32_t new_packets = 0;
  std::uint32_t old_packets = 0;
  std::uint32_t added_count = 0;
  std::uint32_t removed_count = 0;
  std::uint32_t decreased_count = 0;
  ChangeTotals totals;
  for (std::size_t index = 0; index < changes.links.size; ++index) {
    const std::uint32_t new_count = changes.links.counts[index];
    const std::uint32_t old_count = changes.old_counts[index];
    new_packets += new_count;
    old_packets += old_count;
    added_count += old_count == 0 ? 1 : 0;
    removed_count += new_count == 0 ? 1 : 0;
    decreased_count += new_count < old_count ? 1 : 0;
    totals.max_new_count = std::max(totals.max_new_count, new_count);
    totals.max_old_count = std::max(totals.max_old_count, old_count);
  }
  totals.packet_delta = std::int64_t{new_packets} - old_packets;
  totals.link_delta = std::int64_t{added_count} - removed_count;
  totals.has_decrease = decreased_count > 0;
  return totals;
}

void reduce_changes_kernel(LinkChanges changes, AddressProjection projection,
                           AddressBatch& HWY_RESTRICT output) {
  const std::uint32_t* const addresses = projection.get_addresses(changes.links);
  const auto pack_link = [](std::uint32_t count) {
    return pack_totals({count, std::min(count, 1U)});
  };
  for (std::size_t index = 0; index < changes.links.size; ++index) {
    output.hashes[index] = projection.project_address(addresses[index]);
    output.totals[index] =
        pack_link(changes.links.counts[index]) - pack_link(changes.old_counts[index]);
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(make_count_pairs);
HWY_EXPORT(keep_changed_links);
HWY_EXPORT(sum_changes);
HWY_EXPORT(reduce_changes_kernel);

}  // namespace

ChangeTotals& ChangeTotals::operator+=(const ChangeTotals& other) {
  packet_delta += other.packet_delta;
  link_delta += other.link_delta;
  max_new_count = std::max(max_new_count, other.max_new_count);
  max_old_count = std::max(max_old_count, other.max_old_count);
  has_decrease |= other.has_decrease;
  return *this;
}

ChangeTotals compute_change_totals(const LinkChanges& changes) {
  return HWY_DYNAMIC_DISPATCH(sum_changes)(changes);
}

void reduce_changes(const LinkChanges& changes, AddressProjection projection,
                    AddressBatch& output) {
  HWY_DYNAMIC_DISPATCH(reduce_changes_kernel)(changes, projection, output);
  output.size = output.link_count = changes.links.size;
}

LinkChanges ChangeFinder::find_changes(ColumnBuffer& links, std::size_t added_end,
                                       std::size_t removed_end) {
  const std::size_t size = links.size();
  count_pairs_.resize(std::max(count_pairs_.size(), size + kLinkPadding));
  old_counts_.resize(count_pairs_.size());
  HWY_DYNAMIC_DISPATCH(make_count_pairs)(links.get_links(), added_end, removed_end,
                                         count_pairs_.data());
  const MutableLinkColumns columns = links.get_mutable_links();
  finder_.combine_values({columns.sources, columns.destinations, size}, count_pairs_.data());
  links.set_size(HWY_DYNAMIC_DISPATCH(keep_changed_links)(columns, size, count_pairs_.data(),
                                                          old_counts_.data()));
  return {links.get_links(), old_counts_.data()};
}

}  // namespace trafmat
#endif
