#pragma once

#include <cstddef>
#include <deque>
#include <functional>

#include "storage/log/leader/leader_context.h"

namespace trafmat {

// Forms a replica group by creating an empty copy of a segment on each member, trying other nodes
// after failures. Copies exist before etcd lists the segment, so a member without one has lost it.
// The members are spread over the failure domains, and none of these has a write quorum of them.
class SegmentCreation {
 public:
  using Callback = std::function<void(Result<OpenSegment>)>;

  // Once a quorum has copies, waits for the remaining members only briefly if `is_urgent`, and
  // otherwise for LogConfig::slow_member_timeout. `done` may destroy this object.
  SegmentCreation(LeaderContext& context, SegmentId id, SegmentHeader header,
                  SegmentId newest_segment, bool is_urgent, Callback done,
                  std::function<bool()> can_wait = nullptr);

 private:
  void start_creation();
  void request_copies();
  [[nodiscard]] std::vector<NodeId> list_selected_nodes() const;  // Members and pending ones.
  // Returns the first candidate in the least used domain that is below its limit. A preferred one
  // precedes all others.
  [[nodiscard]] std::deque<NodeId>::const_iterator find_candidate() const;
  [[nodiscard]] std::uint64_t get_min_free_bytes(NodeId node) const;
  void handle_response(NodeId node, const Result<ReplicaResponse>& response);
  // Tries `node` again after the remaining preferred candidates.
  void defer_candidate(NodeId node);
  void schedule_finish();
  void finish_creation();

  LeaderContext& context_;
  ScopedEnvironment environment_;
  SegmentHeader header_;
  SegmentId newest_segment_;
  bool is_urgent_;
  Callback done_;
  // While it returns true, a quorum does not end the creation before the other requests do.
  std::function<bool()> can_wait_;
  ConcurrencyLimit::Permit permit_;  // Of an urgent creation.
  OpenSegment segment_;
  std::deque<NodeId> candidates_;
  std::vector<NodeId> pending_nodes_;
  std::vector<NodeId> declined_nodes_;  // One entry per refusal.
  Error last_error_{ErrorCode::kUnavailable, "too few nodes"};
};

}  // namespace trafmat
