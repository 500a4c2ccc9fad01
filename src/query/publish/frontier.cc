#include "query/publish/frontier.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

Cut list_newest_windows(const Frontier& frontier, int level, const std::vector<FeedId>& selected) {
  Cut cut;
  for (const FeedId feed : selected) {
    if (const std::uint64_t count = frontier.count_sealed_windows(feed, level); count > 0) {
      cut.push_back({feed, get_window_range(level, count - 1)});
    }
  }
  return cut;
}

// A cut of only lost windows stays, so that it gets its stored summary or kExpired.
Cut omit_lost_windows(const Frontier& frontier, Cut cut) {
  const auto is_lost = [&](const FeedRange& entry) {
    return !intersect_ranges(entry.range, frontier.find_feed(entry.feed)->lost).empty();
  };
  if (!std::ranges::all_of(cut, is_lost)) {
    std::erase_if(cut, is_lost);
  }
  return cut;
}

}  // namespace

const FeedFrontier* Frontier::find_feed(FeedId feed) const {
  const auto entry = std::ranges::lower_bound(feeds, feed, {}, &FeedFrontier::feed);
  return entry != feeds.end() && entry->feed == feed ? &*entry : nullptr;
}

FeedFrontier* Frontier::find_feed(FeedId feed) {
  return const_cast<FeedFrontier*>(std::as_const(*this).find_feed(feed));
}

std::uint64_t Frontier::count_sealed_windows(FeedId feed, int level) const {
  const FeedFrontier* entry = find_feed(feed);
  return entry == nullptr ? 0 : entry->sealed_end >> level;
}

bool Frontier::has_undecided_feed() const {
  return std::ranges::any_of(feeds, &FeedFrontier::is_undecided);
}

bool Frontier::was_truncated_after(std::uint64_t past_version) const {
  return std::ranges::find(truncation_versions, past_version) != truncation_versions.end();
}

std::uint64_t Frontier::get_intact_end(FeedId feed, std::uint64_t past_version) const {
  std::uint64_t end = UINT64_MAX;
  for (const FeedRollback& rollback : rollbacks) {
    if (rollback.feed == feed && rollback.version > past_version) {
      end = std::min(end, rollback.valid.begin);
    }
  }
  return end;
}

std::uint64_t Frontier::count_intact_windows(const Frontier& past, FeedId feed, int level) const {
  return std::min(past.count_sealed_windows(feed, level),
                  get_intact_end(feed, past.version) >> level);
}

bool Frontier::is_cut_intact(const Cut& cut, std::uint64_t past_version) const {
  return std::ranges::all_of(cut, [&](const FeedRange& entry) {
    return entry.range.end <= get_intact_end(entry.feed, past_version);
  });
}

bool Frontier::overlaps_rollback(const Cut& cut) const {
  // Until they restart, tile owners also hold lost packets that the publisher had not yet seen.
  constexpr std::uint64_t kUnseenPacketCount = get_window_size(kMinStoredLevel);
  return std::ranges::any_of(rollbacks, [&](const FeedRollback& rollback) {
    return std::ranges::any_of(cut, [&](const FeedRange& entry) {
      return entry.feed == rollback.feed && entry.range.end > rollback.valid.begin &&
             entry.range.begin < rollback.valid.end + kUnseenPacketCount;
    });
  });
}

std::vector<FeedId> Frontier::get_active_feeds() const {
  std::vector<FeedId> active;
  for (const FeedFrontier& entry : feeds) {
    if (!entry.is_retired) {
      active.push_back(entry.feed);
    }
  }
  return active;
}

std::uint64_t Frontier::get_merged_end() const {
  std::uint64_t unfinished_end = kUndecidedOffset;
  std::uint64_t finished_end = 0;
  for (const FeedFrontier& entry : feeds) {
    const std::uint64_t end = std::max(entry.join_offset, entry.sealed_end);
    if (end < entry.final_offset) {
      unfinished_end = std::min(unfinished_end, end);
    } else if (entry.join_offset < entry.final_offset) {
      finished_end = std::max(finished_end, entry.final_offset);
    }
  }
  return unfinished_end == kUndecidedOffset ? finished_end : unfinished_end;
}

Cut Frontier::get_merged_cut(int level, std::uint64_t index) const {
  const OffsetRange range = get_window_range(level, index);
  Cut cut;
  for (const FeedFrontier& entry : feeds) {
    if (entry.join_offset < range.end && range.end <= entry.final_offset) {
      cut.push_back({entry.feed, range});
    }
  }
  return cut;
}

Cut Frontier::get_latest_merged_cut(int level) const {
  const std::uint64_t window_count = get_merged_end() >> level;
  return window_count == 0 ? Cut{} : get_merged_cut(level, window_count - 1);
}

Cut Frontier::get_latest_cut(int level, const std::vector<FeedId>& selected) const {
  Cut cut = list_newest_windows(*this, level, selected);
  if (cut.empty() || cut.size() < selected.size()) {
    return {};
  }
  const OffsetRange oldest = std::ranges::min(cut, {}, &FeedRange::range).range;
  for (FeedRange& entry : cut) {
    entry.range = oldest;
  }
  return cut;
}

Cut Frontier::get_now_cut(int level, const std::vector<FeedId>& selected) const {
  return omit_lost_windows(*this, list_newest_windows(*this, level, selected));
}

Cut Frontier::get_open_cut(int level, const std::vector<FeedId>& selected) const {
  Cut cut;
  for (const FeedId feed : selected) {
    if (const FeedFrontier* entry = find_feed(feed)) {
      cut.push_back({feed, {align_to_window(entry->open.valid_end, level), entry->open.valid_end}});
    }
  }
  return omit_lost_windows(*this, std::move(cut));
}

}  // namespace trafmat
