#include "ingest/feed_leader.h"

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <utility>

#include "ingest/batch_rules.h"
#include "ingest/feed_checkpoint.h"
#include "ingest/methods.h"
#include "ingest/session_store.h"
#include "part/manifest.h"
#include "part/receipts.h"

namespace trafmat {
namespace {

// Tile credit and space in the log are polled.
constexpr Duration kAppendRetryInterval = std::chrono::milliseconds(5);
constexpr Duration kSessionSaveTimeout = std::chrono::seconds(2);
constexpr Duration kClockCheckInterval = std::chrono::milliseconds(200);
constexpr UnixMicros kMinClockStep = 100'000;

wire::BatchDecision make_decision(FeedPosition end) {
  wire::BatchDecision decision;
  decision.set_next_sequence(end.sequence);
  decision.set_next_valid_offset(end.valid_offset);
  return decision;
}

// Beyond this size, a leader caches only the cursors of the checkpoints that its last search
// needed.
constexpr std::size_t kMaxCachedCursorBytes = kMaxCursorsPerAlias * kMaxInputCursorBytes;

// Returns the fields that find_input_cursors() needs of a checkpoint without a selected input.
wire::FeedCheckpoint copy_without_cursors(const wire::FeedCheckpoint& checkpoint) {
  wire::FeedCheckpoint copy;
  for (const wire::InputProgress& input : checkpoint.inputs()) {
    *copy.add_inputs()->mutable_aliases() = input.aliases();
  }
  copy.set_older_inputs_sequence_end(checkpoint.older_inputs_sequence_end());
  copy.set_older_inputs_time(checkpoint.older_inputs_time());
  copy.set_older_file_time(checkpoint.older_file_time());
  return copy;
}

// Collects the cursors of the newest inputs that have each alias of a request.
class CursorSearch {
 public:
  explicit CursorSearch(const wire::OpenSessionRequest& request)
      : max_match_count_(request.includes_replaced_inputs() ? kMaxCursorsPerAlias : 1) {
    for (const std::uint64_t alias : request.input_aliases()) {
      match_counts_[alias] = 0;
    }
  }

  // Returns whether add_checkpoint() would select a cursor of `checkpoint`.
  [[nodiscard]] bool needs_cursors(const wire::FeedCheckpoint& checkpoint) const {
    return std::ranges::any_of(checkpoint.inputs(), [&](const wire::InputProgress& input) {
      return std::ranges::any_of(input.aliases(), [&](std::uint64_t alias) {
        const auto count = match_counts_.find(alias);
        return count != match_counts_.end() && count->second < max_match_count_;
      });
    });
  }

  // Call it with the newest checkpoint first.
  void add_checkpoint(const wire::FeedCheckpoint& checkpoint) {
    for (int index = checkpoint.inputs_size() - 1; index >= 0; --index) {
      bool is_selected = false;
      for (const std::uint64_t alias : checkpoint.inputs(index).aliases()) {
        const auto count = match_counts_.find(alias);
        is_selected |= count != match_counts_.end() && ++count->second <= max_match_count_;
      }
      if (is_selected) {
        cursors_.push_back(checkpoint.inputs(index).cursor());
      }
    }
  }

  [[nodiscard]] const std::vector<std::string>& get_cursors() const { return cursors_; }
  [[nodiscard]] bool has_omitted_input() const {
    return max_match_count_ > 1 && std::ranges::any_of(match_counts_, [&](const auto& entry) {
             return entry.second > max_match_count_;
           });
  }
  // Returns whether every alias has an omitted input, so that older checkpoints add no cursor.
  [[nodiscard]] bool is_complete() const {
    return has_omitted_input() && std::ranges::all_of(match_counts_, [&](const auto& entry) {
             return entry.second > max_match_count_;
           });
  }

 private:
  std::size_t max_match_count_;
  std::map<std::uint64_t, std::size_t> match_counts_;  // By alias.
  std::vector<std::string> cursors_;
};

}  // namespace

FeedLeader::FeedLeader(FeedState state, std::shared_ptr<LogWriter> writer, LogService& logs,
                       ClusterView& cluster, IngestThrottle throttle, Metrics& metrics)
    : state_(std::move(state)),
      writer_(std::move(writer)),
      logs_(logs),
      cluster_(cluster),
      throttle_(std::move(throttle)),
      metrics_(metrics),
      labels_{{"feed", std::to_string(writer_->get_log())}},
      header_counter_(
          metrics.get_counter("ingest_headers_total", "Headers committed by this leader", labels_)),
      byte_counter_(metrics.get_counter("ingest_frame_bytes_total",
                                        "Frame bytes committed by this leader", labels_)),
      duplicate_counter_(metrics.get_counter("ingest_duplicate_batches_total",
                                             "Batches acknowledged as duplicates", labels_)),
      backpressure_counter_(metrics.get_counter(
          "ingest_backpressure_seconds_total",
          "Time that frames waited for tile credit or for space in the log", labels_)),
      commit_latency_(metrics.get_latency_histogram("ingest_commit_seconds",
                                                    "Time from a frame's append to its commit")) {
  last_commit_.set_value({});
}

Task<Result<wire::OpenSessionResponse>> FeedLeader::open_session(
    const wire::OpenSessionRequest& request) {
  wire::OpenSessionResponse response;
  if (request.ended_capture() != 0 || request.fenced_capture() != 0) {
    if (request.is_copy_stopped()) {
      state_.clear_running_capture(request.ended_capture());
    } else if (request.ended_capture() != 0) {
      state_.end_capture(request.ended_capture());
    } else if (state_.record_fenced_capture(request.fenced_capture())) {
      response.set_running_capture(request.fenced_capture());
    }
    co_await request_session_save();
    TRAFMAT_CO_TRY(co_await confirm_end());
    co_return response;
  }
  if (!request.has_continued_session() && request.start().epoch() != get_epoch()) {
    response.set_clock_epoch(get_epoch());
    response.set_clock_time(get_clock_time());
    co_return response;
  }
  const Result<wire::CollectorSession> session = select_session(request);
  if (!session) {
    co_return co_await confirm_refusal(session.error());
  }
  *response.mutable_session() = *session;
  response.set_next_sequence(state_.get_end().sequence);
  response.set_next_valid_offset(state_.get_end().valid_offset);
  wire::FeedCheckpoint checkpoint = state_.get_checkpoint();
  response.set_sampling_rate(checkpoint.totals().sampling_rate());
  response.set_follows_live_input(checkpoint.is_from_live_input());
  response.set_has_earlier_live_input(checkpoint.has_earlier_live_input());
  response.set_running_capture(checkpoint.running_capture() != 0
                                   ? checkpoint.running_capture()
                                   : state_.get_unresolved_fenced_capture());
  response.mutable_ended_captures()->Assign(state_.get_ended_captures().begin(),
                                            state_.get_ended_captures().end());
  state_changed_.notify_all();

  // In this order, so that the next leader reads the store after the write.
  if (!request.has_continued_session()) {
    co_await request_session_save();
  }
  TRAFMAT_CO_TRY(co_await confirm_end());
  if (!request.input_aliases().empty()) {
    TRAFMAT_CO_TRY(co_await find_input_cursors(request, std::move(checkpoint), response));
  }
  co_return response;
}

UnixMicros FeedLeader::get_clock_time() const {
  return state_.get_takeover_time() +
         ((Clock::now() - takeover_time_) / std::chrono::microseconds(1));
}

Task<> FeedLeader::request_session_save() {
  const Future<Status> save = next_save_;
  is_save_requested_ = true;
  save_requested_.notify_all();
  co_await save.wait_for(kSessionSaveTimeout);
}

Task<> FeedLeader::save_sessions() {
  SessionStore store(cluster_.get_etcd(), writer_->get_log());
  UnixMicros saved_clock_step = 0;
  Status status;
  while (!writer_->get_loss().is_ready()) {
    const UnixMicros clock_step = get_unix_micros() - get_clock_time();
    const bool is_start_outdated = state_.get_checkpoint().newest_session().number() != 0 &&
                                   std::abs(clock_step - saved_clock_step) >= kMinClockStep;
    if (std::exchange(is_save_requested_, false) || is_start_outdated || !status) {
      const Future<Status> save = std::exchange(next_save_, {});
      status = co_await store.save_session(state_.make_stored_session(clock_step));
      saved_clock_step = clock_step;
      save.set_value(status);
    }
    if (!is_save_requested_) {
      co_await save_requested_.wait_until(Clock::now() + kClockCheckInterval);
    }
  }
}

Result<wire::CollectorSession> FeedLeader::select_session(const wire::OpenSessionRequest& request) {
  const std::uint64_t end = state_.get_end().sequence;
  if (request.expected_sequence() > end) {
    return make_shortened_log_error(end, request.expected_sequence());
  }
  if (request.has_expected_sequence() && request.expected_sequence() < end) {
    return make_error(ErrorCode::kFenced, "another writer has appended, which fenced this one");
  }
  if (!request.has_continued_session()) {
    return state_.open_collector_session(request.collector_id(), request.start());
  }
  TRAFMAT_TRY(state_.admit_session(request.continued_session()));
  return request.continued_session();
}

Task<Error> FeedLeader::confirm_refusal(Error refusal) {
  // The state of a replaced leader is stale, and the refusal is permanent.
  if (const Status status = co_await confirm_end(); !status) {
    co_return status.error();
  }
  if (refusal.code == ErrorCode::kNotLeader) {
    // No later epoch exists, so the history that had the session's epoch was discarded.
    co_return make_error(ErrorCode::kGap, "{}; the cluster was restored", refusal.message);
  }
  co_return refusal;
}

Task<Result<wire::BatchDecision>> FeedLeader::append_frame(const wire::AppendFrameRequest& request,
                                                           const FrameRecord& record) {
  const FrameView& frame = record.frame;
  const TimePoint deadline = Clock::now() + kFrameAdmissionTimeout;
  while (!writer_->get_loss().is_ready()) {
    const Result<FrameAction> action = state_.classify_frame(request, frame);
    if (!action) {
      const ErrorCode code = action.error().code;
      if (code == ErrorCode::kGap || code == ErrorCode::kNotLeader) {
        co_return co_await confirm_refusal(action.error());
      }
      co_return action.error();
    }
    switch (*action) {
      case FrameAction::kAppend:
        if (!are_receipts_current(request.feed(), frame.valid, request.receipts(),
                                  *cluster_.get_placement())) {
          wire::BatchDecision decision;
          decision.set_has_outdated_receipts(true);
          co_return decision;
        }
        if (const Status status = try_append_frame(request, record); status.ok()) {
          co_return co_await acknowledge_last_frame(record);
        } else if (!is_retryable(status.error().code) || Clock::now() >= deadline) {
          co_return status.error();
        }
        co_await sleep_for(kAppendRetryInterval);
        backpressure_counter_.Increment(to_seconds(kAppendRetryInterval));
        break;
      case FrameAction::kWaitForPredecessor:
        if (!co_await state_changed_.wait_until(deadline)) {
          co_return make_error(ErrorCode::kOverloaded,
                               "the frames before sequence {} were not appended in time",
                               frame.sequences.begin);
        }
        break;
      case FrameAction::kCompare:
        co_return co_await compare_frame(frame, request.append_id());
      case FrameAction::kRefuseInterleaved:
        co_return co_await refuse_interleaved_frame();
    }
  }
  co_return make_error(ErrorCode::kNotLeader, "epoch {} of feed {} has ended", get_epoch(),
                       writer_->get_log());
}

Status FeedLeader::try_append_frame(const wire::AppendFrameRequest& request,
                                    const FrameRecord& record) {
  if (!throttle_(writer_->get_log(), record.frame.valid.begin - writer_->get_tail().valid_end)) {
    return make_error(ErrorCode::kOverloaded, "the tile owners lag behind feed {}",
                      writer_->get_log());
  }
  RecordMetadata metadata = state_.make_metadata(request, record.frame, get_unix_micros());
  metadata.part_bytes = record.part_bytes;
  TRAFMAT_ASSIGN(last_commit_, writer_->append({metadata, record.payload}));
  state_.accept_record(metadata);
  state_changed_.notify_all();
  return {};
}

Task<Result<wire::BatchDecision>> FeedLeader::acknowledge_last_frame(const FrameRecord& record) {
  const FrameView& frame = record.frame;
  const TimePoint append_time = Clock::now();
  TRAFMAT_CO_TRY(co_await wait_for_commit());
  commit_latency_.Observe(to_seconds(Clock::now() - append_time));
  header_counter_.Increment(static_cast<double>(frame.sequences.size()));
  byte_counter_.Increment(static_cast<double>(record.payload.size() + record.part_bytes));
  wire::BatchDecision decision = make_decision({frame.sequences.end, frame.valid.end});
  decision.set_appended(true);
  co_return decision;
}

Task<Result<wire::BatchDecision>> FeedLeader::check_batches(std::span<const BatchEntry> batches) {
  const FeedPosition end = state_.get_end();
  const OffsetRange sequences{batches.front().sequences.begin, batches.back().sequences.end};
  if (sequences.begin == end.sequence) {
    co_return make_decision(end);
  }
  TRAFMAT_CO_TRY(co_await wait_for_commit());
  TRAFMAT_CO_ASSIGN(const std::vector<BatchEntry> logged,
                    co_await read_batches(intersect_ranges(sequences, {0, end.sequence})));
  co_return co_await confirm_decision(compare_batches(batches, logged, end.sequence), end);
}

Task<Result<wire::BatchDecision>> FeedLeader::compare_frame(const FrameView& frame,
                                                            std::uint64_t append_id) {
  TRAFMAT_CO_ASSIGN(wire::BatchDecision decision, co_await check_batches(frame.batches));
  if (append_id != 0 && decision.duplicate_count() == frame.batches.size()) {
    TRAFMAT_CO_ASSIGN(const auto checkpoint, co_await read_checkpoint(frame.sequences.end));
    if (checkpoint.append_id() == append_id) {
      decision = make_decision({frame.sequences.end, frame.valid.end});
      decision.set_appended(true);
    }
  }
  co_return decision;
}

Task<Status> FeedLeader::confirm_end() {
  TRAFMAT_CO_TRY(co_await wait_for_commit());
  co_return co_await writer_->confirm_leadership();
}

Task<> FeedLeader::wait_for_loss() {
  co_await writer_->get_loss().wait();
  state_changed_.notify_all();
}

Task<Status> FeedLeader::wait_for_commit() {
  const Future<Status> commit = last_commit_;
  if (!co_await commit.wait_for(kFrameCommitTimeout)) {
    TRAFMAT_CO_TRY(writer_->check_writable());
    co_return make_error(ErrorCode::kTimeout, "feed {} did not reach a write quorum within {} s",
                         writer_->get_log(), to_seconds(kFrameCommitTimeout));
  }
  co_return commit.get_value();
}

Task<Result<wire::BatchDecision>> FeedLeader::confirm_decision(BatchComparison comparison,
                                                               FeedPosition end) {
  // A replaced leader would report a false gap or a stale next_sequence.
  TRAFMAT_CO_TRY(co_await writer_->confirm_leadership());
  wire::BatchDecision decision = make_decision(end);
  decision.set_duplicate_count(static_cast<std::uint32_t>(comparison.duplicate_count));
  duplicate_counter_.Increment(decision.duplicate_count());
  if (comparison.refusal) {
    decision.set_refusal_code(static_cast<std::uint32_t>(comparison.refusal->code));
    decision.set_refusal_message(comparison.refusal->message);
    prometheus::Labels labels = labels_;
    labels.emplace("reason", get_error_name(comparison.refusal->code));
    metrics_.get_counter("ingest_refusals_total", "Gaps, overlaps and conflicts", labels)
        .Increment();
  }
  co_return decision;
}

Task<Result<wire::BatchDecision>> FeedLeader::refuse_interleaved_frame() {
  const FeedPosition end = state_.get_end();
  TRAFMAT_CO_TRY(co_await wait_for_commit());
  BatchComparison comparison;
  comparison.refusal =
      make_error(ErrorCode::kOverlap, "another writer committed the batch that ends at sequence {}",
                 end.sequence);
  co_return co_await confirm_decision(std::move(comparison), end);
}

Task<Result<std::vector<BatchEntry>>> FeedLeader::read_batches(OffsetRange sequences) {
  std::vector<BatchEntry> batches;
  while (!sequences.empty()) {
    const Result<std::vector<LogRecord>> records =
        co_await logs_.read_by_sequence(writer_->get_log(), sequences, kDefaultReadBytes);
    if (!records.ok()) {
      if (records.error().code == ErrorCode::kExpired) {
        break;
      }
      co_return records.error();
    }
    for (const LogRecord& record : *records) {
      TRAFMAT_CO_ASSIGN(const FrameView frame, parse_record_tables(record.payload.span()));
      batches.insert(batches.end(), frame.batches.begin(), frame.batches.end());
      sequences.begin = std::min(sequences.end, frame.sequences.end);
    }
  }
  co_return batches;
}

Task<Result<wire::FeedCheckpoint>> FeedLeader::read_checkpoint(std::uint64_t sequence_end) {
  const OffsetRange last_sequence{sequence_end - 1, sequence_end};
  const auto records = co_await logs_.read_by_sequence(writer_->get_log(), last_sequence, 1);
  if (!records.ok()) {
    // Retryable even after kExpired, because the next attempt sees the new floor.
    co_return Error{ErrorCode::kUnavailable, records.error().message};
  }
  co_return parse_feed_checkpoint(records->front().metadata.checkpoint);
}

Task<Status> FeedLeader::find_input_cursors(const wire::OpenSessionRequest& request,
                                            wire::FeedCheckpoint checkpoint,
                                            wire::OpenSessionResponse& response) {
  CursorSearch search(request);
  std::size_t cached_cursor_bytes = 0;
  UnixMicros time = state_.get_time();  // No input of `checkpoint` was written later.
  while (true) {
    search.add_checkpoint(checkpoint);
    if (response.omitted_inputs_time() == 0 && search.has_omitted_input()) {
      response.set_omitted_inputs_time(time);
    }
    time = checkpoint.older_inputs_time() != 0 ? checkpoint.older_inputs_time() : time;
    const std::uint64_t sequence_end = checkpoint.older_inputs_sequence_end();
    if (sequence_end <= writer_->get_tail().sequence_floor) {
      if (sequence_end != 0 && response.omitted_inputs_time() == 0) {
        response.set_omitted_inputs_time(time);
      }
      response.set_expired_file_time(checkpoint.older_file_time());
      input_checkpoints_.erase(input_checkpoints_.begin(),
                               input_checkpoints_.upper_bound(sequence_end));
      break;
    }
    if (search.is_complete()) {
      break;
    }
    if (const auto entry = input_checkpoints_.find(sequence_end);
        entry == input_checkpoints_.end() ||
        (!entry->second.has_cursors && search.needs_cursors(entry->second.checkpoint))) {
      TRAFMAT_CO_ASSIGN(checkpoint, co_await read_checkpoint(sequence_end));
      input_checkpoints_[sequence_end] = {.checkpoint = checkpoint, .has_cursors = true};
    }
    CachedCheckpoint& cached = input_checkpoints_.at(sequence_end);
    checkpoint = cached.checkpoint;
    cached_cursor_bytes += sum_cursor_bytes(checkpoint);
    if (cached.has_cursors && cached_cursor_bytes > kMaxCachedCursorBytes &&
        !search.needs_cursors(checkpoint)) {
      cached = {.checkpoint = copy_without_cursors(checkpoint), .has_cursors = false};
    }
  }
  response.mutable_input_cursors()->Assign(search.get_cursors().begin(),
                                           search.get_cursors().end());
  co_return Status{};
}

}  // namespace trafmat
