#include "common/loop_mailbox.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <utility>

#include "common/check.h"

namespace trafmat {
namespace {

thread_local std::shared_ptr<LoopMailbox> current_mailbox;

}  // namespace

void LoopMailbox::attach_to_thread(const Executor& executor) {
  current_mailbox = std::make_shared<LoopMailbox>();
  spawn_task(executor, run_functions(current_mailbox));
}

const std::shared_ptr<LoopMailbox>& LoopMailbox::get_current() { return current_mailbox; }

LoopMailbox::LoopMailbox() : event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  TRAFMAT_CHECK(event_.get() >= 0, "eventfd failed with errno={}", errno);
}

void LoopMailbox::post_function(std::function<void()> function) {
  std::unique_lock lock(mutex_);
  functions_.push_back(std::move(function));
  if (functions_.size() == 1) {
    lock.unlock();
    eventfd_write(event_.get(), 1);
  }
}

Task<> LoopMailbox::run_functions(std::shared_ptr<LoopMailbox> mailbox) {
  // A duplicate, because other threads can post after the loop has destroyed this task.
  asio::posix::stream_descriptor event(co_await asio::this_coro::executor,
                                       fcntl(mailbox->event_.get(), F_DUPFD_CLOEXEC, 0));
  for (std::vector<std::function<void()>> functions;; functions.clear()) {
    eventfd_t count = 0;
    co_await event.async_read_some(asio::buffer(&count, sizeof(count)), asio::use_awaitable);
    {
      const std::lock_guard lock(mailbox->mutex_);
      functions.swap(mailbox->functions_);
    }
    for (const auto& function : functions) {
      function();
    }
  }
}

}  // namespace trafmat
