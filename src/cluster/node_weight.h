#pragma once

#include <cstddef>
#include <cstdint>

namespace trafmat {

// Returns this machine's sorting throughput with `thread_count` concurrent threads, at least 1. One
// current server core yields about kDefaultNodeWeight. Blocks for about 0.3 s. Other busy processes
// lower the result, so nodes that share a machine should have configured weights.
[[nodiscard]] std::uint32_t measure_node_weight(std::size_t thread_count);

}  // namespace trafmat
