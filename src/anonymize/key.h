#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string_view>

#include "common/result.h"

namespace trafmat {

// The Crypto-PAn secret: an AES-128 key, then the plaintext of the pad. Never log it.
struct AnonymizationKey {
  std::array<std::uint8_t, 32> bytes{};

  bool operator==(const AnonymizationKey&) const = default;
};

// Identifies a key without revealing it. Safe to store and to log.
using KeyFingerprint = std::uint64_t;

using AesKey = std::array<std::uint8_t, 16>;

// Draws a key from a cryptographically secure generator.
[[nodiscard]] AnonymizationKey generate_key();

// Returns kInvalidArgument unless the file holds exactly 32 bytes.
Result<AnonymizationKey> load_key_file(const std::filesystem::path& path);

// Writes `key` durably with mode 0600. Returns kInvalidArgument if `path` exists, because a
// replaced key cannot be recovered.
Status create_key_file(const std::filesystem::path& path, const AnonymizationKey& key);

// Returns the first 16 bytes of HMAC-SHA256(key, purpose).
[[nodiscard]] AesKey derive_key(const AnonymizationKey& key, std::string_view purpose);

[[nodiscard]] KeyFingerprint compute_key_fingerprint(const AnonymizationKey& key);

}  // namespace trafmat
