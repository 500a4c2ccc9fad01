#pragma once

#include <cstddef>
#include <cstdint>

namespace trafmat {

// Returns the sorting throughput of `thread_count` of this machine's processors running at once, at
// least 1. One current server processor yields about kDefaultNodeWeight. Blocks for about 0.3 s.
[[nodiscard]] std::uint32_t measure_node_weight(std::size_t thread_count);

}  // namespace trafmat
