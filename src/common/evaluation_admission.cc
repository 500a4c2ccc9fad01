#include "common/evaluation_admission.h"

#include <algorithm>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMaxSlotCount = 48;
constexpr std::uint64_t kMinSlotCount = 8;
// Evaluations that wait for memory evict each other's layers, time out and are repeated.
constexpr std::size_t kMemoryBytesPerSlot = std::size_t{20} << 20;
// Larger evaluations stream their layers and exchange totals in rounds, so they hold no more.
constexpr std::uint64_t kMaxSlotsPerEvaluation = 6;
constexpr std::uint64_t kPacketsPerSlot = EvaluationAdmission::kLargeCostPackets / 2;

}  // namespace

EvaluationAdmission::EvaluationAdmission(std::size_t memory_limit_bytes)
    : slot_count_(
          std::clamp(memory_limit_bytes / kMemoryBytesPerSlot, kMinSlotCount, kMaxSlotCount)) {}

Task<Result<FairSemaphore::Permit>> EvaluationAdmission::admit_evaluation(
    std::uint64_t cost_packets) {
  const std::uint64_t weight = std::min(1 + cost_packets / kPacketsPerSlot, kMaxSlotsPerEvaluation);
  // Large evaluations would otherwise block the small ones of their principal.
  FairSemaphore& slots = weight == 1 ? small_slots_ : slots_;
  return slots.acquire_permit(weight, cost_packets > kLargeCostPackets ? 15s : 5s);
}

}  // namespace trafmat
