#pragma once

#include <memory>

#include "common/service_context.h"
#include "feed_protocol/leader_channel.h"
#include "feed_protocol/raw_frame_router.h"
#include "protocol/ingest.pb.h"
#include "storage/parts/part_writer.h"

namespace trafmat {

// An encoded frame on its way into a feed's log.
struct OutgoingFrame {
  wire::AppendFrameRequest request;
  // A result of FrameAssembler::finish_frame, or the batches of request.raw_position().
  Attachments attachments;
  Duration timeout{};  // Of one call to the leader.
  std::uint32_t connection_index = 0;
  bool is_retry = false;  // Set by the first append_frame() of a raw frame.
};

// Commits one feed's frames. A whole frame goes to the leader. The parts of a split frame go to
// their holders, and the leader gets only the tables and the receipts. A raw frame goes to any
// node, and its retries to the leader. Confined to one executor.
class FrameAppender {
 public:
  FrameAppender(ServiceContext& context, FeedId feed, std::unique_ptr<LeaderChannel> channel);

  [[nodiscard]] LeaderChannel& get_channel() { return *channel_; }

  // Returns the layout by which to encode the next frame. A few frames after a large one are split
  // whatever their size, because a range with both kinds of frames is the most costly to read.
  [[nodiscard]] PartLayoutPtr get_encoding_layout();

  // Records the receipts in `frame`, so that a repeated call does not write the parts again.
  Task<RpcResult<wire::BatchDecision>> append_frame(OutgoingFrame& frame,
                                                    LeaderChannel::RetryPredicate should_retry);

 private:
  [[nodiscard]] std::optional<PartNode> choose_builder(OutgoingFrame& frame);
  void record_frame_size(const OutgoingFrame& frame);

  // Gives a split `frame` its receipts or, if too few nodes accept parts, makes it whole.
  Task<Status> store_parts(OutgoingFrame& frame);

  WorkerPool& workers_;
  std::unique_ptr<LeaderChannel> channel_;
  PartWriter part_writer_;
  RawFrameRouter raw_router_;
  std::size_t forced_split_count_ = 0;  // Of the next frames.
  double recent_bytes_ = 0;  // Of its frames, with exponential decay until last_frame_time_.
  TimePoint last_frame_time_;
  PartLayoutPtr copied_layout_;
  PartLayoutPtr adjusted_layout_;  // copied_layout_ with another minimum size.
};

}  // namespace trafmat
