#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <utility>

#include "common/bytes.h"
#include "common/cut.h"
#include "common/future.h"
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
    const auto [running, is_new] = running_tasks_.try_emplace(key);
    if (!is_new) {
      co_return co_await running->second.wait();
    }
    Result<SharedBytes> answer = co_await std::move(task);
    if (answer) {
      answers_.insert_value(key, *answer, answer->size() + key.first.size() * sizeof(FeedRange));
    }
    running_tasks_.extract(running).mapped().set_value(answer);
    co_return answer;
  }

 private:
  LruCache<Key, SharedBytes> answers_;
  std::map<Key, Future<Result<SharedBytes>>> running_tasks_;
};

}  // namespace trafmat
