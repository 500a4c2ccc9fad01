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
  TransferTimeout(Stream& stream, const FairSemaphore& memory);

  void record_progress(std::size_t byte_count);

 private:
  struct State;

  static void schedule_check(const std::shared_ptr<State>& state);

  std::shared_ptr<State> state_;
};

}  // namespace trafmat
