#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "common/async.h"
#include "common/bytes.h"
#include "common/identifiers.h"
#include "common/result.h"

namespace trafmat {

struct FeedWriterConfig {
  FeedId feed = 0;
  // If set, it replaces `feed`. It is resolved in the background while the writer buffers.
  std::string feed_name;
  // Blocks for one attempt. Required with feed_name, and for spooled frames that have a name.
  std::function<Result<FeedId>(const std::string& name)> resolve_feed_name;
  // The writer fences the collectors that started earlier. By default, the writer's creation.
  std::optional<TimePoint> start_time;
  // The limits on headers that are submitted but not acknowledged, and on the memory that they take
  // once they are encoded. An empty buffer accepts any batch.
  std::uint64_t max_buffered_headers = std::uint64_t{1} << 24;
  std::uint64_t max_buffered_bytes = UINT64_MAX;
  // If set, the frames of streams that are not acknowledged within spool_delay move to this
  // directory. Requires the key.
  std::filesystem::path spool_directory;
  std::uint64_t max_spool_bytes = UINT64_MAX;
  Duration spool_delay = std::chrono::milliseconds(500);
  // A frame ends with the batch that reaches a multiple of 2^frame_level valid packets, or at an
  // earlier boundary; see FrameSizer.
  int frame_level = 22;
  // How long a batch waits for others to fill its frame. After a pause of this length, 5 ms.
  Duration max_batch_delay = std::chrono::milliseconds(250);
  // The writer fails after retrying for this long without an acknowledgement.
  Duration retry_timeout = Duration::max();
  // Called in order, on an event loop, with the feed's sequence end and valid end after each
  // acknowledged frame. Must not block.
  std::function<void(std::uint64_t sequence_end, std::uint64_t valid_end)> on_acknowledged;
  // Called likewise with the cause of each retry, including those that open the session.
  std::function<void(const Error& cause)> on_retry;
};

// This host's clock relative to that of the feed's leader.
struct ClockReading {
  std::int64_t offset_microseconds = 0;
  std::uint64_t round_trip_microseconds = 0;
};

struct FeedWriterStatus {
  bool is_open = false;  // Whether the session has opened, which sets the next six fields.
  FeedId feed = 0;
  // Where the feed ended at that time.
  std::uint64_t first_sequence = 0;
  std::uint64_t first_valid_offset = 0;
  ClockReading clock;
  std::set<std::uint64_t> open_streams;  // According to the last acknowledgement.
  // Of the newest packets in the spool or else in the feed, before this writer's.
  std::uint32_t earlier_sampling_rate = 1;

  std::uint64_t acknowledged_header_count = 0;
  // The wire::StreamExtent of the last acknowledged frame.
  std::uint64_t acknowledged_stream_id = 0;
  std::uint64_t acknowledged_source_end = 0;
  std::uint64_t buffered_header_count = 0;  // Submitted or recovered, but not acknowledged.
  std::uint64_t buffered_bytes = 0;         // Their memory.
  std::uint64_t spooled_header_count = 0;   // Those of them that are in the spool.
  std::uint64_t spooled_bytes = 0;
  // Headers from an earlier writer's spool: those that are sent, and those that count as lost;
  // see frame_relocation.h.
  std::uint64_t recovered_header_count = 0;
  std::uint64_t unrecovered_header_count = 0;
  // Why files of earlier writers stay in the spool without being sent, or a stream stays open.
  std::set<std::string> spool_warnings;
  bool is_spool_pending = false;     // Whether the spool has writes left that can succeed.
  std::optional<Error> spool_error;  // Set while the spool is full or cannot be written.
  std::uint64_t acknowledged_frame_bytes = 0;
  std::uint64_t retry_count = 0;
  std::optional<Error> retry_cause;  // Set from a retry until the next acknowledgement.
  std::optional<Error> failure;      // Permanent, such as kFenced.

  // Set by StreamCollector::add_status().
  std::uint64_t dropped_record_count = 0;
  bool is_intent_pending = false;  // Whether the leader has yet to record the stream as open.
};

// One collector session on one feed. It numbers the submitted batches consecutively and retries
// through leader failures until each is acknowledged exactly once. Created by
// CollectorClient::open_feed_writer(). Thread-safe, with one submitter at a time. Destruction
// abandons unacknowledged batches; no callback is called afterward.
class FeedWriter {
 public:
  virtual ~FeedWriter() = default;

  // Submits `headers`, a raw batch as in feed_protocol/raw_batch.h, without copying it.
  // A writer that has the key aggregates them on the calling thread.
  // Returns kOverloaded, retaining nothing, if the buffer is full, or the permanent failure.
  virtual Status try_submit_batch(const SharedBytes& headers) = 0;

  // If false, the caller may reuse a batch's memory as soon as try_submit_batch returns.
  [[nodiscard]] virtual bool retains_batches() const { return true; }

  // Waits until a batch of `header_count` headers fits, or returns the permanent failure.
  virtual Task<Status> wait_for_capacity(std::size_t header_count) = 0;

  // Sends partial frames without delay and waits until every submitted batch is acknowledged.
  virtual Task<Status> flush() = 0;

  [[nodiscard]] virtual FeedWriterStatus get_status() const = 0;
};

}  // namespace trafmat
