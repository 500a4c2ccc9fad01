#include "simulation/collector_feed.h"

#include <algorithm>
#include <utility>

namespace trafmat::simulation {
namespace {

UnixMicros get_unix_time(const Simulator& simulator) {
  return static_cast<UnixMicros>(to_capture_time(simulator.get_time()));
}

}  // namespace

SimulatedFeed::SimulatedFeed(Simulator& simulator, PacketChecker& checker, CollectorDefect defect)
    : simulator_(simulator),
      checker_(checker),
      defect_(defect),
      state_(FeedState::recover(epoch_, {}, get_unix_time(simulator)).value()) {}

void SimulatedFeed::begin_outage(Duration duration) {
  simulator_.trace_event("feed: outage of {:.3f} s", to_seconds(duration));
  outage_end_ = std::max(outage_end_, simulator_.get_time() + duration);
  LogTail tail;
  if (!records_.empty()) {
    const RecordMetadata& last = records_.rbegin()->second.metadata;
    tail = {.sequence_end = last.sequences.end,
            .valid_end = last.valid.end,
            .time = last.time,
            .checkpoint = last.checkpoint};
  }
  state_ = FeedState::recover(++epoch_, tail, static_cast<UnixMicros>(to_capture_time(outage_end_)))
               .value();
  if (stored_session_) {
    stored_session_->set_version(2);  // As the session store does.
    state_.restore_session(*stored_session_);
  }
  for (FeedLedger& ledger = state_.get_ledger(); !ledger.is_loaded();) {
    TRAFMAT_CHECK(ledger.load_record(records_.at(ledger.get_unloaded_sequence_end())).ok());
  }
}

Result<wire::OpenSessionResponse> SimulatedFeed::open_session(
    const wire::OpenSessionRequest& request) {
  wire::OpenSessionResponse response;
  if (request.abandoned_stream() != 0) {
    state_.abandon_stream(request.abandoned_stream());
    stored_session_ = state_.make_stored_session(0);
    return response;
  }
  if (request.has_continued_session()) {
    if (request.expected_sequence() != state_.get_end().sequence) {
      return make_error(ErrorCode::kFenced, "another writer has appended");
    }
    TRAFMAT_TRY(state_.admit_session(request.continued_session()));
  } else if (state_.is_request_current(request)) {
    TRAFMAT_ASSIGN(*response.mutable_session(),
                   state_.open_collector_session(request.collector_id(), request.start()));
    *response.mutable_ledger() = state_.get_ledger().copy_table();
    response.set_cursor_key(std::string(32, 'k'));
  } else {
    response.set_clock_epoch(epoch_);
    response.set_newest_session_number(state_.get_checkpoint().newest_session().number());
    return response;
  }
  state_.change_streams(request);
  stored_session_ = state_.make_stored_session(0);
  response.set_next_sequence(state_.get_end().sequence);
  response.set_next_valid_offset(state_.get_end().valid_offset);
  *response.mutable_open_streams() = state_.get_checkpoint().open_streams();
  return response;
}

Status SimulatedFeed::append_frame(const wire::CollectorSession& session,
                                   const SimulatedFrame& frame) {
  const wire::GroupDescriptor& descriptor = frame.descriptor;
  const wire::FeedCheckpoint& checkpoint = state_.get_checkpoint();
  wire::AppendFrameRequest request;
  *request.mutable_session() = session;
  *request.mutable_annotations() = descriptor.annotations();
  *request.mutable_ledger_updates() = descriptor.ledger_updates();
  FeedPosition begin{descriptor.position().sequence(), descriptor.position().valid_offset()};
  if (defect_ == CollectorDefect::kNoFencing) {
    *request.mutable_session() = checkpoint.newest_session();
    begin = state_.get_end();
  } else if (defect_ == CollectorDefect::kLateLedgerUpdates) {
    request.mutable_ledger_updates()->Swap(&late_updates_);
  } else if (defect_ == CollectorDefect::kUnstatedStreamLoss) {
    request.mutable_annotations()->mutable_closed_streams()->MergeFrom(checkpoint.open_streams());
  }
  const FrameView view{
      .sequences = {begin.sequence, begin.sequence + descriptor.header_count()},
      .valid = {begin.valid_offset, begin.valid_offset + descriptor.valid_count()}};
  TRAFMAT_ASSIGN(const FrameAction action, state_.classify_frame(request, view));
  TRAFMAT_CHECK(action == FrameAction::kAppend);

  FrameContent content = frame.content;
  for (const std::uint64_t stream : checkpoint.open_streams()) {
    if (std::ranges::count(request.annotations().open_streams(), stream) == 0 &&
        std::ranges::count(request.annotations().closed_streams(), stream) == 0) {
      content.lost_inputs.push_back(format_stream_name(stream));
    }
  }
  const std::uint64_t earlier_loss_count = checkpoint.totals().unknown_loss_count();
  LogRecord record = state_.make_record(request, view, get_unix_time(simulator_));
  state_.accept_record(record);
  records_.emplace(view.sequences.end, std::move(record));
  const std::uint64_t loss_count = checkpoint.totals().unknown_loss_count() - earlier_loss_count;
  simulator_.check_condition(loss_count == content.lost_inputs.size(),
                             "the record states {} unknown losses instead of {}", loss_count,
                             content.lost_inputs.size());
  if (!content.packets.empty()) {
    simulator_.trace_event("feed: session {} commits {} packets from {} to {}", session.number(),
                           content.packets.size(), content.packets.front().index,
                           content.packets.back().index);
  }
  checker_.record_frame(request.annotations(), content);
  return {};
}

void SimulatedFeed::append_http_batch() {
  SimulatedFrame frame;
  frame.descriptor.set_header_count(1);
  frame.descriptor.mutable_position()->set_sequence(state_.get_end().sequence);
  frame.descriptor.mutable_position()->set_valid_offset(state_.get_end().valid_offset);
  std::ignore = append_frame({}, frame);
}

}  // namespace trafmat::simulation
