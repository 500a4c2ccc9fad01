#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/log_record.h"
#include "common/result.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

using LedgerUpdates = google::protobuf::RepeatedPtrField<wire::LedgerUpdate>;

// A feed's input ledger: a table of opaque values that the feed's log stores as a snapshot and a
// chain of records with updates. A leader loads the chain from its newest record backward, and can
// append updates meanwhile. Performs no I/O. Not thread-safe.
class FeedLedger {
 public:
  // A loaded ledger has at most this many records with updates after its snapshot.
  static constexpr std::uint32_t kMaxLinkCount = 64;

  FeedLedger() = default;
  // Continues from the `position` and `time` of the log's last record.
  FeedLedger(const wire::LedgerPosition& position, UnixMicros time);

  [[nodiscard]] bool is_loaded() const { return unloaded_sequence_end_ == 0; }
  // The sequence end of the record that load_record() needs next.
  [[nodiscard]] std::uint64_t get_unloaded_sequence_end() const { return unloaded_sequence_end_; }
  // Returns kCorrupt, and changes nothing, unless `record` is that record.
  Status load_record(const LogRecord& record);
  // Ends the load without that record and its predecessors.
  void abandon_load();

  // Changes the table at once, and leaves the updates to the next record. Returns kTooLarge, and
  // changes nothing, as check_updates() does or beyond kMaxPendingLedgerBytes.
  Status add_pending_updates(const LedgerUpdates& updates);
  [[nodiscard]] LedgerUpdates copy_pending_updates() const;

  // Returns kTooLarge if `updates`, or the table that they enlarge, exceed kMaxLedgerBytes.
  [[nodiscard]] Status check_updates(const LedgerUpdates& updates) const;
  // Whether the record of `valid` must have a snapshot, because retention could otherwise delete
  // the last one. Such a record requires is_loaded().
  [[nodiscard]] bool requires_snapshot(OffsetRange valid) const;

  // Sets record.ledger, unless the record needs none, and returns the position after it. Requires
  // the ranges of record.metadata. Takes O(table) time for a snapshot, and otherwise O(updates).
  [[nodiscard]] wire::LedgerPosition write_record(const LedgerUpdates& updates,
                                                  LogRecord& record) const;
  // Call once the log has accepted `record`, with the result of write_record().
  void accept_record(const LogRecord& record, const wire::LedgerPosition& position);

  // These two require is_loaded(). The table is ordered by key.
  [[nodiscard]] LedgerUpdates copy_table() const;
  [[nodiscard]] bool has_key(std::uint64_t key) const;

  // As OpenSessionResponse::lost_ledger_time.
  [[nodiscard]] UnixMicros get_lost_time() const { return position_.lost_time(); }
  // Approximates the memory of the table.
  [[nodiscard]] std::size_t get_byte_count() const;

 private:
  // The newest record with updates, if this leader wrote it.
  struct LastRecord {
    std::vector<std::uint64_t> keys;  // Sorted.
    std::uint64_t previous_sequence_end = 0;
  };

  void set_value(std::uint64_t key, std::string value);
  void finish_load();

  wire::LedgerPosition position_;
  // Until the load ends, an empty value is a deletion that hides the key's older values.
  std::map<std::uint64_t, std::string> values_;
  std::size_t byte_count_ = 0;                           // Of values_.
  std::map<std::uint64_t, std::string> pending_values_;  // They replace or delete those of values_.
  std::uint64_t unloaded_sequence_end_ = 0;
  UnixMicros unloaded_time_ = 0;  // No unloaded record is later.
  std::optional<LastRecord> last_record_;
};

}  // namespace trafmat
