#pragma once

#include <boost/asio/post.hpp>
#include <utility>

#include "common/async.h"

namespace trafmat {

// Connects a coroutine to a state machine: runs `task` on `executor` and passes its result to
// `callback`, never before this function returns.
template <typename T, typename Callback>
void spawn_with_callback(const Executor& executor, Task<T> task, Callback callback) {
  asio::post(executor,
             [executor, task = std::move(task), callback = std::move(callback)]() mutable {
               spawn_task(executor, [](Task<T> body, Callback done) -> Task<> {
                 done(co_await std::move(body));
               }(std::move(task), std::move(callback)));
             });
}

}  // namespace trafmat
