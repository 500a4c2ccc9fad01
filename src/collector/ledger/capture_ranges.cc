#include "collector/ledger/capture_ranges.h"

#include <ranges>

#include "collector/ledger/key_kernels.h"

namespace trafmat {

void CaptureRanges::add_range(CaptureRange range) {
  if (range.is_empty()) {
    return;
  }
  ranges_.insert(std::ranges::upper_bound(ranges_, range.begin, {}, &CaptureRange::begin), range);
  const auto get_pause = [&](std::size_t index) {
    return ranges_[index].begin - std::min(ranges_[index].begin, ranges_[index - 1].end);
  };
  while (ranges_.size() > 1) {
    const std::size_t index =
        std::ranges::min(std::views::iota(std::size_t{1}, ranges_.size()), {}, get_pause);
    if (get_pause(index) > kMinPause && ranges_.size() <= max_range_count_) {
      break;
    }
    ranges_[index - 1].extend_to(ranges_[index]);
    ranges_.erase(ranges_.begin() + static_cast<std::ptrdiff_t>(index));
  }
}

void CaptureRanges::add_times(std::span<const RecordKey> keys) {
  const CaptureRange bounds = compute_key_bounds(keys).times;
  for (auto key = keys.begin(); key != keys.end();) {
    const CaptureTime time = (key++)->time;
    add_range({time, time});
    // The following times that only extend the same range need no search.
    const auto next = std::ranges::upper_bound(ranges_, time, {}, &CaptureRange::begin);
    const CaptureTime limit = next == ranges_.end() ? UINT64_MAX : next->begin - kMinPause - 1;
    CaptureRange range = next[-1];
    const CaptureTime max_end = range.end + std::min(kMinPause, limit - range.end);
    if (range.begin <= bounds.begin && bounds.end <= max_end) {
      next[-1].end = std::max(range.end, bounds.end);
      return;
    }
    for (; key != keys.end() && key->time - range.begin <= max_end - range.begin; ++key) {
      range.end = std::max(range.end, key->time);
    }
    next[-1] = range;
  }
}

bool CaptureRanges::intersects(const CaptureRange& range) const {
  return std::ranges::any_of(ranges_,
                             [&](const CaptureRange& own) { return own.intersects(range); });
}

}  // namespace trafmat
