#include "cli/allocator_monitor.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "common/process.h"

// Null in sanitizer builds, which do not link jemalloc.
#pragma weak mallctl

namespace trafmat {
namespace {

constexpr std::chrono::milliseconds kPollInterval(200);
constexpr std::uint64_t kLimitBytesPerDecayMillisecond = std::uint64_t{1} << 20;
constexpr std::uint64_t kMaxDecayMilliseconds = 10'000;

// Freed pages return to the system over `decay_ms`. Setting it also returns those freed so far.
void set_decay_time(ssize_t decay_ms) {
  unsigned arena_count = 0;
  std::size_t size = sizeof(arena_count);
  if (mallctl == nullptr || mallctl("arenas.narenas", &arena_count, &size, nullptr, 0) != 0) {
    return;
  }
  mallctl("arenas.dirty_decay_ms", nullptr, nullptr, &decay_ms, sizeof(decay_ms));
  for (unsigned arena = 0; arena < arena_count; ++arena) {
    mallctl(fmt::format("arena.{}.dirty_decay_ms", arena).c_str(), nullptr, nullptr, &decay_ms,
            sizeof(decay_ms));
  }
}

}  // namespace

void run_allocator_monitor(std::uint64_t memory_limit_bytes) {
  const auto decay_ms = static_cast<ssize_t>(
      std::min(memory_limit_bytes / kLimitBytesPerDecayMillisecond, kMaxDecayMilliseconds));
  set_decay_time(decay_ms);
  for (bool was_near_limit = false;;) {
    std::this_thread::sleep_for(kPollInterval);
    const Result<ProcessUsage> usage = read_process_usage(getpid());
    const bool is_near_limit = usage && usage->resident_bytes > memory_limit_bytes / 8 * 7;
    if (is_near_limit != was_near_limit) {
      set_decay_time(is_near_limit ? 0 : decay_ms);
      was_near_limit = is_near_limit;
    }
  }
}

}  // namespace trafmat
