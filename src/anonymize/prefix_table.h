#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "anonymize/flip_kernel.h"

namespace trafmat {

// Flip bits [0, kPrefixBits) of every address, in 2.25 MiB. Construction takes 2^24 AES calls.
class PrefixTable {
 public:
  static constexpr int kPrefixBits = 24;

  explicit PrefixTable(const FlipKernel& kernel);

  // XORs each address with its flip bits [0, kPrefixBits). addresses.size() must be a multiple of
  // FlipKernel::kAddressMultiple and at most FlipKernel::kMaxAddressCount.
  void anonymize_prefixes(std::span<std::uint32_t> addresses) const;

  void prefetch_entries(std::uint32_t address) const {
    __builtin_prefetch(&upper_entries_[address >> 16]);
    __builtin_prefetch(&lower_trees_[address >> 12]);
  }

 private:
  // A tree holds the 15 flip bits of the four levels below a prefix: its bit 2^L + P belongs to the
  // addresses whose next L bits equal P.
  std::vector<std::uint32_t> upper_entries_;  // Per /16: flip bits [0, 16) above its tree.
  std::vector<std::uint16_t> lower_trees_;    // Per /20.
};

}  // namespace trafmat
