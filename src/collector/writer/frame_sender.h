#pragma once

#include <cstdint>
#include <memory>

#include "block/frame/frame_builder.h"
#include "common/notifier.h"
#include "common/service_context.h"
#include "feed_protocol/frame_appender.h"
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
  google::protobuf::RepeatedPtrField<wire::LedgerUpdate> ledger_updates;
  wire::FrameAnnotations annotations;
};

// Delivers the groups of one session to the feed's leader. A window of them is in flight.
// The leader restores their order, but refuses one that overtakes its predecessor by more than
// kFrameAdmissionTimeout. After a failure, the window therefore restarts from one group, and grows
// only while groups are acknowledged within that time.
// Confined to one executor.
class FrameSender {
 public:
  // `prototype` has the feed, the session and the committed sequence.
  FrameSender(ServiceContext& context, std::unique_ptr<LeaderChannel> channel,
              wire::AppendFrameRequest prototype, std::size_t window_bytes)
      : appender_(context, prototype.feed(), std::move(channel)),
        prototype_(std::move(prototype)),
        max_window_bytes_(window_bytes),
        window_bytes_(window_bytes) {}

  // Returns the number of bytes sent, once the group and all earlier ones are acknowledged. Calls
  // complete in index order, and fail from the first failed one on. `should_retry` is consulted
  // only while the group is the oldest, because the others merely fail to follow it.
  Task<Result<std::size_t>> send_group(EncodedGroup group,
                                       LeaderChannel::RetryPredicate should_retry);

  [[nodiscard]] LeaderChannel& get_channel() { return appender_.get_channel(); }

  // How to split the next frame.
  [[nodiscard]] PartLayoutPtr get_part_layout() { return appender_.get_encoding_layout(); }

 private:
  // `byte_end` is the total size of the groups up to and including this one.
  Task<Status> append_group(EncodedGroup& group, std::uint64_t byte_end,
                            const LeaderChannel::RetryPredicate& should_retry);
  [[nodiscard]] bool is_in_window(std::uint64_t index, std::uint64_t byte_end) const;

  FrameAppender appender_;
  wire::AppendFrameRequest prototype_;
  std::size_t max_window_bytes_;
  std::size_t window_bytes_;

  std::uint64_t sent_count_ = 0;
  std::uint64_t completed_count_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t completed_bytes_ = 0;
  Status status_;  // The first failure.
  Notifier progressed_;
};

}  // namespace trafmat
