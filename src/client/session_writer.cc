#include "client/session_writer.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "client/frame_encoder.h"
#include "client/frame_sender.h"
#include "ingest/batch_rules.h"
#include "ingest/methods.h"
#include "ingest/raw_frame.h"

namespace trafmat {
namespace {

// Without a key, each batch is one RPC attachment.
constexpr std::size_t kMaxGroupBatchCount = std::min(kMaxFrameBatchCount, kMaxRpcAttachmentCount);
// After a pause, a burst of batches has this long to share a frame.
constexpr Duration kMinBatchDelay = std::chrono::milliseconds(5);
// This many unacknowledged frames indicate a slow disk or network, so bytes matter more than CPU
// time.
constexpr std::uint64_t kMinBacklogFrameCount = 2;

// Consecutive batches that commit together.
struct BatchGroup {
  std::uint64_t index = 0;  // Consecutive from 0 within a session.
  FeedPosition begin;
  FeedPosition end;
  std::size_t batch_count = 0;
  // One of the next two holds the batches.
  std::unique_ptr<FrameAssembler> assembler;
  std::vector<SharedBytes> raw_batches;
  std::string input_cursor;
};

// Buffers batches, groups them and accounts for their acknowledgements. The tasks that it starts
// keep it alive.
class BatchBuffer : public std::enable_shared_from_this<BatchBuffer> {
 public:
  BatchBuffer(WorkerPool& workers, Executor executor, FeedWriterConfig config,
              const FrameBuilder* builder, std::unique_ptr<FrameSender> sender,
              FeedWriterStatus status)
      : workers_(workers),
        executor_(std::move(executor)),
        config_(std::move(config)),
        builder_(builder),
        sender_(std::move(sender)),
        status_(std::move(status)) {
    open_group_.begin = open_group_.end = {status_.first_sequence, status_.first_valid_offset};
  }

  Status try_submit_batch(const SharedBytes& headers, std::string_view input_cursor) {
    TRAFMAT_ASSIGN(const std::size_t header_count, check_batch_size(0, headers.size()));
    TRAFMAT_ASSIGN(const bool fits, has_capacity(header_count));
    if (!fits) {
      return make_error(ErrorCode::kOverloaded, "the buffer of feed {} is full ({} headers)",
                        config_.feed, config_.max_buffered_headers);
    }

    std::unique_lock lock(mutex_);
    is_submitting_ = true;
    lock.unlock();
    const std::uint64_t valid_count = add_to_open_group(headers);
    lock.lock();
    is_submitting_ = false;
    status_.buffered_header_count += header_count;
    ++open_group_.batch_count;
    open_group_.end.sequence += header_count;
    open_group_.end.valid_offset += valid_count;
    open_group_.input_cursor = input_cursor;
    const bool is_new = open_group_.batch_count == 1;
    if (is_new) {
      open_time_ = Clock::now();
    }
    const bool is_full =
        std::exchange(is_close_requested_, false) || is_open_group_full(valid_count);
    const std::uint64_t index = open_group_.index;
    const bool was_idle = status_.buffered_header_count == header_count &&
                          open_time_ >= close_time_ + config_.max_batch_delay;
    const Duration delay = was_idle ? kMinBatchDelay : config_.max_batch_delay;
    lock.unlock();

    if (is_full) {
      close_group(index);
    } else if (is_new) {
      spawn_task(executor_, [self = shared_from_this(), index, delay] {
        return self->close_group_after_delay(index, delay);
      });
    }
    return {};
  }

  Task<Status> wait_for_capacity(std::uint64_t header_count) {
    while (true) {
      const std::uint64_t version = status_changed_.get_version();
      TRAFMAT_CO_ASSIGN(const bool fits, has_capacity(header_count));
      if (fits) {
        co_return Status{};
      }
      close_blocking_group(header_count);
      co_await status_changed_.wait_for_change(version);
    }
  }

  // Only an empty buffer has room for its whole capacity.
  Task<Status> flush() { return wait_for_capacity(config_.max_buffered_headers); }

  [[nodiscard]] FeedWriterStatus get_status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

  void abandon_batches() {
    record_failure(make_error(ErrorCode::kInternal, "the feed writer was destroyed"));
    const std::lock_guard lock(callback_mutex_);
    config_.on_acknowledged = nullptr;
    config_.on_retry = nullptr;
  }

 private:
  // Returns the number of valid `headers`. Requires is_submitting_.
  std::uint64_t add_to_open_group(const SharedBytes& headers) {
    if (builder_ == nullptr) {
      return count_valid_headers(as_header_span(open_group_.raw_batches.emplace_back(headers)));
    }
    std::unique_ptr<FrameAssembler>& assembler = open_group_.assembler;
    if (!assembler) {
      assembler =
          std::make_unique<FrameAssembler>(*builder_, open_group_.begin, FrameAssembler::Options{});
    }
    assembler->add_batch(as_header_span(headers));
    return assembler->get_end().valid_offset - open_group_.end.valid_offset;
  }

  [[nodiscard]] bool fits_beside(std::uint64_t header_count, std::uint64_t buffered_count) const {
    const std::uint64_t limit = config_.max_buffered_headers;
    return buffered_count == 0 || (header_count <= limit && buffered_count <= limit - header_count);
  }

  Result<bool> has_capacity(std::uint64_t header_count) const {
    const std::lock_guard lock(mutex_);
    if (status_.failure) {
      return *status_.failure;
    }
    return fits_beside(header_count, status_.buffered_header_count);
  }

  // `valid_count` belongs to the newest batch. Requires mutex_.
  [[nodiscard]] bool is_open_group_full(std::uint64_t valid_count) const {
    const FeedPosition begin = open_group_.begin;
    const FeedPosition end = open_group_.end;
    const auto reaches_boundary = [&](int level) {
      return align_to_window(end.valid_offset, level) > end.valid_offset - valid_count;
    };
    // Ending early at the smaller boundary keeps the timer from splitting a block. While earlier
    // frames are outstanding, a larger frame's smaller encoding matters more than latency.
    const bool is_caught_up = status_.buffered_header_count == end.sequence - begin.sequence;
    return reaches_boundary(config_.frame_level) ||
           (reaches_boundary(config_.frame_level - 1) &&
            (is_caught_up || Clock::now() - open_time_ >= config_.max_batch_delay / 2)) ||
           end.sequence - begin.sequence > kMaxFrameHeaderCount - kMaxBatchHeaderCount ||
           open_group_.batch_count == kMaxGroupBatchCount;
  }

  // Closes the open group if it alone leaves no room for `header_count` headers.
  void close_blocking_group(std::uint64_t header_count) {
    std::unique_lock lock(mutex_);
    const std::uint64_t index = open_group_.index;
    const std::uint64_t open_count = open_group_.end.sequence - open_group_.begin.sequence;
    lock.unlock();
    if (!fits_beside(header_count, open_count)) {
      close_group(index);
    }
  }

  Task<> close_group_after_delay(std::uint64_t index, Duration delay) {
    co_await sleep_for(delay);
    co_await sender_->wait_for_window(index);
    close_group(index);
  }

  // Does nothing if the non-empty group with `index` is already closed.
  void close_group(std::uint64_t index) {
    std::unique_lock lock(mutex_);
    if (open_group_.index != index) {
      return;
    }
    if (is_submitting_) {
      is_close_requested_ = true;
      return;
    }
    BatchGroup group = std::exchange(open_group_, {index + 1, open_group_.end, open_group_.end});
    close_time_ = Clock::now();
    lock.unlock();
    spawn_task(executor_, [self = shared_from_this(), group = std::move(group)]() mutable {
      return self->send_group(std::move(group));
    });
  }

  Task<> send_group(BatchGroup group) {
    const FeedPosition end = group.end;
    const std::uint64_t header_count = end.sequence - group.begin.sequence;
    const TimePoint close_time = Clock::now();
    EncodedGroup encoded{.index = group.index,
                         .begin = group.begin,
                         .batch_count = group.batch_count,
                         .is_raw = group.assembler == nullptr,
                         .attachments = std::move(group.raw_batches),
                         .input_cursor = std::move(group.input_cursor)};
    if (group.assembler) {
      const bool is_backlogged = outstanding_count_ >= kMinBacklogFrameCount;
      encoded.attachments = co_await workers_.run(Priority::kIngest, [&] {
        return encode_frame(std::move(group.assembler), is_backlogged);
      });
    }
    ++outstanding_count_;
    const Result<std::size_t> byte_count =
        co_await sender_->send_group(std::move(encoded), [&](const Error& error) {
          return record_retry(error, std::max(close_time, acknowledgement_time_));
        });
    --outstanding_count_;
    if (!byte_count.ok()) {
      record_failure(byte_count.error());
      co_return;
    }
    acknowledgement_time_ = Clock::now();
    // The callback runs first, so that it has run when flush() returns.
    if (const std::lock_guard lock(callback_mutex_); config_.on_acknowledged) {
      config_.on_acknowledged(end.sequence, end.valid_offset);
    }
    {
      const std::lock_guard lock(mutex_);
      status_.acknowledged_header_count += header_count;
      status_.acknowledged_frame_bytes += *byte_count;
      status_.buffered_header_count -= header_count;
      status_.retry_cause.reset();
    }
    status_changed_.notify_all();
  }

  // Returns whether to retry.
  bool record_retry(const Error& cause, TimePoint progress_time) {
    if (const std::lock_guard lock(callback_mutex_); config_.on_retry) {
      config_.on_retry(cause);
    }
    const std::lock_guard lock(mutex_);
    ++status_.retry_count;
    status_.retry_cause = cause;
    return !status_.failure && Clock::now() - progress_time < config_.retry_timeout;
  }

  void record_failure(Error failure) {
    if (is_retryable(failure.code)) {
      // A submitter would take kOverloaded for a full buffer.
      failure = make_error(ErrorCode::kTimeout, "no acknowledgement within {} s: {}",
                           to_seconds(config_.retry_timeout), failure.message);
    }
    if (const std::lock_guard lock(mutex_); !status_.failure) {
      status_.failure = std::move(failure);
    }
    status_changed_.notify_all();
  }

  WorkerPool& workers_;
  Executor executor_;
  FeedWriterConfig config_;
  const FrameBuilder* builder_;  // If null, the leader builds the frames.
  std::mutex callback_mutex_;    // Guards the callbacks in config_.

  // Confined to executor_.
  std::unique_ptr<FrameSender> sender_;
  std::uint64_t outstanding_count_ = 0;
  TimePoint acknowledgement_time_;

  mutable std::mutex mutex_;  // Guards the next six members.
  FeedWriterStatus status_;
  BatchGroup open_group_;
  TimePoint open_time_;                      // When open_group_ got its first batch.
  TimePoint close_time_ = TimePoint::min();  // Of the previous group.
  bool is_submitting_ = false;  // The submitter is adding to open_group_ without the lock.
  bool is_close_requested_ = false;
  Notifier status_changed_;
};

// Ties the buffer's retries and callback to the lifetime of the caller's handle.
class SessionWriter final : public FeedWriter {
 public:
  explicit SessionWriter(std::shared_ptr<BatchBuffer> buffer) : buffer_(std::move(buffer)) {}
  ~SessionWriter() override { buffer_->abandon_batches(); }

  Status try_submit_batch(const SharedBytes& headers, std::string_view input_cursor) override {
    return buffer_->try_submit_batch(headers, input_cursor);
  }
  Task<Status> wait_for_capacity(std::size_t header_count) override {
    return buffer_->wait_for_capacity(header_count);
  }
  Task<Status> flush() override { return buffer_->flush(); }
  [[nodiscard]] FeedWriterStatus get_status() const override { return buffer_->get_status(); }

 private:
  std::shared_ptr<BatchBuffer> buffer_;
};

Task<RpcResult<wire::OpenSessionResponse>> open_session(LeaderChannel& channel,
                                                        const FrameBuilder* builder,
                                                        const FeedWriterConfig& config) {
  wire::OpenSessionRequest request;
  request.set_feed(config.feed);
  request.mutable_input_aliases()->Assign(config.input_aliases.begin(), config.input_aliases.end());
  request.set_includes_replaced_inputs(config.includes_replaced_inputs);
  if (builder != nullptr) {
    request.set_key_fingerprint(builder->get_key_fingerprint());
  }
  return channel.call(kOpenSessionMethod, request, {.timeout = kLeaderCallTimeout},
                      [start = Clock::now(), &config](const Error& cause) {
                        if (config.on_retry) {
                          config.on_retry(cause);
                        }
                        return Clock::now() - start < config.retry_timeout;
                      });
}

}  // namespace

Task<Result<std::unique_ptr<FeedWriter>>> open_session_writer(
    ServiceContext& context, const FrameBuilder* builder, std::unique_ptr<LeaderChannel> channel,
    FeedWriterConfig config) {
  TRAFMAT_CO_ASSIGN(const auto response, co_await open_session(*channel, builder, config));
  wire::AppendFrameRequest prototype;
  prototype.set_feed(config.feed);
  *prototype.mutable_session() = response.message.session();
  prototype.mutable_input()->mutable_aliases()->Assign(config.input_aliases.begin(),
                                                       config.input_aliases.end());
  const auto& cursors = response.message.input_cursors();
  FeedWriterStatus status{.first_sequence = response.message.next_sequence(),
                          .first_valid_offset = response.message.next_valid_offset(),
                          .input_cursors = {cursors.begin(), cursors.end()},
                          .cursor_key = response.message.cursor_key()};
  const Executor executor = co_await asio::this_coro::executor;
  co_return std::make_unique<SessionWriter>(std::make_shared<BatchBuffer>(
      context.workers, executor, std::move(config), builder,
      std::make_unique<FrameSender>(context, std::move(channel), std::move(prototype),
                                    response.message.window_bytes()),
      std::move(status)));
}

}  // namespace trafmat
