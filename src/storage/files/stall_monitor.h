#pragma once

#include <list>
#include <mutex>

#include "common/clock.h"

namespace trafmat {

// Measures for how long blocking disk operations have been running. Thread-safe.
class StallMonitor {
 public:
  template <typename Function>
  auto run_operation(const Function& function) {
    std::unique_lock lock(mutex_);
    const auto entry = start_times_.insert(start_times_.end(), Clock::now());
    lock.unlock();
    auto result = function();
    lock.lock();
    start_times_.erase(entry);
    return result;
  }

  // Returns the age of the oldest running operation, or zero.
  [[nodiscard]] Duration get_stall_duration() const {
    const std::lock_guard lock(mutex_);
    return start_times_.empty() ? Duration::zero() : Clock::now() - start_times_.front();
  }

 private:
  mutable std::mutex mutex_;
  std::list<TimePoint> start_times_;  // Oldest first.
};

}  // namespace trafmat
