#pragma once

#include <cstddef>
#include <cstdint>

#include "common/fair_semaphore.h"

namespace trafmat {

// Limits the reads that a node coordinates at once, whichever endpoint they serve. Thread-safe.
class EvaluationAdmission {
 public:
  // Evaluations that cost more wait longer before they are refused.
  static constexpr std::uint64_t kLargeCostPackets = std::uint64_t{1} << 26;

  explicit EvaluationAdmission(std::size_t memory_limit_bytes);

  // Waits until work that costs about as much as a scan of `cost_packets` may start. Fails as
  // FairSemaphore::acquire_permit does. Do not wait for a second permit while holding one.
  Task<Result<FairSemaphore::Permit>> admit_evaluation(std::uint64_t cost_packets);

  [[nodiscard]] std::size_t get_running_count() const {
    return slots_.get_permit_count() + small_slots_.get_permit_count();
  }
  [[nodiscard]] std::size_t get_queued_count() const {
    return slots_.get_waiter_count() + small_slots_.get_waiter_count();
  }

 private:
  std::uint64_t slot_count_;
  FairSemaphore slots_{"an evaluation slot", slot_count_};
  FairSemaphore small_slots_{"an evaluation slot", slot_count_};  // For a weight of 1.
};

}  // namespace trafmat
