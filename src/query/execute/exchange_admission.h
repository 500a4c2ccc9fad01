#pragma once

#include <cstddef>
#include <span>

namespace trafmat {

// An exchange with a round of this size is *large*. Others never wait for each other.
inline constexpr std::size_t kMinLargeRoundBytes = std::size_t{24} << 20;

struct LargeExchange {
  std::size_t round_bytes = 0;  // Of its largest round on this node.
  bool is_for_analyst = false;
};

// Returns whether `exchange` may start a round while the `older` ones are unfinished on this node.
// No exchange waits for a newer one, so exchanges cannot block each other across nodes.
[[nodiscard]] bool can_start_round(LargeExchange exchange, std::span<const LargeExchange> older);

}  // namespace trafmat
