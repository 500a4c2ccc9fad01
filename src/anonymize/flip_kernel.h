#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "anonymize/crypto_pan.h"
#include "anonymize/key.h"

namespace trafmat {

// The entries of a table that some indexes select, by their high bits.
struct PrefetchedEntries {
  const std::uint64_t* table = nullptr;
  int index_shift = 0;
  std::span<const std::uint32_t> indexes;  // A multiple of FlipKernel::kInputMultiple.
};

// An address XOR its flip bits is its pseudonym. Bits are numbered from the most significant. Flip
// bit i is the first bit of the encrypted pad, after address bits [0, i) have replaced the pad's.
// The input of that AES call is written here as its difference: the XOR of its first 32 bits with
// those of the pad. It equals bits [0, i) of the address's difference, followed by zeros.
// Thread-safe.
class FlipKernel {
 public:
  static constexpr std::size_t kInputMultiple = 32;

  explicit FlipKernel(std::uint32_t pad_bits) : pad_bits_(pad_bits) {}
  virtual ~FlipKernel() = default;

  [[nodiscard]] std::uint32_t get_pad_bits() const { return pad_bits_; }

  // Replaces each difference with 32 copies of its flip bit, and meanwhile prefetches `entries`.
  // differences.size() must be a multiple of kInputMultiple.
  virtual void compute_flips(std::span<std::uint32_t> differences,
                             PrefetchedEntries entries) const = 0;

 private:
  std::uint32_t pad_bits_;
};

[[nodiscard]] std::unique_ptr<FlipKernel> make_flip_kernel(const AnonymizationKey& key,
                                                           AesTarget target);

}  // namespace trafmat
