#include "query/history/follow.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/value.hpp>
#include <ranges>
#include <set>

#include "query/answer_json.h"
#include "query/history/window_list.h"
#include "query/summary/summary_batch.h"

namespace trafmat {
namespace {

// Bounds the time to a response, and the work that is lost with it.
constexpr std::uint64_t kMaxEvaluatedPackets = 2 * get_window_size(kMaxLevel);
constexpr std::size_t kCursorBytesPerFeed = 32;
constexpr std::size_t kFrontierNameBytes = 40 * (1 + kMaxOutageCount);
// Shorter responses let more followers catch up at once.
constexpr std::size_t kMaxShareDivisor = 16;

FrontierName get_frontier_name(const Frontier& frontier) {
  return {frontier.time, frontier.id, frontier.outages};
}

bool is_frontier_lost(const Result<FrontierPtr>& frontier) {
  return !frontier && (frontier.error().code == ErrorCode::kExpired ||
                       frontier.error().code == ErrorCode::kDataLoss);
}

// Returns how many of the windows that `feed` had sealed in `past` are published in `current`.
std::uint64_t count_kept_windows(const Frontier& current, const Frontier& past, FeedId feed,
                                 int level) {
  return std::min(current.count_intact_windows(past, feed, level),
                  current.count_sealed_windows(feed, level));
}

// Returns the index of the first window of `feed` that is not sealed and can still become complete.
std::uint64_t get_next_complete_index(const Frontier& frontier, FeedId feed, int level) {
  const std::uint64_t count = frontier.count_sealed_windows(feed, level);
  const FeedFrontier* entry = frontier.find_feed(feed);
  return entry != nullptr && entry->lost.end > (count << level) ? count + 1 : count;
}

// Returns the first index from `index` whose window has no expired or lost packet.
std::uint64_t skip_expired_windows(const LogTail& tail, int level, std::uint64_t index) {
  const auto skip_range = [&](OffsetRange range) {
    if (!intersect_ranges(range, get_window_range(level, index)).empty()) {
      index = round_up(range.end, get_window_size(level)) >> level;
    }
  };
  skip_range({0, tail.valid_floor});
  std::ranges::for_each(tail.lost_ranges, skip_range);
  return index;
}

// Whether `position` reflects the rollbacks of `feed` in `past`, and none that `current` lacks.
// Every restore adds a rollback, so a cursor with other rollbacks may have diverged at any index.
bool has_same_rollbacks(const Frontier& current, const Frontier& past, FeedId feed,
                        const FollowPosition& position) {
  const auto is_missed = [&](const FeedRollback& rollback) {
    return rollback.feed == feed && rollback.epoch > position.rollback_version;
  };
  const auto is_reflected = [&](const FeedRollback& rollback) {
    return rollback.feed == feed && rollback.epoch == position.rollback_version;
  };
  return std::ranges::none_of(past.rollbacks, is_missed) &&
         (position.rollback_version == 0 || std::ranges::any_of(current.rollbacks, is_reflected));
}

// Moves `cursor` back to the first window that each new rollback has discarded, and returns the
// feeds that it has moved. An index beyond the discarded range can only postdate the rollback.
std::set<FeedId> apply_rollbacks(const Frontier& frontier, int level, FollowCursor& cursor) {
  // An epoch that the feed's log has not reached belongs to a discarded history. It occurs if the
  // clock of a recovery was behind that of an earlier one.
  for (auto& [feed, position] : cursor.positions) {
    if (const FeedFrontier* entry = frontier.find_feed(feed);
        entry != nullptr && !entry->watermark.is_lower_bound &&
        position.rollback_version > entry->watermark.epoch) {
      position.rollback_version = 0;
    }
  }
  std::set<FeedId> moved_feeds;
  // A recovery can lose a whole feed, together with the publisher's records that listed it.
  for (auto& [feed, position] : cursor.positions) {
    if (position.index > 0 && frontier.find_feed(feed) == nullptr &&
        !frontier.truncation_versions.empty()) {
      position = {};
      moved_feeds.insert(feed);
    }
  }
  for (const FeedRollback& rollback : frontier.rollbacks) {
    const auto entry = cursor.positions.find(rollback.feed);
    if (entry == cursor.positions.end() || entry->second.rollback_version >= rollback.epoch) {
      continue;
    }
    FollowPosition& position = entry->second;
    position.rollback_version = rollback.epoch;
    const std::uint64_t intact_count = rollback.valid.begin >> level;
    if (position.index > intact_count &&
        (rollback.is_end_unknown || position.index <= rollback.valid.end >> level)) {
      position.index = intact_count;
      moved_feeds.insert(rollback.feed);
    }
  }
  return moved_feeds;
}

// Adds the selected feeds that `cursor` lacks, makes it name `frontier`, and returns all selected
// feeds.
Result<std::vector<FeedId>> extend_cursor(const Selector& selector, const Frontier& frontier,
                                          FollowCursor& cursor) {
  cursor.frontier = get_frontier_name(frontier);
  std::vector<FeedId> feeds;
  for (const FeedFrontier& entry : frontier.feeds) {
    if (!selector.feeds || std::ranges::binary_search(*selector.feeds, entry.feed)) {
      feeds.push_back(entry.feed);
      cursor.positions.try_emplace(entry.feed);
    }
  }
  if (const auto moved_feeds = apply_rollbacks(frontier, selector.level, cursor);
      !moved_feeds.empty()) {
    return make_error(ErrorCode::kExpired,
                      "a forced takeover or a recovery has discarded windows of feeds={} that "
                      "precede cursor; their replacements follow cursor={}",
                      fmt::join(moved_feeds, ","), format_cursor(selector.level, cursor));
  }
  for (const auto& [feed, position] : cursor.positions) {
    if (const std::uint64_t count = frontier.count_sealed_windows(feed, selector.level);
        position.index > get_next_complete_index(frontier, feed, selector.level)) {
      // After the publisher's log was cut back, the frontier can be behind an issued cursor.
      if (const FeedFrontier* entry = frontier.find_feed(feed);
          entry != nullptr && (entry->watermark.is_lower_bound ||
                               position.index <= entry->watermark.valid_end >> selector.level)) {
        return make_error(
            ErrorCode::kUnavailable,
            "cursor continues feed={} at index={}, but only {} windows are published so far", feed,
            position.index, count);
      }
      return make_error(ErrorCode::kInvalidArgument,
                        "cursor continues feed={} at index={}, but it has only {} windows", feed,
                        position.index, count);
    }
  }
  return feeds;
}

// Takes the feeds' next windows in rotation. The first feed depends on the cursor, so that no feed
// starves while `limit` is below their number.
std::vector<FeedRange> select_windows(const FollowRequest& request, const Frontier& frontier,
                                      std::vector<FeedId> feeds, FollowCursor cursor) {
  const int level = request.selector.level;
  const std::size_t limit =
      request.options ? std::min<std::size_t>(request.limit, kMaxEvaluatedPackets >> level)
                      : request.limit;
  const auto erase_finished_feeds = [&] {
    std::erase_if(feeds, [&](FeedId feed) {
      return cursor.positions.at(feed).index >= frontier.count_sealed_windows(feed, level);
    });
  };
  erase_finished_feeds();
  if (feeds.empty()) {
    return {};
  }
  std::uint64_t index_sum = 0;
  for (const auto& [feed, position] : cursor.positions) {
    index_sum += position.index;
  }
  std::ranges::rotate(feeds, feeds.begin() + static_cast<std::ptrdiff_t>(index_sum % feeds.size()));
  std::vector<FeedRange> windows;
  for (; !feeds.empty() && windows.size() < limit; erase_finished_feeds()) {
    for (const FeedId feed :
         std::span(feeds).first(std::min(feeds.size(), limit - windows.size()))) {
      windows.push_back({feed, get_window_range(level, cursor.positions.at(feed).index++)});
    }
  }
  return windows;
}

}  // namespace

Task<Result<FollowedWindows>> WindowFollower::follow_windows(FollowRequest request) {
  const TimePoint deadline = Clock::now() + request.wait_timeout;
  TRAFMAT_CO_TRY(co_await resolver_.check_feeds_exist(request.selector));
  TRAFMAT_CO_ASSIGN(FrontierView view, co_await resolver_.confirm_view(request.selector));
  FollowedWindows followed;
  TRAFMAT_CO_ASSIGN(followed.cursor, co_await find_start(request, view));
  if (!request.cursor) {
    co_return followed;
  }
  while (true) {
    TRAFMAT_CO_ASSIGN(std::vector<FeedId> feeds,
                      extend_cursor(request.selector, *view.frontier, followed.cursor));
    std::vector<FeedRange> windows =
        select_windows(request, *view.frontier, std::move(feeds), followed.cursor);
    if (!windows.empty()) {
      const std::size_t answer_bytes =
          estimate_answer_bytes(1, request.options ? request.options->top_count : 0) +
          kFrontierNameBytes + (followed.cursor.positions.size() * kCursorBytesPerFeed);
      const std::size_t max_bytes = memory_.get_max_bytes() / kMaxShareDivisor;
      windows.resize(std::clamp<std::size_t>(max_bytes / answer_bytes, 1, windows.size()));
      TRAFMAT_CO_ASSIGN(followed.grant,
                        co_await memory_.acquire_grant(windows.size() * answer_bytes));
      followed.grant.begin_building(windows.size() * answer_bytes);
      auto summaries = co_await describe_windows(request, windows);
      // A page ends before the first window that is refused. With `options`, describe_windows does
      // that for an expired one.
      while (!summaries && windows.size() > 1 &&
             (summaries.error().code == ErrorCode::kInvalidArgument ||
              (summaries.error().code == ErrorCode::kExpired && !request.options))) {
        windows.resize(windows.size() / 2);
        summaries = co_await describe_windows(request, windows);
      }
      if (!summaries && (summaries.error().code == ErrorCode::kInvalidArgument ||
                         summaries.error().code == ErrorCode::kExpired)) {
        ++followed.cursor.positions.at(windows.front().feed).index;
        summaries = co_await explain_expiry(summaries.error(), request.selector.level,
                                            followed.cursor, view.frontier);
      }
      TRAFMAT_CO_ASSIGN(followed.windows, std::move(summaries));
      co_return followed;
    }
    if (Clock::now() >= deadline) {
      co_return followed;
    }
    co_await frontiers_.wait_for_publication(view.frontier->version, deadline);
    TRAFMAT_CO_TRY(check_not_cancelled());
    TRAFMAT_CO_ASSIGN(view, co_await resolver_.confirm_view(request.selector));
  }
}

Task<Result<FollowCursor>> WindowFollower::find_start(const FollowRequest& request,
                                                      const FrontierView& view) {
  if (request.cursor) {
    TRAFMAT_CO_TRY(co_await check_cursor_frontier(request.selector.level, *request.cursor, view));
    co_return *request.cursor;
  }
  FrontierPtr start = view.frontier;
  if (request.from) {
    TRAFMAT_CO_ASSIGN(start, co_await resolver_.resolve_time_bound(*request.from, view));
  }
  FollowCursor cursor;
  TRAFMAT_CO_ASSIGN(const std::vector<FeedId> feeds,
                    extend_cursor(request.selector, *view.frontier, cursor));
  for (const FeedId feed : feeds) {
    const int level = request.selector.level;
    const std::uint64_t index = count_kept_windows(*view.frontier, *start, feed, level);
    const bool is_open = index == view.frontier->count_sealed_windows(feed, level);
    cursor.positions[feed].index =
        is_open ? get_next_complete_index(*view.frontier, feed, level) : index;
  }
  co_return cursor;
}

// Only one history runs at a time, so a record is in the cursor's unless its time is in an outage.
Task<Result<FrontierPtr>> WindowFollower::find_shared_frontier(FrontierPtr past,
                                                               std::vector<TimeRange> outages,
                                                               const FrontierView& view) {
  for (const TimeRange outage : std::views::reverse(outages)) {
    if (outage.from <= past->time && past->time < outage.to) {
      const Result<FrontierPtr> earlier =
          co_await resolver_.find_stored_frontier(outage.from - 1, view);
      if (is_frontier_lost(earlier)) {
        co_return std::make_shared<const Frontier>();
      }
      TRAFMAT_CO_ASSIGN(past, earlier);
    }
  }
  co_return past;
}

Task<Status> WindowFollower::check_cursor_frontier(int level, FollowCursor cursor,
                                                   const FrontierView& view) {
  const std::optional<FrontierName> name = std::exchange(cursor.frontier, std::nullopt);
  if (!name) {
    co_return Status{};
  }
  const Result<FrontierPtr> past = co_await resolver_.find_stored_frontier(name->time, view);
  if (is_frontier_lost(past)) {
    co_return make_error(ErrorCode::kExpired,
                         "cursor cannot be checked, because the publisher's record of time={} is "
                         "beyond the summary retention or lost; unless a backup was restored "
                         "since, continue with cursor={}",
                         format_time(name->time), format_cursor(level, cursor));
  }
  if (!past) {
    co_return past.error();
  }
  if ((*past)->time == name->time && (*past)->id == name->id) {
    co_return Status{};
  }
  TRAFMAT_CO_ASSIGN(const FrontierPtr shared,
                    co_await find_shared_frontier(*past, name->outages, view));
  const std::map<FeedId, FollowPosition> old_positions = cursor.positions;
  for (auto& [feed, position] : cursor.positions) {
    const std::uint64_t shared_count =
        has_same_rollbacks(*view.frontier, *shared, feed, position)
            ? count_kept_windows(*view.frontier, *shared, feed, level)
            : 0;
    position = {std::min(position.index, shared_count)};
  }
  apply_rollbacks(*view.frontier, level, cursor);
  // A window that retention has deleted cannot be repeated, and would block the later ones.
  std::vector<FeedId> moved_feeds;
  for (const auto& [feed, position] : cursor.positions) {
    if (position.index < old_positions.at(feed).index &&
        view.frontier->find_feed(feed) != nullptr) {
      moved_feeds.push_back(feed);
    }
  }
  const std::vector<Result<LogTail>> tails =
      co_await logs_.get_tails(moved_feeds, Consistency::kCommitted);
  for (std::size_t index = 0; index < tails.size(); ++index) {
    const FeedId feed = moved_feeds[index];
    if (!tails[index]) {
      co_return make_tail_error(feed, tails[index].error());
    }
    const std::uint64_t floor_index =
        round_up(tails[index]->valid_floor, get_window_size(level)) >> level;
    FollowPosition& position = cursor.positions.at(feed);
    position.index = std::max(position.index, std::min(floor_index, old_positions.at(feed).index));
  }
  cursor.frontier = get_frontier_name(*view.frontier);
  co_return make_error(ErrorCode::kExpired,
                       "cursor is from time={} in a history that a restore, a recovery or a forced "
                       "takeover has discarded, or from another cluster; the windows that may "
                       "differ follow cursor={}",
                       format_time(name->time), format_cursor(level, cursor));
}

Task<Error> WindowFollower::explain_expiry(Error error, int level, FollowCursor cursor,
                                           FrontierPtr frontier) {
  std::vector<FeedId> feeds;
  for (const auto& [feed, position] : cursor.positions) {
    if (position.index < frontier->count_sealed_windows(feed, level)) {
      feeds.push_back(feed);
    }
  }
  const std::vector<Result<LogTail>> tails =
      co_await logs_.get_tails(feeds, Consistency::kCommitted);
  for (std::size_t index = 0; index < feeds.size(); ++index) {
    if (tails[index]) {
      FollowPosition& position = cursor.positions.at(feeds[index]);
      position.index = std::min(skip_expired_windows(*tails[index], level, position.index),
                                get_next_complete_index(*frontier, feeds[index], level));
    }
  }
  co_return make_error(error.code, "{}; the remaining windows follow cursor={}", error.message,
                       format_cursor(level, cursor));
}

Task<Result<std::vector<CutSummaryPtr>>> WindowFollower::describe_windows(
    const FollowRequest& request, const std::vector<FeedRange>& windows) {
  std::vector<CutSummaryPtr> summaries;
  if (!request.options) {
    TRAFMAT_CO_ASSIGN(const std::vector<Window> descriptions,
                      co_await look_up_listed_windows(logs_, admission_, windows));
    for (const Window& window : descriptions) {
      summaries.push_back(std::make_shared<const CutSummary>(CutSummary{.windows = {window}}));
    }
    co_return summaries;
  }
  std::vector<CutSummaryRequest> requests;
  requests.reserve(windows.size());
  for (const FeedRange& window : windows) {
    requests.push_back({{window}, *request.options});
  }
  TRAFMAT_CO_ASSIGN(summaries, co_await summarize_cuts(summaries_, std::move(requests)));
  summaries.erase(std::ranges::find(summaries, nullptr), summaries.end());
  if (summaries.empty()) {
    const FeedRange& window = windows.front();
    co_return make_error(
        ErrorCode::kExpired,
        "retention or an accepted loss has deleted the window index={} of feed={}, which follows "
        "cursor",
        window.range.begin >> request.selector.level, window.feed);
  }
  co_return summaries;
}

std::string serialize_followed_windows(const FollowRequest& request,
                                       const FollowedWindows& followed) {
  const int level = request.selector.level;
  FollowCursor last_cursor = followed.cursor;
  for (const CutSummaryPtr& entry : followed.windows) {
    ++last_cursor.positions.at(entry->windows.front().feed).index;
  }
  FollowCursor cursor = followed.cursor;
  const auto make_answer = [&](std::size_t index) {
    const CutSummary& entry = *followed.windows[index];
    const ResolvedCut cut{.level = level, .windows = entry.windows};
    boost::json::object answer;
    if (request.options) {
      append_answer_json(cut, entry.summary, *request.options, answer);
    } else {
      append_cut_json(cut, answer);
    }
    ++cursor.positions.at(entry.windows.front().feed).index;
    answer["cursor"] = format_cursor(level, cursor);
    return answer;
  };
  return serialize_with_array({{"level", level}, {"cursor", format_cursor(level, last_cursor)}},
                              "answers", followed.windows.size(), make_answer);
}

}  // namespace trafmat
