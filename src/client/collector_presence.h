#pragma once

#include <atomic>
#include <cstdint>

#include "common/file.h"

namespace trafmat {

// Shows the collectors of one input and feed in a network namespace whether another one is waiting
// for its session, which the cluster cannot tell them during an outage. A waiting collector binds
// an abstract Unix socket, and never reads from it. If a system call fails, no collector is seen.
class CollectorPresence {
 public:
  // Announces this collector as waiting. An `id` of 0 disables both directions.
  explicit CollectorPresence(std::uint64_t id);

  void remove_announcement();

  // Thread-safe, and does not block.
  [[nodiscard]] bool has_waiting_peer() const;

 private:
  std::uint64_t id_;
  FileDescriptor socket_;
  std::atomic<int> own_slot_ = -1;
};

}  // namespace trafmat
