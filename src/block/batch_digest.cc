#include "block/batch_digest.h"

#include <openssl/evp.h>

#include <algorithm>
#include <array>

#include "common/check.h"

namespace trafmat {

BatchDigester::BatchDigester(const AnonymizationKey& key)
    : hash_key_(derive_key(key, "trafmat batch hash")),
      cipher_(derive_key(key, "trafmat batch digest")),
      algorithm_(EVP_MAC_fetch(nullptr, "POLY1305", nullptr), EVP_MAC_free) {
  TRAFMAT_CHECK(algorithm_ != nullptr, "OpenSSL does not provide Poly1305");
}

BatchDigester::Stream::Stream(const BatchDigester& digester)
    : cipher_(digester.cipher_),
      context_(EVP_MAC_CTX_new(digester.algorithm_.get()), EVP_MAC_CTX_free) {
  std::array<std::uint8_t, 32> key{};  // The multiplier r, then the addend s = 0.
  std::ranges::copy(digester.hash_key_, key.begin());
  TRAFMAT_CHECK(context_ != nullptr &&
                EVP_MAC_init(context_.get(), key.data(), key.size(), nullptr) == 1);
}

void BatchDigester::Stream::append_headers(std::span<const PacketHeader> headers) {
  TRAFMAT_CHECK(EVP_MAC_update(context_.get(),
                               reinterpret_cast<const std::uint8_t*>(headers.data()),
                               headers.size_bytes()) == 1);
}

BatchDigest BatchDigester::Stream::finish_digest() {
  AesBlock hash;
  std::size_t hash_size = 0;
  TRAFMAT_CHECK(EVP_MAC_final(context_.get(), hash.data(), &hash_size, hash.size()) == 1);
  return cipher_.encrypt_block(hash);
}

}  // namespace trafmat
