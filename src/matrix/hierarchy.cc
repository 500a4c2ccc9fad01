#include "matrix/hierarchy.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

#include "common/check.h"

namespace trafmat {

Hierarchy::Hierarchy(std::vector<int> levels) : levels_(std::move(levels)) {
  TRAFMAT_CHECK(std::ranges::adjacent_find(levels_, std::greater_equal()) == levels_.end());
}

void Hierarchy::insert_layer(OffsetRange range, LayerPtr layer, TimePoint use_time) {
  TRAFMAT_CHECK(range.begin < range.end && layer != nullptr);
  entries_[range] = {std::move(layer), use_time};
}

LayerPtr Hierarchy::erase_layer(OffsetRange range) {
  auto node = entries_.extract(range);
  return node ? std::move(node.mapped().layer) : nullptr;
}

std::vector<Hierarchy::Segment> Hierarchy::cover_range(OffsetRange range, TimePoint use_time) {
  std::vector<Segment> segments;
  while (!range.empty()) {
    // Entries are ordered by begin, then by end, so the longest fit precedes the upper bound.
    const auto bound = entries_.upper_bound(range);
    if (bound != entries_.begin() && std::prev(bound)->first.begin == range.begin) {
      const auto entry = std::prev(bound);
      entry->second.use_time = std::max(entry->second.use_time, use_time);
      segments.push_back({entry->first, entry->second.layer});
    } else {
      if (segments.empty() || segments.back().layer) {
        segments.push_back({range, nullptr});
      }
      const auto next = entries_.lower_bound({range.begin + 1, 0});
      segments.back().range.end =
          next == entries_.end() ? range.end : std::min(range.end, next->first.begin);
    }
    range.begin = segments.back().range.end;
  }
  return segments;
}

std::optional<Hierarchy::Merge> Hierarchy::plan_merge(OffsetRange range, TimePoint use_time) {
  const std::optional<OffsetRange> window = find_parent_window(range);
  if (!window || is_superseded(range)) {
    return std::nullopt;
  }
  std::vector<Segment> inputs = cover_range(*window, use_time);
  if (std::ranges::any_of(inputs, [](const Segment& input) { return !input.layer; })) {
    return std::nullopt;
  }
  return Merge{*window, std::move(inputs)};
}

std::optional<OffsetRange> Hierarchy::find_parent_window(OffsetRange range) const {
  for (const int level : levels_) {
    const OffsetRange window = get_window_range(level, range.begin >> level);
    if (window != range && window.contains(range)) {
      return window;
    }
  }
  return std::nullopt;
}

bool Hierarchy::is_superseded(OffsetRange range) const {
  for (auto window = find_parent_window(range); window; window = find_parent_window(*window)) {
    if (entries_.contains(*window)) {
      return true;
    }
  }
  return false;
}

}  // namespace trafmat
