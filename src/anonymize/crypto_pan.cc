#include "anonymize/crypto_pan.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>

#include "anonymize/flip_kernel.h"
#include "anonymize/prefix_table.h"
#include "common/bytes.h"

namespace trafmat {

class CryptoPan::Implementation {
 public:
  Implementation(const AnonymizationKey& key, AesTarget target)
      : kernel_(make_flip_kernel(key, target)) {}

  // Takes bytes, because an address may be half of a 64-bit link key.
  void anonymize_words(std::span<std::byte> bytes) {
    const PrefixTable* const table = acquire_table(bytes.size() / sizeof(std::uint32_t));
    Group group;
    while (!bytes.empty()) {
      const std::size_t byte_count = std::min(bytes.size(), sizeof(Group));
      const std::size_t address_count =
          round_up(byte_count / sizeof(std::uint32_t), FlipKernel::kAddressMultiple);
      std::memcpy(group.data(), bytes.data(), byte_count);
      std::fill(group.data() + byte_count / sizeof(std::uint32_t), group.data() + address_count, 0);
      anonymize_group(table, {group.data(), address_count});
      std::memcpy(bytes.data(), group.data(), byte_count);
      bytes = bytes.subspan(byte_count);
    }
  }

 private:
  using Group = std::array<std::uint32_t, FlipKernel::kMaxAddressCount>;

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

  void anonymize_group(const PrefixTable* table, std::span<std::uint32_t> addresses) const {
    Group flips;
    kernel_->compute_flips(addresses, table != nullptr ? PrefixTable::kPrefixBits : 0, 32,
                           flips.data(),
                           table != nullptr ? table->get_entries() : PrefetchedTable{});
    if (table != nullptr) {
      table->anonymize_prefixes(addresses);
    }
    for (std::size_t i = 0; i < addresses.size(); ++i) {
      addresses[i] ^= flips[i];
    }
  }

  std::unique_ptr<const FlipKernel> kernel_;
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
