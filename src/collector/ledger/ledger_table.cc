#include "collector/ledger/ledger_table.h"

#include <algorithm>
#include <utility>

#include "anonymize/authenticated_cipher.h"
#include "common/bytes.h"
#include "feed_protocol/methods.h"

namespace trafmat {

LedgerTable::LedgerTable(std::string_view cursor_key) {
  std::ranges::copy(cursor_key.substr(0, cursor_key_.bytes.size()), cursor_key_.bytes.begin());
  value_key_ = derive_key(cursor_key_, "ledger value");
}

std::uint64_t LedgerTable::compute_key(std::string_view name) const {
  const AesKey hash = derive_key(cursor_key_, "ledger key " + std::string(name));
  return (load_unaligned<std::uint64_t>(hash.data()) >> 1) + 1;
}

Result<wire::LedgerValue> LedgerTable::decrypt_value(std::string_view bytes) const {
  const std::optional<std::string> plaintext = decrypt_message(value_key_, bytes);
  wire::LedgerValue value;
  if (!plaintext || !value.ParseFromString(*plaintext)) {
    return make_error(ErrorCode::kCorrupt,
                      "the input ledger has a value that is damaged, or has another key");
  }
  if (value.version() != kVersion) {
    return make_error(ErrorCode::kCorrupt,
                      "the input ledger has a value of version {}; this release reads version {}",
                      value.version(), kVersion);
  }
  return value;
}

std::size_t LedgerTable::put_value(std::uint64_t key, wire::LedgerValue value) {
  value.set_version(kVersion);
  const std::string& plaintext = changes_[key] = value.SerializeAsString();
  return kLedgerKeyBytes + kCipherNonceBytes + plaintext.size() + kCipherTagBytes;
}

std::vector<wire::LedgerUpdate> LedgerTable::take_updates() {
  std::vector<wire::LedgerUpdate> updates;
  for (const auto& [key, plaintext] : std::exchange(changes_, {})) {
    wire::LedgerUpdate& update = updates.emplace_back();
    update.set_key(key);
    if (!plaintext.empty()) {
      update.set_value(encrypt_message(value_key_, plaintext));
    }
  }
  return updates;
}

}  // namespace trafmat
