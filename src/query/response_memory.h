#pragma once

#include <cstddef>
#include <string>

#include "common/bytes.h"
#include "common/fair_semaphore.h"
#include "common/memory_budget.h"

namespace trafmat {

// Bounds the memory of responses whose size depends on the data, which the HTTP server cannot
// estimate from their parameters. Thread-safe.
class ResponseMemory {
 public:
  // For one response, from before its summaries are read until its body is destroyed.
  class Grant {
   public:
    // Reduces the grant to `byte_count`, and charges that to the node's budget.
    void begin_building(std::size_t byte_count);

    // Returns `body`, which takes over the grant.
    [[nodiscard]] SharedBytes finish_building(std::string body) &&;

   private:
    friend class ResponseMemory;

    MemoryBudget* memory_ = nullptr;
    FairSemaphore::Permit permit_;
    MemoryReservation reservation_;
  };

  // One response may take `max_fraction` of the memory limit.
  ResponseMemory(MemoryBudget& memory, double max_fraction);

  // The most that one response may take.
  [[nodiscard]] std::size_t get_max_bytes() const { return max_bytes_; }

  // Fails as FairSemaphore::acquire_permit does.
  Task<Result<Grant>> acquire_grant(std::size_t byte_count);

  [[nodiscard]] bool has_waiters() const {
    return large_responses_.get_waiter_count() + small_responses_.get_waiter_count() > 0;
  }

 private:
  MemoryBudget& memory_;
  std::size_t max_bytes_;
  // One large response can overfill a semaphore, so small ones have their own.
  FairSemaphore large_responses_;
  FairSemaphore small_responses_;
};

// The memory of one answer while its response is built: its summary and its text.
[[nodiscard]] std::size_t estimate_answer_bytes(std::size_t window_count, std::size_t top_count);

}  // namespace trafmat
