#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "common/notifier.h"
#include "layers/cascade/layer_key.h"

namespace trafmat {

// Up to where each feed's windows have been delivered to this node, or announced. Thread-safe, but
// only one thread may set the end of a feed. Every `feed` must be below kMaxFeedCount.
class FeedPositions {
 public:
  [[nodiscard]] std::uint64_t get_end(FeedId feed) const { return ends_[feed]; }
  void set_end(FeedId feed, std::uint64_t valid_end) {
    packet_count_ += valid_end - ends_[feed].exchange(valid_end);
  }

  // The sum of all ends.
  [[nodiscard]] std::uint64_t get_packet_count() const { return packet_count_; }

  // Returns the open and the newest sealed window of kMaxLevel of each feed whose end is not 0.
  [[nodiscard]] Cut list_required_ranges() const {
    Cut ranges;
    for (FeedId feed = 0; feed < kMaxFeedCount; ++feed) {
      if (const std::uint64_t end = ends_[feed]; end != 0) {
        ranges.push_back({feed, {get_newest_window_begin(end, kMaxLevel), end}});
      }
    }
    return ranges;
  }

  // Whether key.range is not older than those.
  [[nodiscard]] bool is_required(const LayerKey& key) const {
    return key.range.begin >= get_newest_window_begin(ends_[key.feed], kMaxLevel);
  }

  // Notified after each window of `feed`, also if it precedes one that is missing.
  [[nodiscard]] Notifier& get_delivery_notifier(FeedId feed) { return notifiers_[feed]; }

 private:
  std::array<std::atomic<std::uint64_t>, kMaxFeedCount> ends_{};
  std::atomic<std::uint64_t> packet_count_ = 0;
  std::array<Notifier, kMaxFeedCount> notifiers_;
};

}  // namespace trafmat
