#include "matrix/duplicate_finder.h"

#include <bit>
#include <utility>

#include "matrix/layer.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/duplicate_finder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// Each key exchanges its position with a slot of a direct-mapped table. That links it to its
// predecessor, the previous key with the same hash, without probing or branching. Only the keys
// that have a predecessor are compared.
//
// Positions continue across calls, so the table is never cleared: an old entry yields an index that
// is out of range. After 2^32 keys it can be in range, but then names a key that compares unequal.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<std::uint32_t, kLinkPadding> kTag;

// Differs from the multiplier of get_tile(), whose top bits are skewed on any one node.
constexpr std::uint64_t kKeyMultiplier = 0xD1342543DE82EF95;

// Sets `predecessors`, in which index i has a predecessor if predecessors[i] < i. Writes those
// indexes to `chained_indexes` and returns their number.
std::size_t chain_keys(std::span<const std::uint64_t> keys, std::span<std::uint32_t> table,
                       std::uint32_t position, std::uint32_t* HWY_RESTRICT predecessors,
                       std::uint32_t* HWY_RESTRICT chained_indexes) {
  const int shift = std::countl_zero(std::uint64_t{table.size() - 1});
#pragma clang loop unroll_count(4)
  for (std::size_t index = 0; index < keys.size(); ++index) {
    predecessors[index] =
        std::exchange(table[keys[index] * kKeyMultiplier >> shift], position + index);
  }
  hn::StoreU(hn::Set(kTag, position - 1), kTag, predecessors + keys.size());

  std::size_t chained_count = 0;
  auto indexes = hn::Iota(kTag, 0);
  for (std::size_t index = 0; index < keys.size(); index += hn::Lanes(kTag)) {
    const auto relative = hn::Sub(hn::LoadU(kTag, predecessors + index), hn::Set(kTag, position));
    hn::StoreU(relative, kTag, predecessors + index);
    const auto is_chained = hn::Lt(relative, indexes);
    hn::StoreU(hn::Compress(indexes, is_chained), kTag, chained_indexes + chained_count);
    chained_count += hn::CountTrue(kTag, is_chained);
    indexes = hn::Add(indexes, hn::Set(kTag, hn::Lanes(kTag)));
  }
  return chained_count;
}

std::size_t follow_chains(const std::uint64_t* keys, const std::uint32_t* predecessors,
                          std::span<const std::uint32_t> chained_indexes,
                          Duplicate* HWY_RESTRICT duplicates) {
  std::size_t duplicate_count = 0;
  for (const std::uint32_t later : chained_indexes) {
    std::uint32_t earlier = predecessors[later];
    std::uint32_t match_mask = 0;  // All ones if the keys are equal.
    // One predictable branch tests both ends of the search.
    while ((predecessors[earlier] | (match_mask = -std::uint32_t{keys[earlier] == keys[later]})) <
           earlier) [[unlikely]] {
      earlier = predecessors[earlier];
    }
    duplicates[duplicate_count] = {earlier, later};
    duplicate_count += match_mask & 1;
  }
  return duplicate_count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(chain_keys);
HWY_EXPORT(follow_chains);

constexpr std::size_t kMinSlotsPerKey = 5;

}  // namespace

std::span<const Duplicate> DuplicateFinder::find_duplicates(std::span<const std::uint64_t> keys) {
  const std::size_t slot_count = std::bit_ceil(kMinSlotsPerKey * keys.size() + 2);
  if (predecessors_.size() < keys.size() + kLinkPadding) {
    table_.resize(slot_count);
    predecessors_.resize(keys.size() + kLinkPadding);
    chained_indexes_.resize(predecessors_.size());
    duplicates_.resize(keys.size());
  }
  const std::size_t chained_count = HWY_DYNAMIC_DISPATCH(chain_keys)(
      keys, {table_.data(), slot_count}, position_, predecessors_.data(), chained_indexes_.data());
  position_ += keys.size();
  return {duplicates_.data(), HWY_DYNAMIC_DISPATCH(follow_chains)(
                                  keys.data(), predecessors_.data(),
                                  {chained_indexes_.data(), chained_count}, duplicates_.data())};
}

}  // namespace trafmat
#endif
