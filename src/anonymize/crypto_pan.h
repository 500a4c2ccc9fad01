#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "anonymize/key.h"

namespace trafmat {

enum class AesTarget : std::uint8_t { kVaes512, kVaes256, kAesNi, kOpenSsl };

// Returns the targets that this processor supports, fastest first.
[[nodiscard]] std::vector<AesTarget> get_supported_aes_targets();

// The Crypto-PAn map: a keyed, prefix-preserving bijection on IPv4 addresses. Thread-safe.
//
// Construction takes microseconds. The 4 MiB prefix table is built only once the instance has
// anonymized enough addresses to amortize it, so share one instance per process.
class CryptoPan {
 public:
  // The number of anonymized addresses at which the prefix table is built.
  static constexpr std::size_t kPrefixTableThreshold = std::size_t{1} << 20;

  explicit CryptoPan(const AnonymizationKey& key,
                     AesTarget target = get_supported_aes_targets().front());
  ~CryptoPan();

  [[nodiscard]] std::uint32_t anonymize_address(std::uint32_t address) const;

  // Replaces every element of `addresses` with its pseudonym.
  void anonymize_addresses(std::span<std::uint32_t> addresses) const;

  // Replaces both 32-bit halves of every element of `link_keys` with their pseudonyms.
  void anonymize_links(std::span<std::uint64_t> link_keys) const;

  // The inverse of anonymize_address. Takes microseconds.
  [[nodiscard]] std::uint32_t reveal_address(std::uint32_t pseudonym) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace trafmat
