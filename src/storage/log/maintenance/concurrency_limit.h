#pragma once

#include <cstddef>
#include <memory>

namespace trafmat {

// Counts the running operations of one kind. Not thread-safe.
class ConcurrencyLimit {
 public:
  // Counts as one operation until it is reset or destroyed. May outlive the limit.
  using Permit = std::shared_ptr<const char>;

  // Returns null if `max_count` permits exist.
  [[nodiscard]] Permit try_acquire_permit(std::size_t max_count) const {
    return static_cast<std::size_t>(token_.use_count()) <= max_count ? token_ : nullptr;
  }

 private:
  Permit token_ = std::make_shared<const char>();
};

// The disk work that the leaders of one process start besides appends. Without a bound, many logs
// queue more of it than the disks finish before it times out, and its retries keep the queues that
// long.
struct MaintenanceLimits {
  ConcurrencyLimit creations;
  ConcurrencyLimit transfers;
};

}  // namespace trafmat
