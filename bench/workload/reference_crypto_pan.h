#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

struct evp_cipher_ctx_st;  // OpenSSL's EVP_CIPHER_CTX.

namespace trafmat {

using KeyBytes = std::array<std::uint8_t, 32>;

// Crypto-PAn as defined, with 32 OpenSSL AES blocks per address and no tables. It is deliberately
// independent of src/anonymize, which it checks. Not thread-safe.
class ReferenceCryptoPan {
 public:
  explicit ReferenceCryptoPan(const KeyBytes& key);

  [[nodiscard]] std::uint32_t anonymize_address(std::uint32_t address);

  // The inverse of anonymize_address(), at 32 times its cost.
  [[nodiscard]] std::uint32_t reveal_address(std::uint32_t anonymized_address);

 private:
  using AesBlock = std::array<std::uint8_t, 16>;

  void encrypt_blocks(std::span<const AesBlock> input, AesBlock* output);

  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> cipher_;
  AesBlock pad_{};
  std::array<AesBlock, 32> plaintexts_{};  // Each equals pad_ after its first four bytes.
};

}  // namespace trafmat
