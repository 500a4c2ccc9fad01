#include "query/execute/exchange_admission.h"

#include <algorithm>

namespace trafmat {
namespace {

// An exchange with a round of this size takes both of a node's slots.
constexpr std::size_t kMinExclusiveRoundBytes = std::size_t{160} << 20;
// Covers one feed's level-26 scan on six nodes. Larger rounds would raise the peak memory too much.
constexpr std::size_t kMaxBypassRoundBytes = std::size_t{64} << 20;

bool can_bypass(LargeExchange exchange) {
  return exchange.is_for_analyst && exchange.round_bytes <= kMaxBypassRoundBytes;
}

}  // namespace

bool can_start_round(LargeExchange exchange, std::span<const LargeExchange> older) {
  if (older.empty() || (older.size() == 1 && older[0].round_bytes < kMinExclusiveRoundBytes)) {
    return true;
  }
  // When a high level seals, the publisher's exchanges can hold the slots for seconds.
  return can_bypass(exchange) && std::ranges::none_of(older, can_bypass);
}

}  // namespace trafmat
