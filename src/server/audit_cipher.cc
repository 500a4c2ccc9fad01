#include "server/audit_cipher.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <array>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "anonymize/authenticated_cipher.h"
#include "common/text.h"

namespace trafmat {
namespace {

constexpr char kFormatVersion = 1;

void replace_pseudonyms(boost::json::object& record, const std::string& message) {
  record.stable_erase("pseudonyms");
  record["encrypted_pseudonyms"] = format_hex(as_byte_span(kFormatVersion + message));
}

}  // namespace

void AuditCipher::encrypt_pseudonyms(boost::json::object& record) const {
  replace_pseudonyms(record,
                     encrypt_message(key_, boost::json::serialize(record.at("pseudonyms"))));
}

void AuditCipher::encrypt_stored_pseudonyms(boost::json::object& record) const {
  if (!record.contains("pseudonyms")) {
    return;
  }
  const std::string text = boost::json::serialize(record);
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> digest{};
  TRAFMAT_CHECK(HMAC(EVP_sha256(), key_.data(), static_cast<int>(key_.size()),
                     as_byte_span(text).data(), text.size(), digest.data(), nullptr) != nullptr);
  replace_pseudonyms(record, encrypt_message(key_, boost::json::serialize(record.at("pseudonyms")),
                                             as_string_view(digest).substr(0, kCipherNonceBytes)));
}

void AuditCipher::decrypt_pseudonyms(boost::json::object& record) const {
  const boost::json::value* field = record.if_contains("encrypted_pseudonyms");
  if (field == nullptr || !field->is_string()) {
    return;
  }
  const std::string bytes = absl::HexStringToBytes(field->get_string().c_str());
  if (!bytes.starts_with(kFormatVersion)) {
    return;
  }
  if (const auto text = decrypt_message(key_, std::string_view(bytes).substr(1))) {
    record.stable_erase("encrypted_pseudonyms");
    record["pseudonyms"] = boost::json::parse(*text);
  }
}

}  // namespace trafmat
