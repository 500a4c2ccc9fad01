#include "tile/delivery/seal_latency_tracker.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "tile/tile_config.h"

namespace trafmat {
namespace {

constexpr Duration kTimeResolution = std::chrono::milliseconds(100);

bool is_delivered_window(OffsetRange range) {
  return range.size() >= get_window_size(kSplitLevel) && std::has_single_bit(range.size()) &&
         range.begin % range.size() == 0;
}

}  // namespace

void SealLatencyTracker::record_delivery(FeedId feed, std::uint64_t valid_end, TimePoint now) {
  const std::lock_guard lock(mutex_);
  std::deque<Delivery>& deliveries = deliveries_[feed];
  if (deliveries.empty() || now >= deliveries.back().time + kTimeResolution) {
    deliveries.push_back({now});
  }
  deliveries.back().valid_end = valid_end;
  while (deliveries.size() > 1 && deliveries[1].time + kMaxSealLatency <= now) {
    deliveries.pop_front();
  }
}

std::shared_ptr<void> SealLatencyTracker::track_evaluation(const Cut& cut, WorkContextPtr context,
                                                           TimePoint now) {
  const std::lock_guard lock(mutex_);
  TimePoint seal_time = TimePoint::min();
  for (const auto& [feed, range] : cut) {
    const auto entry = deliveries_.find(feed);
    if (entry == deliveries_.end() || !is_delivered_window(range)) {
      return nullptr;
    }
    const auto delivery =
        std::ranges::lower_bound(entry->second, range.end, {}, &Delivery::valid_end);
    seal_time = std::max(seal_time, delivery == entry->second.end() ? now : delivery->time);
  }
  if (!context || seal_time + kMaxSealLatency <= now + kLateEvaluationTime) {
    return nullptr;
  }
  const auto evaluation = std::make_shared<Evaluation>(
      Evaluation{now + kLateEvaluationTime, seal_time, std::move(context)});
  std::erase_if(evaluations_, [](const auto& entry) { return entry.expired(); });
  evaluations_.push_back(evaluation);
  return evaluation;
}

bool SealLatencyTracker::has_late_evaluation(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(evaluations_, [now](const auto& entry) {
    const std::shared_ptr<const Evaluation> evaluation = entry.lock();
    return evaluation && now >= evaluation->late_time &&
           now < evaluation->seal_time + kMaxSealLatency &&
           evaluation->context->get_attributes().priority < Priority::kBackgroundQuery &&
           !evaluation->context->is_cancelled();
  });
}

}  // namespace trafmat
