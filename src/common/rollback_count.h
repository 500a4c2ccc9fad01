#pragma once

#include <cstdint>
#include <functional>
#include <memory>

// A forced takeover lets a log use its positions again, which invalidates whatever is cached by
// position. Each process counts these rollbacks. Every RPC envelope carries its sender's count, and
// a node adopts a higher one first, so it has emptied its caches before it can learn of any record
// that follows the rollback. See docs/design/publisher.md. Thread-safe.
namespace trafmat {

using RollbackCount = std::uint16_t;

[[nodiscard]] RollbackCount get_rollback_count();
// Both return once the caches are empty. The second does nothing unless `count` is higher.
void record_rollback();
void merge_rollback_count(RollbackCount count);

// Calls `clear_cache` on any thread whenever the count rises, while the result exists.
[[nodiscard]] std::shared_ptr<void> subscribe_to_rollbacks(std::function<void()> clear_cache);

// Construct it before reading the inputs of a value, and cache that value only if is_current().
class CacheStamp {
 public:
  CacheStamp();

  // Whether no rollback has run since the construction.
  [[nodiscard]] bool is_current() const;
  // Makes it current, and returns whether it was not.
  bool renew();

 private:
  std::uint32_t generation_;
};

}  // namespace trafmat
