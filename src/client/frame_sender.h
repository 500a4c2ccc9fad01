#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "block/frame_builder.h"
#include "common/notifier.h"
#include "common/service_context.h"
#include "ingest/frame_appender.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

// Consecutive batches that commit together, ready to be sent.
struct EncodedGroup {
  std::uint64_t index = 0;  // Consecutive from 0 within a session.
  FeedPosition begin;
  std::uint64_t sequence_end = 0;
  std::size_t batch_count = 0;
  // If true, there is one attachment of raw headers per batch; otherwise they are a result of
  // encode_frame().
  bool is_raw = false;
  Attachments attachments;
  std::string input_cursor;
  wire::FrameAnnotations annotations;
};

// Delivers the groups of one session to the feed's leader. A window of them is in flight.
// Each is retried independently; the leader restores their order.
// Confined to one executor.
class FrameSender {
 public:
  // `prototype` has the feed, the session, the input aliases and the committed sequence.
  FrameSender(ServiceContext& context, std::unique_ptr<LeaderChannel> channel,
              wire::AppendFrameRequest prototype, std::size_t window_bytes)
      : appender_(context.workers, prototype.feed(), std::move(channel)),
        prototype_(std::move(prototype)),
        window_bytes_(window_bytes) {}

  // Returns the number of bytes sent, once the group and all earlier ones are acknowledged. Calls
  // complete in index order, and fail from the first failed one on. `should_retry` is consulted
  // only while the group is the oldest, because the others merely fail to follow it.
  Task<Result<std::size_t>> send_group(EncodedGroup group,
                                       LeaderChannel::RetryPredicate should_retry);

  // How to split the next frame.
  [[nodiscard]] PartLayoutPtr get_part_layout() { return appender_.get_encoding_layout(); }

 private:
  Task<Status> append_group(EncodedGroup& group, const LeaderChannel::RetryPredicate& should_retry);
  [[nodiscard]] bool can_send(std::uint64_t index, std::size_t byte_count) const;

  FrameAppender appender_;
  wire::AppendFrameRequest prototype_;
  std::size_t window_bytes_;

  std::uint64_t sent_count_ = 0;
  std::uint64_t completed_count_ = 0;
  std::size_t in_flight_bytes_ = 0;
  Status status_;  // The first failure.
  Notifier progressed_;
};

}  // namespace trafmat
