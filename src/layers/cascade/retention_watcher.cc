#include "layers/cascade/retention_watcher.h"

#include <utility>

namespace trafmat {
namespace {

// Expired layers stay for half of this interval on average, and the heap grows by as much.
constexpr int kCheckLevel = kMaxLevel - 2;

}  // namespace

RetentionWatcher::RetentionWatcher(NodeId node, TailReader read_tails, LayerStore& store,
                                   DeliveryCache& deliveries)
    : read_tails_(std::move(read_tails)),
      store_(store),
      deliveries_(deliveries),
      phase_offset_(node * std::uint64_t{0x9E3779B97F4A7C15} >> (64 - kCheckLevel)) {}

Task<> RetentionWatcher::erase_expired_windows(Cut delivered) {
  std::vector<LogId> feeds;
  for (const auto& [feed, range] : delivered) {
    const std::uint64_t index = (range.end + phase_offset_) >> kCheckLevel;
    // Retention never raises a floor above the begin of the newest sealed window.
    if (std::exchange(checked_indexes_[feed], index) != index &&
        get_newest_window_begin(range.end, kMaxLevel) != 0) {
      feeds.push_back(feed);
    }
  }
  if (feeds.empty()) {
    co_return;
  }
  const std::vector<Result<LogTail>> tails = co_await read_tails_(feeds);
  for (std::size_t index = 0; index < feeds.size(); ++index) {
    if (tails[index].ok()) {
      store_.erase_layers_before(feeds[index], tails[index]->valid_floor);
      deliveries_.erase_windows_before(feeds[index], tails[index]->valid_floor);
    }
  }
}

}  // namespace trafmat
