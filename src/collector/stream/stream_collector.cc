#include "collector/stream/stream_collector.h"

#include <chrono>
#include <utility>

#include "collector/stream/record_queue.h"
#include "collector/stream/stream_sink.h"
#include "common/random_id.h"

namespace trafmat {
namespace {

// A pipe waits this long for its intent to reach the leader, so that a refused session consumes
// none of it. With a spool, the intent is durable already.
constexpr Duration kIntentTimeout = std::chrono::seconds(1);
constexpr Duration kSpooledIntentTimeout = std::chrono::milliseconds(250);

}  // namespace

StreamCollector::StreamCollector(Runtime& runtime, const StopFlag& stop, OverlapPolicy policy,
                                 Callbacks callbacks)
    : runtime_(runtime),
      stop_(stop),
      callbacks_(std::move(callbacks)),
      spool_delivery_(runtime, policy, callbacks_.send_records) {}

StreamCollector::~StreamCollector() = default;

Status StreamCollector::deliver_spool(WriterSink& sink, InputLedger& ledger) {
  return sink.get_writer().get_spool() != nullptr ? spool_delivery_.deliver_spool(sink, ledger)
                                                  : Status{};
}

Result<InputOutcome> StreamCollector::collect_stream(const Input& input) {
  TRAFMAT_ASSIGN(const std::shared_ptr<RecordQueue> queue,
                 RecordQueue::open([&](const StopFlag& stop) {
                   return input.open_records(stop, ChecksumOrder::kBeforeRecords);
                 }));
  is_intent_pending_ = true;
  TRAFMAT_ASSIGN(WriterSink* const sink, callbacks_.start_writer());
  SessionWriter& writer = sink->get_writer();
  Spool* const spool = writer.get_spool();
  Stream stream{.input = input,
                .id = spool != nullptr ? spool->allocate_stream_id() : generate_random_id(),
                .queue = *queue,
                .sink = *sink};
  // The writes of frames and chunks report an unwritable spool.
  const bool has_marker = spool != nullptr && spool->mark_stream_open(stream.id).ok();
  const Duration intent_timeout = has_marker ? kSpooledIntentTimeout : kIntentTimeout;
  queue->start_threads({.input = input,
                        .sampling_rate = sink->get_configured_rate(),
                        .detail_level = sink->get_configured_detail_level(),
                        .stream_id = stream.id,
                        .spool = spool,
                        .max_buffered_bytes = writer.get_config().max_buffered_bytes,
                        .spool_delay = writer.get_config().spool_delay,
                        // The kernel drops what an interface or a socket does not read.
                        .start_delay = input.is_live() ? Duration{} : intent_timeout,
                        .get_writer_status = [&writer] { return writer.get_status(); },
                        .is_stopped = [this] { return stop_.load(); }});
  {
    const std::lock_guard lock(mutex_);
    queue_ = queue;
    needs_marker_update_ = spool != nullptr;
  }
  Result<InputOutcome> outcome = send_stream(stream);
  if (!outcome) {
    spool_failed_stream(stream);
  }
  const std::lock_guard lock(mutex_);
  needs_marker_update_ = false;
  return outcome;
}

Result<InputOutcome> StreamCollector::send_stream(Stream& stream) {
  WriterSink& sink = stream.sink;
  SessionWriter& writer = sink.get_writer();
  Spool* const spool = writer.get_spool();
  TRAFMAT_TRY(callbacks_.wait_for_ledger());
  TRAFMAT_TRY(sink.open_stream(stream.id));
  stream.has_leader_intent = true;
  is_intent_pending_ = false;
  stream.queue.start_reading();

  TRAFMAT_TRY(sink.select_stream(stream.id, /*may_drop=*/stream.input.is_live()));
  StreamSink stream_sink(sink, {.stream_id = stream.id, .has_spool = spool != nullptr});
  TRAFMAT_ASSIGN(InputOutcome outcome,
                 callbacks_.send_records({.input = stream.input,
                                          .source = stream.queue,
                                          .sink = stream_sink,
                                          .stream_id = stream.id,
                                          .is_live = stream.queue.wait_for_liveness(),
                                          .clock_offset = get_clock_offset(writer.get_status())}));
  if (const std::optional<Error> failure = writer.get_status().failure) {
    return *failure;
  }
  if (outcome.error && stream.queue.has_damaged_chunk()) {
    TRAFMAT_TRY(sink.flush());
    return *outcome.error;  // The next run sends the other chunks.
  }
  if (outcome.needs_option) {
    // The decoder has dropped the samples that it held, so their records must not count as sent.
    sink.discard_pending();
    if (stream.queue.get_status().has_chunk_files) {
      stream.queue.spool_refused_records(*outcome.error);
      TRAFMAT_TRY(sink.flush());
      return outcome;  // The stream stays open, and the next run resumes it from the spool.
    }
  }
  // The rest of a damaged pipe is lost, unless a copy follows. That of a refused one is not
  // collected, and the time after the end of an interface is unobserved. The records that the
  // decoder has refused are lost in either case.
  stream.is_closed = !outcome.needs_option &&
                     (!outcome.error || outcome.error->code == ErrorCode::kConflict || stop_ ||
                      stream.input.is_live() || stream.queue.get_status().read_record_count == 0);
  if (stream.is_closed) {
    TRAFMAT_TRY(sink.submit_commit({.closed_streams = {stream.id}}));
  }
  TRAFMAT_TRY(sink.submit_pending());
  stream.is_submitted = true;
  if (spool != nullptr) {
    TRAFMAT_TRY(runtime_.run_blocking(writer.wait_until_durable()));
    finish_spooled_stream(stream);
  }
  stream.queue.discard_records();
  TRAFMAT_TRY(!outcome.error && !stop_ && spool_delivery_.has_unclosed_stream()
                  ? sink.state_open_streams()
                  : sink.flush());
  TRAFMAT_TRY(sink.select_stream(0));
  // If the close has timed out, the next run repeats it.
  if (spool != nullptr &&
      !(stream.is_closed && writer.get_status().open_streams.contains(stream.id))) {
    static_cast<void>(spool->remove_stream_marker(stream.id));
  }
  return outcome;
}

void StreamCollector::finish_spooled_stream(Stream& stream) {
  if (stream.is_closed) {
    static_cast<void>(stream.sink.get_writer().get_spool()->mark_stream_closed(stream.id));
  }
  stream.queue.discard_records();
  const std::lock_guard lock(mutex_);
  needs_marker_update_ = false;
}

void StreamCollector::spool_failed_stream(Stream& stream) {
  SessionWriter& writer = stream.sink.get_writer();
  runtime_.run_blocking(writer.spool_buffered_batches());
  const FeedWriterStatus status = writer.get_status();
  const bool is_fenced = status.failure && status.failure->code == ErrorCode::kFenced;
  if (is_fenced && stream.has_leader_intent) {
    stream.queue.stop_threads();  // The newest records are of the successor's period.
  } else {
    stream.queue.spool_remaining_records();
  }
  const bool has_records = stream.queue.get_status().read_record_count != 0;
  const bool is_stated_by_successor =
      is_fenced &&
      (stream.has_leader_intent ||
       (has_records && runtime_.run_blocking(writer.report_abandoned_stream(stream.id)).ok()));
  Spool* const spool = writer.get_spool();
  if (spool == nullptr) {
    return;
  }
  if (stream.is_submitted && status.buffered_header_count == status.spooled_header_count) {
    finish_spooled_stream(stream);
  } else if (is_stated_by_successor || (!stream.has_leader_intent && !has_records)) {
    static_cast<void>(spool->remove_stream_marker(stream.id));
  }
}

void StreamCollector::add_status(FeedWriterStatus& status) const {
  spool_delivery_.add_status(status);
  status.is_intent_pending = is_intent_pending_;
  const std::lock_guard lock(mutex_);
  if (!queue_) {
    return;
  }
  const RecordQueueStatus queue = queue_->get_status();
  status.buffered_header_count += queue.queued_record_count;
  status.spooled_header_count += queue.spooled_record_count;
  status.buffered_bytes += queue.buffered_bytes;
  status.dropped_record_count = queue.dropped_record_count;
  if (!status.spool_error) {
    status.spool_error = queue.spool_error;
  }
  if (queue.is_consumed && queue.is_recoverable) {
    status.is_spool_pending = false;
  } else if (!status.spool_error) {
    // Once the records are being consumed, some are neither in the queue nor in the writer.
    status.is_spool_pending |=
        queue.is_spool_pending || (queue.is_consumed && needs_marker_update_);
  }
}

}  // namespace trafmat
