#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "capture/sampling/resampler.h"
#include "collector/feed_sink.h"
#include "collector/writer/session_writer.h"
#include "common/runtime.h"

namespace trafmat {

struct SinkStatistics {
  StatusCounts status_counts{};            // Of the submitted headers, including carriers.
  std::uint64_t dropped_header_count = 0;  // Of a live input, while the buffer was full.
  ResamplingStatistics resampling;
};

// `stream_id` is 0 for a commit of a file.
[[nodiscard]] BatchMetadata make_batch_metadata(const FeedCommit& commit, std::uint64_t stream_id);

// Moves the closes of `metadata` that `open_streams` has to `request`. With any, it copies the
// ledger updates, such as an input's last keys, because no frame may follow.
void take_closes(const std::set<std::uint64_t>& open_streams, BatchMetadata& metadata,
                 wire::OpenSessionRequest& request);

// Converts commits to the feed's sampling rate, and submits them to a writer. Commits require its
// open session.
class WriterSink final : public FeedSink {
 public:
  // `sampling_rate` is as for Resampler. The references must outlive this object.
  WriterSink(Runtime& runtime, SessionWriter& writer, std::uint32_t sampling_rate,
             DetailLevel detail_level = DetailLevel::kServices);

  Status submit_commit(const FeedCommit& commit) override;
  Status flush() override;

  // Does what flush() does before it waits.
  Status submit_pending();
  // Flushes, with a carrier header if that turns an open stream into a loss.
  Status state_open_streams();

  // Forgets the losses and ledger updates that no frame has taken, as a crash would. The caller's
  // ledger is then ahead of the feed's, so no further input may be sent.
  void discard_pending();

  // Submits what is pending. The commits that follow are converted to `sampling_rate` or, if it is
  // 0, as by a new sink.
  Status reset_sampling_rate(std::uint32_t sampling_rate = 0);
  // That of the constructor.
  [[nodiscard]] std::uint32_t get_configured_rate() const { return configured_rate_; }
  [[nodiscard]] DetailLevel get_configured_detail_level() const { return detail_level_; }
  // For the records of another command. With nullopt, the configured level applies again.
  void override_detail_level(std::optional<DetailLevel> level) { spooled_detail_level_ = level; }

  // The commits that follow are from the stream `stream_id`, so their frames can be spooled, or
  // from files if it is 0. If `may_drop` is set, they are dropped, and counted as lost, while the
  // buffer is full and the cluster acknowledges nothing.
  Status select_stream(std::uint64_t stream_id, bool may_drop = false);

  // Flushes, and then records the intent of `stream_id` without a frame.
  Status open_stream(std::uint64_t stream_id);

  [[nodiscard]] SessionWriter& get_writer() const { return writer_; }
  // Thread-safe.
  [[nodiscard]] SinkStatistics get_statistics() const;

 private:
  // Takes `metadata` and the resampler's loss, which precede or belong to `headers`.
  Status add_headers(std::span<const PacketHeader> headers, DetailSpan details,
                     const BatchMetadata& metadata, bool may_hold);
  void choose_sampling_rate(std::span<const std::uint32_t> rates);
  [[nodiscard]] std::uint32_t get_sampling_rate() const;
  Status submit_held_headers();
  Status submit_batch(std::span<const PacketHeader> headers, DetailSpan details);
  // Returns what detail_level_ keeps of `details`, valid until the next call.
  DetailSpan reduce_details(DetailSpan details);
  void clear_pending();

  Runtime& runtime_;
  SessionWriter& writer_;
  std::uint32_t configured_rate_;
  DetailLevel detail_level_;
  std::optional<DetailLevel> spooled_detail_level_;  // Replaces it.
  std::vector<PacketDetails> reduced_details_;
  Resampler resampler_;
  std::uint32_t earlier_rate_ = 0;  // If not 0, that of the last submitted batch.
  std::uint64_t stream_id_ = 0;
  bool may_drop_ = false;

  // What the writer does not have yet.
  std::vector<PacketHeader> held_headers_;
  std::vector<PacketDetails> held_details_;
  AnnotatedBatch pending_;  // Without headers.
  bool requires_frame_ = false;
  std::uint32_t min_sampling_rate_ = 0;

  mutable std::mutex mutex_;  // Guards statistics_.
  SinkStatistics statistics_;
};

}  // namespace trafmat
