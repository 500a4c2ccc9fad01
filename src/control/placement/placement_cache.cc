#include "control/placement/placement_cache.h"

#include <boost/asio/post.hpp>

namespace trafmat {

PlacementPtr PlacementCache::get_placement() const {
  const std::lock_guard lock(mutex_);
  return placement_;
}

void PlacementCache::install_placement(Placement placement) {
  const std::lock_guard lock(mutex_);
  if (placement.version <= placement_->version) {
    return;
  }
  placement_ = std::make_shared<const Placement>(std::move(placement));
  for (const Subscriber& subscriber : subscribers_) {
    notify_subscriber(subscriber);
  }
  changed_.notify_all();
}

Task<PlacementPtr> PlacementCache::wait_for_placement(std::uint64_t known_version,
                                                      TimePoint deadline) {
  while (true) {
    const std::uint64_t notification = changed_.get_version();
    PlacementPtr placement = get_placement();
    if (placement->version > known_version || Clock::now() >= deadline) {
      co_return placement;
    }
    co_await changed_.wait_for_change(notification, deadline);
  }
}

void PlacementCache::subscribe(const Executor& executor, Callback callback) {
  const std::lock_guard lock(mutex_);
  notify_subscriber(subscribers_.emplace_back(Subscriber{executor, std::move(callback)}));
}

void PlacementCache::notify_subscriber(const Subscriber& subscriber) const {
  asio::post(subscriber.executor,
             [&subscriber, placement = placement_] { subscriber.callback(placement); });
}

}  // namespace trafmat
