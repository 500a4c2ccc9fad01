#include "anonymize/prefix_table.h"

#include <algorithm>
#include <array>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "anonymize/prefix_table.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr int kHostBits = 32 - PrefixTable::kPrefixBits;
constexpr std::uint32_t kLeafCount = 1 << PrefixTable::kLeafBits;

void extract_flips(const std::uint64_t* HWY_RESTRICT entries,
                   std::span<const std::uint32_t> differences, std::uint32_t* HWY_RESTRICT flips) {
#pragma clang loop interleave_count(2)
  for (std::size_t i = 0; i < differences.size(); ++i) {
    const auto leaves = static_cast<std::uint32_t>(entries[i]);
    const std::uint32_t leaf = (differences[i] >> kHostBits) % kLeafCount;
    std::uint32_t bits = entries[i] >> 32;
    for (int height = 1; height < PrefixTable::kLeafBits; ++height) {
      bits |= (leaves >> (leaf >> height << height) & 1) << (kHostBits + height - 1);
    }
    flips[i] = bits | (-(leaves >> leaf & 1) >> PrefixTable::kPrefixBits);
  }
}

// Sets the low half of each entry.
void compute_leaves(const FlipKernel& kernel, std::span<std::uint64_t> entries) {
  constexpr std::size_t kStepSize = 16;
  std::array<std::uint32_t, kStepSize * kLeafCount> flips;
  for (std::uint32_t begin = 0; begin < entries.size(); begin += kStepSize) {
    for (std::uint32_t i = 0; i < flips.size(); ++i) {
      flips[i] = ((begin * kLeafCount) + i) << kHostBits;
    }
    kernel.compute_flips(flips, {});
    for (std::size_t i = 0; i < kStepSize; ++i) {
      std::uint32_t leaves = 0;
#pragma clang loop unroll(disable) vectorize(enable)
      for (std::uint32_t leaf = 0; leaf < kLeafCount; ++leaf) {
        leaves |= flips[(i * kLeafCount) + leaf] & 1U << leaf;
      }
      entries[begin + i] = leaves;
    }
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(extract_flips);
HWY_EXPORT(compute_leaves);

PrefixTable::PrefixTable(const FlipKernel& kernel) : entries_(std::size_t{1} << kIndexBits) {
  HWY_DYNAMIC_DISPATCH(compute_leaves)(kernel, entries_);
  // An index has the flip bits of the index without its last 1, up to the position of that 1.
  constexpr std::uint64_t kHighMask = ~(UINT64_MAX >> (kIndexBits + 1));
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    const int shared_count = index == 0 ? 0 : kIndexBits - std::countr_zero(index);
    const std::uint64_t own_mask = UINT64_MAX >> shared_count;
    const std::uint64_t shared_bits = entries_[index & (index - 1)] & ~own_mask;
    entries_[index] |= shared_bits | (-(entries_[index] & 1) & own_mask & kHighMask);
  }
}

void PrefixTable::look_up_flips(std::span<const std::uint32_t> differences,
                                std::uint32_t* flips) const {
  std::array<std::uint64_t, 512> entries;
  for (std::size_t begin = 0; begin < differences.size(); begin += entries.size()) {
    const std::span step =
        differences.subspan(begin, std::min(entries.size(), differences.size() - begin));
#pragma GCC unroll 8
    for (std::size_t i = 0; i < step.size(); ++i) {
      entries[i] = entries_[step[i] >> (32 - kIndexBits)];
    }
    HWY_DYNAMIC_DISPATCH(extract_flips)(entries.data(), step, flips + begin);
  }
}

}  // namespace trafmat
#endif
