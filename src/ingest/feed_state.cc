#include "ingest/feed_state.h"

#include <algorithm>
#include <utility>

#include "ingest/feed_checkpoint.h"
#include "ingest/methods.h"

namespace trafmat {
namespace {

std::pair<Epoch, std::uint64_t> get_order(const wire::CollectorSession& session) {
  return {session.epoch(), session.number()};
}

// `sequence_end` is the end of the record that `checkpoint` was copied from.
void record_input(const wire::InputProgress& input, std::uint64_t sequence_end,
                  wire::FeedCheckpoint& checkpoint) {
  auto& inputs = *checkpoint.mutable_inputs();
  if (!inputs.empty() && std::ranges::equal(inputs.rbegin()->aliases(), input.aliases())) {
    inputs.RemoveLast();
  } else if (inputs.size() == FeedState::kMaxCheckpointInputCount) {
    inputs.Clear();
    checkpoint.set_older_inputs_sequence_end(sequence_end);
  }
  *inputs.Add() = input;
}

}  // namespace

Result<FeedState> FeedState::recover(Epoch epoch, const LogTail& tail) {
  FeedState state;
  TRAFMAT_ASSIGN(state.checkpoint_, parse_feed_checkpoint(tail.checkpoint));
  state.epoch_ = epoch;
  state.end_ = {tail.sequence_end, tail.valid_end};
  state.time_ = tail.time;
  return state;
}

wire::CollectorSession FeedState::open_session() {
  wire::CollectorSession& session = *checkpoint_.mutable_newest_session();
  session.set_epoch(epoch_);
  session.set_number(session.number() + 1);
  checkpoint_.set_is_from_session(false);
  return session;
}

Status FeedState::admit_session(const wire::CollectorSession& session) {
  const auto newest = get_order(checkpoint_.newest_session());
  if (session.number() == 0 || get_order(session) == newest) {
    return {};
  }
  if (get_order(session) < newest) {
    return make_error(ErrorCode::kFenced, "a newer collector has fenced this one");
  }
  if (session.epoch() > epoch_) {
    return make_error(ErrorCode::kNotLeader, "session epoch={} exceeds leader epoch={}",
                      session.epoch(), epoch_);
  }
  if (session.epoch() == epoch_) {
    return make_error(ErrorCode::kInvalidArgument, "session number={} was never opened",
                      session.number());
  }
  *checkpoint_.mutable_newest_session() = session;
  checkpoint_.set_is_from_session(false);
  return {};
}

Result<FrameAction> FeedState::classify_frame(const wire::AppendFrameRequest& request,
                                              const FrameView& frame) {
  if (request.input().aliases_size() > kMaxInputAliasCount ||
      request.input().cursor().size() > kMaxInputCursorBytes) {
    return make_error(ErrorCode::kInvalidArgument, "input exceeds {} aliases or {} cursor bytes",
                      kMaxInputAliasCount, kMaxInputCursorBytes);
  }
  TRAFMAT_TRY(admit_session(request.session()));
  if (request.follows_own_frame() && frame.sequences.begin > end_.sequence) {
    return FrameAction::kWaitForPredecessor;
  }
  if (FeedPosition{frame.sequences.begin, frame.valid.begin} != end_) {
    return FrameAction::kCompare;
  }
  if (request.follows_own_frame() && !checkpoint_.is_from_session()) {
    return FrameAction::kRefuseInterleaved;
  }
  return FrameAction::kAppend;
}

RecordMetadata FeedState::make_metadata(const wire::AppendFrameRequest& request,
                                        const FrameView& frame, UnixMicros now) const {
  wire::FeedCheckpoint checkpoint = checkpoint_;
  std::ranges::transform(checkpoint_.status_counts(), frame.status_counts,
                         checkpoint.mutable_status_counts()->begin(), std::plus{});
  checkpoint.set_is_from_session(request.session().number() != 0);
  checkpoint.set_is_from_input(!request.input().aliases().empty());
  if (checkpoint.is_from_input()) {
    record_input(request.input(), end_.sequence, checkpoint);
  }
  return {.sequences = frame.sequences,
          .valid = frame.valid,
          .time = std::max(time_, now),
          .boundary_sequences = frame.boundary_sequences,
          .checkpoint = checkpoint.SerializeAsString()};
}

void FeedState::accept_record(const RecordMetadata& metadata) {
  TRAFMAT_CHECK(metadata.sequences.begin == end_.sequence);
  checkpoint_ = parse_feed_checkpoint(metadata.checkpoint).value();
  end_ = {metadata.sequences.end, metadata.valid.end};
  time_ = metadata.time;
}

}  // namespace trafmat
