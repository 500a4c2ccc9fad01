#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "block/frame/frame_builder.h"
#include "common/future.h"
#include "common/notifier.h"
#include "common/service_context.h"
#include "feed_protocol/batch_outcome.h"
#include "feed_protocol/frame_appender.h"
#include "ingest/raw_batch_delay.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

struct RawBatch {
  OffsetRange sequences;
  SharedBytes body;
  Future<Result<BatchOutcome>> outcome;
  TimePoint arrival_time = Clock::now();
};

// One connection's raw batches for one feed. One frame is in flight, and the batches that arrive
// meanwhile, or during a RawBatchDelay, share the next, which is built meanwhile if it fills a
// block. Bodies are kept until they are decided, because a frame must be rebuilt if another client
// commits some of its batches first. Confined to one executor.
class RawBatchQueue {
 public:
  RawBatchQueue(ServiceContext& context, const FrameBuilder& builder, FeedId feed,
                std::unique_ptr<LeaderChannel> channel)
      : context_(context),
        builder_(builder),
        feed_(feed),
        appender_(context, feed, std::move(channel)) {}

  // Queues `batch` and, unless an earlier call is doing so, decides batches until none is left.
  Task<> process_batch(RawBatch batch);

 private:
  // A frame that is being built.
  struct PendingFrame {
    FeedPosition position;
    std::size_t batch_count = 0;
    Future<Result<Attachments>> attachments;
  };

  Task<> wait_for_more_batches(std::uint64_t valid_begin);
  // Returns the bodies of the batches from `first_index` on that fit in one frame.
  [[nodiscard]] std::vector<SharedBytes> get_group(std::size_t first_index) const;
  [[nodiscard]] PendingFrame start_frame(const Executor& executor, FeedPosition position,
                                         std::vector<SharedBytes> group);
  Task<RpcResult<wire::BatchDecision>> append_group(FeedPosition position,
                                                    std::span<const SharedBytes> group);
  Task<RpcResult<wire::BatchDecision>> check_group(std::span<const SharedBytes> group);
  [[nodiscard]] bool should_retry(const Error& error) const;
  void apply_decision(const wire::BatchDecision& decision, std::size_t group_size);
  // Gives `failure`, a refusal or an error, to the first batch and voids all later ones.
  void fail_batches(Result<BatchOutcome> failure);
  void finish_first_batch(Result<BatchOutcome> outcome);

  ServiceContext& context_;
  const FrameBuilder& builder_;
  FeedId feed_;
  FrameAppender appender_;
  std::deque<RawBatch> batches_;
  Notifier batch_added_;
  RawBatchDelay delay_;
  std::optional<PendingFrame> next_frame_;              // Valid if the frame in flight is appended.
  std::optional<FeedPosition> log_end_;                 // As last reported; the leader verifies it.
  TimePoint deadline_;                                  // For deciding the first batch.
  std::optional<Result<BatchOutcome>> voided_outcome_;  // Set once a batch has failed.
};

}  // namespace trafmat
