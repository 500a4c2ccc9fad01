#include "query/select/time_range.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/evaluation_admission.h"
#include "common/list_text.h"
#include "common/retry.h"
#include "common/text.h"
#include "query/select/frame_boundary.h"

namespace trafmat {
namespace {

// A node holds its layers of the whole cut at once. Backbone traffic takes about one byte per
// packet, and what does not fit is spilled.
constexpr std::uint64_t kMaxPacketsPerMemoryByte = 2;
// A node with 8 cores reads this many packets from the log within an evaluation's timeout.
constexpr std::uint64_t kMaxPacketsPerNode = std::uint64_t{1} << 32;
// Finding a feed's two frame boundaries costs about as much as scanning this many packets.
constexpr std::uint64_t kCostPacketsPerFeed = std::uint64_t{1} << 16;
// The times of expired frames are unknown. Those from before a backward step are taken to cover
// this period, so that a clock that was days ahead does not fail all ranges of those days.
constexpr UnixMicros kExpiredRunDuration = std::chrono::microseconds(std::chrono::hours(1)).count();

struct RangeWindow {
  Window window;
  bool is_final = false;  // No further frame of the feed can be in the range.
};

Task<Error> explain_expiry(LogService& logs, FeedId feed, std::uint64_t valid_floor) {
  std::vector<BoundaryKey> keys = {{feed, round_up(valid_floor, get_window_size(kMinLevel))}};
  const Result<Boundary> floor = (co_await logs.find_boundaries(std::move(keys))).at(0);
  co_return make_error(
      ErrorCode::kExpired, "retention has deleted packets of feed={} in this time range{}", feed,
      floor && floor->time_after ? "; from must be after " + format_time(*floor->time_after) : "");
}

struct FrameSpan {
  FrameBoundary begin;
  FrameBoundary end;

  [[nodiscard]] OffsetRange get_sequences() const {
    return {begin.previous.sequences.end, end.previous.sequences.end};
  }
};

Task<Result<FrameSpan>> find_run_frames(LogService& logs, FeedId feed, const LogTail& tail,
                                        ClockRun run, TimeRange range) {
  Result<FrameBoundary> begin =
      co_await find_run_boundary(logs, feed, tail, run, range.from, /*may_precede_loss=*/true);
  if (begin ? begin->previous.valid.end < tail.valid_floor
            : begin.error().code == ErrorCode::kExpired && run.is_sorted &&
                  tail.lost_records.empty()) {
    co_return co_await explain_expiry(logs, feed, tail.valid_floor);
  }
  if (!begin) {
    co_return begin.error();
  }
  TRAFMAT_CO_ASSIGN(FrameBoundary end, co_await find_run_boundary(logs, feed, tail, run, range.to,
                                                                  /*may_precede_loss=*/true));
  co_return FrameSpan{std::move(*begin), std::move(end)};
}

// Returns kExpired unless the frames of `range` are consecutive.
Task<Result<FrameSpan>> find_frames(LogService& logs, FeedId feed, const LogTail& tail,
                                    const std::vector<ClockRun>& runs, TimeRange range) {
  std::optional<FrameSpan> span;
  UnixMicros max_time = 0;  // Of the runs in `span`.
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const ClockRun& run = runs[index];
    if (span && run.min_time >= range.to) {
      continue;
    }
    if (index + 1 < runs.size()) {
      const ClockRun& next = runs[index + 1];
      if (run.max_time < range.from ||
          (run.valid.end < tail.valid_floor && !next.return_time && next.min_time <= range.from &&
           range.to <= run.max_time - kExpiredRunDuration)) {
        continue;
      }
    }
    if (span && run.max_time < range.from) {
      continue;
    }
    // The frames of a clock that was behind count at the time of its return.
    TimeRange run_range = range;
    if (run.return_time && range.from <= *run.return_time) {
      run_range.from = *run.return_time < range.to ? run.min_time : range.from;
    }
    TRAFMAT_CO_ASSIGN(FrameSpan part, co_await find_run_frames(logs, feed, tail, run, run_range));
    if (run.return_time >= range.to && !part.get_sequences().empty()) {
      co_return make_repeated_time_error(feed, {run.min_time, *run.return_time + 1});
    }
    if (span && part.get_sequences().empty()) {
      continue;
    }
    if (!span || span->get_sequences().empty()) {
      span = std::move(part);
    } else if (span->get_sequences().end == part.get_sequences().begin) {
      span->end = std::move(part.end);
    } else {
      co_return make_repeated_time_error(feed, {run.min_time, max_time + 1});
    }
    max_time = std::max(max_time, run.max_time);
  }
  co_return std::move(*span);
}

// Returns `tail` as it was after the frame that ends at `sequence_end`.
Task<Result<LogTail>> shorten_tail(LogService& logs, FeedId feed, LogTail tail,
                                   std::uint64_t sequence_end) {
  RecordMetadata last;
  if (sequence_end != 0) {
    TRAFMAT_CO_ASSIGN(last,
                      co_await logs.read_metadata(feed, make_sequence_query(sequence_end - 1)));
  }
  if (last.sequences.end != sequence_end) {
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "sequence_end={} of feed={} must be that of an earlier answer to a time range",
        sequence_end, feed);
  }
  tail.sequence_end = sequence_end;
  tail.valid_end = last.valid.end;
  tail.last_valid_count = last.valid.size();
  tail.time = last.time;
  tail.checkpoint = std::move(last.checkpoint);
  co_return tail;
}

Task<Result<RangeWindow>> read_window(LogService& logs, FeedId feed, LogTail tail, TimeRange range,
                                      UnixMicros now, std::uint64_t sequence_end) {
  // The steps that follow sequence_end are ignored, like the frames.
  if (sequence_end < tail.sequence_end) {
    TRAFMAT_CO_ASSIGN(tail, co_await shorten_tail(logs, feed, std::move(tail), sequence_end));
  }
  const std::vector<ClockRun> runs = list_clock_runs(tail);
  TRAFMAT_CO_ASSIGN(const FrameSpan span, co_await find_frames(logs, feed, tail, runs, range));
  Window window = make_window(feed, span.begin, span.end);
  // The first and last frames may have only skipped headers.
  if (!window.valid.empty() && !span.begin.next_has_valid_packet) {
    TRAFMAT_CO_ASSIGN(window.time_begin, co_await read_frame_time(logs, feed, window.valid.begin));
  }
  if (!window.valid.empty() && span.end.previous.valid.empty()) {
    TRAFMAT_CO_ASSIGN(window.time_end, co_await read_frame_time(logs, feed, window.valid.end - 1));
  }
  const UnixMicros last_time = runs.back().max_time;
  const UnixMicros min_next_time = now + kMaxIgnoredClockStep < last_time ? now : last_time;
  co_return RangeWindow{window, min_next_time >= range.to || tail.is_closed};
}

Task<Result<std::vector<LogTail>>> read_tails(LogService& logs, const std::vector<FeedId>& feeds) {
  std::vector<LogTail> tails;
  for (Result<LogTail>& tail : co_await logs.get_tails(feeds, Consistency::kDisclosed)) {
    if (!tail) {
      co_return make_tail_error(feeds[tails.size()], tail.error());
    }
    tails.push_back(std::move(*tail));
  }
  co_return tails;
}

// Fails if one of `feeds`, whose tails are `tails`, may have lost a frame of `range`.
Status check_lost_periods(TimeRange range, const std::vector<FeedId>& feeds,
                          const std::vector<LogTail>& tails) {
  std::set<FeedId> incomplete_feeds;
  TimeRange hull{INT64_MAX, 0};
  for (std::size_t index = 0; index < feeds.size(); ++index) {
    for (const TimeRange period : tails[index].lost_periods) {
      if (is_overlapping(period, range)) {
        incomplete_feeds.insert(feeds[index]);
        hull = {std::min(hull.from, period.from), std::max(hull.to, period.to)};
      }
    }
  }
  if (incomplete_feeds.empty()) {
    return {};
  }
  return make_error(
      ErrorCode::kExpired,
      "a restore, a recovery or a forced takeover may have discarded packets of "
      "feeds={} from {} to {}; select a time range outside that period, or other feeds",
      fmt::join(incomplete_feeds, ","), format_time(hull.from), format_time(hull.to));
}

// Returns the feeds that `all` can include in `range`. No other feed ever has a frame in it, unless
// the range ends after frontier.time.
std::vector<FeedId> list_candidate_feeds(const Frontier& frontier, TimeRange range) {
  std::vector<FeedId> feeds;
  for (const FeedFrontier& entry : frontier.feeds) {
    if (entry.is_active_at(range.to) || entry.may_have_frame_in(range)) {
      feeds.push_back(entry.feed);
    }
  }
  return feeds;
}

Result<std::map<FeedId, std::uint64_t>> parse_sequence_ends(std::string_view text) {
  std::map<FeedId, std::uint64_t> ends;
  for (const std::string& item : split_list(text)) {
    const std::size_t separator = item.find(':');
    if (separator == std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "sequence_end must be a list of FEED:SEQUENCE, such as 0:1000,1:250");
    }
    TRAFMAT_ASSIGN(
        const FeedId feed,
        parse_integer("a feed of sequence_end", item.substr(0, separator), 0, kMaxFeedCount - 1));
    TRAFMAT_ASSIGN(ends[feed],
                   parse_integer("sequence_end", item.substr(separator + 1), 0, INT64_MAX));
  }
  return ends;
}

}  // namespace

Result<TimeRangeSelector> parse_time_range_selector(const Parameters& parameters, UnixMicros now) {
  for (const char* name : {"level", "index", "at"}) {
    if (parameters.contains(name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} selects windows and cannot be combined with from and to", name);
    }
  }
  TRAFMAT_TRY(get_required_parameter(parameters, "from"));
  TimeRangeSelector selector{.includes_tails = get_parameter_or(parameters, "to", "now") == "now"};
  TRAFMAT_ASSIGN(selector.feeds, parse_feeds(parameters));
  TRAFMAT_ASSIGN(selector.range, parse_time_range(parameters, now));
  if (parameters.contains("sequence_end")) {
    TRAFMAT_ASSIGN(selector.sequence_ends, parse_sequence_ends(parameters.at("sequence_end")));
  }
  return selector;
}

Task<Result<ResolvedCut>> TimeRangeResolver::resolve_range(TimeRangeSelector selector) {
  std::optional<FrontierView> view;
  if (selector.feeds) {
    TRAFMAT_CO_TRY(co_await resolver_.check_feeds_exist({.feeds = selector.feeds}));
  } else {
    TRAFMAT_CO_ASSIGN(view, co_await resolver_.confirm_view({}));
  }
  TRAFMAT_CO_ASSIGN(ResolvedCut cut, co_await admit_and_read_cut(selector, view));
  // A feed can still be added or retired at any time after the newest frontier's.
  const auto is_unsettled = [&] { return view && cut.time_range->to > view->frontier->time; };
  if (!cut.is_open && is_unsettled()) {
    if (const Result<FrontierView> settled = co_await resolver_.settle_time(cut.time_range->to)) {
      view = *settled;
      TRAFMAT_CO_ASSIGN(cut, co_await admit_and_read_cut(selector, view));
    }
  }
  cut.is_open |= is_unsettled();
  co_return cut;
}

Task<Status> TimeRangeResolver::check_range(ResolvedCut cut) {
  std::vector<FeedId> feeds;
  feeds.reserve(cut.windows.size());
  for (const Window& window : cut.windows) {
    feeds.push_back(window.feed);
  }
  const auto check_tails = [&](TimePoint /*deadline*/) -> Task<Status> {
    TRAFMAT_CO_ASSIGN(const std::vector<LogTail> tails, co_await read_tails(logs_, feeds));
    co_return check_lost_periods(*cut.time_range, feeds, tails);
  };
  co_return co_await retry_attempt(timeout_, check_tails);
}

std::vector<TimeRange> TimeRangeResolver::list_lost_periods() const {
  return cluster_.get_etcd_history().lost_periods;
}

Status TimeRangeResolver::check_packet_limit(std::uint64_t packet_count) const {
  const std::uint64_t node_count = std::max<std::size_t>(cluster_.get_placement()->nodes.size(), 1);
  const std::uint64_t max_packet_count =
      node_count *
      std::min<std::uint64_t>(kMaxPacketsPerMemoryByte * context_.memory.get_limit_bytes(),
                              kMaxPacketsPerNode);
  if (packet_count > max_packet_count) {
    return make_error(ErrorCode::kTooLarge,
                      "the time range has {} valid packets, but the limit of this cluster is {}; "
                      "select a shorter range or fewer feeds",
                      packet_count, max_packet_count);
  }
  return {};
}

// A feed that was added while the publisher's time was ahead has frames before min_frame_time. Its
// failure is ignored, because it must not fail the ranges from before every other added feed.
Task<std::vector<FeedId>> TimeRangeResolver::list_predated_feeds(const Frontier& frontier,
                                                                 TimeRange range) {
  std::vector<FeedId> later_feeds;
  for (const FeedFrontier& entry : frontier.feeds) {
    if (entry.min_frame_time >= range.to && !entry.is_active_at(range.to)) {
      later_feeds.push_back(entry.feed);
    }
  }
  std::vector<FeedId> feeds;
  if (later_feeds.empty()) {
    co_return feeds;
  }
  const auto tails = co_await logs_.get_tails(later_feeds, Consistency::kCommitted);
  for (std::size_t index = 0; index < tails.size(); ++index) {
    if (tails[index] &&
        std::ranges::any_of(list_clock_runs(*tails[index]), [&](const ClockRun& run) {
          return run.min_time != 0 && is_overlapping({run.min_time, run.max_time + 1}, range);
        })) {
      feeds.push_back(later_feeds[index]);
    }
  }
  co_return feeds;
}

Task<Result<ResolvedCut>> TimeRangeResolver::admit_and_read_cut(
    const TimeRangeSelector& selector, const std::optional<FrontierView>& view) {
  const TimeRange widest_range{selector.range.from,
                               selector.includes_tails ? INT64_MAX : selector.range.to};
  std::vector<FeedId> feeds = view ? list_candidate_feeds(*view->frontier, widest_range)
                                   : selector.feeds.value_or(std::vector<FeedId>());
  if (view) {
    std::ranges::copy(co_await list_predated_feeds(*view->frontier, widest_range),
                      std::back_inserter(feeds));
    std::ranges::sort(feeds);
  }
  std::vector<FeedId> suspect_feeds;
  std::ranges::copy_if(feeds, std::back_inserter(suspect_feeds),
                       availability_.make_suspect_filter());
  if (!suspect_feeds.empty()) {
    const auto read_suspect_tails = [&](TimePoint) { return read_tails(logs_, suspect_feeds); };
    TRAFMAT_CO_TRY(
        availability_.record_result(co_await retry_attempt(timeout_, read_suspect_tails)));
  }
  TRAFMAT_CO_ASSIGN(
      const FairSemaphore::Permit permit,
      co_await context_.evaluations.admit_evaluation(feeds.size() * kCostPacketsPerFeed));
  co_return co_await retry_attempt(timeout_,
                                   [&](TimePoint) { return read_cut(selector, feeds, view); });
}

Task<Result<ResolvedCut>> TimeRangeResolver::read_cut(const TimeRangeSelector& selector,
                                                      const std::vector<FeedId>& feeds,
                                                      const std::optional<FrontierView>& view) {
  TRAFMAT_CO_ASSIGN(const std::vector<LogTail> tails,
                    availability_.record_result(co_await read_tails(logs_, feeds)));
  TimeRange range = selector.range;
  TimeRange past_range = range;
  if (selector.includes_tails) {
    const UnixMicros max_past_time = cluster_.get_cluster_time() + kMaxIgnoredClockStep;
    for (const LogTail& tail : tails) {
      range.to = std::max(range.to, tail.time + 1);
      const UnixMicros time =
          tail.time <= max_past_time ? tail.time : list_clock_runs(tail).back().max_time;
      past_range.to = std::max(past_range.to, time <= max_past_time ? time + 1 : 0);
    }
  }
  Result<ResolvedCut> cut = co_await read_windows(selector, range, feeds, tails, view);
  // The frames of a clock that was ahead then precede the range.
  if (!cut && cut.error().code == ErrorCode::kExpired && past_range != range) {
    cut = co_await read_windows(selector, past_range, feeds, tails, view);
  }
  co_return cut;
}

Task<Result<ResolvedCut>> TimeRangeResolver::read_windows(const TimeRangeSelector& selector,
                                                          TimeRange range,
                                                          const std::vector<FeedId>& feeds,
                                                          const std::vector<LogTail>& tails,
                                                          const std::optional<FrontierView>& view) {
  TRAFMAT_CO_TRY(check_lost_periods(range, feeds, tails));
  for (const TimeRange period : view ? list_lost_periods() : std::vector<TimeRange>()) {
    if (is_overlapping(period, range)) {
      co_return make_error(ErrorCode::kExpired,
                           "a restore or a recovery has discarded any feed that was added from {} "
                           "to {}; select a time range outside that period, or name the feeds",
                           format_time(period.from), format_time(period.to));
    }
  }
  std::vector<Task<Result<RangeWindow>>> reads;
  reads.reserve(tails.size());
  const UnixMicros now = cluster_.get_cluster_time();
  for (std::size_t index = 0; index < tails.size(); ++index) {
    const auto end = selector.sequence_ends.find(feeds[index]);
    reads.push_back(read_window(logs_, feeds[index], tails[index], range, now,
                                end == selector.sequence_ends.end() ? UINT64_MAX : end->second));
  }

  ResolvedCut cut{.time_range = range};
  cut.is_open = !selector.sequence_ends.empty();
  cut.silent_feeds.emplace();
  cut.missing_feeds.emplace();
  for (Result<RangeWindow>& result : co_await gather_results(std::move(reads))) {
    TRAFMAT_CO_ASSIGN(const RangeWindow entry, std::move(result));
    const Window& window = entry.window;
    cut.is_open |= !entry.is_final;
    if (view && window.sequences.empty() &&
        !view->frontier->find_feed(window.feed)->is_active_at(range.to)) {
      continue;
    }
    cut.windows.push_back(window);
    if (window.valid.empty()) {
      cut.silent_feeds->push_back(window.feed);
    }
  }
  co_return cut;
}

}  // namespace trafmat
