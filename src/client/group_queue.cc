#include "client/group_queue.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "client/frame_encoder.h"
#include "client/packed_headers.h"
#include "ingest/methods.h"

namespace trafmat {
namespace {

using Descriptor = wire::GroupDescriptor;
using Fields = WriterState::Fields;

// Approximates a group's bookkeeping in memory, and the unused part of its file's last block.
constexpr std::uint64_t kGroupOverheadBytes = 2048;
// The sender holds its groups in memory even if they are spooled. This is the leader's usual
// window, and as much again that is being loaded.
constexpr std::uint64_t kMinReadAheadBytes = std::uint64_t{48} << 20;
constexpr std::uint64_t kMaxStartedGroupCount = 64;
constexpr Duration kSpoolRetryInterval = std::chrono::seconds(1);

// Cursors compare like the groups' order.
std::string format_spool_cursor(const Descriptor& descriptor) {
  return fmt::format("{:016x}{:016x}", descriptor.run(), descriptor.index());
}

FeedPosition advance_position(FeedPosition position, const Descriptor& descriptor) {
  return {position.sequence + descriptor.header_count(),
          position.valid_offset + descriptor.valid_count()};
}

PacketLoss get_loss(const wire::LossEvent& event) {
  return {event.packet_count(), event.unknown_loss_count()};
}

// What is missing from the feed if the group is not sent.
PacketLoss compute_group_loss(const Descriptor& descriptor) {
  PacketLoss loss{descriptor.header_count(), descriptor.form() == Descriptor::UNREADABLE ? 1u : 0u};
  for (const wire::LossEvent& event : descriptor.annotations().losses()) {
    loss += get_loss(event);
  }
  return loss;
}

// Replaces the packed headers of `group` with their frame.
Status build_frame(const FrameBuilder& builder, const PartLayoutPtr& layout,
                   std::size_t header_count, EncodedGroup& group) {
  TRAFMAT_ASSIGN(const std::vector<PacketHeader> headers,
                 unpack_headers(group.attachments, header_count, builder.get_crypto_pan()));
  auto assembler =
      std::make_unique<FrameAssembler>(builder, group.begin, FrameAssembler::Options{});
  group.batch_count = 0;
  for (std::size_t offset = 0; offset < header_count; offset += kMaxBatchHeaderCount) {
    assembler->add_batch(
        std::span(headers).subspan(offset, std::min(kMaxBatchHeaderCount, header_count - offset)));
    ++group.batch_count;
  }
  group.attachments = encode_frame(std::move(assembler), layout);
  return {};
}

}  // namespace

std::uint64_t QueuedGroup::get_byte_count() const {
  return kGroupOverheadBytes + sum_attachment_sizes(descriptor);
}

void append_loss(std::uint64_t valid_offset, PacketLoss loss, wire::FrameAnnotations& annotations) {
  if (loss.is_empty()) {
    return;
  }
  auto& events = *annotations.mutable_losses();
  if (events.empty() || events.rbegin()->valid_offset() != valid_offset) {
    events.Add()->set_valid_offset(valid_offset);
  }
  wire::LossEvent& event = *events.rbegin();
  loss += get_loss(event);
  event.set_packet_count(loss.packet_count);
  event.set_unknown_loss_count(loss.unknown_loss_count);
}

GroupQueue::GroupQueue(WriterResources resources, std::shared_ptr<WriterState> state,
                       std::unique_ptr<Spool> spool, std::vector<Descriptor> recovered)
    : resources_(resources),
      state_(std::move(state)),
      spool_(std::move(spool)),
      recovered_count_(recovered.size()) {
  for (Descriptor& descriptor : recovered) {
    const auto group = std::make_shared<QueuedGroup>(
        QueuedGroup{.descriptor = std::move(descriptor), .is_spooled = true});
    groups_.emplace(groups_.size(), group);
    state_->access_fields([&](Fields& fields) {
      fields.buffered_header_count += group->descriptor.header_count();
      fields.spooled_header_count += group->descriptor.header_count();
      fields.spooled_bytes += group->get_byte_count();
      fields.earlier_sampling_rate = std::max(group->descriptor.annotations().sampling_rate(), 1u);
    });
  }
}

Task<> GroupQueue::deliver_groups(std::unique_ptr<LeaderChannel> channel) {
  if (spool_) {
    spawn_task(co_await asio::this_coro::executor, [self = shared_from_this()]() -> Task<> {
      static_cast<void>(co_await self->spool_groups());  // Ends with the writer's failure.
    });
  }
  Status status = co_await open_session(std::move(channel));
  if (status) {
    status = co_await start_groups();
  }
  state_->record_failure(status.error());
}

void GroupQueue::add_group(QueuedGroup group) {
  group.descriptor.set_run(spool_ ? spool_->get_run() : 0);
  const std::uint64_t key = recovered_count_ + group.descriptor.index();
  groups_.emplace(key, std::make_shared<QueuedGroup>(std::move(group)));
  state_->notify_waiters();
}

Task<Status> GroupQueue::open_session(std::unique_ptr<LeaderChannel> channel) {
  const FeedWriterConfig& config = state_->get_config();
  const std::vector<std::uint64_t> aliases =
      spool_ ? std::vector{spool_->get_id()} : config.input_aliases;
  wire::OpenSessionRequest request;
  request.set_feed(config.feed);
  request.mutable_input_aliases()->Assign(aliases.begin(), aliases.end());
  request.mutable_input_aliases()->Add(config.lookup_aliases.begin(), config.lookup_aliases.end());
  if (config.expected_sequence) {
    request.set_expected_sequence(*config.expected_sequence);
  }
  request.set_includes_replaced_inputs(config.includes_replaced_inputs);
  if (resources_.builder != nullptr) {
    request.set_key_fingerprint(resources_.builder->get_key_fingerprint());
  }
  TRAFMAT_CO_ASSIGN(
      const auto response,
      co_await channel->call(kOpenSessionMethod, request, {.timeout = kLeaderCallTimeout},
                             [this](const Error& cause) { return state_->record_retry(cause); }));
  const wire::OpenSessionResponse& session = response.message;

  wire::AppendFrameRequest prototype;
  prototype.set_feed(config.feed);
  *prototype.mutable_session() = session.session();
  prototype.mutable_input()->mutable_aliases()->Assign(aliases.begin(), aliases.end());
  sender_ = std::make_unique<FrameSender>(resources_.context, std::move(channel),
                                          std::move(prototype), session.window_bytes());
  read_ahead_bytes_ = std::max(kMinReadAheadBytes, 2 * session.window_bytes());
  position_ = {session.next_sequence(), session.next_valid_offset()};
  follows_live_input_ = session.follows_live_input();
  const FeedPosition origin = classify_recovered_groups(session);
  state_->update_fields([&](Fields& fields) {
    fields.is_open = true;
    fields.origin = origin;
    fields.first_sequence = session.next_sequence();
    fields.first_valid_offset = session.next_valid_offset();
    fields.input_cursors.assign(session.input_cursors().begin(), session.input_cursors().end());
    fields.omitted_inputs_time = session.omitted_inputs_time();
    fields.cursor_key = session.cursor_key();
    if (fields.recovered_header_count == 0) {
      fields.earlier_sampling_rate = std::max(session.sampling_rate(), 1u);
    }
    fields.progress_time = Clock::now();
    fields.retry_cause.reset();
  });
  co_return Status{};
}

FeedPosition GroupQueue::classify_recovered_groups(const wire::OpenSessionResponse& session) {
  const std::string cursor = session.input_cursors().empty() ? "" : session.input_cursors(0);
  FeedPosition position = position_;
  for (std::uint64_t key = 0; key < recovered_count_; ++key) {
    QueuedGroup& group = *groups_.at(key);
    const Descriptor& descriptor = group.descriptor;
    const FeedPosition begin{descriptor.position().sequence(),
                             descriptor.position().valid_offset()};
    group.is_committed = format_spool_cursor(descriptor) <= cursor;
    group.is_lost = !group.is_committed && descriptor.form() != Descriptor::PACKED &&
                    (descriptor.form() != Descriptor::FRAME || begin != position);
    state_->access_fields([&](Fields& fields) {
      if (group.is_committed || group.is_lost) {
        fields.buffered_header_count -= descriptor.header_count();
        fields.spooled_header_count -= descriptor.header_count();
        fields.spooled_bytes -= group.get_byte_count();
        fields.unrecovered_header_count += group.is_lost ? descriptor.header_count() : 0;
      } else {
        fields.recovered_header_count += descriptor.header_count();
        position = advance_position(position, descriptor);
      }
    });
  }
  return position;
}

Task<Status> GroupQueue::start_groups() {
  const Executor executor = co_await asio::this_coro::executor;
  for (std::uint64_t key = 0, sent_count = 0;; ++key) {
    TRAFMAT_CO_TRY(co_await state_->wait_until([&] {
      return groups_.contains(key) && in_flight_bytes_ < read_ahead_bytes_ &&
             sent_count < acknowledged_count_ + kMaxStartedGroupCount;
    }));
    const GroupPtr group = groups_.at(key);
    const Descriptor& descriptor = group->descriptor;
    if (group->is_committed) {
      spool_->remove_group(descriptor);
      groups_.erase(key);
      continue;
    }
    // No collector counted the packets between two runs.
    const bool is_live = descriptor.annotations().is_live();
    if (std::exchange(follows_live_input_, is_live) && is_live && descriptor.index() == 0) {
      ++skipped_loss_.unknown_loss_count;
    }
    if (group->is_lost) {
      // Its file stays until the next group has committed the loss.
      skipped_loss_ += compute_group_loss(descriptor);
      continue;
    }
    EncodedGroup encoded{
        .index = sent_count++,
        .begin = std::exchange(position_, advance_position(position_, descriptor)),
        .batch_count = descriptor.batch_count(),
        .is_raw = descriptor.form() == Descriptor::RAW,
        .attachments = group->attachments,
        .input_cursor = spool_ ? format_spool_cursor(descriptor) : group->input_cursor,
        .annotations = take_annotations(descriptor)};
    in_flight_bytes_ += group->get_byte_count();
    spawn_task(executor, [self = shared_from_this(), key, encoded = std::move(encoded)]() mutable {
      return self->send_group(key, std::move(encoded));
    });
  }
}

wire::FrameAnnotations GroupQueue::take_annotations(const Descriptor& descriptor) {
  wire::FrameAnnotations annotations = descriptor.annotations();
  annotations.clear_losses();
  append_loss(0, std::exchange(skipped_loss_, {}), annotations);
  annotations.mutable_losses()->MergeFrom(descriptor.annotations().losses());
  return annotations;
}

Task<> GroupQueue::send_group(std::uint64_t key, EncodedGroup encoded) {
  const GroupPtr group = groups_.at(key);
  const FeedPosition end = advance_position(encoded.begin, group->descriptor);
  if (const Status status = co_await load_frame(group->descriptor, encoded); !status) {
    state_->record_failure(status.error());
    co_return;
  }
  // The sender would wait forever for a predecessor that cannot be loaded.
  if (!co_await state_->wait_until([&] { return loaded_count_ == encoded.index; })) {
    co_return;
  }
  ++loaded_count_;
  state_->notify_waiters();
  const Result<std::size_t> sent_bytes = co_await sender_->send_group(
      std::move(encoded), [this](const Error& cause) { return state_->record_retry(cause); });
  if (sent_bytes) {
    complete_groups(key, end, *sent_bytes);
  } else if (is_retryable(sent_bytes.error().code)) {
    // A submitter would take kOverloaded for a full buffer.
    state_->record_failure(make_error(ErrorCode::kTimeout, "no acknowledgement within {} s: {}",
                                      to_seconds(state_->get_config().retry_timeout),
                                      sent_bytes.error().message));
  } else {
    state_->record_failure(sent_bytes.error());
  }
}

Task<Status> GroupQueue::load_frame(const Descriptor& descriptor, EncodedGroup& encoded) {
  if (encoded.attachments.empty()) {
    TRAFMAT_CO_ASSIGN(encoded.attachments,
                      co_await resources_.spool_thread.run(
                          Priority::kIngest, [&] { return spool_->read_group(descriptor); }));
  }
  if (descriptor.form() != Descriptor::PACKED) {
    co_return Status{};
  }
  co_return co_await resources_.context.workers.run(
      Priority::kIngest, [&, layout = get_part_layout()] {
        return build_frame(*resources_.builder, layout, descriptor.header_count(), encoded);
      });
}

void GroupQueue::complete_groups(std::uint64_t key, FeedPosition end, std::size_t sent_bytes) {
  const GroupPtr group = groups_.at(key);
  completed_key_end_ = key + 1;
  ++acknowledged_count_;
  in_flight_bytes_ -= group->get_byte_count();
  for (; !groups_.empty() && groups_.begin()->first <= key; groups_.erase(groups_.begin())) {
    if (const QueuedGroup& first = *groups_.begin()->second; first.is_spooled) {
      spool_->remove_group(first.descriptor);
    }
  }
  // The callback runs first, so that it has run when flush() returns.
  state_->report_acknowledgement(end);
  state_->update_fields([&](Fields& fields) {
    const std::uint64_t header_count = group->descriptor.header_count();
    fields.acknowledged_header_count += header_count;
    fields.acknowledged_frame_bytes += sent_bytes;
    fields.buffered_header_count -= header_count;
    fields.spooled_header_count -= group->is_spooled ? header_count : 0;
    (group->is_spooled ? fields.spooled_bytes : fields.buffered_bytes) -= group->get_byte_count();
    fields.progress_time = Clock::now();
    fields.retry_cause.reset();
  });
}

// Spools in order, because a frame is useless after a restart unless all before it are sent.
Task<Status> GroupQueue::spool_groups() {
  for (std::uint64_t key = recovered_count_;; ++key) {
    TRAFMAT_CO_TRY(co_await state_->wait_until([&] {
      key = std::max(key, completed_key_end_);
      return groups_.contains(key);
    }));
    const auto is_completed = [&] { return key < completed_key_end_; };
    TimePoint write_time = groups_.at(key)->close_time + state_->get_config().spool_delay;
    for (bool is_settled = false; !is_settled; write_time = Clock::now() + kSpoolRetryInterval) {
      // A retry after an error waits even if memory is short.
      const auto is_due = [&] {
        return is_completed() || state_->access_fields([&](const Fields& fields) {
          return !fields.spool_error &&
                 fields.buffered_bytes > state_->get_config().max_buffered_bytes / 2;
        });
      };
      TRAFMAT_CO_TRY(co_await state_->wait_until(is_due, write_time));
      Status status;
      if (!is_completed()) {
        status = co_await spool_group(key, groups_.at(key));
      }
      is_settled = status.ok();
      state_->update_fields([&](Fields& fields) {
        fields.spool_error = is_settled ? std::nullopt : std::optional(status.error());
      });
    }
  }
}

Task<Status> GroupQueue::spool_group(std::uint64_t key, GroupPtr group) {
  const std::uint64_t limit = state_->get_config().max_spool_bytes;
  const std::uint64_t byte_count = group->get_byte_count();
  if (state_->access_fields([&](Fields& fields) { return fields.spooled_bytes; }) + byte_count >
      limit) {
    co_return make_error(ErrorCode::kDiskFull, "the spool has reached its limit of {} bytes",
                         limit);
  }
  TRAFMAT_CO_TRY(co_await resources_.spool_thread.run(Priority::kIngest, [&] {
    return spool_->write_group(group->descriptor, group->attachments);
  }));
  if (key < completed_key_end_) {
    spool_->remove_group(group->descriptor);
    co_return Status{};
  }
  group->is_spooled = true;
  group->attachments.clear();
  state_->update_fields([&](Fields& fields) {
    fields.buffered_bytes -= byte_count;
    fields.spooled_bytes += byte_count;
    fields.spooled_header_count += group->descriptor.header_count();
  });
  co_return Status{};
}

}  // namespace trafmat
