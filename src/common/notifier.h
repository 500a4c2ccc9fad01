#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>

#include "common/async.h"

namespace trafmat {

class LoopMailbox;

// A condition variable for coroutines. Thread-safe; must outlive its waiters.
//
// With state confined to one executor:   while (!ready_) co_await changed_.wait();
// Across threads, read get_version() before testing the condition and call wait_for_change().
class Notifier {
 public:
  void notify_all();

  // The number of notify_all() calls so far.
  [[nodiscard]] std::uint64_t get_version() const { return version_.load(); }

  // Return true once get_version() differs from `version`, or false at `deadline`.
  Task<bool> wait_for_change(std::uint64_t version, TimePoint deadline = TimePoint::max());

  // As wait_for_change(), but also returns false once the caller's work is cancelled.
  Task<bool> wait_unless_cancelled(std::uint64_t version, TimePoint deadline = TimePoint::max());

  // Wait for the next notify_all(). Return false on timeout.
  Task<bool> wait() { return wait_for_change(get_version()); }
  Task<bool> wait_until(TimePoint deadline) { return wait_for_change(get_version(), deadline); }
  Task<bool> wait_for(Duration timeout) { return wait_until(Clock::now() + timeout); }

 private:
  struct Waiter;
  struct Registration {
    Executor executor;
    std::shared_ptr<LoopMailbox> mailbox;  // Of the executor's thread, if it has one.
    std::weak_ptr<Waiter> waiter;

    void wake_waiter() const;
  };

  Task<bool> wait_for_wakeup(std::uint64_t version, TimePoint deadline, bool is_cancellable);

  std::mutex mutex_;
  std::atomic<std::uint64_t> version_ = 0;
  std::list<Registration> registrations_;
};

}  // namespace trafmat
