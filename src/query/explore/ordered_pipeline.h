#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <utility>

#include "common/future.h"
#include "common/result.h"
#include "query/explore/pipeline_depth.h"

namespace trafmat {

// Runs `produce(index)`, a Task<Result<T>>, for each index in [0, count), and awaits
// `consume(value)`, a Task<Status>, in index order. At most `depth` values are in production or
// unconsumed. Returns the first error or a cancellation, once no task is running.
template <typename T, typename Producer, typename Consumer>
Task<Status> run_ordered_pipeline(std::size_t count, PipelineDepth& depth, Producer produce,
                                  Consumer consume) {
  const Executor executor = co_await asio::this_coro::executor;
  std::deque<Future<Result<T>>> pending;
  Status status;
  for (std::size_t next_index = 0;; pending.pop_front()) {
    if (status) {
      status = check_not_cancelled();
    }
    if (!pending.empty() && std::ranges::all_of(pending, &Future<Result<T>>::is_ready)) {
      depth.decrease_depth();
    } else if (next_index < count && (pending.empty() || !pending.front().is_ready())) {
      co_await depth.increase_depth();
    }
    while (status && next_index < count && pending.size() < depth.get_depth()) {
      pending.push_back(start_task(executor, produce(next_index++)));
    }
    if (pending.empty()) {
      co_return status;
    }
    Result<T> value = co_await pending.front().wait();
    if (status && value) {
      status = co_await consume(std::move(*value));
    } else if (status) {
      status = value.error();
    }
  }
}

}  // namespace trafmat
