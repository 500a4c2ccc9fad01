#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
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

  // A computation that has run for `long_task_time` awaits a retry for `retry_timeout` after the
  // end of its last request. Otherwise one that outlasts a request's deadline would always fail.
  AnswerCache(MemoryBudget& memory, std::size_t capacity_bytes,
              Duration long_task_time = std::chrono::seconds(20),
              Duration retry_timeout = std::chrono::seconds(5))
      : answers_(memory, capacity_bytes),
        long_task_time_(long_task_time),
        retry_timeout_(retry_timeout) {}

  // Runs `task`, whose bytes must not be empty, unless the answer is cached or being computed.
  Task<Result<SharedBytes>> get_answer(Key key, Task<Result<SharedBytes>> task) {
    if (SharedBytes cached = answers_.find_value(key); !cached.empty()) {
      co_return cached;
    }
    const CacheStamp stamp;
    const auto request = requests_.emplace(key, get_work_context());
    Result<SharedBytes> answer =
        co_await running_tasks_.run_task(key, run_and_extend(key, std::move(task)));
    requests_.erase(request);
    if (answer) {
      answers_.insert_value(key, *answer, answer->size() + key.first.size() * sizeof(FeedRange),
                            stamp);
    }
    co_return answer;
  }

 private:
  [[nodiscard]] bool has_request(const Key& key) const {
    const auto [begin, end] = requests_.equal_range(key);
    return std::any_of(begin, end, [](const auto& request) {
      return !request.second || !request.second->is_cancelled();
    });
  }

  Task<Result<SharedBytes>> run_and_extend(Key key, Task<Result<SharedBytes>> task) const {
    const Executor executor = co_await asio::this_coro::executor;
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the reference is per thread.
    const WorkContextPtr context = get_work_context();
    const auto answer = start_task(bind_work_context(executor, context), std::move(task));
    if (!co_await answer.wait_for(long_task_time_)) {
      WorkAttributes attributes = context->get_attributes();
      attributes.deadline = TimePoint::max();
      static_cast<void>(context->add_waiter(WorkContext::create(attributes)));
      for (TimePoint request_time = Clock::now(); !co_await answer.wait_for(retry_timeout_ / 10);) {
        if (has_request(key)) {
          request_time = Clock::now();
        } else if (Clock::now() >= request_time + retry_timeout_) {
          context->cancel();
        }
      }
    }
    co_return co_await answer.wait();
  }

  LruCache<Key, SharedBytes> answers_;
  Duration long_task_time_;
  Duration retry_timeout_;
  std::multimap<Key, WorkContextPtr> requests_;  // Those that await a computation.
  SingleFlight<Key, Result<SharedBytes>> running_tasks_;
};

}  // namespace trafmat
