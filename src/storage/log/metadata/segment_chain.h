#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "storage/log/leader/leader_context.h"

namespace trafmat {

struct ChainChange {
  std::function<void(LogHead&)> edit_head;     // Optional.
  std::vector<StoredSegment> closed_segments;  // Appended, or replacing existing entries.
  std::function<void()> on_applied;            // Runs as soon as the chain shows the change.
};

// A leader's copy of its log's metadata. Changes are written to etcd one at a time, by
// compare-and-swap, and become visible here only once etcd has them. The closed segments are
// loaded in the background, newest first, so that a takeover does not depend on their number.
class SegmentChain {
 public:
  struct Callbacks {
    std::function<void()> on_batch_loaded;
    // Another leader has changed the metadata, or it is corrupt. May destroy this object.
    std::function<void(const Error&)> on_failure;
  };

  SegmentChain(LeaderContext& context, VersionedHead head, Callbacks callbacks);

  // Retries for as long as etcd is unreachable.
  void submit_change(ChainChange change);

  // Asks etcd whether another leader has claimed the log, and if so calls on_failure.
  void verify_epoch();

  // When etcd last had no request to accept losses, as far as this object knows.
  [[nodiscard]] TimePoint get_time_without_request() const { return time_without_request_; }

  [[nodiscard]] bool is_loaded() const { return unloaded_.empty(); }
  [[nodiscard]] bool has_newest_segments() const { return has_loaded_batch_ || is_loaded(); }
  // The positions before the first loaded segment. Only the two ranges are set.
  [[nodiscard]] SegmentExtent get_preceding_extent() const;

  [[nodiscard]] const LogHead& get_head() const { return head_; }
  [[nodiscard]] const std::deque<StoredSegment>& get_closed_segments() const { return closed_; }
  [[nodiscard]] std::uint64_t get_closed_bytes() const { return closed_bytes_; }
  [[nodiscard]] const StoredSegment* find_closed_segment(SegmentId id) const;

  // Whether `id` is open, or may still be opened.
  [[nodiscard]] bool is_open_or_future(SegmentId id) const;

 private:
  void load_batch();
  void prepend_segments(std::vector<StoredSegment> segments, std::uint64_t sequence_begin);
  void report_failure(const Error& error);
  void report_conflict();
  void start_update();
  void send_update();
  void resolve_mismatch();
  void apply_update(std::int64_t revision);

  ScopedEnvironment environment_;
  Callbacks callbacks_;
  std::size_t batch_size_;
  LogHead head_;
  OffsetRange unloaded_;  // The sequence numbers at which segments that are not loaded may begin.
  std::uint64_t batch_sequence_count_;
  bool has_loaded_batch_ = false;
  TimePoint time_without_request_ = TimePoint::min();
  std::deque<StoredSegment> closed_;
  std::uint64_t closed_bytes_ = 0;
  std::deque<ChainChange> changes_;
  MetadataUpdate update_;  // For changes_.front(); expected_revision is always that of head_.
};

}  // namespace trafmat
