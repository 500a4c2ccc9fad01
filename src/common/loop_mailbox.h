#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "common/async.h"
#include "common/file.h"

namespace trafmat {

// Passes functions from other threads to an event loop. asio::post() wakes a loop while it holds
// the loop's mutex. The loop then preempts a low-priority caller, and blocks until that caller gets
// a core again (journal/query-loop.md). This wakes the loop after unlocking. Thread-safe.
class LoopMailbox {
 public:
  // Gives the calling thread, which must be the one that runs `executor`, a mailbox.
  static void attach_to_thread(const Executor& executor);

  // Returns null if the calling thread has none.
  [[nodiscard]] static const std::shared_ptr<LoopMailbox>& get_current();

  LoopMailbox();

  // `function` does not run if the loop has stopped.
  void post_function(std::function<void()> function);

 private:
  static Task<> run_functions(std::shared_ptr<LoopMailbox> mailbox);

  FileDescriptor event_;
  std::mutex mutex_;
  std::vector<std::function<void()>> functions_;
};

}  // namespace trafmat
