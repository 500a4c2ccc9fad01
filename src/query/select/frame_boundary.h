#pragma once

#include <optional>

#include "protocol/frame_time.h"
#include "query/publish/frontier.h"
#include "storage/log/log_service.h"

namespace trafmat {

// The position in a feed's log that separates the frames before a time from the others.
struct FrameBoundary {
  // Of the last frame before it: the ends of the ranges, the time and the checkpoint. All are 0 or
  // empty at the start of the log.
  RecordMetadata previous;
  // Of the first frame after it. Absent at the tail, where a later commit can still move it.
  std::optional<UnixMicros> next_time;
  bool next_has_valid_packet = false;
};

// Searches by the times of the records up to `tail`, a committed tail of `feed`. Returns kExpired
// if the boundary is no longer stored. If it `may_precede_loss`, the next frame can be an accepted
// loss, and next_time is then absent too.
Task<Result<FrameBoundary>> find_frame_boundary(LogService& logs, FeedId feed, LogTail tail,
                                                UnixMicros time, bool may_precede_loss = false);

[[nodiscard]] std::vector<ClockRun> list_clock_runs(const LogTail& tail);

// As find_frame_boundary, but among the frames of `run`, and by their own times. Also returns
// kExpired if `time` is within a run that is not sorted.
Task<Result<FrameBoundary>> find_run_boundary(LogService& logs, FeedId feed, const LogTail& tail,
                                              ClockRun run, UnixMicros time,
                                              bool may_precede_loss = false);

[[nodiscard]] Error make_repeated_time_error(FeedId feed, TimeRange period);

// Selects the record that has `sequence`.
[[nodiscard]] inline SegmentReadRequest make_sequence_query(std::uint64_t sequence) {
  return {.key = RecordQueryKey::kSequence, .range = {sequence, sequence + 1}};
}

// Return the time of the record and of the frame that has the committed packet at `valid_offset`.
Task<Result<UnixMicros>> read_packet_time(LogService& logs, FeedId feed,
                                          std::uint64_t valid_offset);
Task<Result<UnixMicros>> read_frame_time(LogService& logs, FeedId feed, std::uint64_t valid_offset);

[[nodiscard]] FeedPrefix make_feed_prefix(const LogTail& tail);

// Describes the frames from `begin` to `end`.
[[nodiscard]] Window make_window(FeedId feed, const FrameBoundary& begin, const FrameBoundary& end);

}  // namespace trafmat
