#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <mutex>

#include "common/notifier.h"
#include "control/placement/placement.h"

namespace trafmat {

// The newest placement that this node has seen. ClusterView documents the methods. Thread-safe.
class PlacementCache {
 public:
  using Callback = std::function<void(PlacementPtr)>;

  [[nodiscard]] PlacementPtr get_placement() const;

  // Ignores `placement` unless its version is higher than the current one.
  void install_placement(Placement placement);

  Task<PlacementPtr> wait_for_placement(std::uint64_t known_version, TimePoint deadline);
  void subscribe(const Executor& executor, Callback callback);

 private:
  struct Subscriber {
    Executor executor;
    Callback callback;
  };

  void notify_subscriber(const Subscriber& subscriber) const;

  mutable std::mutex mutex_;
  PlacementPtr placement_ = std::make_shared<const Placement>();
  std::list<Subscriber> subscribers_;
  Notifier changed_;
};

}  // namespace trafmat
