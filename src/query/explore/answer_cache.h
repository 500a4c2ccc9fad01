#pragma once

#include <cstddef>
#include <string>
#include <utility>

#include "common/bytes.h"
#include "common/cut.h"
#include "common/single_flight.h"
#include "query/summary/lru_cache.h"

namespace trafmat {

// Caches answers about cuts, which never change, and computes each once for all concurrent
// requests. Use it from one executor.
class AnswerCache {
 public:
  using Key = std::pair<Cut, std::string>;  // The string identifies the question.

  // A computation that has run for `long_task_time` continues for up to kLongTaskTimeout without
  // a request. Otherwise one that outlasts a request's deadline would fail on every retry.
  AnswerCache(MemoryBudget& memory, std::size_t capacity_bytes,
              Duration long_task_time = std::chrono::seconds(20))
      : answers_(memory, capacity_bytes), long_task_time_(long_task_time) {}

  // Runs `task`, whose bytes must not be empty, unless the answer is cached or being computed.
  Task<Result<SharedBytes>> get_answer(Key key, Task<Result<SharedBytes>> task) {
    if (SharedBytes cached = answers_.find_value(key); !cached.empty()) {
      co_return cached;
    }
    Result<SharedBytes> answer =
        co_await running_tasks_.run_task(key, run_and_extend(std::move(task)));
    if (answer) {
      answers_.insert_value(key, *answer, answer->size() + key.first.size() * sizeof(FeedRange));
    }
    co_return answer;
  }

 private:
  static constexpr Duration kLongTaskTimeout = std::chrono::minutes(10);

  Task<Result<SharedBytes>> run_and_extend(Task<Result<SharedBytes>> task) const {
    const Executor executor = co_await asio::this_coro::executor;
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the reference is per thread.
    const WorkContextPtr context = get_work_context();
    const auto answer = start_task(bind_work_context(executor, context), std::move(task));
    if (!co_await answer.wait_for(long_task_time_)) {
      WorkAttributes attributes = context->get_attributes();
      attributes.deadline = Clock::now() + kLongTaskTimeout;
      static_cast<void>(context->add_waiter(WorkContext::create(attributes)));
    }
    co_return co_await answer.wait();
  }

  LruCache<Key, SharedBytes> answers_;
  Duration long_task_time_;
  SingleFlight<Key, Result<SharedBytes>> running_tasks_;
};

}  // namespace trafmat
