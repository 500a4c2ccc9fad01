#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "anonymize/flip_kernel.h"

namespace trafmat {

// Flip bits [0, kPrefixBits] of every address, in 4 MiB. Construction takes 2^kPrefixBits AES
// calls. flip_kernel.h defines the terms.
class PrefixTable {
 public:
  static constexpr int kIndexBits = 19;
  static constexpr int kLeafBits = 5;
  static constexpr int kPrefixBits = kIndexBits + kLeafBits;

  explicit PrefixTable(const FlipKernel& kernel);

  // Stores the flip bits that each difference would have if its bits from kPrefixBits on were 0.
  void look_up_flips(std::span<const std::uint32_t> differences, std::uint32_t* flips) const;

  [[nodiscard]] PrefetchedEntries get_entries(std::span<const std::uint32_t> differences) const {
    return {entries_.data(), 32 - kIndexBits, differences};
  }

 private:
  // One entry per prefix of kIndexBits, so that an address costs one cache miss. The high half
  // holds flip bits [0, kIndexBits] at their positions in an address. Bit L of the low half is the
  // flip bit of that prefix followed by the kLeafBits bits of L.
  std::vector<std::uint64_t> entries_;
};

}  // namespace trafmat
