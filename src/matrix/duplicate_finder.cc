#include "matrix/duplicate_finder.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <span>
#include <utility>

#include "matrix/layer.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/duplicate_finder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

// Each key exchanges its index with a slot of a direct-mapped table. That links it to its
// predecessor without probing or branching. Only the keys that have a predecessor are compared.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

void compute_slots(const std::uint32_t* high, const std::uint32_t* low, std::size_t size, int shift,
                   std::uint32_t* HWY_RESTRICT slots) {
  const WordTag d;
  for (std::size_t index = 0; index < size; index += hn::Lanes(d)) {
    const Words hashes = hn::Add(hn::Mul(hn::LoadU(d, high + index), hn::Set(d, 0x2C9277B6)),
                                 hn::Mul(hn::LoadU(d, low + index), hn::Set(d, 0x915F77F5)));
    hn::StoreU(hn::ShiftRightSame(hashes, shift), d, slots + index);
  }
}

std::size_t list_chained_keys(const std::uint32_t* predecessors, std::size_t size,
                              std::uint32_t* chained_indexes, std::uint32_t* chained_predecessors) {
  const WordTag d;
  std::uint32_t* indexes_end = chained_indexes;
  Words indexes = hn::Iota(d, 0);
  visit_vectors(size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
    const Words earlier = hn::LoadU(d, predecessors + index);
    const WordMask is_chained = hn::And(in_range, hn::Lt(earlier, indexes));
    append_selected(indexes, is_chained, indexes_end);
    append_selected(earlier, is_chained, chained_predecessors);
    indexes = hn::Add(indexes, hn::Set(d, hn::Lanes(d)));
  });
  return indexes_end - chained_indexes;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(compute_slots);
HWY_EXPORT(list_chained_keys);

constexpr std::size_t kMinSlotsPerKey = 4;
// A table is replaced if it gets this many times the expected keys.
constexpr std::size_t kMaxOverloadFactor = 3;

// Clearing the table also moves it to the first-level cache.
template <typename Index>
void clear_table(std::vector<Index>& table, std::size_t slot_count) {
  table.resize(std::max(table.size(), slot_count));
  std::memset(table.data(), 0xFF, slot_count * sizeof(Index));
}

// Replaces each of `slots` from `begin` on by the previous index with the same slot, or by the
// maximum of Index.
template <typename Index>
void exchange_slots(std::span<std::uint32_t> slots, std::size_t begin, Index* table) {
#pragma clang loop unroll_count(8)
  for (std::size_t index = begin; index < slots.size(); ++index) {
    slots[index] = std::exchange(table[slots[index]], index);
  }
}

}  // namespace

void DuplicateFinder::start_keys(std::size_t expected_key_count) {
  const auto slot_count =
      static_cast<std::uint32_t>(std::bit_ceil(kMinSlotsPerKey * expected_key_count + 2));
  hash_shift_ = std::countl_zero(slot_count - 1);
  added_key_count_ = 0;
  if (expected_key_count <= UINT16_MAX) {
    max_key_count_ = std::min<std::size_t>(kMaxOverloadFactor * expected_key_count, UINT16_MAX);
    clear_table(narrow_table_, slot_count);
  } else {
    max_key_count_ = expected_key_count;
    clear_table(wide_table_, slot_count);
  }
  predecessors_.resize(std::max(predecessors_.size(), max_key_count_ + kLinkPadding));
}

void DuplicateFinder::add_keys(KeyPairs keys) {
  const std::span slots(predecessors_.data(), std::min(keys.size, max_key_count_));
  const std::size_t begin = std::exchange(added_key_count_, slots.size());
  HWY_DYNAMIC_DISPATCH(compute_slots)(keys.high + begin, keys.low + begin, slots.size() - begin,
                                      hash_shift_, slots.data() + begin);
  if (max_key_count_ <= UINT16_MAX) {
    exchange_slots(slots, begin, narrow_table_.data());
  } else {
    exchange_slots(slots, begin, wide_table_.data());
  }
}

std::size_t DuplicateFinder::chain_keys(KeyPairs keys) {
  if (keys.size > max_key_count_) {
    start_keys(keys.size);
  }
  add_keys(keys);
  max_key_count_ = added_key_count_ = 0;
  chained_indexes_.resize(std::max(chained_indexes_.size(), keys.size + kLinkPadding));
  chained_predecessors_.resize(chained_indexes_.size());
  return HWY_DYNAMIC_DISPATCH(list_chained_keys)(
      predecessors_.data(), keys.size, chained_indexes_.data(), chained_predecessors_.data());
}

}  // namespace trafmat
#endif
