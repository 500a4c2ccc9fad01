#include "collector/writer/frame_sender.h"

#include <algorithm>

#include "feed_protocol/methods.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kMaxInFlightFrameCount = 48;
// One TCP connection between virtual machines can be slower than a feed of scan traffic.
constexpr std::uint32_t kConnectionsPerFeed = 4;

Status check_decision(const wire::BatchDecision& decision, std::size_t batch_count) {
  if (decision.appended() || decision.duplicate_count() == batch_count) {
    return {};
  }
  const bool is_refused = decision.refusal_code() != 0;
  return make_error(
      is_refused ? static_cast<ErrorCode>(decision.refusal_code()) : ErrorCode::kOverlap,
      "the feed diverged from this collector (next_sequence={}): {}", decision.next_sequence(),
      is_refused ? decision.refusal_message() : "another writer committed a batch");
}

}  // namespace

Task<Result<std::size_t>> FrameSender::send_group(EncodedGroup group,
                                                  LeaderChannel::RetryPredicate should_retry) {
  const std::size_t byte_count = RpcPayload{.attachments = group.attachments}.get_byte_count();
  while (group.index != sent_count_ || !is_in_window(group.index, sent_bytes_ + byte_count)) {
    co_await progressed_.wait();
  }
  ++sent_count_;
  sent_bytes_ += byte_count;
  progressed_.notify_all();

  const Status status = co_await append_group(group, sent_bytes_, should_retry);
  while (group.index != completed_count_) {
    co_await progressed_.wait();
  }
  if (status_.ok()) {
    status_ = status;
  }
  if (status_.ok()) {
    prototype_.set_committed_sequence(group.sequence_end);
  }
  ++completed_count_;
  completed_bytes_ += byte_count;
  progressed_.notify_all();
  TRAFMAT_CO_TRY(status_);
  co_return byte_count;
}

Task<Status> FrameSender::append_group(EncodedGroup& group, std::uint64_t byte_end,
                                       const LeaderChannel::RetryPredicate& should_retry) {
  TRAFMAT_CO_TRY(status_);
  const std::size_t byte_count = RpcPayload{.attachments = group.attachments}.get_byte_count();
  OutgoingFrame frame{prototype_, std::move(group.attachments), kLeaderCallTimeout,
                      (prototype_.feed() * kConnectionsPerFeed) +
                          static_cast<std::uint32_t>(group.index % kConnectionsPerFeed)};
  wire::AppendFrameRequest& request = frame.request;
  request.set_follows_own_frame(group.index > 0);
  *request.mutable_ledger_updates() = std::move(group.ledger_updates);
  *request.mutable_annotations() = group.annotations;
  if (group.is_raw) {
    request.mutable_raw_position()->set_sequence(group.begin.sequence);
    request.mutable_raw_position()->set_valid_offset(group.begin.valid_offset);
  }
  bool awaits_window = false;
  const auto should_retry_group = [&](const Error& error) {
    window_bytes_ = 0;
    awaits_window = group.index != completed_count_;
    return !awaits_window && status_.ok() && should_retry(error);
  };
  while (true) {
    const TimePoint send_time = Clock::now();
    const auto response = co_await appender_.append_frame(frame, should_retry_group);
    if (response.ok()) {
      if (Clock::now() - send_time < kFrameAdmissionTimeout) {
        window_bytes_ =
            std::min(max_window_bytes_, std::max(window_bytes_, byte_count) + byte_count);
      }
      co_return check_decision(response->message, group.batch_count);
    }
    if (!std::exchange(awaits_window, false)) {
      co_return response.error();
    }
    while (!is_in_window(group.index, byte_end)) {
      co_await progressed_.wait();
    }
    TRAFMAT_CO_TRY(status_);
    request.set_committed_sequence(prototype_.committed_sequence());
  }
}

bool FrameSender::is_in_window(std::uint64_t index, std::uint64_t byte_end) const {
  return index == completed_count_ || (index < completed_count_ + kMaxInFlightFrameCount &&
                                       byte_end - completed_bytes_ <= window_bytes_);
}

}  // namespace trafmat
