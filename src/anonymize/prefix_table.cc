#include "anonymize/prefix_table.h"

#include <algorithm>
#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "anonymize/prefix_table.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// Returns the four flip bits on the path of `nibble` through `tree`.
HWY_INLINE std::uint32_t read_tree_path(std::uint32_t tree, std::uint32_t nibble) {
  const std::uint32_t leaf = nibble | 16;
  return (tree >> (leaf >> 4) & 1) << 3 | (tree >> (leaf >> 3) & 1) << 2 |
         (tree >> (leaf >> 2) & 1) << 1 | (tree >> (leaf >> 1) & 1);
}

void apply_entries(const std::uint32_t* HWY_RESTRICT upper_entries,
                   const std::uint32_t* HWY_RESTRICT lower_trees,
                   std::span<std::uint32_t> addresses) {
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    const std::uint32_t address = addresses[i];
    addresses[i] = address ^ (upper_entries[i] & 0xFFFF0000) ^
                   read_tree_path(upper_entries[i], address >> 12 & 15) << 12 ^
                   read_tree_path(lower_trees[i], address >> 8 & 15) << 8;
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(apply_entries);

using AddressArray = std::array<std::uint32_t, FlipKernel::kMaxAddressCount>;

// Returns flip bits [first_bit, end_bit) of consecutive prefixes of `prefix_bits` bits.
AddressArray compute_prefix_flips(const FlipKernel& kernel, std::uint32_t first_prefix,
                                  int prefix_bits, int first_bit, int end_bit) {
  AddressArray addresses;
  for (std::uint32_t i = 0; i < addresses.size(); ++i) {
    addresses[i] = (first_prefix + i) << (32 - prefix_bits);
  }
  AddressArray flips;
  kernel.compute_flips(addresses, first_bit, end_bit, flips.data());
  return flips;
}

std::vector<std::uint16_t> build_trees(const FlipKernel& kernel, int prefix_bits) {
  std::vector<std::uint16_t> trees(std::size_t{1} << prefix_bits);
#pragma GCC unroll 4
  for (int level = 0; level < 4; ++level) {
    const int bit = prefix_bits + level;
    const std::uint32_t node_count = 1U << level;
    for (std::uint32_t prefix = 0; prefix < 1U << bit; prefix += FlipKernel::kMaxAddressCount) {
      const AddressArray flips = compute_prefix_flips(kernel, prefix, bit, bit, bit + 1);
      for (std::uint32_t i = 0; i < flips.size(); i += node_count) {
        std::uint32_t level_bits = 0;
        for (std::uint32_t node = 0; node < node_count; ++node) {
          level_bits |= flips[i + node] << node;
        }
        trees[(prefix + i) >> level] |= level_bits << node_count;
      }
    }
  }
  return trees;
}

}  // namespace

PrefixTable::PrefixTable(const FlipKernel& kernel) : lower_trees_(build_trees(kernel, 20)) {
  const std::vector<std::uint16_t> upper_trees = build_trees(kernel, 16);
  upper_entries_.reserve(upper_trees.size());
  while (upper_entries_.size() < upper_trees.size()) {
    for (const std::uint32_t flips :
         compute_prefix_flips(kernel, upper_entries_.size(), 16, 0, 16)) {
      upper_entries_.push_back(flips << 16 | upper_trees[upper_entries_.size()]);
    }
  }
}

void PrefixTable::anonymize_prefixes(std::span<std::uint32_t> addresses) const {
  AddressArray upper_entries;
  AddressArray lower_trees;
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    upper_entries[i] = upper_entries_[addresses[i] >> 16];
    lower_trees[i] = lower_trees_[addresses[i] >> 12];
  }
  HWY_DYNAMIC_DISPATCH(apply_entries)(upper_entries.data(), lower_trees.data(), addresses);
}

}  // namespace trafmat
#endif
