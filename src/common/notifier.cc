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
  for (Registration& registration : registrations) {
    auto wake_waiter = [weak_waiter = std::move(registration.waiter)] {
      if (const auto waiter = weak_waiter.lock()) {
        waiter->timer.cancel();
      }
    };
    if (registration.mailbox && registration.mailbox != LoopMailbox::get_current()) {
      registration.mailbox->post_function(std::move(wake_waiter));
    } else {
      asio::post(registration.executor, std::move(wake_waiter));
    }
  }
}

Task<bool> Notifier::wait_for_change(std::uint64_t version, TimePoint deadline) {
  const Executor executor = co_await asio::this_coro::executor;
  std::unique_lock lock(mutex_);
  if (get_version() != version) {
    co_return true;
  }
  const auto waiter = std::make_shared<Waiter>(executor, deadline);
  const auto registration =
      registrations_.insert(registrations_.end(), {executor, LoopMailbox::get_current(), waiter});
  lock.unlock();

  co_await waiter->timer.async_wait(asio::as_tuple(asio::use_awaitable));

  lock.lock();
  if (get_version() != version) {
    co_return true;
  }
  registrations_.erase(registration);
  co_return false;
}

}  // namespace trafmat
