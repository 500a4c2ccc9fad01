#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/log_record.h"
#include "common/time_range.h"
#include "protocol/ingest.pb.h"

// A frame's time is the cluster's clock when its leader accepted it. The time of its record, by
// which the log is searched, never decreases, so it is later after a backward step of that clock.
// The feed's checkpoint then has the frame's time and the steps.
namespace trafmat {

// After a smaller backward step, frames keep the time of their predecessor.
inline constexpr UnixMicros kMaxIgnoredClockStep = 5'000'000;
inline constexpr int kMaxClockStepCount = 8;

// The consecutive frames of a feed between two backward steps.
struct ClockRun {
  OffsetRange sequences;
  OffsetRange valid;
  UnixMicros min_time = 0;  // 0 in the run that no step precedes.
  UnixMicros max_time = 0;
  UnixMicros min_record_time = 0;  // A frame with a later record has the time of that record.
  // Of the first frame after the clock had stepped forward again, past the preceding run.
  std::optional<UnixMicros> return_time;
  bool is_sorted = true;  // False if it joins several runs, beyond kMaxClockStepCount.
};

[[nodiscard]] UnixMicros get_frame_time(const RecordMetadata& record);

// Returns the runs that partition the frames up to the record `last`, in order. Only the run of an
// empty log is empty.
[[nodiscard]] std::vector<ClockRun> list_clock_runs(const RecordMetadata& last);

// Updates `checkpoint`, that of the record `previous`, for a next frame that is accepted at `now`.
// `has_stepped_forward` tells that the clock has done so since `previous`.
void record_frame_time(const RecordMetadata& previous, UnixMicros now, bool has_stepped_forward,
                       wire::FeedCheckpoint& checkpoint);

// Returns the times that the frames after the record `last` may have had until `now`.
// `max_published_time` is later than `now` if a clock that was ahead may have stamped them.
[[nodiscard]] std::vector<TimeRange> list_following_periods(const RecordMetadata& last,
                                                            UnixMicros now,
                                                            UnixMicros max_published_time);

}  // namespace trafmat
