#include "client/group_queue.h"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <ranges>
#include <set>
#include <string>
#include <utility>

#include "client/deferred_cursor.h"
#include "client/frame_encoder.h"
#include "client/input_aliases.h"
#include "client/packed_headers.h"
#include "client/sample_resumer.h"
#include "client/session_request.h"
#include "common/future.h"
#include "common/random_id.h"
#include "common/retry.h"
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
constexpr Duration kMaxLookupRetryDelay = std::chrono::milliseconds(200);
constexpr Duration kEncodingPollInterval = std::chrono::milliseconds(5);
constexpr Duration kIdleLookupInterval = std::chrono::seconds(1);
// A running capture's pipe is not read meanwhile.
constexpr Duration kStreamLookupTimeout = std::chrono::seconds(1);
constexpr Duration kStreamLookupPollInterval = std::chrono::milliseconds(5);
constexpr Duration kFenceReportTimeout = std::chrono::seconds(3);
constexpr Duration kPendingPollInterval = std::chrono::milliseconds(100);
// A call that a peer or a lookup began during the outage may have to time out first.
constexpr Duration kMaxPendingDuration = kLeaderCallTimeout + std::chrono::seconds(5);
// The group that is being written, and two that wait.
constexpr std::ptrdiff_t kMinSpoolBacklogCount = 3;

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

InputPosition resolve_position(const AnonymizationKey& key, std::string_view cursor_key,
                               wire::InputProgress stream_input) {
  resolve_deferred_cursor(key, cursor_key, stream_input);
  return InputPosition::parse_bytes(stream_input.cursor()).value_or(InputPosition{});
}

// Makes the group a loss of unknown size. A frame cannot be cut at a packet.
void discard_content(Descriptor& descriptor) {
  descriptor.set_form(Descriptor::UNREADABLE);
  descriptor.clear_header_count();
  descriptor.clear_valid_count();
  descriptor.clear_annotations();
}

// Replaces the attachments of `group` with the frame of `headers`.
void build_frame(const FrameBuilder& builder, const PartLayoutPtr& layout, HeaderSpan headers,
                 EncodedGroup& group) {
  const std::size_t header_count = headers.size();
  auto assembler =
      std::make_unique<FrameAssembler>(builder, group.begin, FrameAssembler::Options{});
  group.batch_count = 0;
  for (std::size_t offset = 0; offset < header_count; offset += kMaxBatchHeaderCount) {
    assembler->add_batch(
        headers.subspan(offset, std::min(kMaxBatchHeaderCount, header_count - offset)));
    ++group.batch_count;
  }
  group.attachments = encode_frame(std::move(assembler), layout);
}

// An acknowledgement shows that the placement has changed. Without any, the writer must ask, or all
// nodes that it knows can be replaced unnoticed.
Task<> refresh_nodes_while_idle(std::shared_ptr<WriterState> state,
                                std::shared_ptr<FrameSender> sender) {
  const auto is_ready = [] { return false; };
  while ((co_await state->wait_until(is_ready, Clock::now() + kIdleLookupInterval)).ok()) {
    if (state->access_fields([](const Fields& fields) {
          return Clock::now() >= fields.progress_time + kIdleLookupInterval;
        })) {
      static_cast<void>(co_await sender->get_channel().refresh_leader());
    }
  }
}

Task<Status> report_capture_end(std::shared_ptr<WriterState> state,
                                std::shared_ptr<FrameSender> sender) {
  wire::OpenSessionRequest request;
  state->access_fields([&](Fields& fields) {
    fields.progress_time = Clock::now();  // retry_timeout begins now.
    request.set_feed(fields.feed);
    request.set_ended_capture(fields.running_capture);
    request.set_is_copy_stopped(fields.is_copy_stopped);
  });
  const auto should_retry = [&](const Error& cause) { return state->record_retry(cause); };
  const CallOptions options{.timeout = kLeaderCallTimeout};
  TRAFMAT_CO_TRY(
      co_await sender->get_channel().call(kOpenSessionMethod, request, options, should_retry));
  co_return Status{};
}

// A submitter would take kOverloaded for a full buffer.
Error make_send_error(const Error& cause, Duration retry_timeout) {
  return is_retryable(cause.code)
             ? make_error(ErrorCode::kTimeout, "no acknowledgement within {} s: {}",
                          to_seconds(retry_timeout), cause.message)
             : cause;
}

LeaderChannel::RetryPredicate make_retry_predicate(Duration timeout) {
  return [deadline = Clock::now() + timeout](const Error&) { return Clock::now() < deadline; };
}

// Returns the cursors of the feed's inputs with `alias`, newest first.
Task<Result<std::vector<std::string>>> request_input_cursors(
    std::shared_ptr<FrameSender> sender, FeedId feed, wire::CollectorSession session,
    std::uint64_t alias, bool includes_replaced_inputs,
    LeaderChannel::RetryPredicate should_retry) {
  wire::OpenSessionRequest request;
  request.set_feed(feed);
  request.add_input_aliases(alias);
  request.set_includes_replaced_inputs(includes_replaced_inputs);
  *request.mutable_continued_session() = std::move(session);
  const CallOptions options{.timeout = kLeaderCallTimeout};
  TRAFMAT_CO_ASSIGN(const auto response, co_await sender->get_channel().call(
                                             kOpenSessionMethod, request, options, should_retry));
  const auto& cursors = response.message.input_cursors();
  co_return std::vector<std::string>(cursors.begin(), cursors.end());
}

// Returns the position of the feed's newest input with `alias`, if it has one.
Task<Result<std::optional<InputPosition>>> find_input_end(
    std::shared_ptr<FrameSender> sender, FeedId feed, wire::CollectorSession session,
    std::uint64_t alias, LeaderChannel::RetryPredicate should_retry) {
  TRAFMAT_CO_ASSIGN(
      const auto cursors,
      co_await request_input_cursors(std::move(sender), feed, std::move(session), alias,
                                     /*includes_replaced_inputs=*/false, std::move(should_retry)));
  co_return cursors.empty() ? std::nullopt : InputPosition::parse_bytes(cursors[0]);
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
                       std::unique_ptr<Spool> spool)
    : resources_(resources),
      state_(std::move(state)),
      spool_(std::move(spool)),
      presence_(state_->get_config().presence_id) {
  if (state_->get_config().feed_name.empty()) {
    feed_ = state_->get_config().feed;
  }
  if (!spool_) {
    return;
  }
  state_->access_fields([&](Fields& fields) {
    fields.has_spool = true;
    fields.earlier_sampling_rate = spool_->get_sampling_rate();
  });
  std::vector<Descriptor> recovered = spool_->take_recovered_groups();
  recovered_count_ = recovered.size();
  for (Descriptor& descriptor : recovered) {
    const auto& aliases = descriptor.annotations().stream_input().aliases();
    recovered_stream_aliases_.insert(aliases.begin(), aliases.end());
    recovered_stream_aliases_.insert(descriptor.annotations().running_capture());
    const auto group = std::make_shared<QueuedGroup>(
        QueuedGroup{.descriptor = std::move(descriptor), .is_spooled = true});
    groups_.emplace(groups_.size(), group);
    state_->access_fields([&](Fields& fields) {
      fields.buffered_header_count += group->descriptor.header_count();
      fields.spooled_header_count += group->descriptor.header_count();
      fields.spooled_bytes += group->get_byte_count();
      if (const std::uint32_t rate = group->descriptor.annotations().sampling_rate(); rate > 0) {
        fields.earlier_sampling_rate = rate;
      }
    });
  }
}

Task<> GroupQueue::deliver_groups(ChannelFactory create_channel) {
  if (spool_) {
    spawn_task(co_await asio::this_coro::executor, [self = shared_from_this()]() -> Task<> {
      static_cast<void>(co_await self->spool_groups());  // Ends with the writer's failure.
    });
  }
  spawn_task(co_await asio::this_coro::executor,
             [self = shared_from_this()] { return self->maintain_run_marker(); });
  Status status = co_await open_session(std::move(create_channel));
  presence_.remove_announcement();
  if (status) {
    spawn_task(co_await asio::this_coro::executor, refresh_nodes_while_idle(state_, sender_));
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

template <typename Function>
Task<std::invoke_result_t<Function&>> GroupQueue::retry_lookup(Function lookup) {
  co_return co_await retry_with_backoff(
      kMaxLookupRetryDelay, [&] { return resources_.lookup_thread.run(Priority::kIngest, lookup); },
      [this](const Error& cause, Duration) { return state_->record_retry(cause); });
}

Task<Status> GroupQueue::resolve_feed() {
  const FeedWriterConfig& config = state_->get_config();
  std::map<std::string, Result<FeedId>> feeds_by_name;
  if (!feed_) {
    TRAFMAT_CO_ASSIGN(
        feed_, co_await retry_lookup([&] { return config.resolve_feed_name(config.feed_name); }));
    feeds_by_name.emplace(config.feed_name, *feed_);
  }
  std::vector<Descriptor> recovered;
  for (std::uint64_t key = 0; key < recovered_count_; ++key) {
    QueuedGroup& group = *groups_.at(key);
    if (const std::string name = group.descriptor.feed_name(); !name.empty()) {
      if (!feeds_by_name.contains(name)) {
        const Result<FeedId> feed =
            co_await retry_lookup([&] { return config.resolve_feed_name(name); });
        if (!feed && is_retryable(feed.error().code)) {
          co_return feed.error();
        }
        feeds_by_name.emplace(name, feed);
      }
      const Result<FeedId>& feed = feeds_by_name.at(name);
      if (!feed) {
        group.is_retained = true;
        state_->access_fields([&](Fields& fields) {
          fields.spool_warnings.insert(fmt::format(
              "the frames of the feed \"{}\" stay in {}: {}; give a feed that name to deliver them",
              name, config.spool_directory.string(), feed.error().message));
        });
        continue;
      }
      group.descriptor.set_feed(*feed);
      group.descriptor.clear_feed_name();
    }
    group.is_retained = spool_->is_foreign(group.descriptor, *feed_);
    recovered.push_back(group.descriptor);
  }
  co_return spool_ ? spool_->check_groups(recovered, *feed_) : Status{};
}

Task<Status> GroupQueue::open_session(ChannelFactory create_channel) {
  const FeedWriterConfig& config = state_->get_config();
  TRAFMAT_CO_TRY(co_await resolve_feed());
  TRAFMAT_CO_ASSIGN(channel_, co_await retry_lookup([&] { return create_channel(*feed_); }));
  std::set<std::uint64_t> aliases(config.input_aliases.begin(), config.input_aliases.end());
  for (std::uint64_t key = 0; key < recovered_count_; ++key) {
    aliases.insert(get_run_alias(spool_->get_id(), groups_.at(key)->descriptor.run()));
  }
  wire::OpenSessionRequest request;
  request.set_feed(*feed_);
  request.mutable_input_aliases()->Assign(aliases.begin(), aliases.end());
  request.mutable_input_aliases()->Add(config.lookup_aliases.begin(), config.lookup_aliases.end());
  if (config.expected_sequence) {
    request.set_expected_sequence(*config.expected_sequence);
  }
  if (config.continued_session) {
    *request.mutable_continued_session() = *config.continued_session;
  }
  request.set_includes_replaced_inputs(config.includes_replaced_inputs);
  if (resources_.builder != nullptr) {
    request.set_key_fingerprint(resources_.builder->get_key_fingerprint());
  }
  TRAFMAT_CO_ASSIGN(
      const wire::OpenSessionResponse session,
      co_await request_session(*channel_, std::move(request), *config.start_time,
                               [this](const Error& cause) { return state_->record_retry(cause); }));

  wire::AppendFrameRequest prototype;
  prototype.set_feed(*feed_);
  prototype.set_committed_sequence(session.next_sequence());
  *prototype.mutable_session() = session.session();
  prototype.mutable_input()->set_file_time(config.input_file_time);
  sender_ = std::make_shared<FrameSender>(resources_.context, std::move(channel_),
                                          std::move(prototype), session.window_bytes());
  read_ahead_bytes_ = std::max(kMinReadAheadBytes, 2 * session.window_bytes());
  position_ = {session.next_sequence(), session.next_valid_offset()};
  follows_live_input_ = session.follows_live_input();
  has_live_input_ = follows_live_input_ || session.has_earlier_live_input();
  TRAFMAT_CO_TRY(co_await compare_recovered_captures(session));
  const FeedPosition origin = classify_recovered_groups(session);
  const bool follows_live_input = record_spooled_inputs(session);
  const GroupPtr last_group = recovered_count_ > 0 ? groups_.at(recovered_count_ - 1) : nullptr;
  const bool has_deferred_marker = last_group && last_group->is_deferred;
  state_->update_fields([&](Fields& fields) {
    fields.is_open = true;
    fields.feed = *feed_;
    fields.session = session.session();
    fields.origin = has_deferred_marker ? std::nullopt : std::optional(origin);
    fields.first_sequence = session.next_sequence();
    fields.first_valid_offset = session.next_valid_offset();
    fields.input_cursors.assign(session.input_cursors().begin(), session.input_cursors().end());
    fields.omitted_inputs_time = session.omitted_inputs_time();
    fields.expired_file_time = session.expired_file_time();
    fields.unended_capture = session.running_capture();
    fields.follows_live_input = follows_live_input;
    fields.cursor_key = session.cursor_key();
    if (fields.recovered_header_count == 0) {
      fields.earlier_sampling_rate = std::max(session.sampling_rate(), 1u);
    }
    fields.progress_time = Clock::now();
    fields.retry_cause.reset();
  });
  if (config.prefetched_alias != 0) {
    start_cursor_lookup(co_await asio::this_coro::executor, config.prefetched_alias);
  }
  if (has_deferred_marker) {
    spawn_task(co_await asio::this_coro::executor, [self = shared_from_this(), last_group, origin] {
      return self->resolve_deferred_marker(last_group, origin);
    });
  }
  co_return Status{};
}

Task<> GroupQueue::resolve_deferred_marker(GroupPtr marker, FeedPosition position) {
  const Result<std::uint64_t> capture = co_await wait_for_input_capture(std::nullopt);
  if (!capture) {
    co_return;
  }
  marker->is_retained = *capture == marker->descriptor.annotations().running_capture();
  if (!marker->is_retained) {
    replace_with_loss_marker(*marker);
    position = advance_position(position, marker->descriptor);
  }
  marker->is_deferred = false;
  state_->update_fields([&](Fields& fields) {
    fields.origin = position;
    fields.progress_time = Clock::now();  // retry_timeout begins now.
  });
}

void GroupQueue::retain_unverifiable_groups(const SpoolCursor& cursor,
                                            UnixMicros omitted_inputs_time) {
  for (std::uint64_t key = 0; key < recovered_count_; ++key) {
    QueuedGroup& group = *groups_.at(key);
    // A run's number is the time of its start.
    if (!group.is_retained && group.descriptor.form() != Descriptor::UNREADABLE &&
        std::cmp_less_equal(group.descriptor.run(), omitted_inputs_time) &&
        !cursor.has_run(group.descriptor.run()) && !cursor.covers_group(group.descriptor)) {
      group.is_retained = true;
      state_->access_fields([&](Fields& fields) {
        fields.spool_warnings.insert(fmt::format(
            "{}/{:016x}-*.group are not sent, because retention has deleted the records that show "
            "whether the feed has them; --replay sends them",
            state_->get_config().spool_directory.string(), group.descriptor.run()));
      });
    }
  }
}

Task<Status> GroupQueue::compare_recovered_captures(const wire::OpenSessionResponse& session) {
  const FeedWriterConfig& config = state_->get_config();
  SpoolCursor committed;
  for (const std::string& input_cursor : session.input_cursors()) {
    committed.add_input_cursor(input_cursor);
  }
  std::map<std::uint64_t, std::optional<InputPosition>> copy_ends;  // By capture.
  for (std::uint64_t key = 0; key < recovered_count_ && !config.replays_spool; ++key) {
    QueuedGroup& group = *groups_.at(key);
    const wire::InputProgress& input = group.descriptor.annotations().stream_input();
    const bool is_marker = input.aliases_size() <= kCaptureAliasIndex;
    const std::uint64_t capture = is_marker ? group.descriptor.annotations().running_capture()
                                            : input.aliases(kCaptureAliasIndex);
    if (capture == 0 || group.is_retained || committed.covers_group(group.descriptor)) {
      continue;
    }
    if (!copy_ends.contains(capture)) {
      TRAFMAT_CO_ASSIGN(copy_ends[capture],
                        co_await find_input_end(
                            sender_, *feed_, session.session(), capture,
                            [this](const Error& cause) { return state_->record_retry(cause); }));
    }
    const std::optional<InputPosition>& copy_end = copy_ends.at(capture);
    const bool is_file = copy_end && copy_end->origin.inode_id != 0;
    if (is_marker) {
      // A copy that lacks a spooled group is incomplete.
      const QueuedGroup* previous = key > 0 ? groups_.at(key - 1).get() : nullptr;
      const bool follows_group =
          previous != nullptr && previous->descriptor.run() == group.descriptor.run();
      // A refused copy has a cursor too. A complete one reports its end if the feed has the pipe,
      // and otherwise has it in its cursor.
      const bool has_copy =
          std::ranges::count(session.ended_captures(), capture) != 0 ||
          (copy_end && copy_end->is_file_end && !committed.has_run(group.descriptor.run()));
      group.is_in_copy = has_copy && (!follows_group || previous->is_in_copy ||
                                      committed.covers_group(previous->descriptor));
      group.is_retained = !has_copy && capture == config.resumed_capture;
      group.is_deferred = config.defers_run_marker && key + 1 == recovered_count_;
      continue;
    }
    if (!copy_end) {
      continue;
    }
    const InputPosition end = resolve_position(resources_.key, session.cursor_key(), input);
    // The position of a stream can be that of this run's own committed groups.
    if (!is_file && committed.has_run(group.descriptor.run()) &&
        copy_end->header_count + group.descriptor.valid_count() <= end.header_count) {
      continue;
    }
    group.is_in_copy = end.may_precede(*copy_end) || (end.has_same_headers(*copy_end) &&
                                                      end.trailing_loss == copy_end->trailing_loss);
    // Samples can be thinned, so only other captures have one header per packet of a group.
    if (!end.decoding_steps.empty() && copy_end->may_precede(end) &&
        copy_end->header_count + group.descriptor.header_count() > end.header_count) {
      // The input has the rest of its packets, which a later group's cursor would cover.
      TRAFMAT_CO_ASSIGN(const std::uint64_t input_capture,
                        co_await wait_for_input_capture(config.input_capture));
      group.is_partly_in_copy = true;
      group.is_retained = capture == input_capture;
      state_->access_fields(
          [&](Fields& fields) { fields.has_deferred_frames |= group.is_retained; });
    } else if (!group.is_in_copy && !copy_end->may_precede(end) &&
               end.has_other_decoding(*copy_end)) {
      group.is_retained = true;
      state_->access_fields([&](Fields& fields) {
        fields.spool_warnings.insert(fmt::format(
            "{}/{:016x}-* are not sent, because the feed has a capture with their first timestamp "
            "and other values of --decapsulate or --mtu; delete them if it has their packets, or "
            "send them with --replay",
            config.spool_directory.string(), group.descriptor.run()));
      });
    }
  }
  co_return Status{};
}

Task<Result<std::uint64_t>> GroupQueue::wait_for_input_capture(
    std::optional<std::uint64_t> capture) {
  TRAFMAT_CO_TRY(co_await state_->wait_until([&] {
    if (!capture) {
      capture = state_->access_fields([](const Fields& fields) { return fields.input_capture; });
    }
    return capture.has_value();
  }));
  co_return capture.value_or(0);
}

FeedPosition GroupQueue::classify_recovered_groups(const wire::OpenSessionResponse& session) {
  if (!spool_) {
    return position_;
  }
  SpoolCursor committed;
  for (const std::string& input_cursor : session.input_cursors()) {
    committed.add_input_cursor(input_cursor);
  }
  if (!state_->get_config().replays_spool) {
    retain_unverifiable_groups(committed, session.omitted_inputs_time());
  }
  SpoolCursor cursor = committed;
  FeedPosition position = position_;
  for (std::uint64_t key = 0; key < recovered_count_; ++key) {
    QueuedGroup& group = *groups_.at(key);
    Descriptor& descriptor = group.descriptor;
    const std::uint64_t stored_count = descriptor.header_count();
    const auto has_same_run = [&](std::uint64_t other_key) {
      return other_key < recovered_count_ &&
             groups_.at(other_key)->descriptor.run() == descriptor.run();
    };
    // The cursor of this group would cover a retained predecessor.
    group.is_retained |= key > 0 && has_same_run(key - 1) && groups_.at(key - 1)->is_retained;
    group.is_committed =
        !group.is_retained && (group.is_in_copy || committed.covers_group(descriptor));
    if (group.is_committed && group.is_in_copy) {
      cursor.advance_past(descriptor);
    } else if (!group.is_retained && group.is_partly_in_copy) {
      discard_content(descriptor);
      state_->access_fields([&](Fields& fields) {
        fields.spool_warnings.insert(fmt::format(
            "a spooled frame of {} packets is a loss of unknown size, because the feed has its "
            "first packets from a copy of the capture",
            stored_count));
      });
    }
    const bool is_pending = !group.is_retained && !group.is_committed;
    group.is_lost = is_pending && descriptor.form() == Descriptor::UNREADABLE;
    const bool is_sent = is_pending && !group.is_lost;
    if (is_pending) {
      group.follows_missing_group = is_sent && !cursor.precedes_group(descriptor);
      cursor.advance_past(descriptor);
    }
    if (is_sent && descriptor.form() == Descriptor::FRAME &&
        FeedPosition{descriptor.position().sequence(), descriptor.position().valid_offset()} !=
            position) {
      group.relocation = relocate_descriptor(position.valid_offset, descriptor);
    }
    const std::uint64_t sent_count = is_sent ? descriptor.header_count() : 0;
    position = is_sent ? advance_position(position, descriptor) : position;
    state_->access_fields([&](Fields& fields) {
      fields.buffered_header_count -= stored_count - sent_count;
      fields.spooled_header_count -= stored_count - sent_count;
      fields.spooled_bytes -= is_sent ? 0 : group.get_byte_count();
      fields.recovered_header_count += sent_count;
      fields.unrecovered_header_count +=
          is_pending && !group.is_partly_in_copy ? stored_count - sent_count : 0;
    });
    // Only a cursor of its own run can record that the loss was stated, so a marker that carries
    // the loss of its predecessor is not deferred.
    group.is_deferred &= group.is_lost && !(key > 0 && groups_.at(key - 1)->is_lost);
    if (group.is_deferred) {
      group.is_lost = false;
    } else if (group.is_lost && (!has_same_run(key + 1) || groups_.at(key + 1)->is_retained)) {
      replace_with_loss_marker(group);
      position = advance_position(position, descriptor);
    }
  }
  return position;
}

bool GroupQueue::record_spooled_inputs(const wire::OpenSessionResponse& session) {
  bool follows_live_input = session.follows_live_input();
  for (std::uint64_t key = 0; key < recovered_count_; ++key) {
    if (const QueuedGroup& group = *groups_.at(key); !group.is_committed && !group.is_retained) {
      const wire::FrameAnnotations& annotations = group.descriptor.annotations();
      follows_live_input = annotations.is_live();
      if (annotations.has_stream_input()) {
        spooled_inputs_[group.descriptor.run()] = annotations.stream_input();
        if (auto sequences = read_deferred_sequences(resources_.key, annotations.stream_input());
            sequences && !sequences->is_gap_measured) {
          unmeasured_runs_[group.descriptor.run()] =
              std::make_shared<SamplePosition>(std::move(sequences->samples));
        }
      } else {
        has_unidentified_frames_ |= group.descriptor.valid_count() != 0;
      }
    }
  }
  for (auto& [run, input] : spooled_inputs_) {
    resolve_deferred_cursor(resources_.key, session.cursor_key(), input);
  }
  return follows_live_input;
}

std::shared_ptr<const SamplePosition> GroupQueue::take_unmeasured_samples(
    std::uint64_t key, const Descriptor& descriptor) {
  if (key < recovered_count_) {
    return std::exchange(unmeasured_runs_[descriptor.run()], nullptr);
  }
  return state_->access_fields([](Fields& fields) {
    fields.is_first_group_started = true;
    return std::exchange(fields.unmeasured_samples, nullptr);
  });
}

Task<Result<bool>> GroupQueue::follows_sample_gap(std::uint64_t alias,
                                                  const SamplePosition& samples) {
  auto cursors = co_await fetch_input_cursors(alias, kPendingPollInterval);
  if (!cursors) {
    Duration wait_duration{};
    const auto is_pending = [&] { return !cursor_lookups_.at(alias).is_ready(); };
    TRAFMAT_CO_TRY(co_await wait_while_pending(is_pending, wait_duration));
    TRAFMAT_CO_TRY(co_await state_->wait_until([] { return true; }));  // Returns any failure.
    cursors = co_await fetch_input_cursors(alias, {});
  }
  const AnonymizationKey key = state_->access_fields(
      [](const Fields& fields) { return parse_cursor_key(fields.cursor_key); });
  co_return !cursors || has_sample_gap(key, *cursors, samples, state_->get_config().replays_spool);
}

void GroupQueue::replace_with_loss_marker(QueuedGroup& group) const {
  Descriptor& descriptor = group.descriptor;
  append_loss(0, compute_group_loss(descriptor), *descriptor.mutable_annotations());
  descriptor.set_form(Descriptor::PACKED);
  descriptor.set_header_count(1);
  const SharedBytes batch = SharedBytes::copy_from(
      {reinterpret_cast<const std::uint8_t*>(&kLossMarker), sizeof(kLossMarker)});
  group.attachments = pack_headers({&batch, 1}, resources_.builder->get_crypto_pan());
  group.is_lost = false;
  state_->access_fields([&](Fields& fields) {
    ++fields.buffered_header_count;
    ++fields.spooled_header_count;
    fields.spooled_bytes += group.get_byte_count();
  });
}

Task<Status> GroupQueue::start_groups() {
  const Executor executor = co_await asio::this_coro::executor;
  for (std::uint64_t key = 0, sent_count = 0;; ++key) {
    TRAFMAT_CO_TRY(co_await state_->wait_until([&] {
      return groups_.contains(key) && !groups_.at(key)->is_deferred &&
             in_flight_bytes_ < read_ahead_bytes_ &&
             sent_count < acknowledged_count_ + kMaxStartedGroupCount;
    }));
    const GroupPtr group = groups_.at(key);
    const Descriptor& descriptor = group->descriptor;
    if (group->is_committed || group->is_retained) {
      if (group->is_committed) {
        spool_->remove_group(descriptor);
      }
      groups_.erase(key);
      continue;
    }
    if (key == recovered_count_) {
      TRAFMAT_CO_TRY(co_await check_stream_is_new(descriptor));
    }
    if (group->overlaps_peer) {
      TRAFMAT_CO_TRY(
          co_await wait_while_pending([this] { return has_waiting_peer(); }, peer_wait_duration_));
    } else {
      peer_wait_duration_ = {};
    }
    // No collector counted the packets between two runs. If other inputs lie between them, only the
    // sequence numbers in a socket's stream_input can show that those have closed the gap.
    const bool is_live = descriptor.annotations().is_live();
    const bool follows_live_run =
        descriptor.annotations().has_stream_input() ? follows_live_input_ : has_live_input_;
    follows_live_input_ = is_live;
    has_live_input_ |= is_live;
    const auto samples =
        descriptor.index() == 0 ? take_unmeasured_samples(key, descriptor) : nullptr;
    if ((follows_live_run && is_live && descriptor.index() == 0) || group->follows_missing_group) {
      ++skipped_loss_.unknown_loss_count;
    } else if (samples && descriptor.annotations().has_stream_input()) {
      TRAFMAT_CO_ASSIGN(const bool follows_gap,
                        co_await follows_sample_gap(
                            descriptor.annotations().stream_input().aliases(0), *samples));
      skipped_loss_.unknown_loss_count += follows_gap ? 1 : 0;
    }
    if (group->is_lost) {
      // Its file stays until the next group has committed the loss.
      skipped_loss_ += compute_group_loss(descriptor);
      continue;
    }
    EncodedGroup encoded{.index = sent_count++,
                         .begin = std::exchange(position_, advance_position(position_, descriptor)),
                         .sequence_end = position_.sequence,
                         .batch_count = descriptor.batch_count(),
                         .is_raw = descriptor.form() == Descriptor::RAW,
                         .attachments = group->attachments,
                         .input_aliases = state_->get_config().input_aliases,
                         .input_cursor = group->input_cursor,
                         .annotations = take_annotations(descriptor)};
    if (spool_) {
      encoded.input_aliases = {get_run_alias(spool_->get_id(), descriptor.run())};
      encoded.input_cursor = format_spool_cursor(descriptor);
    }
    in_flight_bytes_ += group->get_byte_count();
    spawn_task(executor, [self = shared_from_this(), key, encoded = std::move(encoded)]() mutable {
      return self->send_group(key, std::move(encoded));
    });
  }
}

Task<Status> GroupQueue::wait_while_pending(std::function<bool()> is_pending,
                                            Duration& wait_duration) {
  wire::OpenSessionRequest request;
  state_->access_fields([&](const Fields& fields) {
    request.set_feed(fields.feed);
    *request.mutable_continued_session() = fields.session;
  });
  const auto should_retry = [this](const Error& cause) { return state_->record_retry(cause); };
  const CallOptions options{.timeout = kLeaderCallTimeout};
  while (wait_duration < kMaxPendingDuration && is_pending()) {
    const auto response =
        co_await sender_->get_channel().call(kOpenSessionMethod, request, options, should_retry);
    if (!response) {
      co_return make_send_error(response.error(), state_->get_config().retry_timeout);
    }
    TRAFMAT_CO_TRY(
        co_await state_->wait_until([] { return false; }, Clock::now() + kPendingPollInterval));
    wait_duration += kPendingPollInterval;
  }
  co_return Status{};
}

wire::FrameAnnotations GroupQueue::take_annotations(const Descriptor& descriptor) {
  wire::FrameAnnotations annotations = descriptor.annotations();
  annotations.set_running_capture(
      spool_ || is_capture_ended_ ? 0 : state_->access_fields([](const Fields& fields) {
        return fields.running_capture;
      }));
  annotations.clear_losses();
  append_loss(0, std::exchange(skipped_loss_, {}), annotations);
  annotations.mutable_losses()->MergeFrom(descriptor.annotations().losses());
  if (annotations.has_stream_input()) {
    resolve_deferred_cursor(resources_.key, state_->access_fields([](const Fields& fields) {
      return fields.cursor_key;
    }),
                            *annotations.mutable_stream_input());
  }
  return annotations;
}

Task<> GroupQueue::send_group(std::uint64_t key, EncodedGroup encoded) {
  const GroupPtr group = groups_.at(key);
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
    complete_groups(key, end, *sent_bytes);
  } else {
    state_->record_failure(make_send_error(sent_bytes.error(), state_->get_config().retry_timeout));
  }
}

Task<Status> GroupQueue::load_frame(const QueuedGroup& group, EncodedGroup& encoded) {
  const Descriptor& descriptor = group.descriptor;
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
        TRAFMAT_ASSIGN(
            const std::vector<PacketHeader> headers,
            group.relocation
                ? expand_frame(encoded.attachments, *group.relocation, crypto_pan)
                : unpack_headers(encoded.attachments, descriptor.header_count(), crypto_pan));
        build_frame(*resources_.builder, layout, headers, encoded);
        return {};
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

// Spools in order, because a missing group counts as a loss after a restart.
Task<Status> GroupQueue::spool_groups() {
  std::uint32_t stored_rate = spool_->get_sampling_rate();
  for (std::uint64_t key = recovered_count_;; ++key) {
    TRAFMAT_CO_TRY(co_await state_->wait_until([&] {
      key = std::max(key, completed_key_end_);
      return groups_.contains(key);
    }));
    const auto is_completed = [&] { return key < completed_key_end_; };
    TimePoint write_time = groups_.at(key)->close_time + state_->get_config().spool_delay;
    if (const std::uint32_t rate = groups_.at(key)->descriptor.annotations().sampling_rate();
        std::exchange(stored_rate, rate) != rate) {
      // The writes of groups report an unwritable spool.
      static_cast<void>(co_await resources_.spool_thread.run(
          Priority::kIngest, [&] { return spool_->store_sampling_rate(rate); }));
    }
    for (bool is_settled = false; !is_settled; write_time = Clock::now() + kSpoolRetryInterval) {
      // A retry after an error waits even if memory is short.
      const auto is_due = [&] {
        return is_completed() || state_->access_fields([&](const Fields& fields) {
          return !fields.spool_error &&
                 (fields.buffered_bytes > state_->get_config().max_buffered_bytes / 2 ||
                  (fields.skips_spool_delay && key == recovered_count_));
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
  Descriptor stored = group->descriptor;
  if (feed_) {
    stored.set_feed(*feed_);
  } else {
    stored.set_feed_name(state_->get_config().feed_name);
  }
  spooling_key_ = key;
  Status status = co_await resources_.spool_thread.run(
      Priority::kIngest, [&] { return spool_->write_group(stored, group->attachments); });
  spooling_key_.reset();
  TRAFMAT_CO_TRY(std::move(status));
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

bool GroupQueue::has_spool_backlog() const {
  return spooling_key_ &&
         std::distance(groups_.lower_bound(*spooling_key_), groups_.end()) >= kMinSpoolBacklogCount;
}

Task<> GroupQueue::report_fenced_capture() {
  const auto capture = state_->access_fields([this](const Fields& fields) -> std::uint64_t {
    // Without a report, only a record of this input makes the successor state the loss.
    const bool has_record = acknowledged_count_ != 0;
    if (state_->get_config().is_live) {
      const bool has_packets = fields.buffered_header_count != 0 || fields.has_refused_batch;
      return has_packets && !has_record ? generate_random_id() : 0;
    }
    const bool is_marked = has_record || fields.unended_capture == fields.running_capture;
    return is_marked && !spool_ ? 0 : fields.running_capture;
  });
  if (capture == 0 || is_capture_ended_ || !feed_ || (!sender_ && !channel_)) {
    co_return;
  }
  wire::OpenSessionRequest request;
  request.set_feed(*feed_);
  request.set_fenced_capture(capture);
  LeaderChannel& channel = sender_ ? sender_->get_channel() : *channel_;
  const CallOptions options{.timeout = kLeaderCallTimeout};
  const auto should_retry = make_retry_predicate(kFenceReportTimeout);
  const auto response = co_await channel.call(kOpenSessionMethod, request, options, should_retry);
  if (spool_ && response.ok() && response->message.running_capture() == capture) {
    static_cast<void>(co_await resources_.spool_thread.run(
        Priority::kIngest, [this] { return spool_->remove_run_marker(); }));
  }
}

Task<> GroupQueue::spool_remaining_groups() {
  const auto failure = state_->access_fields([](const Fields& fields) { return fields.failure; });
  // The successor may have captured the same packets as a fenced collector.
  // After a restore, only a spool can deliver them.
  if (failure &&
      (failure->code == ErrorCode::kFenced || (failure->code == ErrorCode::kGap && !spool_))) {
    co_await report_fenced_capture();
    co_return;
  }
  if (!spool_ || !failure) {
    co_return;
  }
  // WriterState::wait_until() does not wait after a failure.
  while (spooling_key_ ||
         state_->access_fields([](const Fields& fields) { return fields.unencoded_bytes > 0; })) {
    co_await sleep_for(kEncodingPollInterval);
  }
  Status status;
  const std::map<std::uint64_t, GroupPtr> groups = groups_;
  for (const auto& [key, group] : groups) {
    if (status && !group->is_spooled && key >= completed_key_end_) {
      status = co_await spool_group(key, group);
    }
  }
  if (!status) {
    state_->update_fields([&](Fields& fields) { fields.spool_error = status.error(); });
  }
}

Task<std::optional<bool>> GroupQueue::has_stream_input(std::uint64_t alias,
                                                       std::function<bool()> may_wait) {
  if (recovered_stream_aliases_.contains(alias)) {
    co_return true;
  }
  if (!state_->access_fields([](const Fields& fields) { return fields.is_open; })) {
    co_return std::nullopt;
  }
  const wire::CollectorSession session =
      state_->access_fields([](const Fields& fields) { return fields.session; });
  const Executor executor = co_await asio::this_coro::executor;
  const auto is_awaited = std::make_shared<std::atomic<bool>>(true);
  LeaderChannel::RetryPredicate should_retry = make_retry_predicate(kStreamLookupTimeout);
  if (may_wait) {
    should_retry = [state = state_, is_awaited](const Error& cause) {
      if (*is_awaited && !state->record_retry(cause)) {
        state->record_failure(make_send_error(cause, state->get_config().retry_timeout));
        return false;
      }
      return is_awaited->load();
    };
    state_->access_fields([](Fields& fields) { fields.progress_time = Clock::now(); });
  }
  const auto lookup = start_task(
      executor, find_input_end(sender_, *feed_, session, alias, std::move(should_retry)));
  co_await lookup.wait_for(kStreamLookupTimeout);
  while (!lookup.is_ready() && may_wait && may_wait() && !has_waiting_peer()) {
    co_await lookup.wait_for(kStreamLookupPollInterval);
  }
  *is_awaited = false;
  const bool is_answered = lookup.is_ready() && lookup.get_value().ok();
  is_stream_new_ = is_answered && !lookup.get_value()->has_value();
  co_return is_answered ? std::optional(!is_stream_new_) : std::nullopt;
}

GroupQueue::CursorLookup GroupQueue::start_cursor_lookup(const Executor& executor,
                                                         std::uint64_t alias) {
  if (!cursor_lookups_.contains(alias)) {
    const wire::CollectorSession session =
        state_->access_fields([](const Fields& fields) { return fields.session; });
    const auto should_retry = [state = state_](const Error&) {
      return state->access_fields([](const Fields& fields) { return !fields.failure; });
    };
    cursor_lookups_.emplace(
        alias, start_task(executor,
                          request_input_cursors(sender_, *feed_, session, alias,
                                                /*includes_replaced_inputs=*/true, should_retry)));
  }
  return cursor_lookups_.at(alias);
}

Task<std::optional<std::vector<std::string>>> GroupQueue::fetch_input_cursors(std::uint64_t alias,
                                                                              Duration timeout) {
  if (!state_->access_fields([](const Fields& fields) { return fields.is_open; })) {
    co_return std::nullopt;
  }
  std::vector<std::string> cursors;
  if (has_unidentified_frames_) {
    co_return cursors;
  }
  for (const auto& [run, input] : std::views::reverse(spooled_inputs_)) {
    if (std::ranges::count(input.aliases(), alias) == 0) {
      continue;
    }
    const InputPosition end = InputPosition::parse_bytes(input.cursor()).value_or(InputPosition{});
    if (!end.profile && end.sample_cursor.empty()) {
      co_return std::vector<std::string>();  // It may have continued any of the older ones.
    }
    cursors.push_back(input.cursor());
  }
  const CursorLookup lookup = start_cursor_lookup(co_await asio::this_coro::executor, alias);
  co_await lookup.wait_for(timeout);
  if (!lookup.is_ready()) {
    co_return std::nullopt;
  }
  if (!lookup.get_value().ok()) {
    // After the writer's failure, the run that delivers the spool repeats the lookup.
    co_return is_retryable(lookup.get_value().error().code)
        ? std::nullopt
        : std::optional(std::vector<std::string>());
  }
  std::ranges::copy(*lookup.get_value(), std::back_inserter(cursors));
  co_return cursors;
}

Task<Status> GroupQueue::check_stream_is_new(const Descriptor& descriptor) {
  const auto& aliases = descriptor.annotations().stream_input().aliases();
  if (aliases.size() <= kCaptureAliasIndex || aliases[kCaptureAliasIndex] == 0 ||
      state_->get_config().replays_spool || std::exchange(is_stream_new_, true)) {
    co_return Status{};
  }
  const wire::CollectorSession session =
      state_->access_fields([](const Fields& fields) { return fields.session; });
  TRAFMAT_CO_ASSIGN(
      const std::optional<InputPosition> end,
      co_await find_input_end(sender_, *feed_, session, aliases[kCaptureAliasIndex],
                              [this](const Error& cause) { return state_->record_retry(cause); }));
  const InputPosition own_end = resolve_position(
      resources_.key, state_->access_fields([](const Fields& fields) { return fields.cursor_key; }),
      descriptor.annotations().stream_input());
  if (!end || end->header_count == 0 || own_end.header_count == 0) {
    co_return Status{};
  }
  if (own_end.has_other_decoding(*end)) {
    co_return make_error(
        ErrorCode::kConflict,
        "the pipe was buffered during an outage, and begins with the same timestamp as a capture "
        "that the feed has with other values of --decapsulate or --mtu; collect it again with the "
        "same values, or if these are other packets, send them with --replay");
  }
  if (end->get_first_header_digest() == own_end.get_first_header_digest()) {
    co_return make_error(
        ErrorCode::kConflict,
        "the pipe was buffered during an outage, and begins with the same packet and timestamp "
        "as a capture that the feed has; collect it again, or if these are other "
        "packets, send them with --replay");
  }
  co_return Status{};
}

Task<> GroupQueue::maintain_run_marker() {
  const auto is_durable = [this] {
    return state_->access_fields([](const Fields& fields) {
      return fields.is_input_ended && fields.buffered_header_count == fields.spooled_header_count;
    });
  };
  if (!co_await state_->wait_until([this] {
        return state_->access_fields([](const Fields& fields) { return fields.has_run_marker; });
      })) {
    co_return;
  }
  if (spool_) {
    // The writes of groups report an unwritable spool.
    static_cast<void>(co_await resources_.spool_thread.run(Priority::kIngest, [this] {
      return spool_->create_run_marker(
          state_->access_fields([](const Fields& fields) { return fields.running_capture; }));
    }));
  }
  // After a failure the marker stays, because the rest of the stream is not read.
  if ((co_await state_->wait_until(is_durable)).ok() &&
      !state_->access_fields([](const Fields& fields) { return fields.retains_run_marker; })) {
    is_capture_ended_ = true;
    if (spool_) {
      static_cast<void>(co_await resources_.spool_thread.run(
          Priority::kIngest, [this] { return spool_->remove_run_marker(); }));
    } else if (sender_) {
      if (const Status status = co_await report_capture_end(state_, sender_); !status) {
        state_->access_fields([&](Fields& fields) {
          fields.spool_warnings.insert(fmt::format(
              "all packets are acknowledged, but the end of the capture is not, so the feed may "
              "state a loss: {}",
              status.error().message));
        });
      }
    }
  }
  state_->update_fields([](Fields& fields) { fields.has_run_marker = false; });
}

}  // namespace trafmat
