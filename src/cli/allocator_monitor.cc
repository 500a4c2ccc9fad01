#include "cli/allocator_monitor.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>
#include <utility>
#include <vector>

#include "common/bytes.h"
#include "common/clock.h"
#include "common/decaying_maximum.h"
#include "common/process.h"

// Null in sanitizer builds, which do not link jemalloc.
#pragma weak mallctl
#pragma weak mallocx
#pragma weak dallocx

namespace trafmat {
namespace {

constexpr std::chrono::milliseconds kMaxPollInterval(200);
constexpr std::chrono::milliseconds kMinPollInterval(10);
// Code, stacks and thread caches take about 55 MiB. A lower target would refuse most queries.
constexpr std::int64_t kMinTargetBytes = std::int64_t{128} << 20;
// Two peers can send the largest frames of distinct links while a job uses the whole budget.
constexpr std::uint64_t kMinTargetHeadroomBytes = std::uint64_t{48} << 20;
constexpr std::size_t kChargeUnitBytes = std::size_t{1} << 20;
// Freed pages are returned at once when less than this, or 1/8 of the limit, remains. Several
// buffers for the largest frame can be allocated between two polls.
constexpr std::uint64_t kMinHeadroomBytes = std::uint64_t{96} << 20;
constexpr ssize_t kNoDecay = -1;
// A small node returns a free extent of this size at once. jemalloc does so only with a decay time.
// See journal/allocator.md.
constexpr std::size_t kSmallNodePurgedExtentBytes = std::size_t{1} << 20;
constexpr ssize_t kSmallNodeDecayMs = 10'000;
// Freed pages are returned once they have been the majority of the resident size for this long.
constexpr Duration kSurplusTimeout = std::chrono::seconds(15);

std::atomic<std::int64_t> preallocated_bytes = 0;

// Freed pages return to the system over `decay_ms`. Any value but kNoDecay also returns those freed
// so far.
void set_decay_time(ssize_t decay_ms) {
  const unsigned arena_count = read_arena_count();
  mallctl("arenas.dirty_decay_ms", nullptr, nullptr, &decay_ms, sizeof(decay_ms));
  for (unsigned arena = 0; arena < arena_count; ++arena) {
    mallctl(fmt::format("arena.{}.dirty_decay_ms", arena).c_str(), nullptr, nullptr, &decay_ms,
            sizeof(decay_ms));
  }
}

// Returns false if jemalloc, before version 5.3, lacks the setting.
bool set_purged_extent_size(std::size_t byte_count) {
  for (unsigned arena = 0; arena < read_arena_count(); ++arena) {
    // Creates the arena if no thread has used it yet.
    const int flags = MALLOCX_ARENA(arena) | MALLOCX_TCACHE_NONE;
    dallocx(mallocx(1, flags), flags);
    if (mallctl(fmt::format("arena.{}.oversize_threshold", arena).c_str(), nullptr, nullptr,
                &byte_count, sizeof(byte_count)) != 0) {
      return false;
    }
  }
  return true;
}

// The size of the freed pages that have not been returned.
std::int64_t read_freed_bytes() {
  return static_cast<std::int64_t>(read_arena_page_bytes(MALLCTL_ARENAS_ALL, {"pdirty"}));
}

// Returns the charge that leaves only `target_bytes - resident_bytes` of `budget` available. It is
// at most half of the budget, so that a node can always make progress.
std::size_t compute_charge(const MemoryBudget& budget, std::size_t current_charge,
                           std::int64_t resident_bytes, std::int64_t target_bytes) {
  const auto limit_bytes = static_cast<std::int64_t>(budget.get_limit_bytes());
  const auto used_bytes = static_cast<std::int64_t>(budget.get_used_bytes() - current_charge -
                                                    budget.get_waiting_bytes());
  return std::clamp<std::int64_t>(
      (limit_bytes - used_bytes) - (std::max(target_bytes, kMinTargetBytes) - resident_bytes), 0,
      limit_bytes / 2);
}

std::int64_t read_resident_bytes() {
  const Result<ProcessUsage> usage = read_process_usage(getpid());
  return usage ? static_cast<std::int64_t>(usage->resident_bytes) : 0;
}

// Returns the freed pages after the load has dropped.
class SurplusPurger {
 public:
  void check_surplus(std::int64_t resident_bytes, ssize_t usual_decay_ms) {
    const TimePoint now = Clock::now();
    if (now < next_check_time_) {
      return;
    }
    next_check_time_ = now + std::chrono::seconds(1);
    if (read_freed_bytes() <= std::max<std::int64_t>(resident_bytes / 2, 2 * preallocated_bytes)) {
      purge_time_ = now + kSurplusTimeout;
    } else if (now >= purge_time_) {
      set_decay_time(0);
      set_decay_time(usual_decay_ms);
    }
  }

 private:
  TimePoint next_check_time_;
  TimePoint purge_time_;
};

}  // namespace

unsigned read_arena_count() {
  unsigned arena_count = 0;
  std::size_t size = sizeof(arena_count);
  mallctl("arenas.narenas", &arena_count, &size, nullptr, 0);
  return arena_count;
}

std::size_t read_arena_page_bytes(unsigned arena, std::initializer_list<const char*> statistics) {
  std::uint64_t epoch = 1;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));  // Refreshes the statistics.
  std::size_t byte_count = 0;
  for (const char* statistic : statistics) {
    std::size_t page_count = 0;
    std::size_t size = sizeof(page_count);
    mallctl(fmt::format("stats.arenas.{}.{}", arena, statistic).c_str(), &page_count, &size,
            nullptr, 0);
    byte_count += page_count * getpagesize();
  }
  return byte_count;
}

void retain_freed_memory() {
  if (mallctl != nullptr) {
    set_decay_time(kNoDecay);
  }
}

void preallocate_memory(std::uint64_t byte_count) {
  if (byte_count == 0) {
    return;
  }
  retain_freed_memory();
  // Freed after the threads end, because jemalloc purges an arena that loses its last thread.
  std::vector<ByteBuffer> buffers(get_cpu_count());
  std::vector<std::jthread> threads;
  threads.reserve(buffers.size());
  for (ByteBuffer& buffer : buffers) {
    // Threads alternate between the arenas, which therefore get equal shares.
    threads.emplace_back([&buffer, size = byte_count / buffers.size()] {
      buffer = ByteBuffer(size);
      std::fill_n(buffer.data(), size, std::uint8_t{1});
    });
  }
  preallocated_bytes = static_cast<std::int64_t>(byte_count);
}

void run_allocator_monitor(std::uint64_t memory_limit_bytes, MemoryBudget& budget) {
  while (mallctl == nullptr) {
    pause();
  }
  // The rest of the limit absorbs running jobs, which cannot wait for memory.
  const auto target_bytes = static_cast<std::int64_t>(
      memory_limit_bytes - std::max(memory_limit_bytes / 5, kMinTargetHeadroomBytes));
  budget.set_critical_bytes(budget.get_limit_bytes() + (memory_limit_bytes / 16));
  const auto purge_bytes = static_cast<std::int64_t>(
      memory_limit_bytes - std::max(memory_limit_bytes / 8, kMinHeadroomBytes));
  // One largest batch takes a small node from below `purge_bytes` to its limit between two polls.
  ssize_t usual_decay_ms = kNoDecay;
  if (memory_limit_bytes < 4 * kMinHeadroomBytes && preallocated_bytes == 0) {
    usual_decay_ms = set_purged_extent_size(kSmallNodePurgedExtentBytes) ? kSmallNodeDecayMs : 0;
  }
  set_decay_time(usual_decay_ms);
  // A busy small node is always above `purge_bytes`. Below the target it returns small extents once
  // per poll, because a purge at each free would take most of its processor time.
  const std::int64_t immediate_purge_bytes =
      usual_decay_ms == kSmallNodeDecayMs ? target_bytes : purge_bytes;
  std::chrono::milliseconds interval = kMaxPollInterval;
  bool is_near_limit = false;
  SurplusPurger surplus_purger;
  // A job's reservation lowers compute_charge() until the job has touched its memory. If the charge
  // fell at once, that memory would be granted twice.
  DecayingMaximum recent_charge(/*decay_per_second=*/memory_limit_bytes / 16);
  std::int64_t previous_resident_bytes = 0;
  for (std::vector<MemoryReservation> charges;;) {
    std::int64_t resident_bytes = read_resident_bytes();
    if (resident_bytes > std::min(target_bytes, purge_bytes) || is_near_limit || !charges.empty()) {
      is_near_limit = resident_bytes > immediate_purge_bytes;
      set_decay_time(is_near_limit ? 0 : usual_decay_ms);
      resident_bytes = read_resident_bytes();
      const std::int64_t allocated_bytes = resident_bytes - read_freed_bytes();
      const std::size_t byte_count = recent_charge.add_sample(
          compute_charge(budget, charges.size() * kChargeUnitBytes, allocated_bytes, target_bytes),
          Clock::now());
      charges.resize(std::min(charges.size(), byte_count / kChargeUnitBytes));
      while (charges.size() < byte_count / kChargeUnitBytes) {
        charges.push_back(budget.force_reserve(kChargeUnitBytes));
      }
    }
    surplus_purger.check_surplus(resident_bytes, usual_decay_ms);
    const bool is_busy = resident_bytes != std::exchange(previous_resident_bytes, resident_bytes);
    // An idle node backs off, however much memory it holds.
    interval = is_busy && resident_bytes > target_bytes / 2
                   ? kMinPollInterval
                   : std::min(2 * interval, kMaxPollInterval);
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace trafmat
