#include "collector/writer/group_queue.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "collector/writer/frame_encoder.h"
#include "collector/writer/packed_headers.h"
#include "feed_protocol/methods.h"

namespace trafmat {
namespace {

using Descriptor = wire::GroupDescriptor;
using Fields = WriterState::Fields;

// The sender holds its groups in memory even if they are spooled. This is the leader's usual
// window, and as much again that is being loaded.
constexpr std::uint64_t kMinReadAheadBytes = std::uint64_t{48} << 20;
constexpr std::uint64_t kMaxStartedGroupCount = 64;
constexpr Duration kReportTimeout = std::chrono::seconds(3);
constexpr Duration kIdleLookupInterval = std::chrono::seconds(1);

FeedPosition advance_position(FeedPosition position, const Descriptor& descriptor) {
  return {position.sequence + descriptor.header_count(),
          position.valid_offset + descriptor.valid_count()};
}

// Replaces the attachments of `group` with the frame of `packets`.
void build_frame(const FrameBuilder& builder, const PartLayoutPtr& layout,
                 const HeaderBatch& packets, EncodedGroup& group) {
  const std::size_t header_count = packets.headers.size();
  auto assembler =
      std::make_unique<FrameAssembler>(builder, group.begin, FrameAssembler::Options{});
  group.batch_count = 0;
  for (std::size_t offset = 0; offset < header_count; offset += kMaxBatchHeaderCount) {
    const std::size_t count = std::min(kMaxBatchHeaderCount, header_count - offset);
    assembler->add_batch(HeaderSpan(packets.headers).subspan(offset, count),
                         slice_details(packets.details, offset, count));
    ++group.batch_count;
  }
  group.attachments = encode_frame(std::move(assembler), layout);
}

// An acknowledgement shows that the placement has changed. Without any, the writer must ask, or all
// nodes that it knows can be replaced unnoticed.
Task<> refresh_nodes_while_idle(std::shared_ptr<WriterState> state,
                                std::shared_ptr<FrameSender> sender) {
  const auto is_ready = [] { return false; };
  const auto get_due_time = [&] {
    return state->access_fields(
        [](const Fields& fields) { return fields.progress_time + kIdleLookupInterval; });
  };
  for (TimePoint next_time;
       (co_await state->wait_until(is_ready, std::max(next_time, get_due_time()))).ok();) {
    if (Clock::now() >= get_due_time()) {
      static_cast<void>(co_await sender->get_channel().refresh_leader());
      next_time = Clock::now() + kIdleLookupInterval;
    }
  }
}

// A submitter would take kOverloaded for a full buffer.
Error make_send_error(const Error& cause, Duration retry_timeout) {
  return is_retryable(cause.code)
             ? make_error(ErrorCode::kTimeout, "no acknowledgement within {} s: {}",
                          to_seconds(retry_timeout), cause.message)
             : cause;
}

}  // namespace

GroupQueue::GroupQueue(WriterResources resources, std::shared_ptr<WriterState> state,
                       std::unique_ptr<Spool> spool)
    : resources_(resources), state_(std::move(state)), spool_(std::move(spool)) {
  if (spool_) {
    spooler_ = std::make_unique<GroupSpooler>(resources_.spool_thread, *state_, *spool_, groups_);
  }
}

Task<> GroupQueue::deliver_groups(ChannelFactory create_channel) {
  const Executor executor = co_await asio::this_coro::executor;
  Status status = co_await start_session(std::move(create_channel));
  if (status) {
    if (spooler_) {
      spawn_task(executor, [self = shared_from_this()]() -> Task<> {
        static_cast<void>(co_await self->spooler_->spool_groups());  // Ends with a failure.
      });
    }
    spawn_task(executor, refresh_nodes_while_idle(state_, sender_));
    status = co_await start_groups();
  }
  state_->record_failure(status.error());
}

void GroupQueue::add_group(std::uint64_t key, QueuedGroup group) {
  groups_.by_key.emplace(key, std::make_shared<QueuedGroup>(std::move(group)));
  state_->notify_waiters();
}

Task<Status> GroupQueue::start_session(ChannelFactory create_channel) {
  TRAFMAT_CO_TRY(co_await open_session(resources_, *state_, spool_.get(), std::move(create_channel),
                                       session_));
  const wire::OpenSessionResponse& response = session_.response;
  wire::AppendFrameRequest prototype;
  prototype.set_feed(session_.feed);
  prototype.set_committed_sequence(response.next_sequence());
  *prototype.mutable_session() = response.session();
  sender_ = std::make_shared<FrameSender>(resources_.context, std::move(session_.channel),
                                          std::move(prototype), response.window_bytes());
  read_ahead_bytes_ = std::max(kMinReadAheadBytes, 2 * response.window_bytes());
  position_ = {response.next_sequence(), response.next_valid_offset()};
  state_->update_fields([&](Fields& fields) {
    fields.is_open = true;
    fields.feed = session_.feed;
    fields.clock = session_.clock;
    fields.first_sequence = response.next_sequence();
    fields.first_valid_offset = response.next_valid_offset();
    fields.open_streams = {response.open_streams().begin(), response.open_streams().end()};
    fields.earlier_sampling_rate = std::max(response.sampling_rate(), 1U);
    fields.progress_time = Clock::now();
    fields.retry_cause.reset();
  });
  co_return Status{};
}

Task<Result<wire::OpenSessionResponse>> GroupQueue::continue_session(
    wire::OpenSessionRequest request) {
  state_->access_fields([&](Fields& fields) {
    fields.progress_time = Clock::now();  // retry_timeout begins now.
    request.set_feed(fields.feed);
  });
  *request.mutable_continued_session() = session_.response.session();
  request.set_expected_sequence(position_.sequence);
  const auto should_retry = [this](const Error& cause) { return state_->record_retry(cause); };
  const CallOptions options{.timeout = kLeaderCallTimeout};
  auto response =
      co_await sender_->get_channel().call(kOpenSessionMethod, request, options, should_retry);
  if (!response) {
    const Error failure = make_send_error(response.error(), state_->get_config().retry_timeout);
    if (failure.code == ErrorCode::kTimeout && request.closed_streams_size() != 0) {
      state_->access_fields([&](Fields& fields) {
        fields.spool_warnings.insert(fmt::format(
            "all packets are acknowledged, but the end of the capture is not, so the feed may "
            "state a loss: {}",
            failure.message));
      });
      co_return wire::OpenSessionResponse{};
    }
    state_->record_failure(failure);
    co_return failure;
  }
  state_->update_fields([&](Fields& fields) {
    const auto& open_streams = response->message.open_streams();
    fields.open_streams = {open_streams.begin(), open_streams.end()};
    fields.progress_time = Clock::now();
    fields.retry_cause.reset();
  });
  co_return std::move(response->message);
}

Task<Status> GroupQueue::report_abandoned_stream(std::uint64_t stream_id) {
  wire::OpenSessionRequest request;
  request.set_feed(session_.feed);
  request.set_abandoned_stream(stream_id);
  LeaderChannel& channel = sender_ ? sender_->get_channel() : *session_.channel;
  const TimePoint deadline = Clock::now() + kReportTimeout;
  const auto should_retry = [deadline](const Error&) { return Clock::now() < deadline; };
  const CallOptions options{.timeout = kLeaderCallTimeout};
  TRAFMAT_CO_TRY(co_await channel.call(kOpenSessionMethod, request, options, should_retry));
  co_return Status{};
}

Task<> GroupQueue::spool_remaining_groups() {
  const auto failure = state_->access_fields([](const Fields& fields) { return fields.failure; });
  // The successor of a fenced collector may have been given the same headers.
  if (spooler_ && failure && failure->code != ErrorCode::kFenced) {
    co_await spooler_->spool_remaining_groups();
  }
}

Task<Status> GroupQueue::start_groups() {
  const Executor executor = co_await asio::this_coro::executor;
  for (std::uint64_t key = 0;; ++key) {
    TRAFMAT_CO_TRY(co_await state_->wait_until([&] {
      return groups_.by_key.contains(key) && in_flight_bytes_ < read_ahead_bytes_ &&
             key < groups_.acknowledged_count + kMaxStartedGroupCount;
    }));
    const QueuedGroup& group = *groups_.by_key.at(key);
    const Descriptor& descriptor = group.descriptor;
    EncodedGroup encoded{.index = key,
                         .begin = std::exchange(position_, advance_position(position_, descriptor)),
                         .sequence_end = position_.sequence,
                         .batch_count = descriptor.batch_count(),
                         .is_raw = descriptor.form() == Descriptor::RAW,
                         .attachments = group.attachments,
                         .ledger_updates = descriptor.ledger_updates(),
                         .annotations = descriptor.annotations()};
    in_flight_bytes_ += compute_group_bytes(descriptor);
    spawn_task(executor, [self = shared_from_this(), encoded = std::move(encoded)]() mutable {
      return self->send_group(std::move(encoded));
    });
  }
}

Task<> GroupQueue::send_group(EncodedGroup encoded) {
  const std::shared_ptr<QueuedGroup> group = groups_.by_key.at(encoded.index);
  const FeedPosition end = advance_position(encoded.begin, group->descriptor);
  if (const Status status = co_await load_frame(*group, encoded); !status) {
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
    complete_group(end, *sent_bytes);
  } else {
    state_->record_failure(make_send_error(sent_bytes.error(), state_->get_config().retry_timeout));
  }
}

Task<Status> GroupQueue::load_frame(const QueuedGroup& group, EncodedGroup& encoded) {
  const Descriptor& descriptor = group.descriptor;
  if (descriptor.form() == Descriptor::UNREADABLE) {
    build_frame(*resources_.builder, get_part_layout(), {.headers = {kCarrierHeader}}, encoded);
    co_return Status{};
  }
  if (encoded.attachments.empty()) {
    TRAFMAT_CO_ASSIGN(encoded.attachments,
                      co_await resources_.spool_thread.run(
                          Priority::kIngest, [&] { return spool_->read_group(descriptor); }));
  }
  if (descriptor.form() != Descriptor::PACKED && !group.relocation) {
    co_return Status{};
  }
  co_return co_await resources_.context.workers.run(
      Priority::kIngest, [&, layout = get_part_layout()]() -> Status {
        const CryptoPan& crypto_pan = resources_.builder->get_crypto_pan();
        HeaderBatch packets;
        if (group.relocation) {
          TRAFMAT_ASSIGN(packets, expand_frame(encoded.attachments, *group.relocation, crypto_pan));
        } else {
          TRAFMAT_ASSIGN(packets.headers, unpack_headers(encoded.attachments,
                                                         descriptor.header_count(), &crypto_pan));
        }
        build_frame(*resources_.builder, layout, packets, encoded);
        return {};
      });
}

void GroupQueue::complete_group(FeedPosition end, std::size_t sent_bytes) {
  const std::shared_ptr<QueuedGroup> group =
      groups_.by_key.extract(groups_.acknowledged_count++).mapped();
  const Descriptor& descriptor = group->descriptor;
  const std::uint64_t byte_count = compute_group_bytes(descriptor);
  in_flight_bytes_ -= byte_count;
  for (const Descriptor& lost_group : group->lost_groups) {
    spool_->remove_group(lost_group);
  }
  if (group->is_spooled) {
    spool_->remove_group(descriptor);
  }
  // The callback runs first, so that it has run when flush() returns.
  state_->report_acknowledgement(end);
  state_->update_fields([&](Fields& fields) {
    const std::uint64_t header_count = descriptor.header_count();
    fields.acknowledged_header_count += header_count;
    fields.acknowledged_stream_id = descriptor.extent().stream_id();
    fields.acknowledged_source_end = descriptor.extent().source_end();
    fields.acknowledged_frame_bytes += sent_bytes;
    fields.buffered_header_count -= header_count;
    if (group->is_spooled) {
      fields.spooled_header_count -= header_count;
    } else {
      fields.buffered_bytes -= byte_count;
      fields.file_header_count -= group->is_from_stream() ? 0 : header_count;
    }
    const auto& open_streams = descriptor.annotations().open_streams();
    fields.open_streams = {open_streams.begin(), open_streams.end()};
    fields.progress_time = Clock::now();
    fields.retry_cause.reset();
  });
}

}  // namespace trafmat
