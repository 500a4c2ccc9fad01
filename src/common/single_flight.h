#pragma once

#include <cstddef>
#include <mutex>
#include <unordered_map>
#include <utility>

#include "common/future.h"
#include "common/rollback_count.h"

namespace trafmat {

// For keys of which only a few are in flight at once.
struct ConstantHash {
  std::size_t operator()(const auto& /*key*/) const { return 0; }
};

// Lets concurrent requests for one key share a computation. It runs in a work context of its own,
// which is as urgent as its most urgent waiter and is cancelled once all of them are. Thread-safe.
template <typename Key, typename Value, typename Hash = ConstantHash>
class SingleFlight {
 public:
  // Runs `task`, or discards it and waits for the running task of `key`. Takes time linear in the
  // number of running tasks whose keys have the same hash.
  Task<Value> run_task(Key key, Task<Value> task) {
    const auto [result, call] = join_or_add_call(std::move(key));
    if (call == nullptr) {
      co_return co_await result.wait();
    }
    co_return co_await run_in_context(call->second.context, finish_call(call, std::move(task)));
  }

  // As run_task(), but `task` runs on `executor` even if nothing awaits the result. A caller that
  // stops waiting without being cancelled keeps the task alive until the caller's deadline.
  Future<Value> start_task(const Executor& executor, Key key, Task<Value> task) {
    const auto [result, call] = join_or_add_call(std::move(key));
    if (call == nullptr) {
      return result;
    }
    return trafmat::start_task(bind_work_context(executor, call->second.context),
                               finish_call(call, std::move(task)));
  }

 private:
  struct Call {
    WorkContextPtr context;
    Future<Value> result;
    CacheStamp stamp;
  };
  using Calls = std::unordered_multimap<Key, Call, Hash>;
  using Entry = Calls::value_type;

  // Joins a task of `key` that is not cancelled and began after the last rollback, and returns its
  // result with null. Otherwise it also returns a new call, which the caller must finish.
  std::pair<Future<Value>, Entry*> join_or_add_call(Key key) {
    const std::lock_guard lock(mutex_);
    for (auto [entry, end] = calls_.equal_range(key); entry != end; ++entry) {
      if (entry->second.stamp.is_current() &&
          entry->second.context->add_waiter(get_work_context())) {
        return {entry->second.result, nullptr};
      }
    }
    Entry& call =
        *calls_.emplace(std::move(key), Call{WorkContext::create_shared(get_work_context())});
    return {call.second.result, &call};
  }

  Task<Value> finish_call(Entry* call, Task<Value> task) {
    Value result = co_await std::move(task);
    // First, so that a waiter that repeats its request does not join this call again.
    remove_call(call).mapped().result.set_value(result);
    co_return result;
  }

  // A rehash invalidates iterators, but not `call`.
  Calls::node_type remove_call(const Entry* call) {
    const std::lock_guard lock(mutex_);
    auto entry = calls_.equal_range(call->first).first;
    while (&*entry != call) {
      ++entry;
    }
    return calls_.extract(entry);
  }

  std::mutex mutex_;
  Calls calls_;
};

}  // namespace trafmat
