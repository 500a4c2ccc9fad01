#include "simulation/simulated_ingest.h"

#include "feed_protocol/batch_rules.h"

namespace trafmat::simulation {
namespace {

void read_copies(LeaderEnvironment& environment, StoredSegment segment, SegmentReadRequest query,
                 const Responder<LogRecord>& done) {
  if (segment.nodes.empty()) {
    return done(Error{ErrorCode::kUnavailable, "no readable copy"});
  }
  const NodeId node = segment.nodes.back();  // The last copy is the most likely to be incomplete.
  segment.nodes.pop_back();
  query.sequence_limit = segment.extent.sequences.end;
  environment.call_replica(
      node, {.operation = ReplicaOperation::kRead, .segment = segment.id, .query = query},
      kControlTimeout,
      [&environment, segment, query, done](const Result<ReplicaResponse>& response) {
        response.ok() ? done(response->records.front())
                      : read_copies(environment, segment, query, done);
      });
}

}  // namespace

void read_record(const Leader& leader, LeaderEnvironment& environment, std::uint64_t sequence,
                 const Responder<LogRecord>& done) {
  const SegmentReadRequest query{.range = {sequence, sequence + 1}};
  const Result<std::vector<StoredSegment>> segments = leader.find_segments(query, 1);
  segments.ok() ? read_copies(environment, segments->at(0), query, done) : done(segments.error());
}

SimulatedIngest::SimulatedIngest(Leader& leader, LeaderEnvironment& environment, History& history)
    : leader_(leader),
      environment_(environment),
      history_(history),
      epoch_(leader.get_tail().epoch),
      state_(FeedState::recover(epoch_, leader.get_tail()).value()),
      commit_end_(state_.get_end().sequence) {}

void SimulatedIngest::open_session(const Responder<SessionResponse>& respond) {
  const SessionResponse response{state_.open_session(), state_.get_end()};
  wait_for_commit([=, this] { confirm_response(response, respond); });
}

void SimulatedIngest::submit_batch(const BatchRequest& request,
                                   const Responder<BatchResponse>& respond) {
  const OffsetRange sequences = request.batch.sequences;
  const FrameView frame{
      .sequences = sequences,
      .valid = request.valid,
      .status_counts = {request.valid.size(), sequences.size() - request.valid.size()}};
  const Result<FrameAction> action = state_.classify_frame(request.header, frame);
  if (!action.ok()) {
    return respond(action.error());
  }
  const FeedPosition end = state_.get_end();
  switch (*action) {
    case FrameAction::kWaitForLedger:
      std::abort();  // The simulated collectors send no ledger updates.
    case FrameAction::kAppend:
      return append_frame(request, frame, respond);
    case FrameAction::kWaitForPredecessor:
      early_frames_.emplace(sequences.begin, [=, this] { submit_batch(request, respond); });
      return;
    case FrameAction::kCompare:
      return wait_for_commit(
          [=, this, batch = request.batch] { compare_batch(batch, end, respond); });
    case FrameAction::kRefuseInterleaved:
      return wait_for_commit(
          [=, this] { confirm_response(BatchResponse{.next_position = end}, respond); });
  }
}

void SimulatedIngest::handle_commit(const LogRecord& record) {
  commit_end_ = record.metadata.sequences.end;
  while (!commit_waiters_.empty() && commit_waiters_.front().first <= commit_end_) {
    environment_.schedule_callback({}, std::move(commit_waiters_.front().second));
    commit_waiters_.pop_front();
  }
}

void SimulatedIngest::append_frame(const BatchRequest& request, const FrameView& frame,
                                   const Responder<BatchResponse>& respond) {
  const wire::CollectorSession& session = request.header.session();
  LogRecord record = state_.make_record(request.header, frame, environment_.get_wall_time());
  record.payload = Payload{request.batch, epoch_, session.epoch(), session.number()}.serialize();
  history_.add_appended_record(record);
  leader_.append_records({record});
  state_.accept_record(record);
  wait_for_commit([respond, end = state_.get_end()] {
    respond(BatchResponse{.is_acknowledged = true, .next_position = end});
  });
  while (!early_frames_.empty() && early_frames_.begin()->first <= state_.get_end().sequence) {
    early_frames_.extract(early_frames_.begin()).mapped()();
  }
}

void SimulatedIngest::compare_batch(const BatchEntry& batch, FeedPosition end,
                                    const Responder<BatchResponse>& respond) {
  const auto decide_batch = [=, this](const std::vector<BatchEntry>& logged) {
    const BatchComparison comparison = compare_batches({&batch, 1}, logged, end.sequence);
    const bool is_duplicate = comparison.duplicate_count == 1;
    confirm_response(
        BatchResponse{is_duplicate, is_duplicate,
                      comparison.refusal ? std::optional(comparison.refusal->code) : std::nullopt,
                      end},
        respond);
  };
  if (batch.sequences.begin >= end.sequence) {
    return decide_batch({});
  }
  read_record(leader_, environment_, batch.sequences.begin, [=](const Result<LogRecord>& record) {
    if (record.ok()) {
      return decide_batch({Payload::parse(*record).batch});
    }
    record.error().code == ErrorCode::kExpired ? decide_batch({}) : respond(record.error());
  });
}

void SimulatedIngest::wait_for_commit(std::function<void()> action) {
  if (commit_end_ == state_.get_end().sequence) {
    return action();
  }
  commit_waiters_.emplace_back(state_.get_end().sequence, std::move(action));
}

template <typename Response>
void SimulatedIngest::confirm_response(const Response& response,
                                       const Responder<Response>& respond) {
  if (!leader_.is_ready()) {
    return respond(Error{ErrorCode::kNotLeader, "epoch ended"});
  }
  leader_.confirm_leadership([&history = history_, epoch = leader_.get_tail().epoch, response,
                              respond](const Status& status) {
    if (!status.ok()) {
      return respond(status.error());
    }
    history.add_confirmed_epoch(epoch);
    respond(response);
  });
}

}  // namespace trafmat::simulation
