#include "anonymize/authenticated_cipher.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <array>
#include <memory>

#include "common/bytes.h"

namespace trafmat {
namespace {

// Writes input.size() bytes to `output`, and writes or verifies `tag`.
bool apply_cipher(const AesKey& key, std::string_view nonce, std::string_view input, char* output,
                  char* tag, bool encrypts) {
  TRAFMAT_CHECK(nonce.size() == kCipherNonceBytes && input.size() <= INT32_MAX);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              &EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  auto* output_bytes = reinterpret_cast<std::uint8_t*>(output);
  int size = 0;
  return EVP_CipherInit(context, EVP_aes_128_gcm(), key.data(), as_byte_span(nonce).data(),
                        encrypts ? 1 : 0) == 1 &&
         EVP_CipherUpdate(context, output_bytes, &size, as_byte_span(input).data(),
                          static_cast<int>(input.size())) == 1 &&
         (encrypts ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kCipherTagBytes, tag) == 1) &&
         EVP_CipherFinal(context, output_bytes, &size) == 1 &&
         (!encrypts ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kCipherTagBytes, tag) == 1);
}

}  // namespace

std::string encrypt_message(const AesKey& key, std::string_view plaintext) {
  std::array<std::uint8_t, kCipherNonceBytes> nonce{};
  TRAFMAT_CHECK(RAND_bytes(nonce.data(), nonce.size()) == 1);
  return encrypt_message(key, plaintext, as_string_view(nonce));
}

std::string encrypt_message(const AesKey& key, std::string_view plaintext, std::string_view nonce) {
  std::string message(nonce);
  message.resize(kCipherNonceBytes + plaintext.size() + kCipherTagBytes);
  char* ciphertext = &message[kCipherNonceBytes];
  TRAFMAT_CHECK(
      apply_cipher(key, nonce, plaintext, ciphertext, ciphertext + plaintext.size(), true));
  return message;
}

std::optional<std::string> decrypt_message(const AesKey& key, std::string_view message) {
  if (message.size() < kCipherNonceBytes + kCipherTagBytes) {
    return std::nullopt;
  }
  std::string plaintext(message.size() - kCipherNonceBytes - kCipherTagBytes, '\0');
  std::string tag(message.substr(message.size() - kCipherTagBytes));
  if (!apply_cipher(key, message.substr(0, kCipherNonceBytes),
                    message.substr(kCipherNonceBytes, plaintext.size()), plaintext.data(),
                    tag.data(), false)) {
    return std::nullopt;
  }
  return plaintext;
}

}  // namespace trafmat
