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

void apply_entries(const std::uint64_t* HWY_RESTRICT entries, std::span<std::uint32_t> addresses) {
  constexpr int kTreeDepth = PrefixTable::kTreeDepth;
  constexpr int kHostBits = 32 - PrefixTable::kPrefixBits;
#pragma clang loop interleave_count(2)
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    const auto tree = static_cast<std::uint32_t>(entries[i]);
    const std::uint32_t leaf =
        (addresses[i] >> kHostBits) % (1U << kTreeDepth) + (1U << kTreeDepth);
    std::uint32_t flips = entries[i] >> 32;
    for (int height = 0; height < kTreeDepth; ++height) {
      flips |= (tree >> (leaf >> (height + 1)) & 1) << (kHostBits + height);
    }
    addresses[i] ^= flips;
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(apply_entries);

// Calls visit(prefix, flip) with flip bit `bit` of every prefix of `bit` bits.
template <typename Visitor>
void visit_flips(const FlipKernel& kernel, int bit, Visitor visit) {
  std::array<std::uint32_t, FlipKernel::kMaxAddressCount> addresses;
  std::array<std::uint32_t, FlipKernel::kMaxAddressCount> flips;
  const std::size_t prefix_count = std::size_t{1} << bit;
  for (std::size_t first_prefix = 0; first_prefix < prefix_count;
       first_prefix += addresses.size()) {
    for (std::size_t i = 0; i < addresses.size(); ++i) {
      addresses[i] = (first_prefix + i) << (32 - bit);
    }
    kernel.compute_flips(addresses, bit, bit + 1, flips.data(), {});
    for (std::size_t i = 0; i < std::min(addresses.size(), prefix_count); ++i) {
      visit(first_prefix + i, std::uint64_t{flips[i]});
    }
  }
}

using WordGroup = std::array<std::uint32_t, FlipKernel::kMaxAddressCount>;

// Returns the low halves of the entries from `first_index`.
WordGroup compute_trees(const FlipKernel& kernel, std::uint32_t first_index) {
  constexpr int kSuffixBits = 32 - PrefixTable::kIndexBits;
  WordGroup trees{};
  for (std::uint32_t node = 1; node < 1U << PrefixTable::kTreeDepth; ++node) {
    const int level = std::bit_width(node) - 1;
    const std::uint32_t suffix = (node - (1U << level)) << (kSuffixBits - level);
    WordGroup addresses;
    for (std::uint32_t i = 0; i < addresses.size(); ++i) {
      addresses[i] = (first_index + i) << kSuffixBits | suffix;
    }
    WordGroup flips;
    const int bit = PrefixTable::kIndexBits + level;
    kernel.compute_flips(addresses, bit, bit + 1, flips.data(), {});
    for (std::size_t i = 0; i < trees.size(); ++i) {
      trees[i] |= flips[i] << node;
    }
  }
  return trees;
}

}  // namespace

PrefixTable::PrefixTable(const FlipKernel& kernel) : entries_(std::size_t{1} << kIndexBits) {
  for (int bit = 0; bit < kIndexBits; ++bit) {
    // The first entry of each prefix passes its flip bits to the first entries of both halves.
    const std::size_t half_size = entries_.size() >> (bit + 1);
    visit_flips(kernel, bit, [&](std::size_t prefix, std::uint64_t flip) {
      const std::size_t index = prefix * 2 * half_size;
      entries_[index] |= flip << (63 - bit);
      entries_[index + half_size] = entries_[index];
    });
  }
  for (std::size_t index = 0; index < entries_.size();) {
    for (const std::uint32_t tree : compute_trees(kernel, index)) {
      entries_[index++] |= tree;
    }
  }
}

void PrefixTable::anonymize_prefixes(std::span<std::uint32_t> addresses) const {
  std::array<std::uint64_t, FlipKernel::kMaxAddressCount> entries;
#pragma GCC unroll 8
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    entries[i] = entries_[addresses[i] >> (32 - kIndexBits)];
  }
  HWY_DYNAMIC_DISPATCH(apply_entries)(entries.data(), addresses);
}

}  // namespace trafmat
#endif
