#include "evaluate/exchange_admission.h"

#include <algorithm>

namespace trafmat {
namespace {

// An exchange with a round of this size takes both of a node's slots.
constexpr std::size_t kMinExclusiveRoundBytes = std::size_t{160} << 20;

}  // namespace

bool can_start_round(LargeExchange exchange, std::span<const LargeExchange> older) {
  if (older.empty() || (older.size() == 1 && older[0].round_bytes < kMinExclusiveRoundBytes)) {
    return true;
  }
  // When a high level seals, the publisher's exchanges can hold the slots for seconds.
  return exchange.is_for_analyst && exchange.round_bytes < kMinExclusiveRoundBytes &&
         std::ranges::none_of(
             older,
             [](LargeExchange other) {
               return other.is_for_analyst && other.round_bytes < kMinExclusiveRoundBytes;
             });
}

}  // namespace trafmat
