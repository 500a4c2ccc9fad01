#pragma once

#include <cstdint>

#include "common/memory_budget.h"

namespace trafmat {

// Keeps freed memory for reuse in proportion to `memory_limit_bytes`, and returns it to the system
// whenever the resident size approaches that limit. It then also charges `budget` for the resident
// memory that has no reservation, such as receive buffers and fragmentation, so that caches shrink
// and queries wait.
[[noreturn]] void run_allocator_monitor(std::uint64_t memory_limit_bytes, MemoryBudget& budget);

}  // namespace trafmat
