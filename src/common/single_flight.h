#pragma once

#include <list>
#include <utility>

#include "common/future.h"

namespace trafmat {

// Lets concurrent requests for one key share a computation. It runs in a work context of its own,
// which is as urgent as its most urgent waiter and is cancelled once all of them are. Confined to
// one event loop.
template <typename Key, typename Value>
class SingleFlight {
 public:
  // Runs `task`, or discards it and waits for the running task of `key`. Takes time linear in the
  // number of running tasks.
  Task<Value> run_task(Key key, Task<Value> task) {
    if (const Call* call = join_call(key)) {
      co_return co_await call->result.wait();
    }
    const auto call = add_call(std::move(key));
    co_return co_await run_in_context(call->context, finish_call(call, std::move(task)));
  }

  // As run_task(), but `task` runs on `executor` even if nothing awaits the result. A caller that
  // stops waiting without being cancelled keeps the task alive until the caller's deadline.
  Future<Value> start_task(const Executor& executor, Key key, Task<Value> task) {
    if (const Call* call = join_call(key)) {
      return call->result;
    }
    const auto call = add_call(std::move(key));
    return trafmat::start_task(bind_work_context(executor, call->context),
                               finish_call(call, std::move(task)));
  }

 private:
  struct Call {
    Key key;
    WorkContextPtr context;
    Future<Value> result;
  };

  // Returns null unless `key` has a task that is not cancelled.
  const Call* join_call(const Key& key) {
    for (const Call& call : calls_) {
      if (call.key == key && call.context->add_waiter(get_work_context())) {
        return &call;
      }
    }
    return nullptr;
  }

  std::list<Call>::iterator add_call(Key key) {
    return calls_.insert(calls_.end(),
                         {std::move(key), WorkContext::create_shared(get_work_context()), {}});
  }

  Task<Value> finish_call(std::list<Call>::iterator call, Task<Value> task) {
    Value result = co_await std::move(task);
    call->result.set_value(result);
    calls_.erase(call);
    co_return result;
  }

  std::list<Call> calls_;
};

}  // namespace trafmat
