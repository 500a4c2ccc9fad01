#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "common/future.h"
#include "common/memory_budget.h"

namespace trafmat {

// One of the few jobs that a node admits, until it is destroyed.
struct JobSlot {
  MemoryBudget& memory;
  MemoryReservation result_reservation;
};

// What the handler of a request reports to its client. Thread-safe.
struct JobProgress {
  Future<bool> is_job;            // Set to true when the request becomes one.
  std::shared_ptr<JobSlot> slot;  // Set before that. It lasts until the result is delivered.
  std::atomic<std::uint64_t> packet_count = 0;
  std::atomic<std::uint64_t> loaded_packet_count = 0;
};

using JobProgressPtr = std::shared_ptr<JobProgress>;

}  // namespace trafmat
