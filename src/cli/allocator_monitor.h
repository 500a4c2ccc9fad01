#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>

#include "common/memory_budget.h"

namespace trafmat {

// These two require jemalloc. `statistics` names page counts of "stats.arenas", which are added.
[[nodiscard]] unsigned read_arena_count();
[[nodiscard]] std::size_t read_arena_page_bytes(unsigned arena,
                                                std::initializer_list<const char*> statistics);

// Keeps all freed memory for reuse, for a process whose buffers are bounded. Returning pages splits
// huge pages, which slows the kernels and halves the throughput of direct I/O.
void retain_freed_memory();

// Touches `byte_count` bytes on all processors and leaves them with the allocator, which keeps them
// when the load drops.
void preallocate_memory(std::uint64_t byte_count);

// Keeps freed memory for reuse, and returns it to the system when the load has dropped or the
// resident size approaches `memory_limit_bytes`. Near the limit it also charges `budget` for the
// allocated memory that has no reservation, such as receive buffers and fragmentation, so that
// caches shrink and queries wait.
[[noreturn]] void run_allocator_monitor(std::uint64_t memory_limit_bytes, MemoryBudget& budget);

}  // namespace trafmat
