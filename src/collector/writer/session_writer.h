#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <vector>

#include "collector/writer/annotated_batch.h"
#include "collector/writer/feed_writer.h"
#include "protocol/spool.pb.h"

namespace trafmat {

class LeaderChannel;
class Spool;
struct WriterResources;

// A frame that replaces files of an earlier run's spool.
struct RecoveredGroup {
  // That of a spool file, with the annotations and ledger updates to send. The form UNREADABLE
  // sends kCarrierHeader instead.
  wire::GroupDescriptor descriptor;
  // Further files that are deleted once the frame is acknowledged, because it states their loss.
  std::vector<wire::GroupDescriptor> lost_groups;
};

// A FeedWriter of the collector protocol, which opens its session in the background. A process has
// one for each feed. Batches and get_session() require the session.
class SessionWriter : public FeedWriter {
 public:
  // Returns false if the session has not opened by `deadline`, or the permanent failure.
  virtual Task<Result<bool>> wait_for_session(TimePoint deadline) = 0;

  // The response that opened the session, with the feed's ledger and cursor key.
  [[nodiscard]] virtual const wire::OpenSessionResponse& get_session() const = 0;

  // Flushes, and sends `request` with the feed, the session and the expected sequence filled in.
  // Retries as for a frame. An error is a permanent failure. The timeout of a request that closes
  // streams is only a warning, because no packet is missing; the response is then empty.
  virtual Task<Result<wire::OpenSessionResponse>> continue_session(
      wire::OpenSessionRequest request) = 0;

  // As try_submit_batch, but the headers' memory may be reused as soon as it returns.
  // After a permanent failure, spool_buffered_batches() includes the refused batch.
  virtual Status try_submit_annotated_batch(const AnnotatedBatch& batch) = 0;

  // Adds `batch`, which has no headers, to the frame that is being built. Returns false if there is
  // none, or if it cannot take the batch.
  virtual bool try_amend_frame(const AnnotatedBatch& batch) = 0;

  // As wait_for_capacity, but returns false once nothing has been acknowledged for `stall_timeout`
  // and neither encoding nor spooling can make room.
  virtual Task<Result<bool>> wait_for_capacity_unless_stalled(std::size_t header_count,
                                                              Duration stall_timeout) = 0;

  // Records a batch that does not fit as lost. The loss commits even if no batch follows. A record
  // of the log needs a header, so it may submit the first one; it returns whether it did.
  virtual bool drop_batch(const AnnotatedBatch& batch) = 0;

  // As flush(), but a spooled frame need not be acknowledged.
  virtual Task<Status> wait_until_durable() = 0;

  // Call it after a permanent failure. Moves the unacknowledged batches of streams to the spool,
  // unless a newer collector has taken the feed.
  virtual Task<> spool_buffered_batches() = 0;

  // Requires the failure kFenced. Makes the feed's next frame state the loss of a stream whose
  // intent has not reached the leader.
  virtual Task<Status> report_abandoned_stream(std::uint64_t stream_id) = 0;

  [[nodiscard]] virtual const FeedWriterConfig& get_config() const = 0;
  // Null without FeedWriterConfig::spool_directory.
  [[nodiscard]] virtual Spool* get_spool() const = 0;

  // Sends `groups` at the feed's end. Call it before the first batch. Does not block.
  virtual void submit_recovered_groups(std::vector<RecoveredGroup> groups) = 0;
};

// Blocks for one attempt.
using ChannelFactory = std::function<Result<std::unique_ptr<LeaderChannel>>(FeedId feed)>;

// Opens a collector session in the background.
Result<std::unique_ptr<SessionWriter>> start_session_writer(WriterResources resources,
                                                            ChannelFactory create_channel,
                                                            FeedWriterConfig config);

}  // namespace trafmat
