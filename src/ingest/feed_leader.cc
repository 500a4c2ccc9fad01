#include "ingest/feed_leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <utility>

#include "feed_protocol/batch_rules.h"
#include "feed_protocol/methods.h"
#include "ingest/feed_checkpoint.h"
#include "ingest/session_store.h"
#include "protocol/frame_time.h"
#include "storage/parts/manifest.h"
#include "storage/parts/receipts.h"

namespace trafmat {
namespace {

constexpr FeatureVersion kClockStepFeatureVersion = 5;
// Tile credit and space in the log are polled.
constexpr Duration kAppendRetryInterval = std::chrono::milliseconds(5);
constexpr Duration kSessionSaveTimeout = std::chrono::seconds(2);
constexpr Duration kClockCheckInterval = std::chrono::milliseconds(200);
constexpr Duration kLedgerRetryInterval = std::chrono::milliseconds(100);
constexpr UnixMicros kMinClockStep = 100'000;

wire::BatchDecision make_decision(FeedPosition end) {
  wire::BatchDecision decision;
  decision.set_next_sequence(end.sequence);
  decision.set_next_valid_offset(end.valid_offset);
  return decision;
}

Error make_unloaded_ledger_error(FeedId feed) {
  return make_error(ErrorCode::kUnavailable, "the input ledger of feed {} is not loaded yet", feed);
}

// Whether a read failed because the log will never return the record.
bool is_record_lost(const Error& error) {
  return error.code == ErrorCode::kExpired || error.code == ErrorCode::kDataLoss;
}

}  // namespace

FeedLeader::FeedLeader(FeedState state, std::shared_ptr<LogWriter> writer, LogService& logs,
                       ClusterView& cluster, IngestThrottle throttle, MemoryBudget& memory,
                       Metrics& metrics)
    : state_(std::move(state)),
      writer_(std::move(writer)),
      logs_(logs),
      cluster_(cluster),
      throttle_(std::move(throttle)),
      memory_(memory),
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
  TRAFMAT_CO_TRY(check_stream_counts(request.opened_streams_size(), request.closed_streams_size()));
  if (request.abandoned_stream() != 0) {
    state_.abandon_stream(request.abandoned_stream());
    TRAFMAT_CO_TRY(co_await store_session());
    co_return wire::OpenSessionResponse();
  }
  const bool is_new = !request.has_continued_session();
  if (is_new && state_.is_request_current(request)) {
    // Before the fence, so that the previous collector continues if the ledger is unavailable.
    TRAFMAT_CO_TRY(co_await prepare_ledger());
  }
  wire::OpenSessionResponse response;
  if (!is_new && !request.input_aliases().empty()) {
    TRAFMAT_CO_TRY(co_await read_legacy_inputs());
    legacy_reader_->find_cursors(request, response);
  }
  if (is_new && !state_.is_request_current(request)) {
    response.set_clock_epoch(get_epoch());
    response.set_clock_time(get_clock_time());
    response.set_newest_session_number(state_.get_checkpoint().newest_session().number());
    co_return response;
  }
  const Result<wire::CollectorSession> session = select_session(request);
  if (!session) {
    co_return co_await confirm_refusal(session.error());
  }
  state_.change_streams(request);
  update_ledger_reservation();
  *response.mutable_session() = *session;
  response.set_next_sequence(state_.get_end().sequence);
  response.set_next_valid_offset(state_.get_end().valid_offset);
  response.set_sampling_rate(state_.get_checkpoint().totals().sampling_rate());
  *response.mutable_open_streams() = state_.get_checkpoint().open_streams();
  if (is_new) {
    copy_ledger(response);
  }
  state_changed_.notify_all();

  const bool has_changes =
      is_new || !request.opened_streams().empty() || !request.closed_streams().empty();
  TRAFMAT_CO_TRY(co_await (has_changes ? store_session() : confirm_end()));
  co_return response;
}

UnixMicros FeedLeader::get_clock_time() const {
  return state_.get_takeover_time() +
         ((Clock::now() - takeover_time_) / std::chrono::microseconds(1));
}

Task<Status> FeedLeader::store_session() {
  TRAFMAT_CO_TRY(co_await wait_for_commit());
  const Future<Status> save = next_save_;
  is_save_requested_ = true;
  save_requested_.notify_all();
  co_await save.wait_for(kSessionSaveTimeout);
  // In this order, so that the next leader reads the store after the write.
  co_return co_await confirm_end();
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
      wire::StoredSession stored = state_.make_stored_session(clock_step);
      // Its streams reflect the accepted records, which a takeover could otherwise discard.
      status = co_await wait_for_commit();
      if (status) {
        status = co_await store.save_session(std::move(stored));
      }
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
      case FrameAction::kWaitForLedger:
        if (!co_await state_changed_.wait_until(deadline)) {
          co_return make_unloaded_ledger_error(writer_->get_log());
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
  if (!cluster_.is_cluster_time_confirmed()) {
    return make_error(ErrorCode::kUnavailable, "node={} is comparing its clock with its peers'",
                      cluster_.get_node_id());
  }
  const UnixMicros now = cluster_.get_cluster_time();
  const UnixMicros clock_offset = now - (get_boot_time() / std::chrono::microseconds(1));
  std::optional<ClockState> clock;
  if (cluster_.get_placement()->feature_version >= kClockStepFeatureVersion) {
    clock = {clock_offset > clock_offset_.value_or(clock_offset) + kMaxIgnoredClockStep,
             cluster_.has_clock_agreement()};
  }
  LogRecord log_record = state_.make_record(request, record.frame, now, clock);
  log_record.metadata.part_bytes = record.part_bytes;
  log_record.payload = record.payload;
  TRAFMAT_ASSIGN(last_commit_, writer_->append(log_record));
  state_.accept_record(log_record);
  clock_offset_ = clock_offset;
  update_ledger_reservation();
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
    const Result<LogRecord> record = co_await read_record(frame.sequences.end);
    if (!record) {
      // Retryable even after kExpired, because the next attempt sees the new floor.
      co_return Error{ErrorCode::kUnavailable, record.error().message};
    }
    TRAFMAT_CO_ASSIGN(const auto checkpoint, parse_feed_checkpoint(record->metadata.checkpoint));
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

Task<Result<LogRecord>> FeedLeader::read_record(std::uint64_t sequence_end) {
  const OffsetRange last_sequence{sequence_end - 1, sequence_end};
  TRAFMAT_CO_ASSIGN(std::vector<LogRecord> records,
                    co_await logs_.read_by_sequence(writer_->get_log(), last_sequence, 1));
  co_return std::move(records.front());
}

Task<> FeedLeader::load_ledger() {
  FeedLedger& ledger = state_.get_ledger();
  while (!ledger.is_loaded() && !writer_->get_loss().is_ready()) {
    const Result<LogRecord> record = co_await read_record(ledger.get_unloaded_sequence_end());
    if (!record && !is_record_lost(record.error())) {
      co_await writer_->get_loss().wait_for(kLedgerRetryInterval);
    } else if (const Status status = record ? ledger.load_record(*record) : record.error();
               !status) {
      spdlog::warn("feed={} has lost its input ledger up to sequence={}: {}", writer_->get_log(),
                   ledger.get_unloaded_sequence_end(), status.error().message);
      ledger.abandon_load();
    }
    update_ledger_reservation();
  }
  state_changed_.notify_all();
}

Task<Status> FeedLeader::prepare_ledger() {
  const TimePoint deadline = Clock::now() + kFrameAdmissionTimeout;
  while (!state_.get_ledger().is_loaded()) {
    if (writer_->get_loss().is_ready() || !co_await state_changed_.wait_until(deadline)) {
      co_return make_unloaded_ledger_error(writer_->get_log());
    }
  }
  if (needs_legacy_inputs()) {
    co_return co_await read_legacy_inputs();
  }
  co_return Status{};
}

Task<Status> FeedLeader::read_legacy_inputs() {
  if (!legacy_reader_) {
    legacy_reader_.emplace(state_.get_checkpoint().legacy_records());
  }
  while (const std::uint64_t sequence_end = legacy_reader_->get_unread_sequence_end()) {
    const Result<LogRecord> record = co_await read_record(sequence_end);
    // A concurrent request can have advanced the search.
    if (legacy_reader_->get_unread_sequence_end() != sequence_end) {
      continue;
    }
    if (record) {
      legacy_reader_->add_record(record->metadata);
      update_ledger_reservation();
    } else if (is_record_lost(record.error())) {
      legacy_reader_->skip_lost_record();
    } else {
      co_return Error{ErrorCode::kUnavailable, record.error().message};
    }
  }
  co_return Status{};
}

void FeedLeader::copy_ledger(wire::OpenSessionResponse& response) {
  *response.mutable_ledger() = state_.get_ledger().copy_table();
  response.set_lost_ledger_time(state_.get_ledger().get_lost_time());
  if (state_.get_checkpoint().has_legacy_records()) {
    *response.mutable_legacy_records() = state_.get_checkpoint().legacy_records();
  }
  if (needs_legacy_inputs()) {
    *response.mutable_legacy_inputs() = legacy_reader_->get_inputs();
  }
}

bool FeedLeader::needs_legacy_inputs() {
  return state_.get_checkpoint().has_legacy_records() &&
         !state_.get_ledger().has_key(kLegacyImportKey);
}

void FeedLeader::update_ledger_reservation() {
  const std::size_t byte_count = state_.get_ledger().get_byte_count() +
                                 (legacy_reader_ ? legacy_reader_->get_byte_count() : 0);
  if (byte_count != ledger_reservation_.size()) {
    ledger_reservation_ = {};
    ledger_reservation_ = memory_.force_reserve(byte_count);
  }
}

}  // namespace trafmat
