#include "common/rollback_count.h"

#include <atomic>
#include <list>
#include <mutex>
#include <utility>

namespace trafmat {
namespace {

std::mutex rollback_mutex;  // Held during a rollback, and guards `subscribers`.
std::list<std::function<void()>> subscribers;
std::atomic<RollbackCount> rollback_count = 0;
// Changes before and after the subscribers run, because a cache can be read in between, and
// after the count, so that a stamp is outdated if the count has risen since its construction.
std::atomic<std::uint32_t> cache_generation = 0;

// Requires rollback_mutex.
void raise_count(RollbackCount count) {
  ++cache_generation;
  for (const std::function<void()>& clear_cache : subscribers) {
    clear_cache();
  }
  ++cache_generation;
  rollback_count = count;
  ++cache_generation;
}

}  // namespace

RollbackCount get_rollback_count() { return rollback_count; }

void record_rollback() {
  const std::lock_guard lock(rollback_mutex);
  raise_count(rollback_count + 1);
}

void merge_rollback_count(RollbackCount count) {
  if (count > rollback_count) {
    const std::lock_guard lock(rollback_mutex);
    if (count > rollback_count) {
      raise_count(count);
    }
  }
}

std::shared_ptr<void> subscribe_to_rollbacks(std::function<void()> clear_cache) {
  const std::lock_guard lock(rollback_mutex);
  const auto entry = subscribers.insert(subscribers.end(), std::move(clear_cache));
  return {nullptr, [entry](void*) {
            const std::lock_guard guard(rollback_mutex);
            subscribers.erase(entry);
          }};
}

CacheStamp::CacheStamp() : generation_(cache_generation) {}

bool CacheStamp::is_current() const { return generation_ == cache_generation; }

bool CacheStamp::renew() {
  const std::uint32_t current = cache_generation;
  return std::exchange(generation_, current) != current;
}

}  // namespace trafmat
