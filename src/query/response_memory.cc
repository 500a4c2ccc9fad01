#include "query/response_memory.h"

#include <memory>
#include <utility>

#include "query/summary/cut_summary.h"

namespace trafmat {
namespace {

constexpr Duration kGrantTimeout = std::chrono::seconds(5);

}  // namespace

void ResponseMemory::Grant::begin_building(std::size_t byte_count) {
  permit_.set_weight(byte_count);
  reservation_ = memory_->force_reserve(byte_count);
}

SharedBytes ResponseMemory::Grant::finish_building(std::string body) && {
  // The HTTP server charges the budget for a finished body.
  reservation_ = {};
  permit_.set_weight(body.size());
  const auto owner = std::make_shared<const std::pair<std::string, FairSemaphore::Permit>>(
      std::move(body), std::move(permit_));
  return {owner, as_byte_span(owner->first)};
}

ResponseMemory::ResponseMemory(MemoryBudget& memory, double max_fraction)
    : memory_(memory),
      max_bytes_(
          static_cast<std::size_t>(static_cast<double>(memory.get_limit_bytes()) * max_fraction)),
      large_responses_("memory for its response", memory.get_limit_bytes() / 8),
      small_responses_("memory for its response", memory.get_limit_bytes() / 16) {}

Task<Result<ResponseMemory::Grant>> ResponseMemory::acquire_grant(std::size_t byte_count) {
  Grant grant;
  grant.memory_ = &memory_;
  FairSemaphore& semaphore =
      byte_count > memory_.get_limit_bytes() / 128 ? large_responses_ : small_responses_;
  TRAFMAT_CO_ASSIGN(grant.permit_, co_await semaphore.acquire_permit(byte_count, kGrantTimeout));
  co_return grant;
}

std::size_t estimate_answer_bytes(std::size_t window_count, std::size_t top_count) {
  // The text is there twice while its string grows.
  constexpr std::size_t kFixedBytes = 4096;
  constexpr std::size_t kBytesPerWindow = sizeof(Window) + (std::size_t{2} * 340);
  constexpr std::size_t kTextBytesPerRank = std::size_t{2} * 48;
  constexpr std::size_t kRankingCount = 4;
  return kFixedBytes + (window_count * kBytesPerWindow) +
         (kRankingCount * top_count * kTextBytesPerRank) +
         (kRankingCount * std::max<std::size_t>(top_count, kStoredTopCount) *
          sizeof(RankedAddress));
}

}  // namespace trafmat
