#include "client/session_writer.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "client/deferred_cursor.h"
#include "client/frame_encoder.h"
#include "client/group_queue.h"
#include "client/packed_headers.h"
#include "ingest/batch_rules.h"
#include "ingest/raw_frame.h"

namespace trafmat {
namespace {

using Fields = WriterState::Fields;

// Without a key, each batch is one RPC attachment.
constexpr std::size_t kMaxGroupBatchCount = std::min(kMaxFrameBatchCount, kMaxRpcAttachmentCount);
// After a pause, a burst of batches has this long to share a frame.
constexpr Duration kMinBatchDelay = std::chrono::milliseconds(5);
// Behind this many groups, another could not be sent yet, so it grows until it is full.
constexpr std::size_t kMaxTimedGroupCount = 48;
// A check for a waiting peer takes system calls.
constexpr Duration kPeerCheckInterval = std::chrono::milliseconds(5);

// Consecutive batches that will commit together. Its positions are relative to the writer's origin.
struct OpenGroup {
  std::uint64_t index = 0;
  FeedPosition begin;
  FeedPosition end;
  std::size_t batch_count = 0;
  // The assembler holds the batches if the writer has the key and knew its origin at the first one.
  std::unique_ptr<FrameAssembler> assembler;
  std::vector<SharedBytes> raw_batches;
  std::string input_cursor;
  wire::FrameAnnotations annotations;
  bool has_dropped_batch = false;
  bool overlaps_peer = false;  // See QueuedGroup.

  [[nodiscard]] std::uint64_t get_header_count() const { return end.sequence - begin.sequence; }
  [[nodiscard]] std::uint64_t get_valid_count() const {
    return end.valid_offset - begin.valid_offset;
  }
};

// Collects batches in groups, encodes each group for the queue, and enforces the buffer's limits.
// The tasks that it starts keep it alive.
class BatchGrouper : public std::enable_shared_from_this<BatchGrouper> {
 public:
  BatchGrouper(WriterResources resources, Executor executor, std::shared_ptr<WriterState> state,
               std::shared_ptr<GroupQueue> queue)
      : resources_(resources),
        executor_(std::move(executor)),
        state_(std::move(state)),
        config_(state_->get_config()),
        queue_(std::move(queue)) {}

  // `owner` holds batch.headers, or is null if they must be copied to be retained.
  Status try_submit_batch(const AnnotatedBatch& batch, const SharedBytes* owner) {
    if (auto failure = state_->access_fields([](const Fields& fields) { return fields.failure; })) {
      return std::move(*failure);
    }
    if (!has_capacity(batch.headers.size())) {
      return make_error(ErrorCode::kOverloaded, "the buffer of feed {} is full", config_.feed);
    }
    add_batch(batch, owner, /*is_dropped=*/false);
    return {};
  }

  void set_stream_aliases(std::vector<std::uint64_t> aliases) {
    stream_aliases_ = std::move(aliases);
  }

  Task<std::optional<bool>> has_stream_input(std::uint64_t alias, std::function<bool()> may_wait) {
    return run_on(executor_, queue_->has_stream_input(alias, std::move(may_wait)));
  }

  Task<std::optional<std::vector<std::string>>> fetch_input_cursors(std::uint64_t alias,
                                                                    Duration timeout) {
    return run_on(executor_, queue_->fetch_input_cursors(alias, timeout));
  }

  // Keeps a batch that a failed writer refused for spool_buffered_batches().
  void retain_refused_batch(const AnnotatedBatch& batch) {
    state_->access_fields([](Fields& fields) { fields.has_refused_batch = true; });
    if (!config_.spool_directory.empty()) {
      add_batch(batch, nullptr, /*is_dropped=*/false);
    }
  }

  bool drop_batch(AnnotatedBatch batch) {
    PacketLoss loss = batch.following_loss;
    loss.packet_count += batch.headers.size();
    if (const std::lock_guard lock(mutex_); open_group_.batch_count > 0) {
      append_loss(open_group_.get_valid_count(), loss += batch.preceding_loss,
                  open_group_.annotations);
      open_group_.has_dropped_batch = true;
      open_group_.input_cursor = batch.input_cursor;
      return false;
    }
    batch.headers = batch.headers.first(1);
    batch.following_loss = loss - PacketLoss{1};
    add_batch(batch, nullptr, /*is_dropped=*/true);
    return true;
  }

  Task<Result<bool>> wait_for_capacity(std::uint64_t header_count, Duration stall_timeout) {
    const auto get_deadline = [&] {
      return stall_timeout == Duration::max() ? TimePoint::max()
                                              : state_->access_fields([&](const Fields& fields) {
                                                  return fields.progress_time + stall_timeout;
                                                });
    };
    bool fits = false;
    const auto is_decided = [&] {
      // In this order, so that room that is made in between is seen.
      const bool must_give_up = Clock::now() >= get_deadline() && !try_free_memory(header_count);
      fits = check_capacity(header_count);
      return fits || must_give_up;
    };
    for (bool has_decided = false; !has_decided;) {
      const TimePoint deadline = get_deadline();
      TRAFMAT_CO_ASSIGN(has_decided,
                        co_await state_->wait_until(
                            is_decided, Clock::now() < deadline ? deadline : TimePoint::max()));
    }
    co_return fits;
  }

  Task<> remove_announcement() { return run_on(executor_, queue_->remove_announcement()); }

  Task<> spool_buffered_batches() {
    close_open_group();
    return run_on(executor_, queue_->spool_remaining_groups());
  }

 private:
  void close_open_group() {
    std::unique_lock lock(mutex_);
    const std::uint64_t index = open_group_.index;
    const bool is_empty = open_group_.batch_count == 0;
    lock.unlock();
    if (!is_empty) {
      close_group(index);
    }
  }

  // Keeps the batches from before a peer's start out of the groups that wait for it.
  void update_peer_overlap() {
    if (config_.presence_id == 0 || Clock::now() < next_peer_check_time_) {
      return;
    }
    next_peer_check_time_ = Clock::now() + kPeerCheckInterval;
    const bool is_running = config_.is_live || state_->access_fields([](const Fields& fields) {
      return fields.running_capture != 0;
    });
    const bool overlaps_peer = is_running && queue_->has_waiting_peer();
    if (std::exchange(overlaps_peer_, overlaps_peer) != overlaps_peer) {
      close_open_group();
    }
  }

  void add_batch(const AnnotatedBatch& batch, const SharedBytes* owner, bool is_dropped) {
    update_peer_overlap();
    const std::size_t header_count = batch.headers.size();
    std::optional<FeedPosition> origin;
    const std::uint64_t buffered_count = state_->access_fields([&](Fields& fields) {
      origin = fields.origin;
      if (fields.is_open && fields.buffered_header_count == 0) {
        fields.progress_time = Clock::now();
      }
      fields.buffered_bytes += batch.headers.size_bytes();
      fields.unencoded_bytes += batch.headers.size_bytes();
      return fields.buffered_header_count += header_count;
    });

    std::unique_lock lock(mutex_);
    is_submitting_ = true;
    lock.unlock();
    const std::uint64_t valid_count = store_headers(batch.headers, owner, origin);
    lock.lock();
    is_submitting_ = false;
    OpenGroup& group = open_group_;
    append_loss(group.get_valid_count(), batch.preceding_loss, group.annotations);
    group.end.sequence += header_count;
    group.end.valid_offset += valid_count;
    append_loss(group.get_valid_count(), batch.following_loss, group.annotations);
    group.input_cursor = batch.input_cursor;
    group.has_dropped_batch = is_dropped;
    const bool is_new = ++group.batch_count == 1;
    if (is_new) {
      open_time_ = Clock::now();
      group.annotations.set_sampling_rate(batch.sampling_rate);
      group.annotations.set_is_live(config_.is_live);
      group.overlaps_peer = overlaps_peer_;
    }
    const bool is_full =
        std::exchange(is_close_requested_, false) ||
        is_open_group_full(origin.value_or(FeedPosition{}), valid_count, buffered_count);
    const std::uint64_t index = group.index;
    const bool was_idle =
        buffered_count == header_count && open_time_ >= close_time_ + config_.max_batch_delay;
    const Duration delay = was_idle ? kMinBatchDelay : config_.max_batch_delay;
    lock.unlock();

    if (is_full) {
      close_group(index);
    } else if (is_new) {
      spawn_task(executor_, [self = shared_from_this(), index, delay] {
        return self->close_group_after_delay(index, delay);
      });
    }
  }

  // Returns the number of valid `headers`. Requires is_submitting_.
  std::uint64_t store_headers(HeaderSpan headers, const SharedBytes* owner,
                              std::optional<FeedPosition> origin) {
    OpenGroup& group = open_group_;
    if (group.batch_count == 0 && resources_.builder != nullptr && origin) {
      group.assembler = std::make_unique<FrameAssembler>(
          *resources_.builder,
          FeedPosition{origin->sequence + group.begin.sequence,
                       origin->valid_offset + group.begin.valid_offset},
          FrameAssembler::Options{});
    }
    if (group.assembler) {
      const std::uint64_t valid_begin = group.assembler->get_end().valid_offset;
      group.assembler->add_batch(headers);
      return group.assembler->get_end().valid_offset - valid_begin;
    }
    const ByteSpan bytes(reinterpret_cast<const std::uint8_t*>(headers.data()),
                         headers.size_bytes());
    group.raw_batches.push_back(owner != nullptr ? *owner : SharedBytes::copy_from(bytes));
    return count_valid_headers(headers);
  }

  // A `header_count` of UINT64_MAX fits only into an empty buffer.
  [[nodiscard]] bool fits_beside(std::uint64_t header_count, std::uint64_t buffered_count,
                                 std::uint64_t buffered_bytes) const {
    const auto get_room = [](std::uint64_t limit, std::uint64_t used) {
      return limit - std::min(limit, used);
    };
    return buffered_count == 0 ||
           (header_count <= get_room(config_.max_buffered_headers, buffered_count) &&
            header_count <=
                get_room(config_.max_buffered_bytes, buffered_bytes) / sizeof(PacketHeader)) ||
           // Everything is spooled.
           (buffered_bytes == 0 && header_count <= kMaxBatchHeaderCount);
  }

  [[nodiscard]] bool has_capacity(std::uint64_t header_count) const {
    return state_->access_fields([&](const Fields& fields) {
      return fits_beside(header_count, fields.buffered_header_count, fields.buffered_bytes);
    });
  }

  // As has_capacity, but closes the open group if it alone leaves no room.
  bool check_capacity(std::uint64_t header_count) {
    if (has_capacity(header_count)) {
      return true;
    }
    std::unique_lock lock(mutex_);
    const std::uint64_t index = open_group_.index;
    const std::uint64_t open_count = open_group_.get_header_count();
    lock.unlock();
    if (!fits_beside(header_count, open_count, open_count * sizeof(PacketHeader))) {
      close_group(index);
    }
    return false;
  }

  // Returns whether encoding or spooling will make room without an acknowledgement, and if so
  // closes the open group.
  bool try_free_memory(std::uint64_t header_count) {
    const bool can_free = state_->access_fields([&](const Fields& fields) {
      return (!config_.spool_directory.empty() && !fields.spool_error) ||
             fits_beside(header_count, fields.buffered_header_count,
                         fields.buffered_bytes - fields.unencoded_bytes);
    });
    if (std::unique_lock lock(mutex_); can_free && open_group_.batch_count > 0) {
      const std::uint64_t index = open_group_.index;
      lock.unlock();
      close_group(index);
    }
    return can_free;
  }

  // `valid_count` belongs to the newest batch. Requires mutex_.
  [[nodiscard]] bool is_open_group_full(FeedPosition origin, std::uint64_t valid_count,
                                        std::uint64_t buffered_count) const {
    const std::uint64_t valid_end = origin.valid_offset + open_group_.end.valid_offset;
    const auto reaches_boundary = [&](int level) {
      return align_to_window(valid_end, level) > valid_end - valid_count;
    };
    // Ending early at the smaller boundary keeps the timer from splitting a block. While earlier
    // frames are outstanding, a larger frame's smaller encoding matters more than latency. A frame
    // costs a message and a write per tile owner, so a fast feed always fills it.
    const bool is_caught_up = buffered_count == open_group_.get_header_count();
    return reaches_boundary(config_.frame_level) ||
           (reaches_boundary(config_.frame_level - 1) &&
            Clock::now() - open_time_ >= config_.max_batch_delay / (is_caught_up ? 4 : 2)) ||
           open_group_.get_header_count() > kMaxFrameHeaderCount - kMaxBatchHeaderCount ||
           open_group_.batch_count == kMaxGroupBatchCount;
  }

  // Whether the timer may close the group with `index`. Runs on executor_.
  [[nodiscard]] bool is_due(std::uint64_t index) const {
    std::unique_lock lock(mutex_);
    if (open_group_.index != index) {
      return true;
    }
    const bool has_dropped_batch = open_group_.has_dropped_batch;
    lock.unlock();
    // A group that accumulates drops stays open, because its successor would exceed the limit.
    if (has_dropped_batch && state_->access_fields([&](const Fields& fields) {
          return fields.buffered_bytes - fields.unencoded_bytes > config_.max_buffered_bytes;
        })) {
      return false;
    }
    // Each group costs the spool two synchronizations, so a slow disk gets larger ones.
    return config_.spool_directory.empty() ? queue_->get_size() < kMaxTimedGroupCount
                                           : !queue_->has_spool_backlog();
  }

  Task<> close_group_after_delay(std::uint64_t index, Duration delay) {
    co_await sleep_for(delay);
    if ((co_await state_->wait_until([&] { return is_due(index); })).ok()) {
      close_group(index);
    }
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
    OpenGroup group = std::exchange(open_group_, {index + 1, open_group_.end, open_group_.end});
    close_time_ = Clock::now();
    lock.unlock();
    spawn_task(executor_, [self = shared_from_this(), group = std::move(group)]() mutable {
      return self->enqueue_group(std::move(group));
    });
  }

  Task<> enqueue_group(OpenGroup group) {
    QueuedGroup queued{.input_cursor = std::move(group.input_cursor),
                       .close_time = Clock::now(),
                       .overlaps_peer = group.overlaps_peer};
    wire::GroupDescriptor& descriptor = queued.descriptor;
    descriptor.set_index(group.index);
    descriptor.set_header_count(group.get_header_count());
    descriptor.set_valid_count(group.get_valid_count());
    descriptor.set_batch_count(group.batch_count);
    *descriptor.mutable_annotations() = std::move(group.annotations);
    if (!stream_aliases_.empty()) {
      wire::InputProgress& input = *descriptor.mutable_annotations()->mutable_stream_input();
      input.mutable_aliases()->Assign(stream_aliases_.begin(), stream_aliases_.end());
      input.set_cursor(std::exchange(queued.input_cursor, {}));
      encrypt_deferred_cursor(resources_.key, input);
    }
    co_await encode_group(group, queued);
    for (const SharedBytes& attachment : queued.attachments) {
      descriptor.add_attachment_sizes(attachment.size());
    }
    state_->access_fields([&](Fields& fields) {
      const std::uint64_t raw_bytes = group.get_header_count() * sizeof(PacketHeader);
      fields.buffered_bytes += queued.get_byte_count();
      fields.buffered_bytes -= raw_bytes;
      fields.unencoded_bytes -= raw_bytes;
    });
    queue_->add_group(std::move(queued));
  }

  // Sets the attachments, the form and the position of `queued`.
  Task<> encode_group(OpenGroup& group, QueuedGroup& queued) {
    WorkerPool& workers = resources_.context.workers;
    wire::GroupDescriptor& descriptor = queued.descriptor;
    if (group.assembler) {
      const FeedPosition end = group.assembler->get_end();
      descriptor.mutable_position()->set_sequence(end.sequence - group.get_header_count());
      descriptor.mutable_position()->set_valid_offset(end.valid_offset - group.get_valid_count());
      queued.attachments =
          co_await workers.run(Priority::kIngest, [&, layout = queue_->get_part_layout()] {
            return encode_frame(std::move(group.assembler), layout);
          });
    } else if (resources_.builder != nullptr) {
      descriptor.set_form(wire::GroupDescriptor::PACKED);
      queued.attachments = co_await workers.run(Priority::kIngest, [&] {
        return pack_headers(std::exchange(group.raw_batches, {}),
                            resources_.builder->get_crypto_pan());
      });
    } else {
      descriptor.set_form(wire::GroupDescriptor::RAW);
      queued.attachments = std::move(group.raw_batches);
    }
  }

  WriterResources resources_;
  Executor executor_;
  std::shared_ptr<WriterState> state_;
  const FeedWriterConfig& config_;
  std::shared_ptr<GroupQueue> queue_;  // Confined to executor_.
  std::vector<std::uint64_t> stream_aliases_;
  // Confined to the submitter.
  TimePoint next_peer_check_time_;
  bool overlaps_peer_ = false;

  mutable std::mutex mutex_;  // Guards the next five members.
  OpenGroup open_group_;
  TimePoint open_time_;                      // When open_group_ got its first batch.
  TimePoint close_time_ = TimePoint::min();  // Of the previous group.
  bool is_submitting_ = false;  // The submitter is adding to open_group_ without the lock.
  bool is_close_requested_ = false;
};

// Ties the background tasks and the callbacks to the lifetime of the caller's handle.
class WriterHandle final : public SessionWriter {
 public:
  WriterHandle(std::shared_ptr<WriterState> state, std::shared_ptr<BatchGrouper> grouper)
      : state_(std::move(state)), grouper_(std::move(grouper)) {}
  ~WriterHandle() override {
    state_->record_failure(make_error(ErrorCode::kInternal, "the feed writer was destroyed"));
    state_->detach_callbacks();
  }

  Status try_submit_batch(const SharedBytes& headers, std::string_view input_cursor) override {
    TRAFMAT_TRY(check_batch_size(0, headers.size()));
    return grouper_->try_submit_batch({as_header_span(headers), input_cursor}, &headers);
  }
  Status try_submit_annotated_batch(const AnnotatedBatch& batch) override {
    TRAFMAT_TRY(check_batch_size(0, batch.headers.size_bytes()));
    Status status = grouper_->try_submit_batch(batch, nullptr);
    if (!status && status.error().code != ErrorCode::kOverloaded) {
      grouper_->retain_refused_batch(batch);
    }
    return status;
  }
  bool drop_batch(const AnnotatedBatch& batch) override { return grouper_->drop_batch(batch); }

  Task<Result<bool>> wait_for_session(TimePoint deadline) override {
    return state_->wait_until(
        [state = state_] {
          return state->access_fields([](const Fields& fields) { return fields.is_open; });
        },
        deadline);
  }
  Task<Result<bool>> wait_for_capacity_unless_stalled(std::size_t header_count,
                                                      Duration stall_timeout) override {
    return grouper_->wait_for_capacity(header_count, stall_timeout);
  }
  Task<Status> wait_for_capacity(std::size_t header_count) override {
    TRAFMAT_CO_TRY(co_await grouper_->wait_for_capacity(header_count, Duration::max()));
    co_return Status{};
  }
  void mark_running_capture(std::uint64_t alias) override {
    state_->update_fields([&](Fields& fields) {
      fields.has_run_marker = true;
      fields.running_capture = alias;
    });
  }
  void retain_run_marker() override {
    state_->update_fields([](Fields& fields) { fields.retains_run_marker = true; });
  }
  void mark_stopped_copy() override {
    state_->update_fields([](Fields& fields) { fields.is_copy_stopped = true; });
  }
  void set_input_capture(std::uint64_t alias) override {
    state_->update_fields([&](Fields& fields) { fields.input_capture = alias; });
  }
  Task<std::optional<bool>> has_stream_input(std::uint64_t alias,
                                             std::function<bool()> may_wait) override {
    return grouper_->has_stream_input(alias, std::move(may_wait));
  }
  Task<std::optional<std::vector<std::string>>> fetch_input_cursors(std::uint64_t alias,
                                                                    Duration timeout) override {
    return grouper_->fetch_input_cursors(alias, timeout);
  }
  bool set_unmeasured_samples(std::shared_ptr<const SamplePosition> samples) override {
    return state_->access_fields([&](Fields& fields) {
      if (!fields.is_first_group_started) {
        fields.unmeasured_samples = std::move(samples);
      }
      return !fields.is_first_group_started;
    });
  }
  void skip_spool_delay() override {
    state_->update_fields([](Fields& fields) { fields.skips_spool_delay = true; });
  }
  void set_stream_aliases(std::vector<std::uint64_t> aliases) override {
    grouper_->set_stream_aliases(std::move(aliases));
  }
  Task<> remove_announcement() override { return grouper_->remove_announcement(); }
  Task<> spool_buffered_batches() override { return grouper_->spool_buffered_batches(); }
  Task<Status> flush() override {
    state_->update_fields([](Fields& fields) {
      fields.is_input_ended = true;
      fields.input_capture = fields.input_capture.value_or(0);
    });
    TRAFMAT_CO_TRY(co_await wait_for_capacity(SIZE_MAX));
    // Even an empty input must not succeed on a feed that would refuse it.
    TRAFMAT_CO_TRY(co_await wait_for_session(TimePoint::max()));
    // The session may have added a group that states a loss.
    TRAFMAT_CO_TRY(co_await state_->wait_until([this] {
      return state_->access_fields([](const Fields& fields) {
        return fields.origin && fields.buffered_header_count == 0 && !fields.has_run_marker;
      });
    }));
    co_return Status{};
  }

  [[nodiscard]] FeedWriterStatus get_status() const override {
    return state_->access_fields([](const Fields& fields) {
      FeedWriterStatus status = fields;
      status.is_spool_pending = fields.has_spool && !fields.spool_error &&
                                (fields.buffered_header_count > fields.spooled_header_count ||
                                 (fields.is_input_ended && fields.has_run_marker));
      return status;
    });
  }

 private:
  std::shared_ptr<WriterState> state_;
  std::shared_ptr<BatchGrouper> grouper_;
};

}  // namespace

Result<std::unique_ptr<SessionWriter>> start_session_writer(WriterResources resources,
                                                            ChannelFactory create_channel,
                                                            FeedWriterConfig config) {
  config.start_time = config.start_time.value_or(Clock::now());
  std::unique_ptr<Spool> spool;
  if (!config.spool_directory.empty()) {
    TRAFMAT_CHECK(resources.builder != nullptr && config.input_aliases.empty());
    TRAFMAT_ASSIGN(spool,
                   Spool::open(config.spool_directory,
                               config.feed_name.empty() ? std::optional(config.feed) : std::nullopt,
                               resources.builder->get_key_fingerprint()));
  }
  // The costly frames of an attacked feed then delay no other feed of this process.
  const Executor executor =
      bind_work_context(resources.context.runtime.get_next_executor(),
                        WorkContext::create({Priority::kIngest, get_feed_principal(config.feed)}));
  auto state = std::make_shared<WriterState>(std::move(config));
  auto queue = std::make_shared<GroupQueue>(resources, state, std::move(spool));
  spawn_task(executor, [queue, create_channel = std::move(create_channel)] {
    return queue->deliver_groups(create_channel);
  });
  auto grouper = std::make_shared<BatchGrouper>(resources, executor, state, std::move(queue));
  return std::make_unique<WriterHandle>(std::move(state), std::move(grouper));
}

}  // namespace trafmat
