#include "layers/reading/part_rows.h"

#include <algorithm>
#include <iterator>

namespace trafmat {
namespace {

// Of one feed. The oldest are forgotten.
constexpr std::size_t kMaxChangeCount = 256;

}  // namespace

void PartRows::record_window(FeedId feed, OffsetRange window, Row row) {
  const std::lock_guard lock(mutex_);
  Feed& state = feeds_[feed];
  if (window.begin < state.valid_end) {
    return;
  }
  state.valid_end = window.end;
  if (state.rows.empty() || state.rows.rbegin()->second != row) {
    state.rows[window.begin] = row;
  }
  if (state.rows.size() > kMaxChangeCount) {
    state.rows.erase(state.rows.begin());
  }
}

bool PartRows::has_feed(FeedId feed) const {
  const std::lock_guard lock(mutex_);
  return feeds_.contains(feed);
}

void PartRows::erase_feed(FeedId feed) {
  const std::lock_guard lock(mutex_);
  feeds_.erase(feed);
}

std::vector<PartRows::Segment> PartRows::list_segments(FeedId feed, OffsetRange range) const {
  const std::lock_guard lock(mutex_);
  const auto entry = feeds_.find(feed);
  if (entry == feeds_.end()) {
    return {{range, std::nullopt}};
  }
  const std::map<std::uint64_t, Row>& rows = entry->second.rows;
  auto next = rows.upper_bound(std::max(range.begin, rows.begin()->first));
  std::vector<Segment> segments = {{range, std::prev(next)->second}};
  for (; next != rows.end() && next->first < range.end; ++next) {
    segments.back().range.end = next->first;
    segments.push_back({{next->first, range.end}, next->second});
  }
  return segments;
}

PartRows::Row PartRows::find_row(FeedId feed, OffsetRange range) const {
  return std::ranges::max(list_segments(feed, range), {},
                          [](const Segment& segment) { return segment.range.size(); })
      .row;
}

}  // namespace trafmat
