#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "anonymize/crypto_pan.h"
#include "anonymize/key.h"

namespace trafmat {

// A table whose index is a prefix of an address.
struct PrefetchedTable {
  const std::uint64_t* entries = nullptr;
  int index_shift = 0;

  void prefetch_entry(std::uint32_t address) const {
    __builtin_prefetch(entries + (address >> index_shift));
  }
};

// Computes flip bits: an address XOR its flip bits is its pseudonym. Bits are numbered from the
// most significant, and flip bit i costs one AES call on address bits [0, i). Thread-safe.
class FlipKernel {
 public:
  static constexpr std::size_t kAddressMultiple = 32;
  static constexpr std::size_t kMaxAddressCount = 512;

  virtual ~FlipKernel() = default;

  // Stores flip bits [first_bit, end_bit) of addresses[i] in the low bits of flips[i].
  // addresses.size() must be a multiple of kAddressMultiple and at most kMaxAddressCount.
  // Meanwhile prefetches each address's entry of `table`, if it has entries.
  virtual void compute_flips(std::span<const std::uint32_t> addresses, int first_bit, int end_bit,
                             std::uint32_t* flips, PrefetchedTable table) const = 0;
};

[[nodiscard]] std::unique_ptr<FlipKernel> make_flip_kernel(const AnonymizationKey& key,
                                                           AesTarget target);

}  // namespace trafmat
