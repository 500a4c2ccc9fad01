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

namespace trafmat {

namespace asio = boost::asio;

// A lazy coroutine. It always resumes on the executor that started it. Pass arguments by value
// unless the caller awaits the task in the same expression.
template <typename T = void>
using Task = asio::awaitable<T>;

using Executor = asio::any_io_executor;

Task<> sleep_for(Duration duration);

// Starts `task` on `executor` without waiting for it. `task` is a Task<>, or a function that
// returns one and is kept alive, with its captures, until the task ends. An exception that escapes
// the task terminates the process.
template <typename TaskOrFunction>
void spawn_task(const Executor& executor, TaskOrFunction task) {
  asio::co_spawn(executor, std::move(task), [](const std::exception_ptr& exception) {
    if (exception) {
      std::rethrow_exception(exception);
    }
  });
}

// Runs `task` on `executor`, then resumes the caller on its own executor. T must be void or
// default-constructible.
template <typename T>
Task<T> run_on(const Executor& executor, Task<T> task) {
  return asio::co_spawn(executor, std::move(task), asio::use_awaitable);
}

// As run_on, for a function that is not a coroutine.
template <typename Function, typename T = std::invoke_result_t<Function&>>
Task<T> call_on(const Executor& executor, Function function) {
  return run_on(executor, [](Function body) -> Task<T> { co_return body(); }(std::move(function)));
}

}  // namespace trafmat
