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

// Tells when background work must leave the processors to a query for a newly sealed window, which
// would otherwise exceed kMaxSealLatency. Thread-safe.
class SealLatencyTracker {
 public:
  static constexpr Duration kMaxSealLatency = std::chrono::seconds(5);
  // An evaluation is late once it has run this long. Shorter ones are usual at the full rate.
  static constexpr Duration kLateEvaluationTime = std::chrono::milliseconds(1500);
  // Replaces it for a window of kMaxLevel, beside which the publisher evaluates four levels.
  static constexpr Duration kLateMaxLevelTime = std::chrono::milliseconds(500);
  // Beside more evaluations of analysts, a late one defers nothing.
  static constexpr std::size_t kMaxOtherEvaluationCount = 3;

  // Records that the windows of `feed` up to `valid_end` have reached this node.
  void record_delivery(FeedId feed, std::uint64_t valid_end, TimePoint now);

  // Tracks an evaluation of `cut` while the result exists. It can be late only if `cut` consists of
  // sealed windows and one of them is new.
  [[nodiscard]] std::shared_ptr<void> track_evaluation(const Cut& cut, bool is_costly,
                                                       WorkContextPtr context, TimePoint now);

  // Returns whether background evaluations must wait for an evaluation of a new window that an
  // analyst awaits, until that window is twice kMaxSealLatency old. Unless `is_saturated`, that
  // evaluation must be late and not costly, and they wait for at most a quarter of the time.
  [[nodiscard]] bool try_defer_background_work(bool is_saturated, TimePoint now);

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
    bool is_costly = false;
  };

  // Charges a token bucket that limits the share of the time for which work waits. Requires mutex_.
  [[nodiscard]] bool try_charge_deferral(TimePoint now);

  // Returns those that analysts await, or none beyond kMaxOtherEvaluationCount. Requires mutex_.
  [[nodiscard]] std::vector<std::shared_ptr<const Evaluation>> list_awaited_evaluations() const;

  // Returns TimePoint::min() unless `cut` consists of sealed windows. Requires mutex_.
  [[nodiscard]] TimePoint find_seal_time(const Cut& cut, TimePoint now) const;

  mutable std::mutex mutex_;
  // Oldest first. The first entry stands for all earlier ones.
  std::map<FeedId, std::deque<Delivery>> deliveries_;
  TimePoint charged_end_ = TimePoint::min();  // Of the last charged interval.
  TimePoint refill_time_ = TimePoint::min();  // The bucket is empty until then.
  std::vector<std::weak_ptr<const Evaluation>> evaluations_;
};

}  // namespace trafmat
