#include "common/notifier.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/loop_mailbox.h"

namespace trafmat {

// The pending timer wait owns the suspended coroutine, so Runtime::stop() destroys it.
struct Notifier::Waiter {
  Waiter(const Executor& executor, TimePoint deadline) : timer(executor, deadline) {}

  asio::steady_timer timer;
};

void Notifier::notify_all() {
  std::list<Registration> registrations;
  {
    const std::lock_guard lock(mutex_);
    ++version_;
    registrations.swap(registrations_);
  }
  for (const Registration& registration : registrations) {
    registration.wake_waiter();
  }
}

void Notifier::Registration::wake_waiter() const {
  auto cancel_timer = [weak_waiter = waiter] {
    if (const auto live_waiter = weak_waiter.lock()) {
      live_waiter->timer.cancel();
    }
  };
  if (!mailbox) {
    asio::post(executor, std::move(cancel_timer));
  } else if (mailbox == LoopMailbox::get_current()) {
    cancel_timer();  // Only queues the waiter's resumption.
  } else {
    mailbox->post_function(std::move(cancel_timer));
  }
}

Task<bool> Notifier::wait_for_change(std::uint64_t version, TimePoint deadline) {
  return wait_for_wakeup(version, deadline, /*is_cancellable=*/false);
}

Task<bool> Notifier::wait_unless_cancelled(std::uint64_t version, TimePoint deadline) {
  // Any change of the context ends a wait, because it can move the context's deadline.
  while (get_version() == version && Clock::now() < deadline && check_not_cancelled()) {
    co_await wait_for_wakeup(version, std::min(deadline, get_work_attributes().deadline),
                             /*is_cancellable=*/true);
  }
  co_return get_version() != version;
}

Task<bool> Notifier::wait_for_wakeup(std::uint64_t version, TimePoint deadline,
                                     bool is_cancellable) {
  const Executor executor = co_await asio::this_coro::executor;
  std::unique_lock lock(mutex_);
  if (get_version() != version) {
    co_return true;
  }
  const auto waiter = std::make_shared<Waiter>(executor, deadline);
  const auto registration =
      registrations_.insert(registrations_.end(), {executor, LoopMailbox::get_current(), waiter});
  WorkContext::Subscription subscription;
  if (is_cancellable && get_work_context()) {
    subscription = get_work_context()->subscribe([copy = *registration] { copy.wake_waiter(); });
  }
  lock.unlock();

  if (!subscription || check_not_cancelled()) {
    co_await waiter->timer.async_wait(asio::as_tuple(asio::use_awaitable));
  }

  lock.lock();
  if (get_version() != version) {
    co_return true;
  }
  registrations_.erase(registration);
  co_return false;
}

}  // namespace trafmat
