#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "collector/admission/input_description.h"
#include "collector/ledger/input_ledger.h"

namespace trafmat {

// A pipe does not name its interface, so the successor of a stopped one can be a restart, or can
// receive the same packets up to kMaxPathDelay later. Only then does it have the stopped pipe's
// last packets within that time. Performs no I/O.
class RepeatedTail {
 public:
  // Returns nullopt unless the input is a live pipe that begins within an earlier pipe of its host,
  // or at most kMaxPathDelay after a stopped one.
  [[nodiscard]] static std::optional<RepeatedTail> find_stopped_pipe(
      const InputLedger& ledger, const InputDescription& description, const RecordKey& first_key);

  // `keys` are all of the input so far. Returns how many of the first repeat the stopped pipe, or
  // nullopt if later keys can change that. `is_final` is true if none are to be waited for.
  [[nodiscard]] std::optional<std::size_t> count_repeated_keys(std::span<const RecordKey> keys,
                                                               bool is_final);

  [[nodiscard]] const LedgerEntry& get_entry() const { return *entry_; }

 private:
  std::shared_ptr<const LedgerEntry> entry_;
  CaptureRange margin_;
  std::set<std::uint32_t> hashes_;  // Of its last packets.
  std::uint32_t last_hash_ = 0;
  std::size_t scanned_count_ = 0;
  std::size_t repeated_count_ = 0;
  bool is_complete_ = false;  // Whether all of hashes_ were found together.
};

}  // namespace trafmat
