#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "common/fair_semaphore.h"
#include "rpc/stream.h"

namespace trafmat {

// Closes `stream` if one transfer takes a minute, or if it stalls while other requests wait for
// `memory`, of which the transfer holds a part. Must not outlive either.
class TransferTimeout {
 public:
  // While no request waits, each transferred byte adds `extension_per_byte` to the minute.
  TransferTimeout(Stream& stream, const FairSemaphore& memory, Duration extension_per_byte = {});

  // `has_waiters` tells whether requests wait for other memory that the transfer holds. May be
  // null.
  void set_waiter_check(std::function<bool()> has_waiters);

  void record_progress(std::size_t byte_count);

 private:
  struct State;

  static void schedule_check(const std::shared_ptr<State>& state);

  std::shared_ptr<State> state_;
};

}  // namespace trafmat
