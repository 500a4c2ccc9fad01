#pragma once

#include <boost/json/object.hpp>

#include "anonymize/key.h"

// A caller can send a real address for a pseudonym, and no node can tell them apart. The
// `pseudonyms` of an audit record are therefore stored and replicated as `encrypted_pseudonyms`: in
// hexadecimal, a format version (1), a 12-byte nonce, the JSON list in AES-128-GCM, and the tag.
namespace trafmat {

class AuditCipher {
 public:
  explicit AuditCipher(const AnonymizationKey& key)
      : key_(derive_key(key, "trafmat audit record")) {}

  void encrypt_pseudonyms(boost::json::object& record) const;

  // Encrypts a record of release 0.1.0, with a nonce that every node derives alike from it.
  void encrypt_stored_pseudonyms(boost::json::object& record) const;

  // Leaves `record` unchanged if it is not encrypted, or damaged.
  void decrypt_pseudonyms(boost::json::object& record) const;

 private:
  AesKey key_;
};

}  // namespace trafmat
