#pragma once

#include <openssl/types.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>

#include "anonymize/key.h"

namespace trafmat {

using AesBlock = std::array<std::uint8_t, 16>;

// The AES-128 block function of OpenSSL. Thread-safe.
class AesCipher {
 public:
  explicit AesCipher(const AesKey& key);

  // Encrypts each block independently, in place.
  void encrypt_blocks(std::span<AesBlock> blocks) const;

  [[nodiscard]] AesBlock encrypt_block(AesBlock block) const {
    encrypt_blocks({&block, 1});
    return block;
  }

 private:
  using Context = std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)>;

  Context context_;
};

}  // namespace trafmat
