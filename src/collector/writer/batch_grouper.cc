#include "collector/writer/batch_grouper.h"

#include <algorithm>
#include <utility>

#include "collector/writer/frame_encoder.h"
#include "collector/writer/spool_progress.h"
#include "feed_protocol/methods.h"
#include "feed_protocol/raw_frame.h"
#include "protocol/checkpoint_totals.h"

namespace trafmat {
namespace {

using Fields = WriterState::Fields;

// Without a key, each batch is one RPC attachment.
constexpr std::size_t kMaxGroupBatchCount = std::min(kMaxFrameBatchCount, kMaxRpcAttachmentCount);
// After a pause, a burst of batches has this long to share a frame.
constexpr Duration kMinBatchDelay = std::chrono::milliseconds(5);
// Behind this many groups, another could not be sent yet, so it grows until it is full.
constexpr std::size_t kMaxTimedGroupCount = 48;
// Leaves room for any one batch within the leader's limits.
constexpr std::size_t kMaxGroupLedgerBytes = kMaxLedgerBytes / 8;
constexpr std::size_t kMaxGroupStreamCount = kMaxStreamCount / 2;

}  // namespace

Status BatchGrouper::try_submit_batch(const AnnotatedBatch& batch, const SharedBytes* owner) {
  if (auto failure = state_->access_fields([](const Fields& fields) { return fields.failure; })) {
    return std::move(*failure);
  }
  if (!has_capacity(batch.headers.size())) {
    return make_error(ErrorCode::kOverloaded, "the buffer of feed {} is full", config_.feed);
  }
  add_batch(batch, owner);
  return {};
}

bool BatchGrouper::try_amend_frame(const AnnotatedBatch& batch) {
  const std::lock_guard lock(mutex_);
  if (!can_extend_group(batch)) {
    return false;
  }
  append_loss(open_group_.get_valid_count(), batch.preceding_loss, open_group_.annotations);
  append_loss(open_group_.get_valid_count(), batch.following_loss, open_group_.annotations);
  merge_metadata(batch);
  return true;
}

bool BatchGrouper::drop_batch(AnnotatedBatch batch) {
  const std::span<const PacketHeader> headers = std::exchange(batch.headers, {});
  const DetailSpan details = std::exchange(batch.details, {});
  batch.following_loss.packet_count += headers.size();
  if (try_amend_frame(batch)) {
    const std::lock_guard lock(mutex_);
    open_group_.has_dropped_batch = open_group_.batch_count > 0;
    return false;
  }
  batch.headers = headers.first(1);
  batch.details = slice_details(details, 0, 1);
  --batch.following_loss.packet_count;
  add_batch(batch, nullptr, /*is_dropped=*/true);
  return true;
}

void BatchGrouper::submit_recovered_groups(std::vector<RecoveredGroup> groups) {
  const std::lock_guard lock(mutex_);
  TRAFMAT_CHECK(open_group_.batch_count == 0);
  state_->access_fields([](Fields& fields) {
    fields.unclassified_header_count = 0;
    fields.progress_time = Clock::now();
  });
  for (RecoveredGroup& group : groups) {
    QueuedGroup queued{.descriptor = std::move(group.descriptor),
                       .is_spooled = true,
                       .lost_groups = std::move(group.lost_groups)};
    wire::GroupDescriptor& descriptor = queued.descriptor;
    std::uint64_t stored_count = descriptor.header_count();
    for (const wire::GroupDescriptor& lost_group : queued.lost_groups) {
      stored_count += lost_group.header_count();
    }
    const bool is_carrier = descriptor.form() == wire::GroupDescriptor::UNREADABLE;
    const FeedPosition position = get_feed_position(open_group_.end);
    if (is_carrier) {
      descriptor.set_header_count(1);
      descriptor.set_valid_count(0);
    } else if (descriptor.form() == wire::GroupDescriptor::FRAME &&
               position != FeedPosition{descriptor.position().sequence(),
                                        descriptor.position().valid_offset()}) {
      queued.relocation = relocate_descriptor(position.valid_offset, descriptor);
    }
    open_group_.end.sequence += descriptor.header_count();
    open_group_.end.valid_offset += descriptor.valid_count();
    state_->access_fields([&](Fields& fields) {
      const std::uint64_t sent_count = is_carrier ? 0 : descriptor.header_count();
      fields.buffered_header_count += descriptor.header_count();
      fields.spooled_header_count += descriptor.header_count();
      fields.recovered_header_count += sent_count;
      fields.unrecovered_header_count += stored_count - sent_count;
      fields.earlier_sampling_rate = std::max(descriptor.annotations().sampling_rate(), 1U);
    });
    asio::post(executor_,
               [queue = queue_, key = open_group_.key++, queued = std::move(queued)]() mutable {
                 queue->add_group(key, std::move(queued));
               });
  }
  open_group_.begin = open_group_.end;
}

Task<Result<bool>> BatchGrouper::wait_for_capacity(std::uint64_t header_count,
                                                   Duration stall_timeout) {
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

void BatchGrouper::close_open_group() {
  std::unique_lock lock(mutex_);
  const std::uint64_t key = open_group_.key;
  const bool is_empty = open_group_.batch_count == 0;
  lock.unlock();
  if (!is_empty) {
    close_group(key);
  }
}

FeedPosition BatchGrouper::get_feed_position(FeedPosition relative_position) const {
  const wire::OpenSessionResponse& session = queue_->get_session();
  return {session.next_sequence() + relative_position.sequence,
          session.next_valid_offset() + relative_position.valid_offset};
}

bool BatchGrouper::can_extend_group(const AnnotatedBatch& batch) const {
  const OpenGroup& group = open_group_;
  return group.batch_count > 0 && group.annotations.sampling_rate() == batch.sampling_rate &&
         group.ledger_byte_count < kMaxGroupLedgerBytes &&
         group.metadata.closed_streams.size() < kMaxGroupStreamCount &&
         group.metadata.can_merge(batch.metadata, !batch.headers.empty());
}

void BatchGrouper::merge_metadata(const AnnotatedBatch& batch) {
  open_group_.metadata.merge(batch.metadata, !batch.headers.empty());
  if (!batch.metadata.ledger_updates.empty()) {
    open_group_.ledger_byte_count = open_group_.metadata.get_ledger_byte_count();
  }
}

void BatchGrouper::add_batch(const AnnotatedBatch& batch, const SharedBytes* owner,
                             bool is_dropped) {
  const std::size_t header_count = batch.headers.size();
  const std::size_t byte_count = batch.headers.size_bytes() + batch.details.size_bytes();
  const std::uint64_t buffered_count = state_->access_fields([&](Fields& fields) {
    TRAFMAT_CHECK(fields.is_open);
    if (fields.buffered_header_count == 0) {
      fields.progress_time = Clock::now();
    }
    fields.buffered_bytes += byte_count;
    fields.unencoded_bytes += byte_count;
    fields.file_header_count += batch.metadata.extent.stream_id() == 0 ? header_count : 0;
    return fields.buffered_header_count += header_count;
  });

  std::unique_lock lock(mutex_);
  if (open_group_.batch_count > 0 && !can_extend_group(batch)) {
    lock.unlock();
    close_open_group();
    lock.lock();
  }
  is_submitting_ = true;
  lock.unlock();
  const std::uint64_t valid_count = store_headers(batch, owner);
  lock.lock();
  is_submitting_ = false;
  OpenGroup& group = open_group_;
  append_loss(group.get_valid_count(), batch.preceding_loss, group.annotations);
  group.raw_byte_count += byte_count;
  group.end.sequence += header_count;
  group.end.valid_offset += valid_count;
  append_loss(group.get_valid_count(), batch.following_loss, group.annotations);
  merge_metadata(batch);
  group.has_dropped_batch = is_dropped;
  const bool is_new = ++group.batch_count == 1;
  if (is_new) {
    open_time_ = Clock::now();
    // A node holds whole frames, and its memory_limit determines the window.
    sizer_.set_max_frame_bytes(queue_->get_session().window_bytes());
    sizer_.open_frame(get_feed_position(group.begin).valid_offset, open_time_);
    group.annotations.set_sampling_rate(batch.sampling_rate);
  }
  const bool is_full = std::exchange(is_close_requested_, false) || is_open_group_full(valid_count);
  const std::uint64_t key = group.key;
  const bool was_idle =
      buffered_count == header_count && open_time_ >= close_time_ + config_.max_batch_delay;
  const Duration delay = was_idle ? kMinBatchDelay : config_.max_batch_delay;
  lock.unlock();

  if (is_full) {
    close_group(key);
  } else if (is_new) {
    spawn_task(executor_, [self = shared_from_this(), key, delay] {
      return self->close_group_after_delay(key, delay);
    });
  }
}

std::uint64_t BatchGrouper::store_headers(const AnnotatedBatch& batch, const SharedBytes* owner) {
  OpenGroup& group = open_group_;
  record_trailing_headers(batch.headers, group.annotations);
  if (group.batch_count == 0 && resources_.builder != nullptr) {
    group.assembler = std::make_unique<FrameAssembler>(
        *resources_.builder, get_feed_position(group.begin), FrameAssembler::Options{});
  }
  if (group.assembler) {
    const std::uint64_t valid_begin = group.assembler->get_end().valid_offset;
    group.assembler->add_batch(batch.headers, batch.details);
    return group.assembler->get_end().valid_offset - valid_begin;
  }
  group.raw_batches.push_back(owner != nullptr ? *owner
                                               : make_raw_batch(batch.headers, batch.details));
  return count_valid_headers(batch.headers);
}

bool BatchGrouper::fits_beside(std::uint64_t header_count, std::uint64_t buffered_count,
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

bool BatchGrouper::has_capacity(std::uint64_t header_count) const {
  return state_->access_fields([&](const Fields& fields) {
    return fits_beside(header_count, fields.buffered_header_count, fields.buffered_bytes);
  });
}

bool BatchGrouper::check_capacity(std::uint64_t header_count) {
  if (has_capacity(header_count)) {
    return true;
  }
  std::unique_lock lock(mutex_);
  const std::uint64_t key = open_group_.key;
  const std::uint64_t open_count = open_group_.get_header_count();
  const std::uint64_t open_bytes = open_group_.raw_byte_count;
  lock.unlock();
  if (!fits_beside(header_count, open_count, open_bytes)) {
    close_group(key);
  }
  return false;
}

bool BatchGrouper::try_free_memory(std::uint64_t header_count) {
  const bool can_free = state_->access_fields([&](const Fields& fields) {
    return (!config_.spool_directory.empty() && !fields.spool_error) ||
           fits_beside(header_count, fields.buffered_header_count,
                       fields.buffered_bytes - fields.unencoded_bytes);
  });
  if (std::unique_lock lock(mutex_); can_free && open_group_.batch_count > 0) {
    const std::uint64_t key = open_group_.key;
    lock.unlock();
    close_group(key);
  }
  return can_free;
}

bool BatchGrouper::is_open_group_full(std::uint64_t valid_count) const {
  const std::uint64_t valid_end = get_feed_position(open_group_.end).valid_offset;
  return sizer_.ends_frame({valid_end - valid_count, valid_end}, Clock::now()) ||
         open_group_.raw_byte_count >
             (kMaxFrameHeaderCount - kMaxBatchHeaderCount) * sizeof(PacketHeader) ||
         open_group_.batch_count == kMaxGroupBatchCount;
}

bool BatchGrouper::is_due(std::uint64_t key) const {
  std::unique_lock lock(mutex_);
  if (open_group_.key != key) {
    return true;
  }
  const bool has_dropped_batch = open_group_.has_dropped_batch;
  const bool is_spoolable =
      queue_->get_spool() != nullptr && open_group_.metadata.extent.stream_id() != 0;
  lock.unlock();
  // A group that accumulates drops stays open, because its successor would exceed the limit.
  if (has_dropped_batch && state_->access_fields([&](const Fields& fields) {
        return fields.buffered_bytes - fields.unencoded_bytes > config_.max_buffered_bytes;
      })) {
    return false;
  }
  // Each group costs the spool two synchronizations, so a slow disk gets larger ones.
  return is_spoolable ? !queue_->has_spool_backlog() : queue_->get_size() < kMaxTimedGroupCount;
}

Task<> BatchGrouper::close_group_after_delay(std::uint64_t key, Duration delay) {
  co_await sleep_for(delay);
  if ((co_await state_->wait_until([&] { return is_due(key); })).ok()) {
    close_group(key);
  }
}

void BatchGrouper::close_group(std::uint64_t key) {
  std::unique_lock lock(mutex_);
  if (open_group_.key != key) {
    return;
  }
  if (is_submitting_) {
    is_close_requested_ = true;
    return;
  }
  OpenGroup group = std::exchange(open_group_, {key + 1, open_group_.end, open_group_.end});
  close_time_ = Clock::now();
  const std::uint64_t spool_index = stream_group_count_;
  stream_group_count_ += group.metadata.extent.stream_id() != 0 ? 1 : 0;
  lock.unlock();
  spawn_task(executor_,
             [self = shared_from_this(), group = std::move(group), spool_index]() mutable {
               return self->enqueue_group(std::move(group), spool_index);
             });
}

Task<> BatchGrouper::enqueue_group(OpenGroup group, std::uint64_t spool_index) {
  QueuedGroup queued{.close_time = Clock::now()};
  wire::GroupDescriptor& descriptor = queued.descriptor;
  descriptor.set_header_count(group.get_header_count());
  descriptor.set_valid_count(group.get_valid_count());
  descriptor.set_batch_count(group.batch_count);
  const FeedPosition position = get_feed_position(group.begin);
  descriptor.mutable_position()->set_sequence(position.sequence);
  descriptor.mutable_position()->set_valid_offset(position.valid_offset);

  BatchMetadata& metadata = group.metadata;
  wire::FrameAnnotations& annotations = *descriptor.mutable_annotations();
  annotations = std::move(group.annotations);
  annotations.mutable_open_streams()->Add(metadata.open_streams.begin(),
                                          metadata.open_streams.end());
  annotations.mutable_closed_streams()->Add(metadata.closed_streams.begin(),
                                            metadata.closed_streams.end());
  for (auto& [key, value] : metadata.ledger_updates) {
    wire::LedgerUpdate& update = *descriptor.add_ledger_updates();
    update.set_key(key);
    update.set_value(std::move(value));
  }
  *descriptor.mutable_extent() = metadata.extent;
  if (const Spool* spool = queue_->get_spool(); spool != nullptr && queued.is_from_stream()) {
    descriptor.set_run(spool->get_run());
    descriptor.set_index(spool_index);
    *descriptor.add_ledger_updates() =
        SpoolProgress::make_run_update(spool->get_run(), spool_index);
  }

  if (group.assembler) {
    queued.attachments = co_await resources_.context.workers.run(
        Priority::kIngest, [&, layout = queue_->get_part_layout()] {
          return encode_frame(std::move(group.assembler), layout);
        });
  } else {
    descriptor.set_form(wire::GroupDescriptor::RAW);
    queued.attachments = std::move(group.raw_batches);
  }
  for (const SharedBytes& attachment : queued.attachments) {
    descriptor.add_attachment_sizes(attachment.size());
  }
  {
    const std::lock_guard lock(mutex_);
    sizer_.record_encoding(group.get_header_count(), compute_group_bytes(descriptor));
  }
  state_->access_fields([&](Fields& fields) {
    fields.buffered_bytes += compute_group_bytes(descriptor);
    fields.buffered_bytes -= group.raw_byte_count;
    fields.unencoded_bytes -= group.raw_byte_count;
  });
  queue_->add_group(group.key, std::move(queued));
}

}  // namespace trafmat
