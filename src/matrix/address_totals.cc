#include "matrix/address_totals.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/address_totals.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// The compiler vectorizes the plain loops for each target.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<std::uint64_t, 8> kWideTag;
constexpr std::size_t kLaneCount = hn::MaxLanes(kWideTag);
using WideVector = hn::Vec<decltype(kWideTag)>;

void project_keys(const LinkKey* HWY_RESTRICT keys, std::size_t size, AddressProjection projection,
                  AddressHash* HWY_RESTRICT hashes) {
  for (std::size_t index = 0; index < size; ++index) {
    hashes[index] = projection.project_key(keys[index]);
  }
}

// Writes one entry per link.
void reduce_columns_kernel(LinkBatch links, AddressProjection projection, AddressBatch& output) {
  project_keys(links.keys, links.size, projection, output.hashes.data());
  for (std::size_t index = 0; index < links.size; ++index) {
    output.totals[index] = pack_totals({links.counts[index], 1});
  }
  output.size = links.size;
}

// Returns the inclusive prefix sums of the lanes.
HWY_INLINE WideVector sum_lane_prefixes(WideVector values) {
#pragma clang loop unroll(full)
  for (std::size_t distance = 1; distance < kLaneCount; distance *= 2) {
    const auto sources =
        hn::And(hn::Iota(kWideTag, kLaneCount - distance), hn::Set(kWideTag, kLaneCount - 1));
    const auto shifted = hn::TableLookupLanes(values, hn::IndicesFromVec(kWideTag, sources));
    values = hn::Add(values, hn::IfThenZeroElse(hn::FirstN(kWideTag, distance), shifted));
  }
  return values;
}

// Writes one entry per run of equal sources: the difference of the prefix sums at the run ends.
void reduce_rows_kernel(LinkBatch links, AddressProjection projection, AddressBatch& output) {
  HWY_ALIGN std::array<PackedTotals, AddressBatch::kCapacity> sums;
  HWY_ALIGN std::array<LinkKey, AddressBatch::kCapacity> run_keys;
  const auto source_mask = hn::Set(kWideTag, make_link_key(projection.prefix_mask, 0));
  const auto last_lane = hn::IndicesFromVec(kWideTag, hn::Set(kWideTag, kLaneCount - 1));
  WideVector carry = hn::Zero(kWideTag);
  std::size_t run_count = 0;
  const auto find_run_ends = [&](std::size_t index) HWY_ATTR {
    return hn::Ne(hn::And(hn::LoadU(kWideTag, links.keys + index), source_mask),
                  hn::And(hn::LoadU(kWideTag, links.keys + index + 1), source_mask));
  };
  const auto append_runs = [&](std::size_t index, auto ends_run) HWY_ATTR {
    const auto counts = hn::LoadU(kWideTag, links.counts + index);
    const auto prefixes =
        sum_lane_prefixes(hn::Or(hn::ShiftLeft<kPackedDegreeBits>(counts), hn::Set(kWideTag, 1)));
    hn::StoreU(hn::Compress(hn::LoadU(kWideTag, links.keys + index), ends_run), kWideTag,
               &run_keys[run_count]);
    hn::StoreU(hn::Compress(hn::Add(carry, prefixes), ends_run), kWideTag, &sums[run_count]);
    run_count += hn::CountTrue(kWideTag, ends_run);
    carry = hn::Add(carry, hn::TableLookupLanes(prefixes, last_lane));
  };
  std::size_t offset = 0;
  for (; offset + kLaneCount < links.size; offset += kLaneCount) {
    append_runs(offset, find_run_ends(offset));
  }
  const auto is_last_or_padding = hn::Not(hn::FirstN(kWideTag, links.size - offset - 1));
  append_runs(offset, hn::And(hn::Or(find_run_ends(offset), is_last_or_padding),
                              hn::FirstN(kWideTag, links.size - offset)));

  project_keys(run_keys.data(), run_count, projection, output.hashes.data());
  output.totals[0] = sums[0];
  for (std::size_t index = 1; index < run_count; ++index) {
    output.totals[index] = sums[index] - sums[index - 1];
  }
  output.size = run_count;
}

LinkTotals compute_link_totals_kernel(LinkBatch links) {
  std::uint64_t packet_count = 0;
  std::uint64_t max_link_packets = 0;
  for (std::size_t index = 0; index < links.size; ++index) {
    packet_count += links.counts[index];
    max_link_packets = std::max(max_link_packets, links.counts[index]);
  }
  return {packet_count, links.size, max_link_packets};
}

std::size_t find_heavy_link_kernel(LinkBatch links, std::size_t begin, std::uint64_t threshold) {
  for (std::size_t index = begin; index < links.size; index += kLaneCount) {
    const auto counts = hn::LoadU(kWideTag, links.counts + index);
    const auto lane = hn::FindFirstTrue(kWideTag, hn::Gt(counts, hn::Set(kWideTag, threshold)));
    if (lane >= 0) {
      return std::min(links.size, index + lane);
    }
  }
  return links.size;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(reduce_columns_kernel);
HWY_EXPORT(reduce_rows_kernel);
HWY_EXPORT(compute_link_totals_kernel);
HWY_EXPORT(find_heavy_link_kernel);

}  // namespace

void reduce_links(const LinkBatch& links, AddressProjection projection, AddressBatch& output) {
  if (projection.axis == kSourceAxis) {
    HWY_DYNAMIC_DISPATCH(reduce_rows_kernel)(links, projection, output);
  } else {
    HWY_DYNAMIC_DISPATCH(reduce_columns_kernel)(links, projection, output);
  }
  output.link_count = links.size;
}

LinkTotals& LinkTotals::operator+=(const LinkTotals& other) {
  packet_count += other.packet_count;
  link_count += other.link_count;
  max_link_packets = std::max(max_link_packets, other.max_link_packets);
  return *this;
}

LinkTotals compute_link_totals(const LinkBatch& links) {
  return HWY_DYNAMIC_DISPATCH(compute_link_totals_kernel)(links);
}

std::size_t find_heavy_link(const LinkBatch& links, std::size_t begin, std::uint64_t threshold) {
  return HWY_DYNAMIC_DISPATCH(find_heavy_link_kernel)(links, begin, threshold);
}

}  // namespace trafmat
#endif
