#include "common/async.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

namespace trafmat {
namespace {

namespace execution = asio::execution;

// An event loop's executor that runs every function in a WorkScope. Asio resumes a coroutine
// through its executor, so the context follows the coroutine. It fits into an Executor without
// allocation.
template <typename LoopExecutor>
struct ContextExecutor {
  LoopExecutor loop;
  WorkContextPtr context;

  bool operator==(const ContextExecutor&) const noexcept = default;

  [[nodiscard]] asio::execution_context& query(execution::context_t /*property*/) const noexcept {
    return loop.context();
  }
  [[nodiscard]] execution::blocking_t query(execution::blocking_t property) const noexcept {
    return asio::query(loop, property);
  }
  [[nodiscard]] ContextExecutor require(execution::blocking_t::never_t property) const {
    return {asio::require(loop, property), context};
  }
  [[nodiscard]] ContextExecutor require(execution::blocking_t::possibly_t property) const {
    return {asio::require(loop, property), context};
  }

  template <typename Function>
  void execute(Function function) const {
    loop.execute([function = std::move(function), context = context]() mutable {
      const WorkScope scope(std::move(context));
      function();
    });
  }
};

}  // namespace

Executor bind_work_context(const Executor& executor, WorkContextPtr context) {
  using LoopExecutor = asio::io_context::executor_type;
  // Every executor of this program belongs to an io_context.
  const LoopExecutor loop =
      static_cast<asio::io_context&>(asio::query(executor, execution::context)).get_executor();
  // Only a task that can start inside another WorkScope needs one for a null context.
  if (!context && !get_work_context()) {
    return loop;
  }
  return ContextExecutor<LoopExecutor>{loop, std::move(context)};
}

Task<> sleep_for(Duration duration) {
  asio::steady_timer timer(co_await asio::this_coro::executor, duration);
  co_await timer.async_wait(asio::use_awaitable);
}

}  // namespace trafmat
