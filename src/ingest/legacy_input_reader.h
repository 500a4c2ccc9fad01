#pragma once

#include <cstddef>
#include <cstdint>

#include "common/log_record.h"
#include "ingest/untimed_record_search.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

// Collects the newest input cursors of the records that releases up to 0.3.0 wrote, by following
// the links between their checkpoints, and then runs an UntimedRecordSearch. Performs no I/O. Not
// thread-safe.
class LegacyInputReader {
 public:
  static constexpr int kMaxInputCount = 4096;
  static constexpr std::size_t kMaxCursorBytes = std::size_t{16} << 20;

  explicit LegacyInputReader(const wire::LegacyRecords& records);

  // add_record() next needs the record with the sequence before this. 0 if get_inputs() is final.
  [[nodiscard]] std::uint64_t get_unread_sequence_end() const {
    return unread_sequence_end_ != 0 ? unread_sequence_end_ : search_.get_unread_sequence_end();
  }
  void add_record(const RecordMetadata& metadata);
  // Continues without that record.
  void skip_lost_record();

  [[nodiscard]] const wire::LegacyInputs& get_inputs() const { return inputs_; }
  // Sets input_cursors and omitted_inputs_time of `response`.
  void find_cursors(const wire::OpenSessionRequest& request,
                    wire::OpenSessionResponse& response) const;

  // Approximates the memory of get_inputs().
  [[nodiscard]] std::size_t get_byte_count() const { return cursor_bytes_; }

 private:
  std::uint64_t unread_sequence_end_;  // Of the next list of cursors.
  UntimedRecordSearch search_;
  std::size_t cursor_bytes_ = 0;
  wire::LegacyInputs inputs_;
};

}  // namespace trafmat
