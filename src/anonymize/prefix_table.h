#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "anonymize/flip_kernel.h"

namespace trafmat {

// Flip bits [0, kPrefixBits) of every address, in 4 MiB. Construction takes about 2^24 AES calls.
class PrefixTable {
 public:
  static constexpr int kIndexBits = 19;
  static constexpr int kTreeDepth = 5;
  static constexpr int kPrefixBits = kIndexBits + kTreeDepth;

  explicit PrefixTable(const FlipKernel& kernel);

  // XORs each address with its flip bits [0, kPrefixBits). addresses.size() must be at most
  // FlipKernel::kMaxAddressCount.
  void anonymize_prefixes(std::span<std::uint32_t> addresses) const;

  [[nodiscard]] PrefetchedTable get_entries() const { return {entries_.data(), 32 - kIndexBits}; }

 private:
  // One entry per prefix of kIndexBits, so that an address costs one cache miss. The high half
  // holds flip bits [0, kIndexBits) at their positions in an address. Bit 2^L + P of the low half
  // is flip bit kIndexBits + L of the addresses whose next L bits equal P.
  std::vector<std::uint64_t> entries_;
};

}  // namespace trafmat
