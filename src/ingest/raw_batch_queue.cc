#include "ingest/raw_batch_queue.h"

#include <algorithm>
#include <chrono>
#include <functional>

#include "common/random_id.h"
#include "feed_protocol/methods.h"
#include "feed_protocol/raw_frame.h"
#include "protocol/checkpoint_totals.h"

namespace trafmat {
namespace {

// A node that is cut off never learns of a new leader, so its client must soon try another node.
constexpr Duration kCallTimeout =
    kFrameAdmissionTimeout + kFrameCommitTimeout + std::chrono::milliseconds(500);
// A group ends with the batch that reaches this many headers. One frame is in flight, so a large
// group keeps the rate up while commits are slow.
constexpr std::uint64_t kTargetGroupHeaderCount = get_window_size(kBlockLevel + 2);
static_assert(kTargetGroupHeaderCount + kMaxBatchHeaderCount <= kMaxFrameHeaderCount);

}  // namespace

Task<> RawBatchQueue::process_batch(RawBatch batch) {
  if (voided_outcome_) {
    batch.outcome.set_value(*voided_outcome_);
    co_return;
  }
  delay_.record_arrival(batch.sequences.size(), batch.arrival_time);
  batches_.push_back(std::move(batch));
  if (batches_.size() > 1) {
    batch_added_.notify_all();
    co_return;
  }
  deadline_ = Clock::now() + kRawFrameRetryTimeout;
  while (!batches_.empty()) {
    std::optional<FeedPosition> position;
    if (log_end_ && log_end_->sequence == batches_.front().sequences.begin) {
      position = log_end_;
    }
    if (next_frame_ && next_frame_->position != position) {
      next_frame_.reset();
    }
    if (position && !next_frame_) {
      co_await wait_for_more_batches(position->valid_offset);
    }
    std::vector<SharedBytes> group = get_group(0);
    group.resize(next_frame_ ? next_frame_->batch_count : group.size());
    Task<RpcResult<wire::BatchDecision>> request =
        position ? append_group(*position, group) : check_group(group);
    const RpcResult<wire::BatchDecision> response = co_await std::move(request);
    if (response.ok()) {
      apply_decision(response->message, group.size());
    } else {
      fail_batches(response.error());
    }
  }
}

// Counts invalid headers as valid. A frame that therefore ends early leaves only a small block.
Task<> RawBatchQueue::wait_for_more_batches(std::uint64_t valid_begin) {
  while (true) {
    const RawBatch& first = batches_.front();
    const std::uint64_t sequence_end = std::max(first.sequences.end, batches_.back().sequences.end);
    const TimePoint deadline =
        delay_.choose_deadline({valid_begin, valid_begin + (sequence_end - first.sequences.begin)},
                               first.arrival_time, Clock::now());
    if (deadline == TimePoint::min()) {
      co_return;
    }
    co_await batch_added_.wait_until(deadline);
  }
}

std::vector<SharedBytes> RawBatchQueue::get_group(std::size_t first_index) const {
  std::vector<SharedBytes> group;
  const std::uint64_t first_sequence =
      first_index == 0 ? batches_.front().sequences.begin : batches_[first_index - 1].sequences.end;
  OffsetRange sequences{first_sequence, first_sequence};
  std::size_t byte_count = 0;  // Details count as headers.
  for (std::size_t index = first_index; index < batches_.size(); ++index) {
    const RawBatch& batch = batches_[index];
    if (batch.sequences.begin != sequences.end ||
        byte_count >= kTargetGroupHeaderCount * sizeof(PacketHeader) ||
        group.size() == kMaxFrameBatchCount) {
      break;
    }
    byte_count += group.emplace_back(batch.body).size();
    sequences.end = batch.sequences.end;
  }
  return group;
}

bool RawBatchQueue::should_retry(const Error& error) const {
  return should_retry_raw_frame(error, deadline_);
}

RawBatchQueue::PendingFrame RawBatchQueue::start_frame(const Executor& executor,
                                                       FeedPosition position,
                                                       std::vector<SharedBytes> group) {
  const std::size_t batch_count = group.size();
  return {position, batch_count,
          start_task(executor, build_raw_frame(context_, builder_, appender_.get_encoding_layout(),
                                               position, std::move(group)))};
}

Task<RpcResult<wire::BatchDecision>> RawBatchQueue::append_group(
    FeedPosition position, std::span<const SharedBytes> group) {
  OutgoingFrame frame{.timeout = kCallTimeout, .connection_index = kRawFrameConnectionIndex};
  frame.request.set_feed(feed_);
  frame.request.set_append_id(generate_random_id());
  const Executor executor = co_await asio::this_coro::executor;
  std::optional<PendingFrame> pending = std::exchange(next_frame_, std::nullopt);
  if (!pending) {
    pending = start_frame(executor, position, {group.begin(), group.end()});
  }
  TRAFMAT_CO_ASSIGN(frame.attachments, co_await pending->attachments.wait());
  if (as_header_span(group.back()).back().status != 0) {
    co_await run_ingest_job(context_.workers, group.back().size(), [&] {
      for (const SharedBytes& batch : group) {
        record_trailing_headers(as_header_span(batch), *frame.request.mutable_annotations());
      }
    });
  }
  if (std::vector<SharedBytes> next_group = get_group(group.size());
      RpcPayload{.attachments = next_group}.get_byte_count() >=
      get_window_size(kBlockLevel) * sizeof(PacketHeader)) {
    TRAFMAT_CO_ASSIGN(const FrameView tables, FrameView::parse(frame.attachments.front().span()));
    next_frame_ =
        start_frame(executor, {tables.sequences.end, tables.valid.end}, std::move(next_group));
  }
  co_return co_await appender_.append_frame(frame,
                                            std::bind_front(&RawBatchQueue::should_retry, this));
}

Task<RpcResult<wire::BatchDecision>> RawBatchQueue::check_group(
    std::span<const SharedBytes> group) {
  wire::CheckBatchesRequest request;
  request.set_feed(feed_);
  request.set_first_sequence(batches_.front().sequences.begin);
  const std::uint64_t header_count =
      batches_[group.size() - 1].sequences.end - request.first_sequence();
  co_await run_ingest_job(context_.workers, header_count * sizeof(PacketHeader), [&] {
    for (const SharedBytes& body : group) {
      const auto [headers, details] = RawBatchView::from_bytes(body.span());
      const BatchDigest digest = builder_.compute_batch_digest(headers, details);
      wire::CheckBatchesRequest::Batch& batch = *request.add_batches();
      batch.set_header_count(static_cast<std::uint32_t>(headers.size()));
      batch.set_digest(digest.data(), digest.size());
    }
  });
  co_return co_await appender_.get_channel().call(
      kCheckBatchesMethod, request, {kCallTimeout, {}, kRawFrameConnectionIndex},
      std::bind_front(&RawBatchQueue::should_retry, this));
}

void RawBatchQueue::apply_decision(const wire::BatchDecision& decision, std::size_t group_size) {
  log_end_ = FeedPosition{decision.next_sequence(), decision.next_valid_offset()};
  if (decision.appended()) {
    for (std::size_t index = 0; index < group_size; ++index) {
      finish_first_batch(BatchOutcome{.next_sequence = batches_.front().sequences.end});
    }
    return;
  }
  next_frame_.reset();
  TRAFMAT_CHECK(decision.duplicate_count() <= group_size);
  for (std::size_t index = 0; index < decision.duplicate_count(); ++index) {
    finish_first_batch(BatchOutcome{.duplicate = true, .next_sequence = decision.next_sequence()});
  }
  if (decision.refusal_code() != 0) {
    const Error refusal{static_cast<ErrorCode>(decision.refusal_code()),
                        decision.refusal_message()};
    fail_batches(BatchOutcome{.refusal = refusal, .next_sequence = decision.next_sequence()});
  }
}

void RawBatchQueue::fail_batches(Result<BatchOutcome> failure) {
  finish_first_batch(failure);
  if (failure.ok()) {
    if (std::optional<Error>& refusal = failure->refusal) {
      refusal->message.insert(0, "an earlier batch of this pipeline was refused: ");
    }
  }
  voided_outcome_ = failure;
  while (!batches_.empty()) {
    finish_first_batch(failure);
  }
}

void RawBatchQueue::finish_first_batch(Result<BatchOutcome> outcome) {
  batches_.front().outcome.set_value(std::move(outcome));
  batches_.pop_front();
  deadline_ = Clock::now() + kRawFrameRetryTimeout;
}

}  // namespace trafmat
