#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "client/feed_writer.h"
#include "common/packet_header.h"
#include "common/packet_loss.h"

namespace trafmat {

class LeaderChannel;
struct SamplePosition;
struct WriterResources;

// Every record of the log has a header, so this one carries a loss or a cursor that no packet
// follows.
inline constexpr PacketHeader kLossMarker{.status =
                                              static_cast<std::uint8_t>(HeaderStatus::kOther)};

// Headers with what the feed's log records about them.
struct AnnotatedBatch {
  std::span<const PacketHeader> headers;  // 1 to kMaxBatchHeaderCount.
  std::string_view input_cursor;
  PacketLoss preceding_loss;
  PacketLoss following_loss;
  std::uint32_t sampling_rate = 1;  // The same for all batches of a writer.
};

// A FeedWriter of the collector protocol. It accepts batches before its session has opened.
class SessionWriter : public FeedWriter {
 public:
  // Returns false if the session has not opened by `deadline`, or the permanent failure.
  virtual Task<Result<bool>> wait_for_session(TimePoint deadline) = 0;

  // As try_submit_batch, but the headers' memory may be reused as soon as it returns.
  // After a permanent failure, spool_buffered_batches() includes the refused batch.
  virtual Status try_submit_annotated_batch(const AnnotatedBatch& batch) = 0;

  // As wait_for_capacity, but returns false once nothing has been acknowledged for `stall_timeout`
  // and neither encoding nor spooling can make room.
  virtual Task<Result<bool>> wait_for_capacity_unless_stalled(std::size_t header_count,
                                                              Duration stall_timeout) = 0;

  // Records a batch that does not fit as lost. The loss commits even if no batch follows. A record
  // of the log needs a header, so it may submit the first one; it returns whether it did.
  virtual bool drop_batch(const AnnotatedBatch& batch) = 0;

  // Declares that the input is the pipe of a running capture. If this writer then ends before
  // flush() has made everything durable, an unknown loss is stated. `alias` identifies the
  // capture for a writer that resumes it.
  virtual void mark_running_capture(std::uint64_t alias) = 0;
  // Makes flush() leave that capture marked as running.
  virtual void retain_run_marker() = 0;
  // Makes flush() remove only this writer's mark, so that a run marker in a spool remains a loss.
  virtual void mark_stopped_copy() = 0;

  // Stops the peers of FeedWriterConfig::presence_id from waiting for this writer's session.
  virtual Task<> remove_announcement() = 0;

  // Provides FeedWriterConfig::input_capture if that is unset. With defers_run_marker, call it
  // before the first batch. flush() provides 0 if it was not called.
  virtual void set_input_capture(std::uint64_t alias) = 0;

  // Returns whether the spool or the feed has an input with `alias`. Returns nullopt if the session
  // is not open, or the feed's leader does not answer within 1 s. If `may_wait` is set, the lookup
  // continues after that while it returns true and no peer waits. It is called on an event loop.
  virtual Task<std::optional<bool>> has_stream_input(std::uint64_t alias,
                                                     std::function<bool()> may_wait) = 0;

  // Returns the cursors of the inputs with `alias` in the spool and the feed, newest first, or none
  // if a spooled input has no position. Returns nullopt if the session is not open, or the leader
  // does not answer within `timeout`. The lookup then continues, and later calls share its result.
  virtual Task<std::optional<std::vector<std::string>>> fetch_input_cursors(std::uint64_t alias,
                                                                            Duration timeout) = 0;

  // Makes the first frame wait for the cursors of its first stream alias, and state one unknown
  // loss if has_sample_gap() holds for the newest `samples`. Returns false, and changes nothing,
  // once that frame is being sent.
  virtual bool set_unmeasured_samples(std::shared_ptr<const SamplePosition> samples) = 0;

  // Spools the first frame without spool_delay, because its packets have waited for the cluster.
  virtual void skip_spool_delay() = 0;

  // For a writer without input_aliases, before its first batch. The batches then have the cursors
  // of serialize_deferred_cursor(), which are recorded under `aliases`.
  virtual void set_stream_aliases(std::vector<std::uint64_t> aliases) = 0;

  // Call it after a permanent failure. Moves the unacknowledged batches to the spool or, if a newer
  // collector has taken the feed, reports their loss.
  virtual Task<> spool_buffered_batches() = 0;
};

// Blocks for one attempt.
using ChannelFactory = std::function<Result<std::unique_ptr<LeaderChannel>>(FeedId feed)>;

// Opens a collector session in the background.
Result<std::unique_ptr<SessionWriter>> start_session_writer(WriterResources resources,
                                                            ChannelFactory create_channel,
                                                            FeedWriterConfig config);

}  // namespace trafmat
