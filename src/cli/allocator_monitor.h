#pragma once

#include <cstdint>

namespace trafmat {

// Keeps freed memory for reuse in proportion to `memory_limit_bytes`, and returns it to the system
// whenever the resident size approaches that limit.
[[noreturn]] void run_allocator_monitor(std::uint64_t memory_limit_bytes);

}  // namespace trafmat
