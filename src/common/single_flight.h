#pragma once

#include <algorithm>
#include <list>
#include <utility>

#include "common/future.h"

namespace trafmat {

// Lets concurrent requests for one key share a computation. Confined to one executor.
template <typename Key, typename Value>
class SingleFlight {
 public:
  // Runs `task`, or discards it and waits for the running task of `key`. Takes time linear in the
  // number of running tasks.
  Task<Value> run_task(Key key, Task<Value> task) {
    if (const auto call = std::ranges::find(calls_, key, &Call::key); call != calls_.end()) {
      co_return co_await call->result.wait();
    }
    co_return co_await finish_call(calls_.insert(calls_.end(), {std::move(key), {}}),
                                   std::move(task));
  }

  // As run_task(), but `task` runs to completion on `executor` even if nothing awaits the result.
  Future<Value> start_task(const Executor& executor, Key key, Task<Value> task) {
    auto call = std::ranges::find(calls_, key, &Call::key);
    if (call != calls_.end()) {
      return call->result;
    }
    call = calls_.insert(calls_.end(), {std::move(key), {}});
    return trafmat::start_task(executor, finish_call(call, std::move(task)));
  }

 private:
  struct Call {
    Key key;
    Future<Value> result;
  };

  Task<Value> finish_call(std::list<Call>::iterator call, Task<Value> task) {
    Value result = co_await std::move(task);
    call->result.set_value(result);
    calls_.erase(call);
    co_return result;
  }

  std::list<Call> calls_;
};

}  // namespace trafmat
