#pragma once

#include <cstdint>

namespace trafmat {

// Starts threads that fault in pages shortly before a growing heap reaches them. In a
// virtual machine, the first touch of a huge page can otherwise block an event loop for 10 ms
// (journal/allocator.md). Does nothing without jemalloc, or under a limit too small for huge pages.
// With `is_eager`, idle processors also fault in most of the limit at once, as long as half of the
// machine's memory stays free. The first seconds of a full load then need no processor for that.
void start_heap_prefault(std::uint64_t memory_limit_bytes, bool is_eager);

}  // namespace trafmat
