#include "ingest/feed_state.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "feed_protocol/methods.h"
#include "ingest/feed_checkpoint.h"
#include "protocol/checkpoint_totals.h"
#include "protocol/frame_time.h"

namespace trafmat {
namespace {

std::pair<Epoch, std::uint64_t> get_order(const wire::CollectorSession& session) {
  return {session.epoch(), session.number()};
}

bool has_stream(const google::protobuf::RepeatedField<std::uint64_t>& streams,
                std::uint64_t stream) {
  return std::ranges::find(streams, stream) != streams.end();
}

Status check_request_limits(const wire::AppendFrameRequest& request) {
  if (!request.ledger_updates().empty() && request.session().number() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "ledger_updates require a session");
  }
  return check_stream_counts(request.annotations().open_streams_size(),
                             request.annotations().closed_streams_size());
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
  totals.has_unobserved_time = true;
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
  // A frame that only carries a loss has the rate 1, and must not divide a window.
  if (rate != totals.sampling_rate && (!valid.empty() || (valid.begin == 0 && rate > 1))) {
    totals.sampling_rate = rate;
    totals.sampling_begin = valid.begin;
  }
  *checkpoint.mutable_totals() = to_wire(totals);
  *checkpoint.mutable_open_streams() = annotations.open_streams();
}

void record_skipped_suffixes(const FrameView& frame, wire::FeedCheckpoint& checkpoint) {
  checkpoint.clear_skipped_suffixes();
  const SkippedCounts total = SkippedCounts::from_statuses(frame.status_counts);
  std::uint64_t offset = frame.valid.begin;
  for (const SkippedCounts& preceding : frame.boundary_skipped_counts) {
    offset = align_to_window(offset, kMinLevel) + get_window_size(kMinLevel);
    wire::SkippedSuffix& suffix = *checkpoint.add_skipped_suffixes();
    suffix.set_valid_offset(offset);
    *suffix.mutable_counts() = encode_skipped_counts(total - preceding);
  }
}

void record_last_packet(const wire::FrameAnnotations& annotations, const FrameView& frame,
                        const wire::FeedCheckpoint& previous, wire::FeedCheckpoint& checkpoint) {
  checkpoint.clear_last_packet_skipped();
  const SkippedCounts total = count_skipped_before_last_packet(checkpoint, frame.valid.end);
  SkippedCounts counts = count_skipped_before_last_packet(previous, frame.valid.begin);
  if (!frame.valid.empty()) {
    const SkippedCounts own = SkippedCounts::from_statuses(frame.status_counts);
    counts = total - own;
    counts += own - decode_skipped_counts(annotations.trailing_skipped_counts());
  }
  if (counts != total) {
    checkpoint.mutable_last_packet_skipped()->set_valid_end(frame.valid.end);
    *checkpoint.mutable_last_packet_skipped()->mutable_counts() = encode_skipped_counts(counts);
  }
}

// Returns whether a collector started before that of `session`. One clock proves it: their common
// host's, or that of the leader of `epoch`. Otherwise the leaders' clocks and the collectors'
// clocks must agree, so that no single skew refuses the only collector of a feed.
bool has_started_earlier(const wire::CollectorStart& start, const wire::CollectorSession& session,
                         Epoch epoch, UnixMicros takeover_time) {
  const bool has_clocks = session.clock_collector_id() == session.collector_id();
  if (has_clocks && start.clock_id() != 0 && start.clock_id() == session.clock_id()) {
    return start.monotonic_time() < session.monotonic_time();
  }
  const bool has_later_wall_time =
      has_clocks && session.wall_time() != 0 && start.wall_time() >= session.wall_time();
  return start.latest_time() < session.start_time() &&
         (session.epoch() == epoch ||
          (session.start_time() <= takeover_time && !has_later_wall_time));
}

}  // namespace

Error make_shortened_log_error(std::uint64_t log_end, std::uint64_t expected_end) {
  return make_error(ErrorCode::kGap,
                    "the feed ends at sequence {}, but was acknowledged up to {}; the cluster was "
                    "restored or a takeover was forced",
                    log_end, expected_end);
}

Status check_stream_counts(int open_count, int closed_count) {
  if (std::max(open_count, closed_count) > kMaxStreamCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the request lists {} open and {} closed streams; the limit is {} of each",
                      open_count, closed_count, kMaxStreamCount);
  }
  return {};
}

Result<FeedState> FeedState::recover(Epoch epoch, const LogTail& tail, UnixMicros takeover_time) {
  FeedState state;
  TRAFMAT_ASSIGN(state.checkpoint_, parse_feed_checkpoint(tail.checkpoint));
  state.epoch_ = epoch;
  state.end_ = {tail.sequence_end, tail.valid_end};
  state.time_ = tail.time;
  state.takeover_time_ = takeover_time;
  state.ledger_ = FeedLedger(state.checkpoint_.ledger(), tail.time);
  if (state.checkpoint_.version() < kCheckpointVersion) {
    if (!state.legacy_checkpoint_.emplace().ParseFromString(tail.checkpoint)) {
      return make_error(ErrorCode::kCorrupt, "feed checkpoint of version={} has malformed inputs",
                        state.checkpoint_.version());
    }
    state.checkpoint_.DiscardUnknownFields();
    state.checkpoint_.set_version(kCheckpointVersion);
    state.checkpoint_.mutable_legacy_records()->set_sequence_end(tail.sequence_end);
    state.checkpoint_.mutable_legacy_records()->set_time(tail.time);
  }
  return state;
}

void FeedState::restore_session(const wire::StoredSession& stored) {
  restore_streams(stored);
  // After a forced takeover, other records can end at the same sequence.
  if (stored.sequence_end() == end_.sequence && stored.record_time() == time_) {
    std::ignore = ledger_.add_pending_updates(stored.ledger_updates());
  }
  const auto newest = get_order(checkpoint_.newest_session());
  if (stored.session().number() != 0 && get_order(stored.session()) >= newest) {
    checkpoint_.set_is_from_session(checkpoint_.is_from_session() &&
                                    get_order(stored.session()) == newest);
    *checkpoint_.mutable_newest_session() = stored.session();
  }
}

wire::StoredSession FeedState::make_stored_session(UnixMicros clock_step) const {
  wire::StoredSession stored;
  stored.set_leader_epoch(epoch_);
  *stored.mutable_session() = checkpoint_.newest_session();
  stored.mutable_session()->set_start_time(stored.session().start_time() + clock_step);
  *stored.mutable_open_streams() = checkpoint_.open_streams();
  stored.set_sequence_end(end_.sequence);
  *stored.mutable_ledger_updates() = ledger_.copy_pending_updates();
  stored.set_record_time(time_);
  return stored;
}

void FeedState::restore_streams(const wire::StoredSession& stored) {
  const std::optional<wire::LegacyCheckpoint> legacy = std::exchange(legacy_checkpoint_, {});
  if (legacy && stored.version() == 1) {
    if (legacy->running_capture() != 0 && stored.ended_sequence() != end_.sequence) {
      open_stream(legacy->running_capture());
    }
    if (stored.fenced_capture() != 0 &&
        stored.fenced_capture() != legacy->resolved_fenced_capture()) {
      open_stream(stored.fenced_capture());
    }
  }
  // A later record has the stored changes. If the log has lost records, both sets count.
  if (stored.version() >= 2 && stored.sequence_end() >= end_.sequence) {
    if (stored.sequence_end() == end_.sequence) {
      checkpoint_.clear_open_streams();
    }
    for (const std::uint64_t stream : stored.open_streams()) {
      open_stream(stream);
    }
  }
}

void FeedState::open_stream(std::uint64_t stream) {
  auto& streams = *checkpoint_.mutable_open_streams();
  if (!has_stream(streams, stream)) {
    streams.Add(stream);
  }
  if (streams.size() > kMaxStreamCount) {
    streams.erase(streams.begin());
  }
}

void FeedState::change_streams(const wire::OpenSessionRequest& request) {
  // This is a delayed repeat of the request that opened the session.
  if (!request.has_continued_session() && checkpoint_.is_from_session()) {
    return;
  }
  for (const std::uint64_t stream : request.opened_streams()) {
    open_stream(stream);
  }
  auto& streams = *checkpoint_.mutable_open_streams();
  const auto closed = std::ranges::remove_if(
      streams, [&](std::uint64_t stream) { return has_stream(request.closed_streams(), stream); });
  if (!closed.empty()) {
    // Without them, the ledger is as after a crash of the collector, which counts nothing twice.
    std::ignore = ledger_.add_pending_updates(request.ledger_updates());
  }
  streams.erase(closed.begin(), closed.end());
}

void FeedState::abandon_stream(std::uint64_t stream) {
  if (stream != checkpoint_.abandoned_stream()) {
    checkpoint_.set_abandoned_stream(stream);
    open_stream(stream);
  }
}

bool FeedState::is_request_current(const wire::OpenSessionRequest& request) const {
  const wire::CollectorSession& newest = checkpoint_.newest_session();
  return request.start().epoch() == epoch_ && (request.newest_session_number() == newest.number() ||
                                               request.collector_id() == newest.collector_id());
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
  if (newest.number() != 0 && has_started_earlier(start, newest, epoch_, takeover_time_)) {
    return make_error(ErrorCode::kFenced, "a newer collector has fenced this one");
  }
  newest.set_collector_id(collector_id);
  newest.set_start_time(start.earliest_time());
  newest.set_clock_id(start.clock_id());
  newest.set_monotonic_time(start.monotonic_time());
  newest.set_wall_time(start.wall_time());
  newest.set_clock_collector_id(collector_id);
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
  checkpoint_.set_is_from_session(false);
  return {};
}

Result<FrameAction> FeedState::classify_frame(const wire::AppendFrameRequest& request,
                                              const FrameView& frame) {
  TRAFMAT_TRY(check_request_limits(request));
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
  TRAFMAT_TRY(ledger_.check_updates(request.ledger_updates()));
  return ledger_.requires_snapshot(frame.valid) && !ledger_.is_loaded()
             ? FrameAction::kWaitForLedger
             : FrameAction::kAppend;
}

LogRecord FeedState::make_record(const wire::AppendFrameRequest& request, const FrameView& frame,
                                 UnixMicros now, std::optional<ClockState> clock) const {
  LogRecord record{.metadata = {.sequences = frame.sequences,
                                .valid = frame.valid,
                                .time = std::max(time_, now),
                                .boundary_sequences = frame.boundary_sequences}};
  wire::FeedCheckpoint checkpoint = checkpoint_;
  std::ranges::transform(checkpoint_.status_counts(), frame.status_counts,
                         checkpoint.mutable_status_counts()->begin(), std::plus{});
  checkpoint.set_is_from_session(request.session().number() != 0);
  checkpoint.set_append_id(request.append_id());
  const wire::LedgerPosition position = ledger_.write_record(request.ledger_updates(), record);
  if (!record.ledger.empty()) {
    *checkpoint.mutable_ledger() = position;
  }
  wire::FrameAnnotations annotations;
  for (const std::uint64_t stream : checkpoint_.open_streams()) {
    if (!has_stream(request.annotations().open_streams(), stream) &&
        !has_stream(request.annotations().closed_streams(), stream)) {
      annotations.add_losses()->set_unknown_loss_count(1);
    }
  }
  annotations.MergeFrom(request.annotations());
  record_annotations(annotations, frame.valid, checkpoint);
  record_skipped_suffixes(frame, checkpoint);
  record_last_packet(request.annotations(), frame, checkpoint_, checkpoint);
  if (clock) {
    record_frame_time(
        {.sequences = {.end = end_.sequence}, .valid = {.end = end_.valid_offset}, .time = time_},
        clock->has_agreement
            ? now
            : std::max(now, checkpoint.has_frame_time() ? checkpoint.frame_time() : time_),
        clock->has_stepped_forward, checkpoint);
  }
  record.metadata.checkpoint = checkpoint.SerializeAsString();
  return record;
}

void FeedState::accept_record(const LogRecord& record) {
  const RecordMetadata& metadata = record.metadata;
  TRAFMAT_CHECK(metadata.sequences.begin == end_.sequence);
  checkpoint_ = parse_feed_checkpoint(metadata.checkpoint).value();
  ledger_.accept_record(record, checkpoint_.ledger());
  end_ = {metadata.sequences.end, metadata.valid.end};
  time_ = metadata.time;
}

}  // namespace trafmat
