#include "ingest/feed_state.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "ingest/feed_checkpoint.h"
#include "ingest/methods.h"
#include "protocol/checkpoint_totals.h"

namespace trafmat {
namespace {

// Every record repeats the cursors of its checkpoint. A new input starts a new list if those of the
// earlier inputs exceed this size.
constexpr std::size_t kMaxRepeatedCursorBytes = 4096;

std::pair<Epoch, std::uint64_t> get_order(const wire::CollectorSession& session) {
  return {session.epoch(), session.number()};
}

std::vector<const wire::InputProgress*> list_inputs(const wire::AppendFrameRequest& request) {
  return {&request.annotations().stream_input(), &request.input()};
}

// `sequence_end` and `time` are those of the record that `checkpoint` was copied from.
void record_inputs(const wire::AppendFrameRequest& request, std::uint64_t sequence_end,
                   UnixMicros time, wire::FeedCheckpoint& checkpoint) {
  auto& inputs = *checkpoint.mutable_inputs();
  std::vector<const wire::InputProgress*> added = list_inputs(request);
  std::erase_if(added, [](const wire::InputProgress* input) { return input->aliases().empty(); });
  checkpoint.set_is_from_input(!added.empty());
  const int previous_count = inputs.size();
  for (const wire::InputProgress* input : std::views::reverse(added)) {
    if (!inputs.empty() && std::ranges::equal(inputs.rbegin()->aliases(), input->aliases())) {
      inputs.RemoveLast();
    }
  }
  // The previous record has an outdated cursor of a continued input, so it is linked only if
  // needed.
  const bool continues_input = inputs.size() != previous_count;
  if (inputs.size() + std::ssize(added) > FeedState::kMaxCheckpointInputCount ||
      (!added.empty() && !continues_input &&
       sum_cursor_bytes(checkpoint) > kMaxRepeatedCursorBytes)) {
    for (const wire::InputProgress& input : inputs) {
      checkpoint.set_older_file_time(std::max(checkpoint.older_file_time(), input.file_time()));
    }
    inputs.Clear();
    checkpoint.set_older_inputs_sequence_end(sequence_end);
    checkpoint.set_older_inputs_time(time);
  }
  for (const wire::InputProgress* input : added) {
    *inputs.Add() = *input;
  }
}

Status check_losses(const wire::FrameAnnotations& annotations, OffsetRange valid) {
  std::uint64_t previous_offset = 0;
  for (const wire::LossEvent& event : annotations.losses()) {
    if (event.valid_offset() < previous_offset || event.valid_offset() > valid.size()) {
      return make_error(ErrorCode::kInvalidArgument, "loss valid_offset={} must be in [{}, {}]",
                        event.valid_offset(), previous_offset, valid.size());
    }
    previous_offset = event.valid_offset();
  }
  return {};
}

// `valid` is the range of the annotated frame.
void record_annotations(const wire::FrameAnnotations& annotations, OffsetRange valid,
                        wire::FeedCheckpoint& checkpoint) {
  FeedTotals totals = from_wire(checkpoint.totals());
  auto& losses = *checkpoint.mutable_losses();
  losses.Clear();
  for (const wire::LossEvent& event : annotations.losses()) {
    totals.loss += get_event_loss(event);
    const std::uint64_t offset = align_to_window(valid.begin + event.valid_offset(), kMinLevel);
    if (losses.empty() || losses.rbegin()->valid_offset() != offset) {
      losses.Add()->set_valid_offset(offset);
    }
    add_event_loss(get_event_loss(event), *losses.rbegin());
  }
  const std::uint32_t rate = std::max(annotations.sampling_rate(), 1u);
  if (rate != totals.sampling_rate && !valid.empty()) {
    totals.sampling_rate = rate;
    totals.sampling_begin = valid.begin;
  }
  *checkpoint.mutable_totals() = to_wire(totals);
  checkpoint.set_has_earlier_live_input(checkpoint.has_earlier_live_input() ||
                                        checkpoint.is_from_live_input());
  checkpoint.set_is_from_live_input(annotations.is_live());
  checkpoint.set_running_capture(annotations.running_capture());
}

// A start after the takeover was measured by a clock that was ahead, and must refuse no collector.
void discard_future_start_time(UnixMicros takeover_time, wire::FeedCheckpoint& checkpoint) {
  if (checkpoint.newest_session().start_time() > takeover_time) {
    checkpoint.mutable_newest_session()->clear_start_time();
  }
}

// Whether `request` does not resume the unended `capture`, which is 0 if there is none.
bool interrupts_capture(const wire::AppendFrameRequest& request, std::uint64_t capture) {
  return capture != 0 && request.annotations().running_capture() != capture &&
         std::ranges::count(request.input().aliases(), capture) == 0;
}

}  // namespace

Error make_shortened_log_error(std::uint64_t log_end, std::uint64_t expected_end) {
  return make_error(ErrorCode::kGap,
                    "the feed ends at sequence {}, but was acknowledged up to {}; the cluster was "
                    "restored or a takeover was forced",
                    log_end, expected_end);
}

std::size_t sum_cursor_bytes(const wire::FeedCheckpoint& checkpoint) {
  std::size_t byte_count = 0;
  for (const wire::InputProgress& input : checkpoint.inputs()) {
    byte_count += input.cursor().size();
  }
  return byte_count;
}

Result<FeedState> FeedState::recover(Epoch epoch, const LogTail& tail, UnixMicros takeover_time) {
  FeedState state;
  TRAFMAT_ASSIGN(state.checkpoint_, parse_feed_checkpoint(tail.checkpoint));
  state.epoch_ = epoch;
  state.end_ = {tail.sequence_end, tail.valid_end};
  state.time_ = tail.time;
  state.takeover_time_ = takeover_time;
  discard_future_start_time(takeover_time, state.checkpoint_);
  return state;
}

void FeedState::restore_session(const wire::StoredSession& stored) {
  // A rebuilt etcd does not show how a capture ended, and a crash is the exception.
  if (stored.version() == 0 || stored.ended_sequence() == end_.sequence) {
    checkpoint_.clear_running_capture();
  }
  ended_captures_.assign(stored.ended_captures().begin(), stored.ended_captures().end());
  fenced_capture_ = stored.fenced_capture();
  const auto newest = get_order(checkpoint_.newest_session());
  if (stored.session().number() != 0 && get_order(stored.session()) >= newest) {
    checkpoint_.set_is_from_session(checkpoint_.is_from_session() &&
                                    get_order(stored.session()) == newest);
    *checkpoint_.mutable_newest_session() = stored.session();
    discard_future_start_time(takeover_time_, checkpoint_);
  }
}

wire::StoredSession FeedState::make_stored_session(UnixMicros clock_step) const {
  wire::StoredSession stored;
  stored.set_leader_epoch(epoch_);
  *stored.mutable_session() = checkpoint_.newest_session();
  stored.mutable_session()->set_start_time(stored.session().start_time() + clock_step);
  stored.set_ended_sequence(checkpoint_.running_capture() == 0 ? end_.sequence : 0);
  stored.mutable_ended_captures()->Assign(ended_captures_.begin(), ended_captures_.end());
  stored.set_fenced_capture(get_unresolved_fenced_capture());
  return stored;
}

void FeedState::end_capture(std::uint64_t running_capture) {
  std::erase(ended_captures_, running_capture);
  if (ended_captures_.size() >= kMaxCursorsPerAlias) {
    ended_captures_.erase(ended_captures_.begin());
  }
  ended_captures_.push_back(running_capture);
  if (fenced_capture_ == running_capture) {
    fenced_capture_ = 0;
  }
  clear_running_capture(running_capture);
}

void FeedState::clear_running_capture(std::uint64_t capture) {
  if (checkpoint_.running_capture() == capture) {
    checkpoint_.clear_running_capture();
  }
}

bool FeedState::record_fenced_capture(std::uint64_t capture) {
  if (capture == checkpoint_.resolved_fenced_capture()) {
    return true;
  }
  // The last input of the fenced collector's own records is the run of its spool.
  if (std::ranges::count(ended_captures_, capture) != 0 ||
      (!checkpoint_.inputs().empty() &&
       std::ranges::count(checkpoint_.inputs().rbegin()->aliases(), capture) != 0)) {
    return false;
  }
  fenced_capture_ = capture;
  return true;
}

std::uint64_t FeedState::get_unresolved_fenced_capture() const {
  return fenced_capture_ != checkpoint_.resolved_fenced_capture() ? fenced_capture_ : 0;
}

wire::CollectorSession FeedState::open_session() {
  wire::CollectorSession& session = *checkpoint_.mutable_newest_session();
  session.set_epoch(epoch_);
  session.set_number(session.number() + 1);
  checkpoint_.set_is_from_session(false);
  return session;
}

Result<wire::CollectorSession> FeedState::open_collector_session(
    std::uint64_t collector_id, const wire::CollectorStart& start) {
  wire::CollectorSession& newest = *checkpoint_.mutable_newest_session();
  if (newest.number() != 0 && newest.collector_id() == collector_id) {
    return newest;
  }
  if (start.latest_time() < newest.start_time()) {
    return make_error(ErrorCode::kFenced, "a newer collector has fenced this one");
  }
  newest.set_collector_id(collector_id);
  newest.set_start_time(start.earliest_time());
  return open_session();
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
  // Another leader's clock may be ahead of this one's.
  checkpoint_.mutable_newest_session()->set_start_time(
      std::min(session.start_time(), takeover_time_));
  checkpoint_.set_is_from_session(false);
  return {};
}

Result<FrameAction> FeedState::classify_frame(const wire::AppendFrameRequest& request,
                                              const FrameView& frame) {
  if (std::ranges::any_of(list_inputs(request), [](const wire::InputProgress* input) {
        return input->aliases_size() > kMaxInputAliasCount ||
               input->cursor().size() > kMaxInputCursorBytes;
      })) {
    return make_error(ErrorCode::kInvalidArgument, "input exceeds {} aliases or {} cursor bytes",
                      kMaxInputAliasCount, kMaxInputCursorBytes);
  }
  TRAFMAT_TRY(check_losses(request.annotations(), frame.valid));
  if (request.committed_sequence() > end_.sequence) {
    return make_shortened_log_error(end_.sequence, request.committed_sequence());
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
  record_inputs(request, end_.sequence, time_, checkpoint);
  checkpoint.set_append_id(request.append_id());
  wire::FrameAnnotations annotations;
  if (interrupts_capture(request, checkpoint_.running_capture())) {
    annotations.add_losses()->set_unknown_loss_count(1);
  }
  // A copy of the capture can still follow its spooled frames.
  if (const std::uint64_t capture = get_unresolved_fenced_capture();
      capture != 0 &&
      std::ranges::count(request.annotations().stream_input().aliases(), capture) == 0) {
    checkpoint.set_resolved_fenced_capture(capture);
    if (interrupts_capture(request, capture)) {
      annotations.add_losses()->set_unknown_loss_count(1);
    }
  }
  annotations.MergeFrom(request.annotations());
  record_annotations(annotations, frame.valid, checkpoint);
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
