#include "simulation/simulator.h"

#include <algorithm>
#include <utility>

namespace trafmat::simulation {
namespace {

// Only a livelock schedules this many.
constexpr std::size_t kMaxEventCount = 5'000'000;

}  // namespace

void Simulator::schedule_event(Duration delay, std::function<void()> action) {
  event_heap_.push_back({now_ + delay, actions_.size()});
  std::ranges::push_heap(event_heap_, std::greater{});
  actions_.push_back(std::move(action));
  check_condition(actions_.size() < kMaxEventCount, "livelock: {} events", actions_.size());
}

void Simulator::run_for(Duration duration) {
  const TimePoint end_time = now_ + duration;
  while (violation_.empty() && !event_heap_.empty() && event_heap_.front().time <= end_time) {
    std::ranges::pop_heap(event_heap_, std::greater{});
    const Event event = event_heap_.back();
    event_heap_.pop_back();
    now_ = event.time;
    schedule_hash_ =
        schedule_hash_ * 1'000'003 + now_.time_since_epoch().count() + event.action_index;
    std::exchange(actions_[event.action_index], nullptr)();
  }
  now_ = end_time;
}

}  // namespace trafmat::simulation
