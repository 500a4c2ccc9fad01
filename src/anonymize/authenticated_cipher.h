#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "anonymize/key.h"

// AES-128-GCM. A message is the nonce, the ciphertext and the tag.
namespace trafmat {

inline constexpr std::size_t kCipherNonceBytes = 12;
inline constexpr std::size_t kCipherTagBytes = 16;

// With a random nonce.
[[nodiscard]] std::string encrypt_message(const AesKey& key, std::string_view plaintext);

// `nonce` has kCipherNonceBytes, and must never be used with `key` for another plaintext.
[[nodiscard]] std::string encrypt_message(const AesKey& key, std::string_view plaintext,
                                          std::string_view nonce);

// Returns nullopt if `message` is damaged or has another key.
[[nodiscard]] std::optional<std::string> decrypt_message(const AesKey& key,
                                                         std::string_view message);

}  // namespace trafmat
