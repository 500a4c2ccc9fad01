#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "anonymize/crypto_pan.h"
#include "anonymize/key.h"

namespace trafmat {

// Computes flip bits: an address XOR its flip bits is its pseudonym. Bits are numbered from the
// most significant, and flip bit i costs one AES call on address bits [0, i). Thread-safe.
class FlipKernel {
 public:
  static constexpr std::size_t kAddressMultiple = 32;
  static constexpr std::size_t kMaxAddressCount = 128;

  virtual ~FlipKernel() = default;

  // Stores flip bits [first_bit, end_bit) of addresses[i] in the low bits of flips[i].
  // addresses.size() must be a multiple of kAddressMultiple and at most kMaxAddressCount.
  virtual void compute_flips(std::span<const std::uint32_t> addresses, int first_bit, int end_bit,
                             std::uint32_t* flips) const = 0;
};

[[nodiscard]] std::unique_ptr<FlipKernel> make_flip_kernel(const AnonymizationKey& key,
                                                           AesTarget target);

}  // namespace trafmat
