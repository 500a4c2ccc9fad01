#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "common/future.h"

namespace trafmat {

// What the handler of a request reports to its client. Thread-safe.
struct JobProgress {
  Future<bool> is_job;  // Set to true when the request becomes one.
  std::atomic<std::uint64_t> packet_count = 0;
  std::atomic<std::uint64_t> loaded_packet_count = 0;
};

using JobProgressPtr = std::shared_ptr<JobProgress>;

}  // namespace trafmat
