#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "common/async.h"
#include "common/result.h"

namespace trafmat {

// Shares a resource that is held for a while, such as memory or evaluation slots, between the
// principals of the callers' work contexts. Thread-safe.
//
// A request is granted only if as much again stays free, so large requests never block small ones.
// A principal must also leave free as much as it holds, or has held during the last seconds, so it
// fills at most half of what the others leave, and costly loops never block occasional requests.
// Among the waiters that fit, the principal that has held or awaited permits least goes first.
//
// From the first timeout until a request finds the queue empty, every wait is limited to
// kSheddingTimeout. A long queue would add no throughput, and keep its clients from cheap requests.
class FairSemaphore {
  class State;

 public:
  static constexpr std::size_t kMaxWaitersPerPrincipal = 64;
  static constexpr std::size_t kMaxWaiterCount = 2048;
  static constexpr Duration kSheddingTimeout = std::chrono::seconds(1);

  // Holds its weight until destruction. May outlive the semaphore.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept = default;
    Permit& operator=(Permit&& other) noexcept;
    ~Permit();

    // Replaces an estimate by the actual weight, without waiting, even past the capacity.
    void set_weight(std::uint64_t weight);

   private:
    friend class FairSemaphore;

    std::shared_ptr<State> state_;
    PrincipalId principal_ = kSharedPrincipal;
    std::uint64_t weight_ = 0;
    TimePoint request_time_;
  };

  // `resource_name` appears in error messages.
  FairSemaphore(std::string resource_name, std::uint64_t capacity);

  // Returns kOverloaded after `timeout` or if the queue is full, and kTimeout if the work is
  // cancelled. A weight above a quarter of the capacity waits only for room for that quarter.
  Task<Result<Permit>> acquire_permit(std::uint64_t weight, Duration timeout);

  [[nodiscard]] std::size_t get_permit_count() const;
  [[nodiscard]] std::size_t get_waiter_count() const;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace trafmat
