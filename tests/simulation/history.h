#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "block/frame/frame.h"
#include "simulation/scenario.h"
#include "storage/log/metadata/metadata.h"

namespace trafmat::simulation {

// The payload of a simulated record: a frame with one batch and no links.
struct Payload {
  BatchEntry batch;
  Epoch writer_epoch = 0;  // With the batch's first sequence number, it identifies the record.
  Epoch session_epoch = 0;
  std::uint64_t session_number = 0;  // 0 for a batch without a session.

  [[nodiscard]] static Payload parse(const LogRecord& record) {
    return load_unaligned<Payload>(record.payload.data());
  }
  [[nodiscard]] SharedBytes serialize() const {
    return SharedBytes::copy_from({reinterpret_cast<const std::uint8_t*>(this), sizeof(*this)});
  }

  bool operator==(const Payload&) const = default;
};

// The one sequence of committed records with which every leader, reader, acknowledgement and
// metadata update must agree. Each disagreement is reported as a violation that starts with
// "safety".
class History {
 public:
  History(Simulator& simulator, const Scenario& scenario)
      : simulator_(simulator), scenario_(scenario) {}

  void add_appended_record(const LogRecord& record);
  // `record` must be committed already, or continue the history.
  void add_committed_record(const LogRecord& record);
  // The records of a closed segment are committed.
  void add_metadata_update(const LogHead& previous, const MetadataUpdate& update);

  // Clients now know which records the takeover by `epoch` discarded.
  void add_confirmed_epoch(Epoch epoch) { confirmed_epoch_ = std::max(confirmed_epoch_, epoch); }
  [[nodiscard]] Epoch get_confirmed_epoch() const { return confirmed_epoch_; }

  // `record` must be committed already.
  void check_committed(const LogRecord& record);

  [[nodiscard]] const RecordMetadata& get_last_record() const { return last_record_; }
  [[nodiscard]] std::uint64_t get_end() const { return last_record_.sequences.end; }
  // Returns the committed record that contains `sequence`, or null.
  [[nodiscard]] const LogRecord* find_record(std::uint64_t sequence) const;

 private:
  void add_closed_segment(const StoredSegment& segment);
  void check_floor(const LogHead& previous, const LogHead& head);

  Simulator& simulator_;
  const Scenario& scenario_;
  std::map<std::pair<Epoch, std::uint64_t>, LogRecord> appended_;  // By first sequence number.
  std::map<std::uint64_t, LogRecord> committed_;                   // By sequence end.
  RecordMetadata last_record_;
  Epoch writer_epoch_ = 0;  // Of the last completed takeover.
  Epoch confirmed_epoch_ = 0;
  std::pair<Epoch, std::uint64_t> newest_session_;
};

}  // namespace trafmat::simulation
