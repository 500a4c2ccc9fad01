#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "capture/record_source.h"
#include "collector/stream/pace_detector.h"
#include "collector/stream/record_chunk.h"
#include "collector/writer/feed_writer.h"

namespace trafmat {

struct RecordQueueConfig {
  Input input;
  std::uint32_t sampling_rate = 0;                    // See RecordChunk.
  DetailLevel detail_level = DetailLevel::kServices;  // Likewise.
  std::uint64_t stream_id = 0;
  Spool* spool = nullptr;  // If set, it must outlive the queue.
  // The limit on the memory of the queue and the writer together. An empty queue takes any batch.
  std::uint64_t max_buffered_bytes = UINT64_MAX;
  // Records that wait this long are compressed and spooled.
  Duration spool_delay = std::chrono::milliseconds(500);
  // The source is not read before this time has passed, or start_reading() is called.
  Duration start_delay{};
  std::function<FeedWriterStatus()> get_writer_status;  // Thread-safe.
  std::function<bool()> is_stopped;                     // Likewise. If true, the source is stopped.
};

struct RecordQueueStatus {
  std::uint64_t read_record_count = 0;
  std::uint64_t queued_record_count = 0;
  std::uint64_t spooled_record_count = 0;  // Of those.
  std::uint64_t dropped_record_count = 0;
  std::uint64_t buffered_bytes = 0;
  bool has_chunk_files = false;   // Including consumed ones that are not acknowledged.
  bool is_consumed = false;       // Whether read_records() has been called.
  bool is_spool_pending = false;  // Whether records that can be spooled are in memory, or unread.
  // Whether a later process could continue from the spool alone: all records that the feed has not
  // acknowledged, and the end of the stream, are in chunks there.
  bool is_recoverable = false;
  std::optional<Error> spool_error;
};

// Reads a stream on a thread of its own, so that it is durable before the feed's ledger permits
// decoding it. While the queue is full, a pipe pauses, and an interface or a socket is dropped and
// counted as lost. While a running capture's pipe is full, time is unobserved. The methods of
// RecordSource have one caller; the others are thread-safe.
class RecordQueue final : public RecordSource {
 public:
  using SourceFactory = std::function<Result<std::unique_ptr<RecordSource>>(const StopFlag&)>;

  // Opens the source, but does not read it.
  static Result<std::unique_ptr<RecordQueue>> open(const SourceFactory& open_source);
  // Leaves the chunks in the spool.
  ~RecordQueue() override;

  // Call it once, before any other method.
  void start_threads(RecordQueueConfig config);
  void start_reading();

  // Blocks until the stream has a record or has ended. Returns whether it is continuous: an
  // interface, a socket, or a pipe whose first packet was less than a minute old.
  [[nodiscard]] bool wait_for_liveness();

  // Returns an idle batch after kStopPollMilliseconds.
  Result<RecordBatch> read_records() override;
  [[nodiscard]] InputStatistics get_statistics() override;

  // Whether read_records() has failed because of the spool. For the consumer only.
  [[nodiscard]] bool has_damaged_chunk() const { return has_damaged_chunk_; }

  // As spool_remaining_records(), after the decoder has failed with `refusal`. The spool gets the
  // end of the stream even if it was consumed, but none for a pipe that this call cuts off. For the
  // consumer only.
  void spool_refused_records(const Error& refusal);
  // Stops the source, and blocks until all queued records are spooled, or a write has failed.
  void spool_remaining_records();
  // Stops the source, and spools nothing more.
  void stop_threads();
  // Stops the source, and deletes all its chunks from the spool.
  void discard_records();

  [[nodiscard]] RecordQueueStatus get_status() const;

 private:
  struct QueuedBatch {
    RecordBuffer buffer;
    std::uint64_t record_count = 0;
    TimePoint read_time;
  };

  // It has the first of these three forms that is set.
  struct Chunk {
    std::shared_ptr<const RecordChunk> records;
    std::shared_ptr<const std::string> bytes;  // Of serialize_chunk().
    bool is_spooled = false;
    wire::GroupDescriptor descriptor;
    std::uint64_t raw_bytes = 0;  // The size of `records`.
    bool is_consumed = false;
  };

  RecordQueue() = default;

  void read_source();
  // Returns the error for which the source was stopped, unless a successor has its rest.
  [[nodiscard]] std::optional<Error> find_stop_cause() const;
  // Blocks while the queue is full. Returns false if the next batch must be dropped.
  bool wait_for_room();
  // Returns the pauses that are to be stated before `batch`, in microseconds.
  std::uint64_t take_unobserved_time(const RecordBatch& batch);
  void add_batch(const RecordBatch& batch);
  void compress_chunks();
  // When the oldest batches are due for compression. Requires mutex_.
  [[nodiscard]] TimePoint get_cut_time() const;
  // Moves them to a new chunk. Requires mutex_.
  std::shared_ptr<Chunk> cut_chunk();
  void spool_chunks();
  void remove_acknowledged_chunks();
  // Returns the oldest chunk that is not spooled, or null. Requires mutex_.
  [[nodiscard]] std::shared_ptr<Chunk> find_unspooled_chunk() const;
  // Moves the oldest records to current_, unless the queue stays empty.
  Status take_records();

  RecordQueueConfig config_;
  StopFlag source_stop_ = false;
  CaptureTime open_time_ = 0;  // When the source had been opened.

  // Confined to the reading thread.
  std::unique_ptr<RecordSource> source_;
  bool is_capture_running_ =
      false;  // Whether a pipe had a packet from after open_time_, or that pace.
  bool has_real_time_pace_ = false;
  PaceDetector pace_detector_;
  std::uint64_t blocked_microseconds_ = 0;  // Of the source's statistics.
  std::uint64_t stated_microseconds_ = 0;   // Of those.

  // Confined to the consumer.
  std::shared_ptr<const RecordChunk> current_;
  std::size_t current_index_ = 0;
  bool has_damaged_chunk_ = false;
  bool is_end_consumed_ = false;
  std::vector<CapturedPacket> packets_;

  mutable std::mutex mutex_;  // Guards the members up to threads_.
  std::condition_variable consumer_wakeup_;
  std::condition_variable reader_wakeup_;
  std::condition_variable compressor_wakeup_;
  std::condition_variable spooler_wakeup_;
  // The queue: the chunks precede the batches.
  std::deque<std::shared_ptr<Chunk>> chunks_;
  std::deque<QueuedBatch> batches_;
  std::deque<wire::GroupDescriptor> chunk_files_;  // In order, including consumed chunks.
  std::uint64_t chunk_count_ = 0;
  std::uint64_t batches_begin_ = 0;  // The source offset of batches_.
  std::uint64_t consumed_end_ = 0;
  std::uint64_t unspooled_end_ = 0;  // After the last consumed record that is in no chunk file.
  std::uint64_t batch_bytes_ = 0;    // Of batches_.
  std::uint64_t raw_bytes_ = 0;      // Of the whole queue, before compression.
  std::uint64_t max_pipe_bytes_ = UINT64_MAX;  // The limit on raw_bytes_ for a pipe.
  RecordQueueStatus status_;
  InputStatistics statistics_;
  CaptureTime stop_time_ = 0;  // When a stop request was passed to the source.
  std::optional<bool> is_live_;
  std::optional<Error> source_error_;
  std::optional<Error> refusal_;  // If it, and no stop request, has stopped the source.
  TimePoint consume_time_ = Clock::now();
  bool may_read_ = false;
  bool is_reader_blocked_ = false;
  bool is_source_ended_ = false;
  bool is_aborted_ = false;  // Whether the source was stopped because it is not collected.
  bool is_shut_down_ = false;

  std::vector<std::jthread> threads_;
};

}  // namespace trafmat
