#include "matrix/address_histogram.h"

#include <bit>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/address_histogram.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<std::uint32_t, kLinkPadding> kTag;
constexpr hn::RebindToSigned<decltype(kTag)> kSignedTag;

// Returns the element of `table` for each of `groups`.
HWY_INLINE hn::Vec<decltype(kTag)> look_up_groups(const std::uint32_t* table,
                                                  hn::Vec<decltype(kTag)> groups) {
  constexpr std::uint32_t kLaneCount = hn::MaxLanes(kTag);
  const auto lanes = hn::IndicesFromVec(kTag, hn::And(groups, hn::Set(kTag, kLaneCount - 1)));
  auto values = hn::TableLookupLanes(hn::LoadU(kTag, table), lanes);
  for (std::uint32_t first = kLaneCount; first < CandidateTable::kGroupCount; first += kLaneCount) {
    values = hn::IfThenElse(hn::Lt(groups, hn::Set(kTag, first)), values,
                            hn::TableLookupLanes(hn::LoadU(kTag, table + first), lanes));
  }
  return values;
}

void add_to_histogram_kernel(const AddressBatch& batch, const CandidateTable& candidates,
                             std::span<PackedTotals> counters) {
  const std::size_t size = batch.size;
  const auto slot_count = static_cast<std::uint32_t>(candidates.size());
  const auto bucket_count = static_cast<std::uint32_t>(counters.size() - slot_count);
  const int offset_bits = candidates.get_slot_bits() - CandidateTable::kGroupBits;
  const auto multipliers = candidates.get_multipliers();
  const AddressHash* const table = candidates.get_hashes().data();
  const int bucket_shift = std::countl_zero(bucket_count - 1);

  HWY_ALIGN std::array<std::uint32_t, AddressBatch::kCapacity> counter_indexes;
  for (std::size_t index = 0; index < size; index += hn::Lanes(kTag)) {
    const auto hashes = hn::Load(kTag, &batch.hashes[index]);
    const auto groups = hn::ShiftRight<32 - CandidateTable::kGroupBits>(hashes);
    const auto offsets = hn::ShiftRightSame(
        hn::Mul(hashes, look_up_groups(multipliers.data(), groups)), 32 - offset_bits);
    const auto slots = hn::Or(hn::ShiftLeftSame(groups, offset_bits), offsets);
    const auto buckets =
        hn::Add(hn::ShiftRightSame(hashes, bucket_shift), hn::Set(kTag, slot_count));
    const auto occupants = hn::GatherIndex(kTag, table, hn::BitCast(kSignedTag, slots));
    hn::Store(hn::IfThenElse(hn::Eq(occupants, hashes), slots, buckets), kTag,
              &counter_indexes[index]);
  }
  for (std::size_t index = 0; index < size; ++index) {
    counters[counter_indexes[index]] += batch.totals[index];
  }
}

// The compiler vectorizes the loop for each target.
void move_counters_kernel(std::span<PackedTotals> counters, AddressTotals* HWY_RESTRICT sums) {
  for (std::size_t index = 0; index < counters.size(); ++index) {
    sums[index] += unpack_totals(std::exchange(counters[index], 0));
  }
}

void move_signed_counters_kernel(std::span<PackedTotals> counters,
                                 AddressTotals* HWY_RESTRICT sums) {
  constexpr AddressTotals kBias = {kMaxPackedTotals.packets / 2, kMaxPackedTotals.degree / 2};
  for (std::size_t index = 0; index < counters.size(); ++index) {
    sums[index] += unpack_totals(std::exchange(counters[index], 0) + pack_totals(kBias));
    sums[index] -= kBias;
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(add_to_histogram_kernel);
HWY_EXPORT(move_counters_kernel);
HWY_EXPORT(move_signed_counters_kernel);

}  // namespace

void add_to_histogram(const AddressBatch& batch, const CandidateTable& candidates,
                      std::span<PackedTotals> counters) {
  HWY_DYNAMIC_DISPATCH(add_to_histogram_kernel)(batch, candidates, counters);
}

void move_counters(std::span<PackedTotals> counters, std::span<AddressTotals> sums) {
  HWY_DYNAMIC_DISPATCH(move_counters_kernel)(counters, sums.data());
}

void move_signed_counters(std::span<PackedTotals> counters, std::span<AddressTotals> sums) {
  HWY_DYNAMIC_DISPATCH(move_signed_counters_kernel)(counters, sums.data());
}

}  // namespace trafmat
#endif
