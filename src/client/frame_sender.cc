#include "client/frame_sender.h"

#include <optional>

#include "ingest/methods.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kMaxInFlightFrameCount = 48;
// After a failure the oldest frame is resent alone, and then this many at once, so that none queues
// behind many later ones.
constexpr std::uint64_t kMaxRetriedFrameCount = 8;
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
  while (!can_send(group.index, byte_count)) {
    co_await progressed_.wait();
  }
  ++sent_count_;
  in_flight_bytes_ += byte_count;
  progressed_.notify_all();

  const Status status = co_await append_group(group, should_retry);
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
  in_flight_bytes_ -= byte_count;
  progressed_.notify_all();
  TRAFMAT_CO_TRY(status_);
  co_return byte_count;
}

Task<Status> FrameSender::append_group(EncodedGroup& group,
                                       const LeaderChannel::RetryPredicate& should_retry) {
  TRAFMAT_CO_TRY(status_);
  OutgoingFrame frame{prototype_, std::move(group.attachments), kLeaderCallTimeout,
                      (prototype_.feed() * kConnectionsPerFeed) +
                          static_cast<std::uint32_t>(group.index % kConnectionsPerFeed)};
  wire::AppendFrameRequest& request = frame.request;
  request.set_follows_own_frame(group.index > 0);
  request.mutable_input()->set_cursor(group.input_cursor);
  *request.mutable_annotations() = group.annotations;
  if (group.is_raw) {
    request.mutable_raw_position()->set_sequence(group.begin.sequence);
    request.mutable_raw_position()->set_valid_offset(group.begin.valid_offset);
  }
  std::optional<std::uint64_t> awaited_index;  // Of the oldest frame when this one failed.
  const auto should_retry_group = [&](const Error& error) {
    if (!awaited_index && group.index != completed_count_) {
      awaited_index = completed_count_;
      return false;
    }
    return status_.ok() && (group.index != completed_count_ || should_retry(error));
  };
  auto response = co_await appender_.append_frame(frame, should_retry_group);
  if (awaited_index) {
    while (completed_count_ == awaited_index ||
           group.index >= completed_count_ + kMaxRetriedFrameCount) {
      co_await progressed_.wait();
    }
    TRAFMAT_CO_TRY(status_);
    request.set_committed_sequence(prototype_.committed_sequence());
    response = co_await appender_.append_frame(frame, should_retry_group);
  }
  if (!response.ok()) {
    co_return response.error();
  }
  co_return check_decision(response->message, group.batch_count);
}

bool FrameSender::can_send(std::uint64_t index, std::size_t byte_count) const {
  return index == completed_count_ ||
         (index == sent_count_ && index < completed_count_ + kMaxInFlightFrameCount &&
          in_flight_bytes_ + byte_count <= window_bytes_);
}

}  // namespace trafmat
