#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "common/log_record.h"

namespace trafmat {

// Finds the last record that a collector of a release up to 0.3.0 wrote from an input whose capture
// times it did not store: an interface, a socket, a spool, or a pipe before 0.3.0. Reads O(log n)
// of a session's n records. Performs no I/O. Not thread-safe.
class UntimedRecordSearch {
 public:
  static constexpr int kMaxSessionCount = 256;

  // Searches the records up to `sequence_end`.
  explicit UntimedRecordSearch(std::uint64_t sequence_end) : session_begin_(sequence_end) {}

  // Returns 0 if get_time() is final. Otherwise the next call must be add_record() with the record
  // that has the sequence before the result, or skip_lost_record().
  [[nodiscard]] std::uint64_t get_unread_sequence_end() const;
  void add_record(const RecordMetadata& metadata);
  void skip_lost_record();

  // Returns the commit time of that record, or 0 if no retained record is untimed. If it precedes
  // kMaxSessionCount sessions, the result is only an upper bound.
  [[nodiscard]] UnixMicros get_time() const { return time_; }

 private:
  // The epoch and the number of the newest session, and whether that session wrote the record.
  using SessionKey = std::tuple<std::uint64_t, std::uint64_t, bool>;

  [[nodiscard]] bool is_at_session_boundary() const {
    return !session_ || other_end_ >= session_begin_;
  }

  // All records of [session_begin_, session_end_) are of session_, and none is untimed.
  std::optional<SessionKey> session_;
  std::uint64_t session_begin_;
  std::uint64_t session_end_ = 0;
  std::uint64_t other_end_ = 0;  // Of the last earlier record that is known to be different.
  int session_count_ = 0;
  UnixMicros time_ = 0;
};

}  // namespace trafmat
