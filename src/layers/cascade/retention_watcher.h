#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "common/async.h"
#include "layers/cascade/layer_store.h"
#include "layers/delivery/delivery_cache.h"
#include "storage/log/log_types.h"

namespace trafmat {

// Erases the cached windows below each feed's retention floor, which no query can use. A floor
// moves by whole windows of kMaxLevel, so it is read four times for each such window that the feed
// delivers. Not thread-safe.
class RetentionWatcher {
 public:
  // As LogService::get_tails().
  using TailReader = std::function<Task<std::vector<Result<LogTail>>>(std::vector<LogId>)>;

  RetentionWatcher(NodeId node, TailReader read_tails, LayerStore& store,
                   DeliveryCache& deliveries);

  // The ranges of `delivered` end where the feeds stand.
  Task<> erase_expired_windows(Cut delivered);

 private:
  const TailReader read_tails_;
  LayerStore& store_;
  DeliveryCache& deliveries_;
  const std::uint64_t phase_offset_;  // Spreads the nodes' requests over a window.
  std::map<FeedId, std::uint64_t> checked_indexes_;
};

}  // namespace trafmat
