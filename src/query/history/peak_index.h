#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/async.h"
#include "common/result.h"
#include "query/history/peaks.h"

// The stored peaks of all intervals: a forest whose leaves are the intervals that had packets. A
// record of the publisher's log holds the roots at its time, so the children of a node are found
// in the last record before they were merged.
namespace trafmat {

inline constexpr std::size_t kPeakIndexFanOut = 16;

struct PeakSpan {
  TimeRange time;
  std::uint32_t height = 0;
  std::uint64_t children_version = 0;  // Of a record whose roots partition it. 0 for a leaf.
  Peaks peaks;

  bool operator==(const PeakSpan&) const = default;
};

// Returns a root that stands for all roots of the record `version`, whose intervals lie in `time`.
// It has no peaks of its own, and may overlap the roots after it. time.from is 0 if it is unknown.
[[nodiscard]] PeakSpan make_index_link(std::uint64_t version, TimeRange time);

// The roots, in order of time but for a link, which can only be the first. Their number is O(log
// intervals).
using PeakIndex = std::vector<PeakSpan>;
using PeakIndexPtr = std::shared_ptr<const PeakIndex>;

enum class PeakIndexKind : std::uint8_t {
  kMain,  // Every interval, evaluated or skipped.
  kLate,  // The skipped intervals that were evaluated later.
};

// The packets of one interval.
struct IntervalCut {
  TimeRange time;
  UnixMicros earliest_time = 0;        // Before time.from if a feed's earlier frames are included.
  std::uint64_t rollback_version = 0;  // Of the last FeedRollback that `windows` reflect.
  std::vector<Window> windows;         // Sorted by feed. None is empty.

  // Contains `time` and the times of all its frames.
  [[nodiscard]] TimeRange get_frame_times() const;

  bool operator==(const IntervalCut&) const = default;
};

// How far the intervals cover one feed.
struct PeakCursor {
  std::optional<std::uint64_t> valid_end;  // Absent until it was found by pending_time.
  std::optional<UnixMicros> pending_time;  // The start of the oldest interval that lacks the feed.
  std::uint64_t rollback_version = 0;      // Of the last FeedRollback that it reflects.
  // Only the rollups store these: the epoch of the last tail, and the totals before valid_end.
  Epoch epoch = 0;
  PacketLoss loss;
  SkippedCounts skipped;

  bool operator==(const PeakCursor&) const = default;
};

using PeakCursors = std::map<FeedId, PeakCursor>;

// Returns `index`, which the record `version` holds, extended by the leaves `intervals`. If they
// begin before its end, as after a clock correction, the result refers to `index` by a link.
[[nodiscard]] PeakIndex append_peak_intervals(PeakIndex index, std::uint64_t version,
                                              const std::vector<PeakSpan>& intervals);

struct StepPeaks {
  std::vector<Peaks> steps;
  // From the oldest interval that is still stored to the newest. Absent if there is none.
  std::optional<TimeRange> recorded;
};

using PeakIndexReader = std::function<Task<Result<PeakIndexPtr>>(std::uint64_t version)>;

// Step i is [times[i], times[i + 1]), and has the intervals that begin in it. The first step also
// has the interval that contains times[0]. Reads O(steps * log intervals) records at most.
// An interval that overlaps one of `discarded_times` counts as skipped.
Task<Result<StepPeaks>> collect_step_peaks(PeakIndexReader read_index, std::uint64_t version,
                                           std::vector<UnixMicros> times,
                                           std::vector<TimeRange> discarded_times = {});

}  // namespace trafmat
