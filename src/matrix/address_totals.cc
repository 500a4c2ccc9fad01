#include "matrix/address_totals.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/address_totals.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr WordTag kTag;
constexpr std::size_t kLaneCount = hn::MaxLanes(kTag);

HWY_INLINE void store_entries(Words prefixes, Words packets, Words degrees,
                              AddressProjection projection, AddressBatch& output,
                              std::size_t index) {
  hn::Store(hn::Mul(prefixes, hn::Set(kTag, projection.multiplier)), kTag, &output.hashes[index]);
  std::uint32_t words[2 * kLaneCount];
  hn::StoreInterleaved2(hn::Or(hn::ShiftLeft<kPackedDegreeBits>(packets), degrees),
                        hn::ShiftRight<32 - kPackedDegreeBits>(packets), kTag, words);
  hwy::CopyBytes<sizeof(words)>(words, &output.totals[index]);
}

// Writes one entry per link.
void reduce_columns_kernel(LinkColumns links, AddressProjection projection,
                           AddressBatch& HWY_RESTRICT output) {
  const Words prefix_mask = hn::Set(kTag, projection.prefix_mask);
  for (std::size_t index = 0; index < links.size; index += kLaneCount) {
    store_entries(hn::And(hn::LoadU(kTag, links.destinations + index), prefix_mask),
                  hn::LoadU(kTag, links.counts + index), hn::Set(kTag, 1), projection, output,
                  index);
  }
  output.size = links.size;
}

// Writes one entry per run of equal sources: the difference of the prefix sums at the run ends.
void reduce_rows_kernel(LinkColumns links, AddressProjection projection,
                        AddressBatch& HWY_RESTRICT output) {
  // The sums before the first run are 0, at index kLaneCount - 1.
  using RunArray = std::array<std::uint32_t, kLaneCount + AddressBatch::kCapacity>;
  HWY_ALIGN RunArray prefixes;
  HWY_ALIGN RunArray packet_sums;
  HWY_ALIGN RunArray link_sums;
  packet_sums[kLaneCount - 1] = link_sums[kLaneCount - 1] = 0;

  const Words prefix_mask = hn::Set(kTag, projection.prefix_mask);
  Words packet_total = hn::Zero(kTag);
  Words link_counts = hn::Iota(kTag, 1);
  std::size_t run_count = 0;
  const auto append_runs = [&](std::size_t index, auto adjust_run_ends) HWY_ATTR {
    const Words prefix = hn::And(hn::LoadU(kTag, links.sources + index), prefix_mask);
    const WordMask ends_run = adjust_run_ends(
        hn::Ne(prefix, hn::And(hn::LoadU(kTag, links.sources + index + 1), prefix_mask)));
    const Words sums = continue_prefix_sums(hn::LoadU(kTag, links.counts + index), packet_total);
    hn::StoreU(compress_lanes(prefix, ends_run), kTag, &prefixes[run_count]);
    hn::StoreU(compress_lanes(sums, ends_run), kTag, &packet_sums[kLaneCount + run_count]);
    hn::StoreU(compress_lanes(link_counts, ends_run), kTag, &link_sums[kLaneCount + run_count]);
    run_count += hn::CountTrue(kTag, ends_run);
    link_counts = hn::Add(link_counts, hn::Set(kTag, kLaneCount));
  };
  std::size_t offset = 0;
  for (; offset + kLaneCount < links.size; offset += kLaneCount) {
    append_runs(offset, [](WordMask ends_run) HWY_ATTR { return ends_run; });
  }
  append_runs(offset, [size = links.size - offset](WordMask ends_run) HWY_ATTR {
    return hn::And(hn::Or(ends_run, hn::Not(hn::FirstN(kTag, size - 1))), hn::FirstN(kTag, size));
  });

  for (std::size_t index = 0; index < run_count; index += kLaneCount) {
    const auto load_differences = [&](const RunArray& sums) HWY_ATTR {
      return hn::Sub(hn::Load(kTag, &sums[kLaneCount + index]),
                     hn::LoadU(kTag, &sums[kLaneCount + index - 1]));
    };
    store_entries(hn::Load(kTag, &prefixes[index]), load_differences(packet_sums),
                  load_differences(link_sums), projection, output, index);
  }
  output.size = run_count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(reduce_columns_kernel);
HWY_EXPORT(reduce_rows_kernel);

}  // namespace

void reduce_links(const LinkColumns& links, AddressProjection projection, AddressBatch& output) {
  if (projection.axis == kSourceAxis) {
    HWY_DYNAMIC_DISPATCH(reduce_rows_kernel)(links, projection, output);
  } else {
    HWY_DYNAMIC_DISPATCH(reduce_columns_kernel)(links, projection, output);
  }
  output.totals[0] += pack_totals({.packets = links.extra_packet_count});
  output.link_count = links.size;
}

}  // namespace trafmat
#endif
