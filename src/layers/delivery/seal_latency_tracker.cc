#include "layers/delivery/seal_latency_tracker.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "layers/tile_config.h"

namespace trafmat {
namespace {

constexpr Duration kTimeResolution = std::chrono::milliseconds(100);
constexpr double kMaxDeferralShare = 0.25;

bool is_delivered_window(OffsetRange range) {
  return range.size() >= get_window_size(kSplitLevel) && std::has_single_bit(range.size()) &&
         range.begin % range.size() == 0;
}

bool is_largest_window(const FeedRange& window) {
  return window.range.size() == get_window_size(kMaxLevel);
}

}  // namespace

bool SealLatencyTracker::try_charge_deferral(TimePoint now) {
  // A full bucket covers a continuous pause of this length.
  constexpr Duration kMaxPauseTime = 2 * kMaxSealLatency;
  const auto get_cost = [](Duration pause_time) {
    return std::chrono::duration_cast<Duration>(pause_time / kMaxDeferralShare);
  };
  if (now >= charged_end_ && now >= refill_time_) {
    charged_end_ = now + kTimeResolution;
    refill_time_ = std::max(refill_time_, now + kMaxPauseTime - get_cost(kMaxPauseTime)) +
                   get_cost(kTimeResolution);
  }
  return now < charged_end_;
}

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

TimePoint SealLatencyTracker::find_seal_time(const Cut& cut, TimePoint now) const {
  TimePoint seal_time = TimePoint::min();
  for (const auto& [feed, range] : cut) {
    const auto entry = deliveries_.find(feed);
    if (entry == deliveries_.end() || !is_delivered_window(range)) {
      return TimePoint::min();
    }
    const auto delivery =
        std::ranges::lower_bound(entry->second, range.end, {}, &Delivery::valid_end);
    seal_time = std::max(seal_time, delivery == entry->second.end() ? now : delivery->time);
  }
  return seal_time;
}

std::shared_ptr<void> SealLatencyTracker::track_evaluation(const Cut& cut, bool is_costly,
                                                           WorkContextPtr context, TimePoint now) {
  if (!context) {
    return nullptr;
  }
  const std::lock_guard lock(mutex_);
  const auto evaluation = std::make_shared<Evaluation>(
      Evaluation{now, find_seal_time(cut, now), {}, std::move(context), is_costly});
  if (now < evaluation->seal_time + kMaxSealLatency) {
    evaluation->cut = cut;
  }
  std::erase_if(evaluations_, [](const auto& entry) { return entry.expired(); });
  evaluations_.push_back(evaluation);
  return evaluation;
}

std::vector<std::shared_ptr<const SealLatencyTracker::Evaluation>>
SealLatencyTracker::list_awaited_evaluations() const {
  std::vector<std::shared_ptr<const Evaluation>> awaited;
  for (const auto& entry : evaluations_) {
    const std::shared_ptr<const Evaluation> evaluation = entry.lock();
    if (evaluation && !evaluation->context->is_cancelled() &&
        evaluation->context->get_attributes().priority < Priority::kBackgroundQuery) {
      if (awaited.size() > kMaxOtherEvaluationCount) {
        return {};
      }
      awaited.push_back(evaluation);
    }
  }
  return awaited;
}

bool SealLatencyTracker::try_defer_background_work(bool is_saturated, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const auto is_urgent = [&](const auto& evaluation) {
    const Duration late_time = std::ranges::any_of(evaluation->cut, is_largest_window)
                                   ? kLateMaxLevelTime
                                   : kLateEvaluationTime;
    return !evaluation->cut.empty() && now < evaluation->seal_time + (2 * kMaxSealLatency) &&
           (is_saturated || (!evaluation->is_costly && now >= evaluation->start_time + late_time));
  };
  return std::ranges::any_of(list_awaited_evaluations(), is_urgent) &&
         (is_saturated || try_charge_deferral(now));
}

}  // namespace trafmat
