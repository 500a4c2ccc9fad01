#include "server/audit_cipher.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <array>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <memory>
#include <span>
#include <vector>

#include "common/text.h"

namespace trafmat {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kHeaderBytes = 1 + kNonceBytes;
constexpr std::size_t kTagBytes = 16;

std::span<std::uint8_t> get_payload(std::span<std::uint8_t> message) {
  return message.subspan(kHeaderBytes, message.size() - kHeaderBytes - kTagBytes);
}

// Transforms the payload in place, and writes or verifies the tag.
bool apply_cipher(const AesKey& key, std::span<std::uint8_t> message, bool encrypts) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              &EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  const std::span<std::uint8_t> payload = get_payload(message);
  std::uint8_t* tag = message.last(kTagBytes).data();
  int size = 0;
  return EVP_CipherInit(context, EVP_aes_128_gcm(), key.data(), &message[1], encrypts ? 1 : 0) ==
             1 &&
         EVP_CipherUpdate(context, payload.data(), &size, payload.data(),
                          static_cast<int>(payload.size())) == 1 &&
         (encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal(context, tag, &size) == 1 &&
         (!encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

}  // namespace

void AuditCipher::encrypt_pseudonyms(boost::json::object& record) const {
  std::array<std::uint8_t, kNonceBytes> nonce{};
  TRAFMAT_CHECK(RAND_bytes(nonce.data(), nonce.size()) == 1);
  encrypt_with_nonce(record, nonce);
}

void AuditCipher::encrypt_stored_pseudonyms(boost::json::object& record) const {
  if (!record.contains("pseudonyms")) {
    return;
  }
  const std::string text = boost::json::serialize(record);
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> digest{};
  TRAFMAT_CHECK(HMAC(EVP_sha256(), key_.data(), static_cast<int>(key_.size()),
                     as_byte_span(text).data(), text.size(), digest.data(), nullptr) != nullptr);
  encrypt_with_nonce(record, std::span(digest).first(kNonceBytes));
}

void AuditCipher::encrypt_with_nonce(boost::json::object& record, ByteSpan nonce) const {
  const std::string text = boost::json::serialize(record.at("pseudonyms"));
  std::vector<std::uint8_t> message(kHeaderBytes + text.size() + kTagBytes);
  message[0] = kFormatVersion;
  std::ranges::copy(text, get_payload(message).begin());
  std::ranges::copy(nonce, &message[1]);
  TRAFMAT_CHECK(apply_cipher(key_, message, true));
  record.stable_erase("pseudonyms");
  record["encrypted_pseudonyms"] = format_hex(message);
}

void AuditCipher::decrypt_pseudonyms(boost::json::object& record) const {
  const boost::json::value* field = record.if_contains("encrypted_pseudonyms");
  if (field == nullptr || !field->is_string()) {
    return;
  }
  const std::string bytes = absl::HexStringToBytes(field->get_string().c_str());
  std::vector<std::uint8_t> message(bytes.begin(), bytes.end());
  if (message.size() > kHeaderBytes + kTagBytes && message[0] == kFormatVersion &&
      apply_cipher(key_, message, false)) {
    record.stable_erase("encrypted_pseudonyms");
    record["pseudonyms"] = boost::json::parse(as_string_view(get_payload(message)));
  }
}

}  // namespace trafmat
