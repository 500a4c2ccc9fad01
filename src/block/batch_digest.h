#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>

#include "anonymize/aes_cipher.h"
#include "anonymize/key.h"
#include "block/frame.h"
#include "common/packet_header.h"

namespace trafmat {

// Computes AES(Poly1305(bytes)) under two derived keys. Encrypting a universal hash gives a
// pseudorandom function, and hides the outputs that would disclose a reused Poly1305 key.
// Thread-safe.
class BatchDigester {
 public:
  // One digest computation, which must not outlive its digester.
  class Stream {
   public:
    explicit Stream(const BatchDigester& digester);

    void append_headers(std::span<const PacketHeader> headers);
    [[nodiscard]] BatchDigest finish_digest();

   private:
    const AesCipher& cipher_;
    std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> context_;
  };

  explicit BatchDigester(const AnonymizationKey& key);

 private:
  AesKey hash_key_;
  AesCipher cipher_;
  std::unique_ptr<EVP_MAC, void (*)(EVP_MAC*)> algorithm_;
};

}  // namespace trafmat
