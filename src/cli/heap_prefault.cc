#include "cli/heap_prefault.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <thread>
#include <vector>

#include "cli/allocator_monitor.h"
#include "common/prefault_planner.h"
#include "common/process.h"
#include "server/node.h"

// Null in sanitizer builds, which do not link jemalloc.
#pragma weak mallctl
#pragma weak mallocx
#pragma weak dallocx

namespace trafmat {
namespace {

constexpr std::chrono::milliseconds kGrowingPollInterval(60);
constexpr std::chrono::milliseconds kSteadyPollInterval(200);

// Gives `arena` one untouched extent, which it then uses from the lowest address up. Returns null
// if the address space is unavailable.
char* reserve_extent(unsigned arena, std::size_t byte_count) {
  const int flags = MALLOCX_ARENA(arena) | MALLOCX_TCACHE_NONE | MALLOCX_ALIGN(kHugePageBytes);
  void* const extent = mallocx(byte_count, flags);
  if (extent != nullptr) {
    dallocx(extent, flags);
    mallctl(fmt::format("arena.{}.purge", arena).c_str(), nullptr, nullptr, nullptr, 0);
  }
  return static_cast<char*>(extent);
}

std::size_t read_mapped_bytes(unsigned arena) {
  return read_arena_page_bytes(arena, {"pactive", "pdirty"});
}

// Runs at normal priority, because reading the statistics takes the allocator's locks.
void prefault_arena(unsigned arena, char* extent, std::size_t max_bytes) {
  pthread_setname_np(pthread_self(), "prefault");
  for (PrefaultPlanner planner(max_bytes);;) {
    const OffsetRange range = planner.plan_step(read_mapped_bytes(arena), Clock::now());
    if (range.empty()) {
      std::this_thread::sleep_for(planner.is_growing() ? kGrowingPollInterval
                                                       : kSteadyPollInterval);
    } else if (madvise(extent + range.begin, range.size(), MADV_POPULATE_WRITE) != 0) {
      return;  // Linux before 5.14 lacks MADV_POPULATE_WRITE.
    }
  }
}

// Faults in every `stride`-th huge page of each extent, from `first_page` up to `byte_count`.
void prefault_when_idle(const std::vector<char*>& extents, std::size_t byte_count,
                        std::size_t first_page, std::size_t stride) {
  pthread_setname_np(pthread_self(), "prefault-idle");
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_IDLE, &parameters);
  for (std::size_t page = first_page; page < byte_count / kHugePageBytes; page += stride) {
    for (char* const extent : extents) {
      if (2 * sysconf(_SC_AVPHYS_PAGES) < sysconf(_SC_PHYS_PAGES) ||
          madvise(extent + (page * kHugePageBytes), kHugePageBytes, MADV_POPULATE_WRITE) != 0) {
        return;
      }
    }
  }
}

}  // namespace

void start_heap_prefault(std::uint64_t memory_limit_bytes, bool is_eager) {
  if (mallctl == nullptr || memory_limit_bytes < kMinHugePageMemoryBytes) {
    return;
  }
  const unsigned arena_count = read_arena_count();
  std::vector<char*> extents;
  for (unsigned arena = 0; arena < arena_count; ++arena) {
    if (char* const extent = reserve_extent(arena, memory_limit_bytes)) {
      // Ends below the resident size at which run_allocator_monitor() shrinks the caches.
      std::thread(prefault_arena, arena, extent, memory_limit_bytes / 4 * 3 / arena_count).detach();
      extents.push_back(extent);
    }
  }
  const std::size_t thread_count = is_eager ? get_cpu_count() : 0;
  for (std::size_t index = 0; index < thread_count; ++index) {
    // The layers' share of the limit. The arenas can grow unequally, so more could exceed it.
    std::thread(prefault_when_idle, extents, memory_limit_bytes / 2 / arena_count, index,
                thread_count)
        .detach();
  }
}

}  // namespace trafmat
