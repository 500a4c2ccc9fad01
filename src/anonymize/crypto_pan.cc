#include "anonymize/crypto_pan.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "anonymize/flip_kernel.h"
#include "anonymize/prefix_table.h"
#include "common/bytes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "anonymize/crypto_pan.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

// If bit i of a difference is 0, flip bits i and i + 1 have the same AES input. So an address needs
// one AES call per 1 in its difference, and none for its last bit. flip_kernel.h defines the terms.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr std::size_t kGroupSize = 512;
// Of a pass. One covers the bits that the prefix table leaves.
constexpr int kPassBitCount = 31 - PrefixTable::kPrefixBits;

template <std::size_t kSize>
struct alignas(64) WordArray : std::array<std::uint32_t, kSize + FlipKernel::kInputMultiple> {};

// Lists the AES input of each 1 in bits [first_bit, first_bit + kPassBitCount) of `differences`,
// and replaces it with its flip.
HWY_INLINE void compute_pass(const FlipKernel& kernel, std::span<const std::uint32_t> differences,
                             int first_bit, PrefetchedEntries entries, std::uint32_t* inputs) {
  const WordTag d;
  std::uint32_t* end = inputs;
  for (std::size_t i = 0; i < differences.size(); i += hn::Lanes(d)) {
    const Words vector = hn::Load(d, &differences[i]);
    HWY_UNROLL(7)
    for (int bit = first_bit; bit < first_bit + kPassBitCount; ++bit) {
      const std::uint32_t bit_mask = 1U << (31 - bit);
      append_selected(vector & hn::Set(d, -bit_mask), hn::TestBit(vector, hn::Set(d, bit_mask)),
                      end);
    }
  }
  std::fill_n(end, FlipKernel::kInputMultiple, 0);
  kernel.compute_flips({inputs, round_up(end - inputs, FlipKernel::kInputMultiple)}, entries);
}

// Each result of compute_pass() replaces the flip bits after the position of its 1.
HWY_INLINE void apply_pass(std::span<const std::uint32_t> differences, int first_bit,
                           const std::uint32_t* results, std::uint32_t* flips) {
  const WordTag d;
  for (std::size_t i = 0; i < differences.size(); i += hn::Lanes(d)) {
    const Words vector = hn::Load(d, &differences[i]);
    Words bits = hn::Load(d, flips + i);
    HWY_UNROLL(7)
    for (int bit = first_bit; bit < first_bit + kPassBitCount; ++bit) {
      const std::uint32_t bit_mask = 1U << (31 - bit);
      const WordMask is_set = hn::TestBit(vector, hn::Set(d, bit_mask));
      const Words changes = (expand_selected(is_set, results) ^ bits) & hn::Set(d, bit_mask - 1);
      bits = bits ^ hn::IfThenElseZero(is_set, changes);
    }
    hn::Store(bits, d, flips + i);
  }
}

// Takes bytes, because an address may be half of a 64-bit link key. `table` may be null.
void anonymize_bytes(const FlipKernel& kernel, const PrefixTable* table, std::uint32_t zero_flips,
                     std::span<std::byte> bytes) {
  const std::uint32_t pad_bits = kernel.get_pad_bits();
  WordArray<kGroupSize> difference_array;
  WordArray<kGroupSize> flips;
  WordArray<kGroupSize * kPassBitCount> results;
  while (!bytes.empty()) {
    const std::size_t count = std::min(bytes.size() / sizeof(std::uint32_t), kGroupSize);
    auto* const addresses = reinterpret_cast<std::uint8_t*>(bytes.data());
    for (std::size_t i = 0; i < count; ++i) {
      difference_array[i] = load_unaligned<std::uint32_t>(addresses + (4 * i)) ^ pad_bits;
    }
    std::fill_n(&difference_array[count], FlipKernel::kInputMultiple, 0);
    const std::span differences(difference_array.data(),
                                round_up(count, FlipKernel::kInputMultiple));
    if (table != nullptr) {
      compute_pass(kernel, differences, PrefixTable::kPrefixBits, table->get_entries(differences),
                   results.data());
      table->look_up_flips(differences, flips.data());
      apply_pass(differences, PrefixTable::kPrefixBits, results.data(), flips.data());
    } else {
      std::fill_n(flips.data(), differences.size(), zero_flips);
      // The last two passes overlap.
      for (const int first_bit : {0, 7, 14, 21, PrefixTable::kPrefixBits}) {
        compute_pass(kernel, differences, first_bit, {}, results.data());
        apply_pass(differences, first_bit, results.data(), flips.data());
      }
    }
    for (std::size_t i = 0; i < count; ++i) {
      store_unaligned(addresses + (4 * i), differences[i] ^ pad_bits ^ flips[i]);
    }
    bytes = bytes.subspan(count * sizeof(std::uint32_t));
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(anonymize_bytes);

class CryptoPan::Implementation {
 public:
  Implementation(const AnonymizationKey& key, AesTarget target)
      : kernel_(make_flip_kernel(key, target)) {
    std::array<std::uint32_t, FlipKernel::kInputMultiple> zeros{};
    kernel_->compute_flips(zeros, {});
    zero_flips_ = zeros[0];
  }

  void anonymize_words(std::span<std::byte> bytes) {
    const PrefixTable* const table = acquire_table(bytes.size() / sizeof(std::uint32_t));
    HWY_DYNAMIC_DISPATCH(anonymize_bytes)(*kernel_, table, zero_flips_, bytes);
  }

 private:
  // Returns null until the table is ready. Only the call that reaches kPrefixTableThreshold builds
  // it, so no other thread waits.
  const PrefixTable* acquire_table(std::size_t address_count) {
    if (is_table_ready_.load(std::memory_order_acquire)) {
      return table_.get();
    }
    const std::size_t previous_count = address_count_.fetch_add(address_count);
    if (previous_count >= kPrefixTableThreshold ||
        previous_count + address_count < kPrefixTableThreshold) {
      return nullptr;
    }
    table_ = std::make_unique<PrefixTable>(*kernel_);
    is_table_ready_.store(true, std::memory_order_release);
    return table_.get();
  }

  std::unique_ptr<const FlipKernel> kernel_;
  std::uint32_t zero_flips_;  // Of the difference 0.
  std::atomic<std::size_t> address_count_ = 0;
  std::atomic<bool> is_table_ready_ = false;
  std::unique_ptr<const PrefixTable> table_;
};

CryptoPan::CryptoPan(const AnonymizationKey& key, AesTarget target)
    : implementation_(std::make_unique<Implementation>(key, target)) {}

CryptoPan::~CryptoPan() = default;

std::uint32_t CryptoPan::anonymize_address(std::uint32_t address) const {
  anonymize_addresses({&address, 1});
  return address;
}

void CryptoPan::anonymize_addresses(std::span<std::uint32_t> addresses) const {
  implementation_->anonymize_words(std::as_writable_bytes(addresses));
}

void CryptoPan::anonymize_links(std::span<std::uint64_t> link_keys) const {
  implementation_->anonymize_words(std::as_writable_bytes(link_keys));
}

std::uint32_t CryptoPan::reveal_address(std::uint32_t pseudonym) const {
  // A flip bit depends only on higher address bits, which earlier iterations have recovered.
  std::uint32_t address = 0;
  for (std::uint32_t bit_mask = 1U << 31; bit_mask != 0; bit_mask >>= 1) {
    address |= (anonymize_address(address) ^ pseudonym) & bit_mask;
  }
  return address;
}

}  // namespace trafmat
#endif
