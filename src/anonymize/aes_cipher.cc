#include "anonymize/aes_cipher.h"

#include <openssl/evp.h>

#include "common/check.h"

namespace trafmat {

AesCipher::AesCipher(const AesKey& key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  TRAFMAT_CHECK(context_ != nullptr);
  TRAFMAT_CHECK(
      EVP_EncryptInit_ex2(context_.get(), EVP_aes_128_ecb(), key.data(), nullptr, nullptr) == 1);
}

void AesCipher::encrypt_blocks(std::span<AesBlock> blocks) const {
  // Encryption mutates its context, so each call uses a copy.
  const Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  TRAFMAT_CHECK(context != nullptr && EVP_CIPHER_CTX_copy(context.get(), context_.get()) == 1);
  auto* const bytes = reinterpret_cast<std::uint8_t*>(blocks.data());
  int output_size = 0;
  TRAFMAT_CHECK(EVP_EncryptUpdate(context.get(), bytes, &output_size, bytes, blocks.size_bytes()) ==
                1);
}

}  // namespace trafmat
