#include "storage/log/leader/leadership_probe.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

constexpr Duration kHedgeDelay = std::chrono::milliseconds(20);

}  // namespace

void LeadershipProbe::probe_all_members(StatusCallback done) {
  asks_all_members_ = true;
  confirm_leadership(std::move(done));
}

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
  pending_response_count_ = segment.members.size();
  missing_success_count_ = segment.quorum.size;
  const std::vector<NodeId> quorum = std::exchange(quorum_, {});
  const bool asks_all = std::exchange(asks_all_members_, false) || segment_ != segment.id ||
                        quorum.size() < missing_success_count_;
  segment_ = segment.id;
  unasked_members_.clear();
  for (const MemberProgress& progress : segment.members) {
    asks_all || contains_node(quorum, progress.member.node)
        ? send_probe(progress.member)
        : unasked_members_.push_back(progress.member);
  }
  if (!unasked_members_.empty()) {
    environment_.schedule_callback(kHedgeDelay, [this, round = round_] {
      if (round == round_) {
        ask_remaining_members();
      }
    });
  }
}

void LeadershipProbe::send_probe(Member member) {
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
          count_response(member.node, response.ok() ? Status{} : response.error());
        }
      });
}

void LeadershipProbe::ask_remaining_members() {
  for (const Member member : std::exchange(unasked_members_, {})) {
    send_probe(member);
  }
}

void LeadershipProbe::count_response(NodeId node, const Status& status) {
  --pending_response_count_;
  if (!status.ok()) {
    ask_remaining_members();
  } else if (quorum_.push_back(node); --missing_success_count_ == 0) {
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
