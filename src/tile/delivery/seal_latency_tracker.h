#pragma once

#include <chrono>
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

// Tells when a query for a newly sealed window is about to exceed kMaxSealLatency, so that ingest
// leaves it the processors. Held-back ingest seals no further windows, so queries cannot stop it
// for longer than that. Thread-safe.
class SealLatencyTracker {
 public:
  static constexpr Duration kMaxSealLatency = std::chrono::seconds(5);
  // An evaluation is late once it has run this long. Shorter ones are usual at the full rate.
  static constexpr Duration kLateEvaluationTime = std::chrono::milliseconds(1500);

  // Records that the windows of `feed` up to `valid_end` have reached this node.
  void record_delivery(FeedId feed, std::uint64_t valid_end, TimePoint now);

  // Tracks an evaluation of `cut` while the result exists.
  // Returns null unless `cut` consists of sealed windows, and one of them is new.
  [[nodiscard]] std::shared_ptr<void> track_evaluation(const Cut& cut, WorkContextPtr context,
                                                       TimePoint now);

  // Whether an analyst awaits a late evaluation of a window that is under kMaxSealLatency old.
  [[nodiscard]] bool has_late_evaluation(TimePoint now) const;

 private:
  struct Delivery {
    TimePoint time;
    std::uint64_t valid_end = 0;
  };

  struct Evaluation {
    TimePoint late_time;
    TimePoint seal_time;
    WorkContextPtr context;
  };

  mutable std::mutex mutex_;
  // Oldest first. The first entry stands for all earlier ones.
  std::map<FeedId, std::deque<Delivery>> deliveries_;
  std::vector<std::weak_ptr<const Evaluation>> evaluations_;
};

}  // namespace trafmat
