#pragma once

#include <cstddef>
#include <string>
#include <utility>

#include "common/bytes.h"
#include "common/cut.h"
#include "common/single_flight.h"
#include "query/lru_cache.h"

namespace trafmat {

// Caches answers about cuts, which never change, and computes each once for all concurrent
// requests. Use it from one executor.
class AnswerCache {
 public:
  using Key = std::pair<Cut, std::string>;  // The string identifies the question.

  AnswerCache(MemoryBudget& memory, std::size_t capacity_bytes)
      : answers_(memory, capacity_bytes) {}

  // Runs `task`, whose bytes must not be empty, unless the answer is cached or being computed.
  Task<Result<SharedBytes>> get_answer(Key key, Task<Result<SharedBytes>> task) {
    if (SharedBytes cached = answers_.find_value(key); !cached.empty()) {
      co_return cached;
    }
    Result<SharedBytes> answer = co_await running_tasks_.run_task(key, std::move(task));
    if (answer) {
      answers_.insert_value(key, *answer, answer->size() + key.first.size() * sizeof(FeedRange));
    }
    co_return answer;
  }

 private:
  LruCache<Key, SharedBytes> answers_;
  SingleFlight<Key, Result<SharedBytes>> running_tasks_;
};

}  // namespace trafmat
