#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "storage/log/replica/replica_messages.h"

namespace trafmat {

// The disk of a Replica. Callbacks run later, never inside the call. A Replica has at most one
// operation other than read_records in progress per segment.
class ReplicaDisk {
 public:
  using Callback = std::function<void(Status)>;
  using ReadCallback = std::function<void(Result<std::vector<LogRecord>>)>;

  virtual ~ReplicaDisk() = default;

  // Whether appends fail unless they use the reserve. Creation always uses it.
  [[nodiscard]] virtual bool is_full() const { return false; }
  [[nodiscard]] virtual DiskSpace get_space() const { return {}; }

  // Success means durable. After an error, the segment is unchanged.
  virtual void create_segment(SegmentId id, SegmentHeader header, Callback done) = 0;
  virtual void append_records(SegmentId id, std::vector<LogRecord> records, bool use_reserve,
                              Callback done) = 0;
  // See SegmentStore::replace_segment.
  virtual void replace_segment(SegmentId id, SegmentHeader header, OffsetRange sequences,
                               std::vector<LogRecord> records, bool closes_file, bool use_reserve,
                               Callback done) = 0;
  virtual void close_segment(SegmentId id, Callback done) = 0;
  virtual void remove_segment(SegmentId id, Callback done) = 0;
  // Returns durable records only, kNotFound, kCorrupt or kOverloaded.
  virtual void read_records(SegmentId id, SegmentReadRequest query, ReadCallback done) = 0;
};

// One process's side of the replica protocol, for all logs. Performs no I/O and is deterministic.
// Not thread-safe.
//
// A fence needs no disk write: only the process that created a copy appends to it, so a restart
// fences every copy.
class Replica {
 public:
  // `copies` are those found on `disk`, which must have made them durable.
  Replica(Incarnation incarnation, ReplicaDisk& disk, std::vector<CopyState> copies);

  // Calls `respond` exactly once, possibly before returning.
  void handle_request(ReplicaRequest request, ReplicaCallback respond);
  // Returns the response to a kProbe request.
  Result<ReplicaResponse> probe_copy(const ReplicaRequest& request) const;

  // Returns at most `limit` copies from `first` on, in id order.
  [[nodiscard]] std::vector<CopyState> list_copies(SegmentId first = {},
                                                   std::size_t limit = SIZE_MAX) const;
  [[nodiscard]] std::vector<SegmentId> list_corrupt_copies() const {
    return {corrupt_copies_.begin(), corrupt_copies_.end()};
  }
  // Call it once every byte of a corrupt copy has been read intact, because a read error can pass.
  // `stored` is the copy's current state on the disk, which may have more records than were
  // readable at the start. Does nothing during a write to the copy.
  void mark_copy_intact(CopyState stored);

 private:
  struct QueuedWrite {
    ReplicaRequest request;
    ReplicaCallback respond;
  };

  struct Copy {
    CopyState state;
    RequestStamp stamp;
    bool has_file = true;
    bool is_fenced = true;
    bool is_writing = false;
    std::vector<QueuedWrite> queue;
    SegmentExtent replacement_extent;  // Of the records that kReplace has written.
    std::uint64_t number = 0;          // Differs from that of any earlier copy of the segment.

    [[nodiscard]] bool is_being_removed() const {
      return is_writing && queue.front().request.operation == ReplicaOperation::kRemove;
    }
  };

  Status check_not_ahead(const ReplicaRequest& request) const;
  Status check_not_fenced(const ReplicaRequest& request) const;
  Status check_not_outdated(const ReplicaRequest& request, const Copy& copy) const;
  Result<ReplicaResponse> fence_copy(const ReplicaRequest& request);
  Result<Copy*> admit_write(const ReplicaRequest& request);
  Result<Copy*> admit_creation(const ReplicaRequest& request);
  Copy& find_or_add_copy(SegmentId id);
  void remove_older_markers(SegmentId marker);
  void read_records(SegmentId id, SegmentReadRequest query, const ReplicaCallback& respond);

  void start_writes(Copy& copy);
  void start_append(Copy& copy);
  void start_replacement(Copy& copy);
  void start_close(Copy& copy);
  void start_removal(Copy& copy);
  void finish_append(Copy& copy, std::size_t write_count, const Status& status);
  void complete_first_write(Copy& copy, const Status& status);
  void erase_copy(Copy& copy, const Error& reason);
  // Returns the callback of a disk operation on `copy`, which is busy until then.
  ReplicaDisk::Callback begin_disk_write(Copy& copy, std::function<void(const Status&)> finish);

  Incarnation incarnation_;
  ReplicaDisk& disk_;
  std::map<SegmentId, Copy> copies_;
  std::uint64_t last_copy_number_ = 0;
  std::set<SegmentId> corrupt_copies_;
  // The lowest index that kCreate still accepts.
  std::map<std::pair<LogId, Epoch>, std::uint64_t> next_indexes_;
};

}  // namespace trafmat
