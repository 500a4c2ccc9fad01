#pragma once

#include <cstdint>

namespace trafmat {

// Starts threads that fault in pages shortly before a growing heap reaches them. In a
// virtual machine, the first touch of a huge page can otherwise block an event loop for 10 ms
// (journal/allocator.md). Does nothing without jemalloc, or under a limit too small for huge pages.
void start_heap_prefault(std::uint64_t memory_limit_bytes);

}  // namespace trafmat
