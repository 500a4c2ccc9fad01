#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "common/cut.h"
#include "common/feed_totals.h"
#include "common/time_range.h"

namespace trafmat {

// One feed's part of a cut.
struct Window {
  FeedId feed = 0;
  OffsetRange valid;  // Its index is valid.begin >> level.
  OffsetRange sequences;
  UnixMicros time_begin = 0;  // The commit times of its first and last packet; 0 if it is empty.
  UnixMicros time_end = 0;
  // The feed's loss before the window, and its totals at the window's end, which release 0.1.0 did
  // not record. query/select/cut_quality.h interprets both.
  PacketLoss preceding_loss;
  std::optional<FeedTotals> end_totals;
  SkippedCounts preceding_skipped;  // Zeros if they are unknown.

  bool operator==(const Window&) const = default;
};

[[nodiscard]] inline Cut make_cut(const std::vector<Window>& windows) {
  Cut cut;
  cut.reserve(windows.size());
  for (const Window& window : windows) {
    cut.push_back({window.feed, window.valid});
  }
  return cut;
}

// What a selector resolved to.
struct ResolvedCut {
  int level = kMinLevel;  // Unused if time_range is set.
  bool is_open = false;
  std::vector<Window> windows;  // In increasing feed order.
  // Not set for `index=K` and `index=latest`. `silent_feeds` are the selected feeds that committed
  // no valid packet recently; `missing_feeds` are those that have no entry in `windows`.
  std::optional<std::vector<FeedId>> silent_feeds;
  std::optional<std::vector<FeedId>> missing_feeds;
  std::optional<TimeRange> time_range;  // Set for `from` and `to`.

  [[nodiscard]] Cut get_cut() const { return make_cut(windows); }
};

}  // namespace trafmat
