#include "query/select/selection.h"

#include <algorithm>
#include <span>

namespace trafmat {
namespace {

using Kind = Selector::Kind;

Result<std::vector<FeedId>> find_oldest_feeds(const Frontier& frontier, std::size_t feed_count) {
  std::vector<FeedFrontier> entries = frontier.feeds;
  std::ranges::sort(entries, {}, &FeedFrontier::first_version);
  if (feed_count > entries.size() ||
      (feed_count < entries.size() &&
       entries[feed_count - 1].first_version == entries[feed_count].first_version)) {
    return make_error(ErrorCode::kInvalidArgument, "index has {} values, but feeds=all selects {}",
                      feed_count, entries.size());
  }
  std::vector<FeedId> feeds(feed_count);
  std::ranges::transform(std::span(entries).first(feed_count), feeds.begin(), &FeedFrontier::feed);
  std::ranges::sort(feeds);
  return feeds;
}

}  // namespace

bool Selection::is_shared(const QueryOptions& options) const {
  return selector.is_live() && !selector.feeds && has_default_metrics(options);
}

CutSummaryRequest Selection::make_summary_request(QueryOptions options) const {
  CutSummaryRequest request{.cut = cut, .options = std::move(options)};
  if (is_shared(request.options) && (!is_ahead_of_publisher || has_joined_batch)) {
    request.requester = Requester::kAllAnalysts;
  }
  if (is_shared(request.options)) {
    request.options.top_count = kStoredTopCount;
  }
  const int level = selector.level;
  if (level < kMinStoredLevel || selector.kind == Kind::kOpen || frontier->overlaps_rollback(cut)) {
    return request;
  }
  StoredSummaryHint& hint = request.hint;
  if (cut == frontier->get_now_cut(level, frontier->get_active_feeds())) {
    hint.summary_version = frontier->now_summary_versions[level - kMinStoredLevel];
  }
  // A node that has seen no frontier yet cannot rule the archive out.
  hint.is_merged_window = frontier->version == 0 ||
                          cut == frontier->get_merged_cut(level, cut.at(0).range.begin >> level);
  return request;
}

ResolvedCut Selection::make_resolved_cut(std::vector<Window> windows) const {
  ResolvedCut resolved{.level = selector.level,
                       .is_open = selector.kind == Kind::kOpen,
                       .windows = std::move(windows)};
  if (resolved.is_open) {
    for (Window& window : resolved.windows) {
      const FeedPrefix& prefix = frontier->find_feed(window.feed)->open;
      window.sequences.end = prefix.sequence_end;
      window.end_totals = prefix.sequence_end == 0 ? FeedTotals{} : prefix.totals;
    }
  }
  if (selector.kind == Kind::kIndex || selector.kind == Kind::kLatest) {
    return resolved;
  }
  resolved.silent_feeds.emplace();
  resolved.missing_feeds.emplace();
  for (const FeedId feed : get_selected_feeds(selector, *frontier)) {
    const FeedFrontier* entry = frontier->find_feed(feed);
    if (entry == nullptr || entry->is_silent) {
      resolved.silent_feeds->push_back(feed);
    }
    if (!std::ranges::binary_search(cut, feed, {}, &FeedRange::feed)) {
      resolved.missing_feeds->push_back(feed);
    }
  }
  return resolved;
}

std::vector<FeedId> get_selected_feeds(const Selector& selector, const Frontier& frontier) {
  return selector.feeds ? *selector.feeds : frontier.get_active_feeds();
}

Cut select_cut(const Selector& selector, const Frontier& frontier) {
  if (selector.kind == Kind::kLatest) {
    return selector.feeds ? frontier.get_latest_cut(selector.level, *selector.feeds)
                          : frontier.get_latest_merged_cut(selector.level);
  }
  const std::vector<FeedId> feeds = get_selected_feeds(selector, frontier);
  return selector.kind == Kind::kOpen ? frontier.get_open_cut(selector.level, feeds)
                                      : frontier.get_now_cut(selector.level, feeds);
}

Result<Cut> select_indexed_cut(const Selector& selector, const Frontier& frontier) {
  const std::vector<std::uint64_t>& indexes = selector.indexes;
  TRAFMAT_ASSIGN(const std::vector<FeedId> feeds,
                 selector.feeds ? *selector.feeds : find_oldest_feeds(frontier, indexes.size()));
  Cut cut;
  for (const FeedId feed : feeds) {
    const std::uint64_t index = indexes[indexes.size() == 1 ? 0 : cut.size()];
    cut.push_back({feed, get_window_range(selector.level, index)});
  }
  return cut;
}

}  // namespace trafmat
