#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "storage/log/leader/leader_context.h"
#include "storage/log/leader/replicator.h"

namespace trafmat {

// Confirms that a writer has no successor. A takeover completes only after it has fenced a member
// of every write quorum of the newest segment, so one unfenced quorum proves that none has.
class LeadershipProbe {
 public:
  LeadershipProbe(LeaderContext& context, Replicator& replicator)
      : environment_(context.environment), replicator_(replicator) {}

  // Calls `done` with the outcome of a round that starts no earlier than this call. A round asks
  // the members that formed the last quorum, and the others only if those fail or are slow.
  void confirm_leadership(StatusCallback done);
  // As confirm_leadership, but the round asks every member, so that each reveals its faults.
  void probe_all_members(StatusCallback done);

  // No round succeeds before this call. A confirmed tail tells clients which batches the takeover
  // discarded, so the disks must first show that too, for rebuilding etcd.
  void allow_confirmations();

  void fail_requests(const Error& error);

 private:
  void start_round();
  void send_probe(Member member);
  void ask_remaining_members();
  void count_response(NodeId node, const Status& status);
  void handle_quorum();
  void finish_round(const Status& status);

  ScopedEnvironment environment_;
  Replicator& replicator_;
  std::vector<StatusCallback> current_requests_;  // Empty unless a round is in progress.
  std::vector<StatusCallback> next_requests_;
  std::uint64_t round_ = 0;
  SegmentId segment_;
  std::size_t missing_success_count_ = 0;
  std::size_t pending_response_count_ = 0;  // Including unasked_members_.
  std::vector<Member> unasked_members_;
  std::vector<NodeId> quorum_;     // The nodes that have confirmed the latest round.
  bool asks_all_members_ = false;  // In the next round.
  bool allows_confirmations_ = false;
};

}  // namespace trafmat
