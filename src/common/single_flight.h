#pragma once

#include <cstddef>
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
// which is as urgent as its most urgent waiter and is cancelled once all of them are. Confined to
// one event loop.
template <typename Key, typename Value, typename Hash = ConstantHash>
class SingleFlight {
 public:
  // Runs `task`, or discards it and waits for the running task of `key`. Takes time linear in the
  // number of running tasks whose keys have the same hash.
  Task<Value> run_task(Key key, Task<Value> task) {
    if (const Call* call = join_call(key)) {
      co_return co_await call->result.wait();
    }
    Entry* const call = add_call(std::move(key));
    co_return co_await run_in_context(call->second.context, finish_call(call, std::move(task)));
  }

  // As run_task(), but `task` runs on `executor` even if nothing awaits the result. A caller that
  // stops waiting without being cancelled keeps the task alive until the caller's deadline.
  Future<Value> start_task(const Executor& executor, Key key, Task<Value> task) {
    if (const Call* call = join_call(key)) {
      return call->result;
    }
    Entry* const call = add_call(std::move(key));
    return trafmat::start_task(bind_work_context(executor, call->second.context),
                               finish_call(call, std::move(task)));
  }

 private:
  struct Call {
    WorkContextPtr context;
    Future<Value> result;
    CacheStamp stamp;
  };
  using Entry = std::pair<const Key, Call>;

  // Returns null unless `key` has a task that is not cancelled, and began after the last rollback.
  const Call* join_call(const Key& key) {
    for (auto [entry, end] = calls_.equal_range(key); entry != end; ++entry) {
      if (entry->second.stamp.is_current() &&
          entry->second.context->add_waiter(get_work_context())) {
        return &entry->second;
      }
    }
    return nullptr;
  }

  Entry* add_call(Key key) {
    return &*calls_.emplace(std::move(key), Call{WorkContext::create_shared(get_work_context())});
  }

  // A rehash invalidates iterators, but not `call`.
  Task<Value> finish_call(Entry* call, Task<Value> task) {
    Value result = co_await std::move(task);
    call->second.result.set_value(result);
    auto entry = calls_.equal_range(call->first).first;
    while (&*entry != call) {
      ++entry;
    }
    calls_.erase(entry);
    co_return result;
  }

  std::unordered_multimap<Key, Call, Hash> calls_;
};

}  // namespace trafmat
