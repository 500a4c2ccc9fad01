#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "anonymize/key.h"
#include "common/result.h"
#include "protocol/ingest.pb.h"
#include "protocol/ledger.pb.h"

namespace trafmat {

// The encryption of a ledger's table, and its changes that no frame carries yet.
class LedgerTable {
 public:
  static constexpr std::uint32_t kVersion = 1;

  explicit LedgerTable(std::string_view cursor_key);

  [[nodiscard]] static bool is_writer_key(std::uint64_t key) { return key >> 56 == 0xFF; }

  // Returns a keyed hash of `name` that is neither 0 nor a key of the writer.
  [[nodiscard]] std::uint64_t compute_key(std::string_view name) const;

  // Returns kCorrupt if `bytes` is damaged, or has another key or version.
  [[nodiscard]] Result<wire::LedgerValue> decrypt_value(std::string_view bytes) const;

  // Returns the bytes that the value takes of kMaxLedgerBytes.
  std::size_t put_value(std::uint64_t key, wire::LedgerValue value);
  void delete_value(std::uint64_t key) { changes_[key].clear(); }

  [[nodiscard]] bool has_updates() const { return !changes_.empty(); }
  [[nodiscard]] std::vector<wire::LedgerUpdate> take_updates();

 private:
  AnonymizationKey cursor_key_;
  AesKey value_key_{};
  std::map<std::uint64_t, std::string> changes_;  // Not yet encrypted.
};

}  // namespace trafmat
