#include "log/leadership_probe.h"

#include <algorithm>
#include <utility>

namespace trafmat {

void LeadershipProbe::confirm_leadership(StatusCallback done) {
  next_requests_.push_back(std::move(done));
  if (current_requests_.empty()) {
    start_round();
  }
}

void LeadershipProbe::allow_confirmations() {
  allows_confirmations_ = true;
  if (!current_requests_.empty() && missing_success_count_ == 0) {
    finish_round({});
  }
}

void LeadershipProbe::fail_requests(const Error& error) {
  std::ranges::move(std::exchange(next_requests_, {}), std::back_inserter(current_requests_));
  finish_round(error);
}

void LeadershipProbe::start_round() {
  std::ranges::move(std::exchange(next_requests_, {}), std::back_inserter(current_requests_));
  const SegmentProgress& segment = replicator_.get_segments().back();
  ++round_;
  segment_ = segment.id;
  pending_response_count_ = segment.members.size();
  missing_success_count_ = get_quorum_size(segment.members.size());
  for (const MemberProgress& progress : segment.members) {
    const Member member = progress.member;
    environment_.call_replica(
        member.node,
        {.operation = ReplicaOperation::kProbe,
         .segment = segment_,
         .incarnation = member.incarnation},
        kControlTimeout,
        [this, member, id = segment_, round = round_](const Result<ReplicaResponse>& response) {
          if (!response.ok()) {
            replicator_.handle_probe_error(id, member.node, response.error());
          }
          if (round == round_ && missing_success_count_ != 0) {
            count_response(response.ok() ? Status{} : response.error());
          }
        });
  }
}

void LeadershipProbe::count_response(const Status& status) {
  --pending_response_count_;
  if (status.ok() && --missing_success_count_ == 0) {
    return handle_quorum();
  }
  if (pending_response_count_ >= missing_success_count_) {
    return;
  }
  if (replicator_.get_segments().back().id != segment_) {
    return start_round();
  }
  finish_round(make_error(ErrorCode::kUnavailable, "no quorum confirms the leader of log {}: {}",
                          format_log_id(segment_.log), status.error().message));
}

void LeadershipProbe::handle_quorum() {
  if (allows_confirmations_) {
    return finish_round({});
  }
  environment_.schedule_callback(kControlTimeout, [this, round = round_] {
    if (round == round_) {
      finish_round(make_error(ErrorCode::kUnavailable,
                              "no quorum has stored the takeover of log {} yet",
                              format_log_id(segment_.log)));
    }
  });
}

void LeadershipProbe::finish_round(const Status& status) {
  ++round_;
  const std::vector<StatusCallback> requests = std::exchange(current_requests_, {});
  if (!next_requests_.empty()) {
    start_round();
  }
  for (const StatusCallback& done : requests) {
    done(status);
  }
}

}  // namespace trafmat
