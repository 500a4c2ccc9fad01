#pragma once

#include <cstdint>

namespace trafmat {

// Returns a hash of the host's name and boot id, or 0 if that is unavailable. Processes with equal
// results read the same wall clock and the same monotonic clock.
[[nodiscard]] std::uint64_t get_host_clock_id();

}  // namespace trafmat
