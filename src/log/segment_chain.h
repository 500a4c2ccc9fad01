#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "log/leader_context.h"

namespace trafmat {

struct ChainChange {
  std::function<void(LogHead&)> edit_head;     // Optional.
  std::vector<StoredSegment> closed_segments;  // Appended, or replacing existing entries.
  std::function<void()> on_applied;            // Runs as soon as the chain shows the change.
};

// A leader's copy of its log's metadata. Changes are written to etcd one at a time, by
// compare-and-swap, and become visible here only once etcd has them.
class SegmentChain {
 public:
  // `on_conflict` runs if another leader has changed the head. It may destroy this object.
  SegmentChain(LeaderContext& context, LogMetadata metadata, std::function<void()> on_conflict);

  // Retries for as long as etcd is unreachable.
  void submit_change(ChainChange change);

  [[nodiscard]] const LogHead& get_head() const { return head_; }
  [[nodiscard]] const std::deque<StoredSegment>& get_closed_segments() const { return closed_; }
  [[nodiscard]] std::uint64_t get_closed_bytes() const { return closed_bytes_; }
  [[nodiscard]] const StoredSegment* find_closed_segment(SegmentId id) const;

  // Whether `id` is open, or may still be opened.
  [[nodiscard]] bool is_open_or_future(SegmentId id) const;

 private:
  void start_update();
  void send_update();
  void resolve_mismatch();
  void apply_update(std::int64_t revision);

  ScopedEnvironment environment_;
  std::function<void()> on_conflict_;
  LogHead head_;
  std::deque<StoredSegment> closed_;
  std::uint64_t closed_bytes_ = 0;
  std::deque<ChainChange> changes_;
  MetadataUpdate update_;  // For changes_.front(); expected_revision is always that of head_.
};

}  // namespace trafmat
