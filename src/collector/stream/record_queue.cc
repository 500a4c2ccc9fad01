#include "collector/stream/record_queue.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

// One thread compresses the headers of a scan more slowly than an interface delivers them.
constexpr int kCompressionThreadCount = 3;
constexpr Duration kPollInterval = std::chrono::milliseconds(kStopPollMilliseconds);
// The writer frees memory without notice.
constexpr Duration kFullPollInterval = std::chrono::milliseconds(20);
constexpr Duration kSpoolRetryInterval = std::chrono::seconds(1);
// Reading a live source's statistics takes system calls.
constexpr Duration kStatisticsInterval = std::chrono::milliseconds(200);
// Longer than the writer's, which can count the samples that it drops.
constexpr Duration kStallTimeout = std::chrono::milliseconds(1500);
// How far a pipe is read ahead of a consumer that keeps up.
constexpr std::uint64_t kPipeReadAheadBytes = std::uint64_t{8} << 20;

}  // namespace

Result<std::unique_ptr<RecordQueue>> RecordQueue::open(const SourceFactory& open_source) {
  std::unique_ptr<RecordQueue> queue(new RecordQueue());
  TRAFMAT_ASSIGN(queue->source_, open_source(queue->source_stop_));
  queue->open_time_ = get_capture_time();
  queue->statistics_ = queue->source_->get_statistics();
  return queue;
}

RecordQueue::~RecordQueue() { stop_threads(); }

void RecordQueue::start_threads(RecordQueueConfig config) {
  config_ = std::move(config);
  if (config_.input.is_live()) {
    is_live_ = true;
  }
  threads_.emplace_back([this] { read_source(); });
  threads_.emplace_back([this] { spool_chunks(); });
  for (int index = 0; index < kCompressionThreadCount; ++index) {
    threads_.emplace_back([this] { compress_chunks(); });
  }
}

void RecordQueue::start_reading() {
  const std::lock_guard lock(mutex_);
  may_read_ = true;
  reader_wakeup_.notify_all();
}

bool RecordQueue::wait_for_liveness() {
  std::unique_lock lock(mutex_);
  consumer_wakeup_.wait(lock, [&] { return is_live_ || is_source_ended_; });
  return is_live_.value_or(false);
}

void RecordQueue::read_source() {
  std::unique_lock lock(mutex_);
  reader_wakeup_.wait_for(lock, config_.start_delay, [&] { return may_read_ || is_aborted_; });
  bool is_ended = is_aborted_;
  lock.unlock();
  PacketLoss loss;  // Of the dropped batches.
  for (TimePoint statistics_time; !is_ended;) {
    Result<RecordBatch> result = source_->read_records();
    is_ended = !result || result->is_end;
    if (is_ended || !config_.input.is_live() ||
        Clock::now() >= statistics_time + kStatisticsInterval) {
      statistics_time = Clock::now();
      const InputStatistics statistics = source_->get_statistics();
      blocked_microseconds_ = statistics.blocked_microseconds;
      const std::lock_guard guard(mutex_);
      statistics_ = statistics;
    }
    RecordBatch batch = result.ok() ? *result : RecordBatch{};
    if (batch.get_record_count() != 0 && !wait_for_room()) {
      // The samples of a datagram are unknown before decoding.
      loss += batch.loss;
      loss.packet_count += batch.headers.size();
      loss.unknown_loss_count =
          std::max<std::uint64_t>(loss.unknown_loss_count, batch.packets.empty() ? 0 : 1);
      const std::lock_guard guard(mutex_);
      status_.dropped_record_count += batch.get_record_count();
      continue;
    }
    batch.loss += std::exchange(loss, {});
    batch.loss.unobserved_microseconds += take_unobserved_time(batch);
    // The rest of a pipe that is stopped because of a failure is lost, unless a successor has it.
    if (batch.is_end && source_stop_ && !config_.input.is_live()) {
      if (const std::optional<Error> failure = find_stop_cause()) {
        batch.is_end = false;
        result = *failure;
      }
    }
    batch.is_interrupted = batch.is_end && !config_.input.is_live() &&
                           (config_.is_stopped() || (has_real_time_pace_ && !wait_for_liveness()));
    if (batch.get_record_count() != 0 || !batch.loss.is_empty() || batch.is_end) {
      add_batch(batch);
    }
    if (!result) {
      const std::lock_guard guard(mutex_);
      source_error_ = result.error();
    }
  }
  lock.lock();
  is_source_ended_ = true;
  consumer_wakeup_.notify_all();
  compressor_wakeup_.notify_one();
  lock.unlock();
  source_.reset();
}

std::optional<Error> RecordQueue::find_stop_cause() const {
  if (std::optional<Error> failure = config_.get_writer_status().failure) {
    return failure->code != ErrorCode::kFenced ? failure : std::nullopt;
  }
  const std::lock_guard lock(mutex_);
  return refusal_;
}

bool RecordQueue::wait_for_room() {
  const bool is_live = config_.input.is_live();
  while (true) {
    const std::uint64_t writer_bytes = config_.get_writer_status().buffered_bytes;
    std::unique_lock lock(mutex_);
    const bool has_memory = status_.buffered_bytes == 0 ||
                            status_.buffered_bytes + writer_bytes < config_.max_buffered_bytes;
    is_reader_blocked_ = !has_memory;
    // A stopped pipe has only this batch left.
    if (is_aborted_ || (has_memory && (is_live || raw_bytes_ < max_pipe_bytes_)) ||
        (source_stop_ && !is_live)) {
      return true;
    }
    if (!has_memory) {
      compressor_wakeup_.notify_one();
    }
    const bool can_free_memory =
        !batches_.empty() || (config_.spool != nullptr && !status_.spool_error) ||
        std::ranges::any_of(chunks_, [](const auto& chunk) { return chunk->records != nullptr; });
    if (is_live && !can_free_memory && Clock::now() >= consume_time_ + kStallTimeout) {
      return false;
    }
    reader_wakeup_.wait_for(lock, kFullPollInterval);
  }
}

// A capture program drops packets while its pipe is blocked, and reports that only on its own
// standard error. The writer of a saved capture merely waits.
std::uint64_t RecordQueue::take_unobserved_time(const RecordBatch& batch) {
  if (!config_.input.is_live() && !batch.packets.empty() && !is_capture_running_) {
    const CaptureTime timestamp = batch.packets.back().timestamp;
    has_real_time_pace_ = pace_detector_.add_packet(timestamp, blocked_microseconds_, Clock::now());
    is_capture_running_ = has_real_time_pace_ || timestamp >= open_time_;
  }
  return is_capture_running_
             ? blocked_microseconds_ - std::exchange(stated_microseconds_, blocked_microseconds_)
             : 0;
}

void RecordQueue::add_batch(const RecordBatch& batch) {
  QueuedBatch queued{RecordBuffer(batch, config_.input.format, config_.input.options),
                     batch.get_record_count(), Clock::now()};
  const std::uint64_t byte_count = queued.buffer.get_bytes().size();
  const std::lock_guard lock(mutex_);
  if (!is_live_ && queued.record_count != 0) {
    // On a quiet link, the first packet can have waited in the capture program's buffer.
    is_live_ = !batch.packets.empty() && (is_recent_capture_time(batch.packets.front().timestamp) ||
                                          is_recent_capture_time(batch.packets.back().timestamp));
  }
  status_.read_record_count += queued.record_count;
  status_.queued_record_count += queued.record_count;
  status_.buffered_bytes += byte_count;
  raw_bytes_ += byte_count;
  batch_bytes_ += byte_count;
  batches_.push_back(std::move(queued));
  if (Clock::now() >= get_cut_time()) {
    compressor_wakeup_.notify_one();
  }
  consumer_wakeup_.notify_all();
}

TimePoint RecordQueue::get_cut_time() const {
  if (batches_.empty()) {
    return TimePoint::max();
  }
  // A consumer that keeps up makes room sooner than compression.
  const bool is_waiting = !status_.is_consumed || !chunks_.empty();
  const bool is_memory_short =
      is_reader_blocked_ ||
      batch_bytes_ >= std::min<std::uint64_t>(config_.max_buffered_bytes / 4, kMaxChunkBytes);
  return is_aborted_ || (is_waiting && is_memory_short)
             ? TimePoint::min()
             : batches_.front().read_time + config_.spool_delay;
}

std::shared_ptr<RecordQueue::Chunk> RecordQueue::cut_chunk() {
  const auto chunk = std::make_shared<Chunk>();
  RecordChunk records{.input = config_.input,
                      .is_live = is_live_.value_or(false),
                      .sampling_rate = config_.sampling_rate,
                      .detail_level = config_.detail_level};
  const std::uint64_t source_begin = batches_begin_;
  do {
    QueuedBatch& batch = batches_.front();
    chunk->raw_bytes += batch.buffer.get_bytes().size();
    batches_begin_ += batch.record_count;
    records.batches.push_back(std::move(batch.buffer));
    batches_.pop_front();
  } while (!batches_.empty() && chunk->raw_bytes < kMaxChunkBytes &&
           batches_begin_ - source_begin + batches_.front().record_count <= kMaxChunkRecordCount);
  batch_bytes_ -= chunk->raw_bytes;
  chunk->records = std::make_shared<const RecordChunk>(std::move(records));
  chunk->descriptor =
      make_chunk_descriptor(config_.stream_id, chunk_count_++, source_begin, batches_begin_);
  chunks_.push_back(chunk);
  return chunk;
}

void RecordQueue::compress_chunks() {
  std::unique_lock lock(mutex_);
  while (!is_shut_down_) {
    if (Clock::now() < get_cut_time()) {
      compressor_wakeup_.wait(lock);
      continue;
    }
    const std::shared_ptr<Chunk> chunk = cut_chunk();
    compressor_wakeup_.notify_one();  // Further batches can be due.
    std::shared_ptr<const RecordChunk> records = chunk->records;
    lock.unlock();
    auto bytes = std::make_shared<const std::string>(serialize_chunk(*records));
    lock.lock();
    if (!chunk->is_consumed) {
      status_.buffered_bytes += bytes->size() - chunk->raw_bytes;
      chunk->bytes = std::move(bytes);
      chunk->records.reset();
      spooler_wakeup_.notify_all();
      reader_wakeup_.notify_all();
    }
    lock.unlock();
    records.reset();
    lock.lock();
  }
}

std::shared_ptr<RecordQueue::Chunk> RecordQueue::find_unspooled_chunk() const {
  const auto position =
      std::ranges::partition_point(chunks_, [](const auto& chunk) { return chunk->is_spooled; });
  return position == chunks_.end() ? nullptr : *position;
}

// Spools in order, because a missing chunk counts as a loss after a restart.
void RecordQueue::spool_chunks() {
  for (TimePoint write_time;;) {
    if (config_.is_stopped() && !source_stop_) {
      const std::lock_guard lock(mutex_);
      stop_time_ = get_capture_time();
      source_stop_ = true;
    }
    remove_acknowledged_chunks();
    std::unique_lock lock(mutex_);
    if (is_shut_down_) {
      return;
    }
    const std::shared_ptr<Chunk> chunk = find_unspooled_chunk();
    if (!chunk) {
      status_.spool_error.reset();
    }
    // Only this thread has a timer, because each wake-up costs as much as hundreds of packets.
    const TimePoint now = Clock::now();
    const TimePoint cut_time = get_cut_time();
    if (now >= cut_time) {
      compressor_wakeup_.notify_one();
    }
    if (config_.spool == nullptr || !chunk || !chunk->bytes || now < write_time) {
      spooler_wakeup_.wait_until(
          lock, now < cut_time ? std::min(cut_time, now + kPollInterval) : now + kPollInterval);
      continue;
    }
    const std::shared_ptr<const std::string> bytes = chunk->bytes;
    lock.unlock();
    const Status status = write_chunk(*config_.spool, chunk->descriptor, *bytes);
    lock.lock();
    status_.spool_error = status.ok() ? std::nullopt : std::optional(status.error());
    if (!status) {
      write_time = Clock::now() + kSpoolRetryInterval;
    } else {
      chunk_files_.push_back(chunk->descriptor);
      if (!chunk->is_consumed) {
        chunk->is_spooled = true;
        chunk->bytes.reset();
        status_.buffered_bytes -= bytes->size();
        status_.spooled_record_count += chunk->descriptor.header_count();
      }
    }
    reader_wakeup_.notify_all();
    consumer_wakeup_.notify_all();
  }
}

void RecordQueue::remove_acknowledged_chunks() {
  std::unique_lock lock(mutex_);
  if (chunk_files_.empty()) {
    return;
  }
  lock.unlock();
  const FeedWriterStatus writer = config_.get_writer_status();
  lock.lock();
  // A chunk that ends at the acknowledged offset can still have a loss or the end of the stream.
  while (!chunk_files_.empty() && writer.acknowledged_stream_id == config_.stream_id &&
         chunk_files_.front().extent().source_end() < writer.acknowledged_source_end) {
    const wire::GroupDescriptor descriptor = std::move(chunk_files_.front());
    chunk_files_.pop_front();
    lock.unlock();
    config_.spool->remove_group(descriptor);
    lock.lock();
  }
}

Status RecordQueue::take_records() {
  current_.reset();
  current_index_ = 0;
  std::unique_lock lock(mutex_);
  status_.is_consumed = true;
  const auto is_empty = [&] { return chunks_.empty() && batches_.empty(); };
  consumer_wakeup_.wait_for(lock, std::chrono::milliseconds(kStopPollMilliseconds),
                            [&] { return !is_empty() || is_source_ended_; });
  consume_time_ = Clock::now();
  if (is_empty()) {
    return is_source_ended_ && source_error_ ? Status(*source_error_) : Status{};
  }
  Chunk chunk;
  std::uint64_t record_count = 0;
  if (!chunks_.empty()) {
    chunks_.front()->is_consumed = true;
    chunk = *chunks_.front();
    chunks_.pop_front();
    record_count = chunk.descriptor.header_count();
  } else {
    QueuedBatch& batch = batches_.front();
    chunk = {.raw_bytes = batch.buffer.get_bytes().size()};
    RecordChunk records;
    records.batches.push_back(std::move(batch.buffer));
    chunk.records = std::make_shared<const RecordChunk>(std::move(records));
    record_count = batch.record_count;
    batches_begin_ += record_count;
    batch_bytes_ -= chunk.raw_bytes;
    batches_.pop_front();
  }
  status_.queued_record_count -= record_count;
  consumed_end_ += record_count;
  if (chunk.is_spooled) {
    status_.spooled_record_count -= record_count;
  } else {
    unspooled_end_ = consumed_end_;
    status_.buffered_bytes -= chunk.records ? chunk.raw_bytes : chunk.bytes->size();
  }
  // While a backlog shrinks, the pipe is read at half the consumer's speed.
  max_pipe_bytes_ = std::max(kPipeReadAheadBytes,
                             std::min(max_pipe_bytes_, raw_bytes_) -
                                 std::min({max_pipe_bytes_, raw_bytes_, chunk.raw_bytes / 2}));
  raw_bytes_ -= chunk.raw_bytes;
  reader_wakeup_.notify_all();
  lock.unlock();

  if (!chunk.records) {
    Result<RecordChunk> records =
        chunk.bytes ? parse_chunk(*chunk.bytes) : read_chunk(*config_.spool, chunk.descriptor);
    has_damaged_chunk_ = !records;
    if (!records) {
      return records.error();
    }
    chunk.records = std::make_shared<const RecordChunk>(std::move(*records));
  }
  current_ = std::move(chunk.records);
  return {};
}

Result<RecordBatch> RecordQueue::read_records() {
  if (!current_ || current_index_ == current_->batches.size()) {
    TRAFMAT_TRY(take_records());
  }
  if (!current_) {
    return RecordBatch{};
  }
  const RecordBatch batch = current_->batches.at(current_index_++).expand_records(packets_);
  is_end_consumed_ = batch.is_end;
  return batch;
}

InputStatistics RecordQueue::get_statistics() {
  const std::lock_guard lock(mutex_);
  InputStatistics statistics = statistics_;
  // A pipe has no such times, because its capture program can hold packets in a buffer.
  if (config_.input.is_live()) {
    statistics.open_time = open_time_;
    statistics.stop_time = stop_time_;
  }
  return statistics;
}

void RecordQueue::spool_remaining_records() {
  std::unique_lock lock(mutex_);
  is_aborted_ = true;
  source_stop_ = true;
  reader_wakeup_.notify_all();
  compressor_wakeup_.notify_one();
  consumer_wakeup_.wait(lock, [&] {
    return is_source_ended_ && (config_.spool == nullptr || status_.spool_error ||
                                (batches_.empty() && !find_unspooled_chunk()));
  });
  lock.unlock();
  stop_threads();
}

void RecordQueue::spool_refused_records(const Error& refusal) {
  if (is_end_consumed_) {
    add_batch({.is_end = true});
  } else if (!config_.is_stopped()) {
    const std::lock_guard lock(mutex_);
    refusal_ = refusal;
  }
  spool_remaining_records();
}

void RecordQueue::discard_records() {
  stop_threads();
  for (const wire::GroupDescriptor& descriptor : chunk_files_) {
    config_.spool->remove_group(descriptor);
  }
  const std::lock_guard lock(mutex_);
  chunk_files_.clear();
  status_.queued_record_count = 0;
  status_.spooled_record_count = 0;
}

void RecordQueue::stop_threads() {
  {
    const std::lock_guard lock(mutex_);
    is_aborted_ = true;
    is_shut_down_ = true;
    source_stop_ = true;
    reader_wakeup_.notify_all();
    compressor_wakeup_.notify_all();
    spooler_wakeup_.notify_all();
  }
  threads_.clear();
}

RecordQueueStatus RecordQueue::get_status() const {
  const FeedWriterStatus writer = config_.get_writer_status();
  const std::uint64_t acknowledged_end =
      writer.acknowledged_stream_id == config_.stream_id ? writer.acknowledged_source_end : 0;
  const std::lock_guard lock(mutex_);
  RecordQueueStatus status = status_;
  status.has_chunk_files = !chunk_files_.empty();
  status.is_spool_pending = config_.spool != nullptr && !status_.spool_error && !is_shut_down_ &&
                            (!is_source_ended_ || !batches_.empty() || find_unspooled_chunk());
  status.is_recoverable = is_source_ended_ && batches_.empty() && !chunks_.empty() &&
                          !find_unspooled_chunk() && unspooled_end_ <= acknowledged_end;
  return status;
}

}  // namespace trafmat
