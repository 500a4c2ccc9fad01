#pragma once

#include <openssl/types.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "anonymize/aes_cipher.h"
#include "anonymize/key.h"
#include "block/aggregation/header_scan.h"
#include "block/frame/frame.h"

// derive(purpose) is the first 16 bytes of HMAC-SHA256 of `purpose` under the 32-byte anonymization
// key. The key fingerprint is the first 8 bytes of derive("trafmat key fingerprint").
//
// A batch digest covers the batch's 9-byte .hdr records, invalid ones included:
// 1. Encrypt the 16-byte integers 0 to 143 with AES-128 under derive("trafmat batch nh"). The
//    result is two NH keys of 288 u32 words each.
// 2. For each whole chunk m of 128 records, and for each NH key k, output the u64 sum of
//    ((m[2i] + k[2i]) mod 2^32) * ((m[2i+1] + k[2i+1]) mod 2^32).
// 3. Append the remaining records, then the batch's header count as a u64.
// 4. Compute Poly1305 of that output, with r = derive("trafmat batch poly1305") and s = 0.
// 5. Encrypt the result with AES-128 under derive("trafmat batch digest").
// A batch with lengths XORs that with a rotation of the digest of its 9-byte PacketDetails.
namespace trafmat {

// Computes AES(Poly1305(NH(batch))) under three derived keys. NH and Poly1305 are universal hashes,
// and encrypting a universal hash gives a pseudorandom function. Two different batches collide with
// a probability of about 2^-64. Thread-safe.
class BatchDigester {
 public:
  // NH reduces each chunk of this many headers to one 64-bit sum per pass.
  static constexpr std::size_t kChunkSize = 128;
  static constexpr std::size_t kPassCount = 2;

  using PassKey = std::array<AesBlock, kChunkSize * sizeof(PacketHeader) / sizeof(AesBlock)>;
  using PassKeys = std::array<PassKey, kPassCount>;

  // One digest computation, which must not outlive its digester or its batch.
  class Stream {
   public:
    Stream(const BatchDigester& digester, HeaderSpan batch);

    // Hashes about the next `header_count` headers now, so that the caller finds them in the cache.
    // Has no effect on the digest.
    void consume_headers(std::size_t header_count);

    [[nodiscard]] BatchDigest finish_digest();

   private:
    void append_bytes(const void* bytes, std::size_t byte_count);

    const BatchDigester& digester_;
    HeaderSpan batch_;
    std::size_t consumed_count_ = 0;
    std::size_t hashed_count_ = 0;  // A multiple of kChunkSize.
    std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> context_;
  };

  explicit BatchDigester(const AnonymizationKey& key);

 private:
  alignas(64) PassKeys pass_keys_{};
  AesKey poly1305_key_;
  AesCipher cipher_;
  std::unique_ptr<EVP_MAC, void (*)(EVP_MAC*)> poly1305_;
};

}  // namespace trafmat
