#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "common/clock.h"
#include "common/cut.h"
#include "common/work_context.h"

namespace trafmat {

// Tells when a feed must leave the processors to a query for its newly sealed window, which would
// otherwise exceed kMaxSealLatency. Analysts' own load must not stop ingest. Thread-safe.
class SealLatencyTracker {
 public:
  static constexpr Duration kMaxSealLatency = std::chrono::seconds(5);
  // An evaluation is late once it has run this long. Shorter ones are usual at the full rate.
  static constexpr Duration kLateEvaluationTime = std::chrono::milliseconds(1500);
  // A window of kMaxLevel can need all processors, so it also pauses a feed that is not overloaded.
  // These bound how often, and beside how many evaluations of analysts.
  static constexpr Duration kMinPauseInterval = std::chrono::seconds(30);
  static constexpr std::size_t kMaxOtherEvaluationCount = 3;

  // Records that the windows of `feed` up to `valid_end` have reached this node.
  void record_delivery(FeedId feed, std::uint64_t valid_end, TimePoint now);

  // Records that `feed` lacks credit because its deliveries lag.
  void record_overload(FeedId feed, TimePoint now);

  // Tracks an evaluation of `cut` while the result exists. It can be late only if `cut` consists of
  // sealed windows, one of them is new, and not `is_costly`.
  [[nodiscard]] std::shared_ptr<void> track_evaluation(const Cut& cut, bool is_costly,
                                                       WorkContextPtr context, TimePoint now);

  // Returns whether `feed` must pause for a late evaluation that selects it, that an analyst
  // awaits, and whose window is under kMaxSealLatency old. Below kMaxLevel, that must be the
  // analysts' only evaluation, and `feed` must have been overloaded at most kMaxSealLatency before
  // it began.
  [[nodiscard]] bool try_pause_feed(FeedId feed, TimePoint now);

 private:
  struct Delivery {
    TimePoint time;
    std::uint64_t valid_end = 0;
  };

  struct Evaluation {
    TimePoint start_time;
    TimePoint seal_time;
    Cut cut;  // Empty if it cannot be late.
    WorkContextPtr context;
  };

  // Returns TimePoint::min() unless `cut` consists of sealed windows. Requires mutex_.
  [[nodiscard]] TimePoint find_seal_time(const Cut& cut, TimePoint now) const;

  mutable std::mutex mutex_;
  // Oldest first. The first entry stands for all earlier ones.
  std::map<FeedId, std::deque<Delivery>> deliveries_;
  std::map<FeedId, TimePoint> overload_times_;
  // The start_time of the last evaluation of kMaxLevel that paused each feed.
  std::map<FeedId, TimePoint> pause_times_;
  std::vector<std::weak_ptr<const Evaluation>> evaluations_;
};

}  // namespace trafmat
