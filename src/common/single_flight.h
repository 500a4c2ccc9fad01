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
    const auto call = calls_.insert(calls_.end(), {std::move(key), {}});
    Value result = co_await std::move(task);
    call->result.set_value(result);
    calls_.erase(call);
    co_return result;
  }

 private:
  struct Call {
    Key key;
    Future<Value> result;
  };

  std::list<Call> calls_;
};

}  // namespace trafmat
