#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/awaitable.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/this_coro.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <exception>
#include <type_traits>
#include <utility>

#include "common/clock.h"
#include "common/work_context.h"

namespace trafmat {

namespace asio = boost::asio;

// A lazy coroutine. It always resumes on the executor that started it. Pass arguments by value
// unless the caller awaits the task in the same expression.
template <typename T = void>
using Task = asio::awaitable<T>;

using Executor = asio::any_io_executor;

Task<> sleep_for(Duration duration);

// Returns an executor of the same event loop, whose tasks have `context`, which may be null. The
// executor of a coroutine with a context is such an executor.
[[nodiscard]] Executor bind_work_context(const Executor& executor, WorkContextPtr context);

// Starts `task` on `executor` without waiting for it. `task` is a Task<>, or a function that
// returns one and is kept alive, with its captures, until the task ends. An exception that escapes
// the task terminates the process. The task has the work context of `executor`: the caller's with
// `co_await asio::this_coro::executor`, and none with an executor of the Runtime.
template <typename TaskOrFunction>
void spawn_task(const Executor& executor, TaskOrFunction task) {
  const WorkScope scope(nullptr);  // The task can start inside this call.
  asio::co_spawn(executor, std::move(task), [](const std::exception_ptr& exception) {
    if (exception) {
      std::rethrow_exception(exception);
    }
  });
}

// Runs `task` on `executor` with `context`, which may be null, then resumes the caller on its own
// executor. T must be void or default-constructible.
template <typename T>
Task<T> run_on(Executor executor, WorkContextPtr context, Task<T> task) {
  // The caller can resume inside the task's last WorkScope.
  WorkContextPtr caller_context = get_work_context();
  Task<T> run = asio::co_spawn(bind_work_context(executor, std::move(context)), std::move(task),
                               asio::use_awaitable);
  if constexpr (std::is_void_v<T>) {
    co_await std::move(run);
    WorkScope::replace_context(std::move(caller_context));
  } else {
    T result = co_await std::move(run);
    WorkScope::replace_context(std::move(caller_context));
    co_return result;
  }
}

// As above, with the caller's work context.
template <typename T>
Task<T> run_on(Executor executor, Task<T> task) {
  co_return co_await run_on(std::move(executor), get_work_context(), std::move(task));
}

// As above, on the caller's event loop.
template <typename T>
Task<T> run_in_context(WorkContextPtr context, Task<T> task) {
  co_return co_await run_on(co_await asio::this_coro::executor, std::move(context),
                            std::move(task));
}

// As run_on, for a function that is not a coroutine.
template <typename Function, typename T = std::invoke_result_t<Function&>>
Task<T> call_on(const Executor& executor, Function function) {
  return run_on(executor, [](Function body) -> Task<T> { co_return body(); }(std::move(function)));
}

}  // namespace trafmat
