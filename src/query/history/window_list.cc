#include "query/history/window_list.h"

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <span>

#include "common/text.h"
#include "query/answer_json.h"
#include "query/select/window_lookup.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kMaxListedWindowCount = 10 * kMaxFeedCount;
// A leader answers a lookup on the event loop that replicates its logs, so each must be short.
constexpr std::size_t kMaxLookupWindowCount = 256;
// Listing a window costs about as much as scanning this many packets.
constexpr std::uint64_t kCostPacketsPerWindow = std::uint64_t{1} << 14;

// Returns the selected feeds, retired ones included, without their windows.
Task<Result<std::vector<FeedWindows>>> list_feeds(const Selector& selector,
                                                  const Frontier& frontier, LogService& logs) {
  std::vector<FeedWindows> feeds;
  std::vector<LogId> ids;
  for (const FeedFrontier& entry : frontier.feeds) {
    if (!selector.feeds || std::ranges::binary_search(*selector.feeds, entry.feed)) {
      feeds.push_back({.feed = entry.feed, .is_retired = entry.is_retired});
      ids.push_back(entry.feed);
    }
  }
  const std::vector<Result<LogTail>> tails = co_await logs.get_tails(ids, Consistency::kDisclosed);
  for (std::size_t index = 0; index < feeds.size(); ++index) {
    const Result<LogTail>& tail = tails[index];
    if (!tail) {
      co_return make_tail_error(ids[index], tail.error());
    }
    const std::uint64_t index_end = tail->valid_end >> selector.level;
    const std::uint64_t begin = round_up(tail->valid_floor, get_window_size(selector.level));
    feeds[index].indexes = {std::min(begin >> selector.level, index_end), index_end};
    feeds[index].lost_ranges = tail->lost_ranges;
  }
  co_return feeds;
}

// Appends the newest `limit` windows of `indexes` to `ranges`, oldest first. A boundary needs the
// packets on both sides, so `omits_lost_windows` also omits those adjacent to a lost range.
void add_newest_windows(const FeedWindows& entry, int level, OffsetRange indexes,
                        std::uint64_t limit, bool omits_lost_windows,
                        std::vector<FeedRange>& ranges) {
  std::vector<FeedRange> newest;
  for (std::uint64_t end = indexes.end; end > indexes.begin && newest.size() < limit;) {
    const OffsetRange window = get_window_range(level, --end);
    const auto lost = std::ranges::find_if(entry.lost_ranges, [&](OffsetRange range) {
      return omits_lost_windows && range.begin <= window.end && window.begin <= range.end;
    });
    if (lost == entry.lost_ranges.end()) {
      newest.push_back({entry.feed, window});
    } else {
      end = lost->begin == 0 ? 0 : (lost->begin - 1) >> level;
    }
  }
  ranges.insert(ranges.end(), newest.rbegin(), newest.rend());
}

// Returns null if `time` is absent.
Task<Result<FrontierPtr>> resolve_bound(std::optional<UnixMicros> time, const FrontierView& view,
                                        SelectorResolver& resolver) {
  if (!time) {
    co_return nullptr;
  }
  co_return co_await resolver.resolve_time_bound(*time, view);
}

}  // namespace

Result<WindowListRequest> parse_window_list_request(const Parameters& parameters, UnixMicros now) {
  TRAFMAT_TRY(
      check_parameter_names(parameters, {"level", "feeds", "from", "to", "before", "limit"}));
  WindowListRequest request;
  TRAFMAT_ASSIGN(request.selector, parse_selector(parameters, now));
  if (parameters.contains("from")) {
    TRAFMAT_ASSIGN(request.from, parse_time_parameter("from", parameters.at("from"), now));
  }
  if (parameters.contains("to")) {
    TRAFMAT_ASSIGN(request.to, parse_time_parameter("to", parameters.at("to"), now));
  }
  if (parameters.contains("before")) {
    TRAFMAT_ASSIGN(request.before_index, parse_integer("before", parameters.at("before")));
  }
  TRAFMAT_ASSIGN(request.limit, parse_integer("limit", get_parameter_or(parameters, "limit", "10"),
                                              0, kMaxListedWindowCount));
  return request;
}

Task<Result<std::vector<Window>>> look_up_listed_windows(LogService& logs,
                                                         EvaluationAdmission& admission,
                                                         std::vector<FeedRange> ranges) {
  TRAFMAT_CO_ASSIGN(const FairSemaphore::Permit permit,
                    co_await admission.admit_evaluation(ranges.size() * kCostPacketsPerWindow));
  std::vector<Window> windows;
  for (std::span<const FeedRange> remaining = ranges; !remaining.empty();) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    const auto page = remaining.first(std::min(remaining.size(), kMaxLookupWindowCount));
    remaining = remaining.subspan(page.size());
    TRAFMAT_CO_ASSIGN(const std::vector<Window> page_windows,
                      co_await look_up_windows(logs, {page.begin(), page.end()}));
    windows.insert(windows.end(), page_windows.begin(), page_windows.end());
  }
  co_return windows;
}

Task<Result<std::vector<FeedWindows>>> collect_windows(WindowListRequest request,
                                                       SelectorResolver& resolver, LogService& logs,
                                                       EvaluationAdmission& admission) {
  TRAFMAT_CO_TRY(co_await resolver.check_feeds_exist(request.selector));
  TRAFMAT_CO_ASSIGN(const FrontierView view, co_await resolver.confirm_view(request.selector));
  TRAFMAT_CO_ASSIGN(std::vector<FeedWindows> feeds,
                    co_await list_feeds(request.selector, *view.frontier, logs));
  if (request.limit * feeds.size() > kMaxListedWindowCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "limit={} times {} feeds exceeds {} windows",
                         request.limit, feeds.size(), kMaxListedWindowCount);
  }
  TRAFMAT_CO_ASSIGN(const FrontierPtr first, co_await resolve_bound(request.from, view, resolver));
  TRAFMAT_CO_ASSIGN(const FrontierPtr last, co_await resolve_bound(request.to, view, resolver));

  const int level = request.selector.level;
  const auto select_ranges = [&](bool omits_lost_windows) {
    std::vector<FeedRange> ranges;
    for (const FeedWindows& entry : feeds) {
      const OffsetRange requested = {
          first ? view.frontier->count_intact_windows(*first, entry.feed, level) : 0,
          std::min(
              request.before_index,
              last ? view.frontier->count_intact_windows(*last, entry.feed, level) : UINT64_MAX)};
      add_newest_windows(entry, level, intersect_ranges(entry.indexes, requested), request.limit,
                         omits_lost_windows, ranges);
    }
    return ranges;
  };
  // Windows that have lost only parts still have their boundaries.
  Result<std::vector<Window>> found =
      co_await look_up_listed_windows(logs, admission, select_ranges(false));
  if (!found && found.error().code == ErrorCode::kExpired) {
    found = co_await look_up_listed_windows(logs, admission, select_ranges(true));
  }
  TRAFMAT_CO_ASSIGN(const std::vector<Window> windows, std::move(found));
  for (const Window& window : windows) {
    std::ranges::lower_bound(feeds, window.feed, {}, &FeedWindows::feed)->windows.push_back(window);
  }
  co_return feeds;
}

std::string serialize_window_list(int level, const std::vector<FeedWindows>& feeds) {
  boost::json::array entries;
  for (const FeedWindows& entry : feeds) {
    boost::json::array windows;
    for (const Window& window : entry.windows) {
      windows.push_back(make_window_json(level, window));
    }
    entries.push_back({{"feed", entry.feed},
                       {"retired", entry.is_retired},
                       {"index_begin", entry.indexes.begin},
                       {"index_end", entry.indexes.end},
                       {"windows", std::move(windows)}});
  }
  return boost::json::serialize(
      boost::json::object{{"level", level}, {"feeds", std::move(entries)}});
}

}  // namespace trafmat
