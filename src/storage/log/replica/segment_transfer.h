#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "storage/log/leader/leader_context.h"

namespace trafmat {

enum class TransferUrgency : std::uint8_t {
  kTakeover,    // At full speed, and into the disk reserve.
  kBackground,  // Rate-limited.
};

// What the transfer of a segment with lost records needs.
struct PlaceholderOptions {
  // The process in whose copy a LossFinder has just found no lost record. Any other one is refused.
  Incarnation examined_incarnation = 0;
  // What remains of the lost records, by first sequence number. Window boundaries need it.
  std::map<std::uint64_t, RecordMetadata> intact_metadata;
  RecordMetadata last_closed_record;  // See LogHead.
};

// Makes one node's copy of a segment complete and durable, reading the missing records from the
// other nodes of `segment`. A corrupt copy is replaced atomically, because the sources may fail or
// be removed meanwhile. If only it has some record, a background transfer also reads from it.
// Records without a payload take the positions of segment.lost_records, always in a new file.
class SegmentTransfer {
 public:
  // `done` gets kCorrupt if some record is readable on no source. It may destroy this object.
  // `complete_nodes` have complete copies that the chain lists. If `target` has no space for a
  // second file, its corrupt copy is deleted once every record has been read intact from them. A
  // takeover does so only after the disk, including its reserve, has refused the second file.
  SegmentTransfer(LeaderContext& context, StoredSegment segment, NodeId target,
                  TransferUrgency urgency, StatusCallback done,
                  std::vector<NodeId> complete_nodes = {},
                  PlaceholderOptions placeholder_options = {});

  // The process whose copy was inspected.
  [[nodiscard]] Member get_target() const { return target_; }
  [[nodiscard]] std::uint64_t get_transferred_bytes() const { return transferred_bytes_; }

 private:
  void inspect_copy(const ReplicaResponse& response);
  [[nodiscard]] bool lacks_replacement_space() const;
  [[nodiscard]] bool should_remove_copy() const;
  [[nodiscard]] bool was_replacement_refused() const;
  void prepare_removal();
  void rewind_transfer();
  void continue_transfer();
  void read_records(std::size_t attempt_count, bool has_timeout = false);
  // `lost` has next_sequence_.
  void write_lost_records(LostRecords lost);
  void write_records(std::vector<LogRecord> records);
  void call_target(ReplicaRequest request, std::function<void(const ReplicaResponse&)> next_step);
  void finish_transfer(const Status& status);

  LeaderContext& context_;
  ScopedEnvironment environment_;
  StoredSegment segment_;  // `nodes` holds the sources, the next one to try first.
  Member target_;
  TransferUrgency urgency_;
  StatusCallback done_;
  std::vector<NodeId> complete_nodes_;
  PlaceholderOptions placeholder_options_;
  std::uint64_t next_sequence_ = 0;
  RecordMetadata previous_record_;  // Only the time is set at the start of the segment.
  std::uint64_t transferred_bytes_ = 0;
  std::uint64_t initial_free_bytes_ = 0;  // Of the target.
  int timeout_round_count_ = 0;           // Rounds of reads in which no source answered in time.
  bool is_verifying_sources_ = false;     // A replacement starts only if every record is readable.
  bool may_read_target_;
  bool is_replacing_ = false;
  bool has_removed_copy_ = false;
  bool may_use_reserve_ = false;  // To restore the copy that a background transfer deleted.
};

}  // namespace trafmat
