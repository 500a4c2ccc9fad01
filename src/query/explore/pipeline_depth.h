#pragma once

#include <cstddef>
#include <vector>

#include "common/memory_budget.h"

namespace trafmat {

// How many values a pipeline may have in production or unconsumed.
class PipelineDepth {
 public:
  // A fixed depth, for values that need no reservation.
  explicit PipelineDepth(std::size_t depth) : max_depth_(depth) {}

  // A depth that follows the speed of the consumer, so that a slow one holds little memory. Each
  // value reserves `value_bytes`. Waits for the memory of the first one.
  static Task<Result<PipelineDepth>> create_adaptive(MemoryBudget& memory, std::size_t value_bytes,
                                                     std::size_t max_depth);

  [[nodiscard]] std::size_t get_depth() const {
    return memory_ == nullptr ? max_depth_ : reservations_.size();
  }

  // Call when the consumer has to wait. Doubles the depth as far as memory is free.
  Task<> increase_depth();

  // Call when every value is waiting for the consumer.
  void decrease_depth();

 private:
  std::size_t max_depth_;
  MemoryBudget* memory_ = nullptr;
  std::vector<MemoryReservation> reservations_;
};

}  // namespace trafmat
