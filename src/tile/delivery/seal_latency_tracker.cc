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

void SealLatencyTracker::record_overload(FeedId feed, TimePoint now) {
  const std::lock_guard lock(mutex_);
  overload_times_[feed] = now;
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
  const auto evaluation = std::make_shared<Evaluation>(Evaluation{
      now, is_costly ? TimePoint::min() : find_seal_time(cut, now), {}, std::move(context)});
  if (now < evaluation->seal_time + kMaxSealLatency) {
    evaluation->cut = cut;
  }
  std::erase_if(evaluations_, [](const auto& entry) { return entry.expired(); });
  evaluations_.push_back(evaluation);
  return evaluation;
}

bool SealLatencyTracker::try_pause_feed(FeedId feed, TimePoint now) {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<const Evaluation>> awaited;
  for (const auto& entry : evaluations_) {
    const std::shared_ptr<const Evaluation> evaluation = entry.lock();
    if (evaluation && !evaluation->context->is_cancelled() &&
        evaluation->context->get_attributes().priority < Priority::kBackgroundQuery) {
      if (awaited.size() > kMaxOtherEvaluationCount) {
        return false;
      }
      awaited.push_back(evaluation);
    }
  }
  const auto overload = overload_times_.find(feed);
  return std::ranges::any_of(awaited, [&](const auto& evaluation) {
    const TimePoint start_time = evaluation->start_time;
    const auto window = std::ranges::find(evaluation->cut, feed, &FeedRange::feed);
    if (window == evaluation->cut.end() || now < start_time + kLateEvaluationTime ||
        now >= evaluation->seal_time + kMaxSealLatency) {
      return false;
    }
    if (awaited.size() == 1 && overload != overload_times_.end() &&
        start_time < overload->second + kMaxSealLatency) {
      return true;
    }
    if (window->range.size() != get_window_size(kMaxLevel)) {
      return false;
    }
    TimePoint& pause_time = pause_times_.try_emplace(feed, start_time).first->second;
    if (start_time >= pause_time + kMinPauseInterval) {
      pause_time = start_time;
    }
    return pause_time == start_time;
  });
}

}  // namespace trafmat
