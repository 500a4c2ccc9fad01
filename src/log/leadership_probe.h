#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "log/leader_context.h"
#include "log/replicator.h"

namespace trafmat {

// Confirms that a writer has no successor. A takeover completes only after it has fenced a member
// of every write quorum of the newest segment, so one unfenced quorum proves that none has.
class LeadershipProbe {
 public:
  LeadershipProbe(LeaderContext& context, Replicator& replicator)
      : environment_(context.environment), replicator_(replicator) {}

  // Calls `done` with the outcome of a round that starts no earlier than this call.
  void confirm_leadership(StatusCallback done);

  // No round succeeds before this call. A confirmed tail tells clients which batches the takeover
  // discarded, so the disks must first show that too, for rebuilding etcd.
  void allow_confirmations();

  void fail_requests(const Error& error);

 private:
  void start_round();
  void count_response(const Status& status);
  void handle_quorum();
  void finish_round(const Status& status);

  ScopedEnvironment environment_;
  Replicator& replicator_;
  std::vector<StatusCallback> current_requests_;  // Empty unless a round is in progress.
  std::vector<StatusCallback> next_requests_;
  std::uint64_t round_ = 0;
  SegmentId segment_;
  std::size_t missing_success_count_ = 0;
  std::size_t pending_response_count_ = 0;
  bool allows_confirmations_ = false;
};

}  // namespace trafmat
