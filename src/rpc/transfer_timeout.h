#pragma once

#include <cstddef>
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

  void record_progress(std::size_t byte_count);

 private:
  struct State;

  static void schedule_check(const std::shared_ptr<State>& state);

  std::shared_ptr<State> state_;
};

}  // namespace trafmat
