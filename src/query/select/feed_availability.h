#pragma once

#include <algorithm>
#include <functional>

#include "control/cluster_view.h"

namespace trafmat {

// Predicts which feeds a read would wait for. A request reads those before it takes an evaluation
// slot, which the requests for other feeds need. Use it from one executor.
class FeedAvailability {
 public:
  explicit FeedAvailability(ClusterView& cluster) : cluster_(cluster) {}

  // Returns `result`, which is that of a read of some feeds' logs.
  template <typename T>
  Result<T> record_result(Result<T> result) {
    if (!result && is_retryable(result.error().code)) {
      suspicion_deadline_ = Clock::now() + std::chrono::seconds(10);
    }
    return result;
  }

  // Selects the feeds whose leader is unreachable. After a failed read it selects all, because a
  // reachable leader may be waiting for its takeover.
  [[nodiscard]] std::function<bool(FeedId)> make_suspect_filter() const {
    const TimePoint now = Clock::now();
    return [selects_all = now < suspicion_deadline_, placement = cluster_.get_placement(),
            nodes = cluster_.get_peer_health().list_unreachable_peers(now)](FeedId feed) {
      return selects_all ||
             (!nodes.empty() && std::ranges::binary_search(nodes, placement->get_log_leader(feed)));
    };
  }

 private:
  ClusterView& cluster_;
  TimePoint suspicion_deadline_ = TimePoint::min();
};

}  // namespace trafmat
