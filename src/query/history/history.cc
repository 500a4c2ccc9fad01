#include "query/history/history.h"

#include <boost/json/serialize.hpp>

#include "query/answer_json.h"
#include "query/rollup/rollup_service.h"
#include "query/summary/summary_batch.h"

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr std::uint64_t kMaxPeakWindowCount = 8192;
// Reading a step's stored peaks costs about as much as scanning this many packets.
constexpr std::uint64_t kCostPacketsPerStep = std::uint64_t{1} << 15;

// Returns the windows of the selected feeds, retired ones included, that only `last` has.
Cut list_sealed_ranges(const Selector& selector, const Frontier& first, const Frontier& last) {
  Cut ranges;
  for (const FeedFrontier& entry : last.feeds) {
    const std::uint64_t first_count = last.count_intact_windows(first, entry.feed, selector.level);
    const OffsetRange range{first_count << selector.level,
                            align_to_window(entry.sealed_end, selector.level)};
    if (range.begin < range.end &&
        (!selector.feeds || std::ranges::binary_search(*selector.feeds, entry.feed))) {
      ranges.push_back({entry.feed, range});
    }
  }
  return ranges;
}

std::uint64_t count_skipped_windows(const HistoryPoint& point) {
  std::uint64_t window_count =
      count_packets(point.sealed_ranges) >> point.selection->selector.level;
  for (const FeedRange& entry : point.sealed_ranges) {
    if (point.summary &&
        std::ranges::binary_search(point.selection->cut, entry.feed, {}, &FeedRange::feed)) {
      --window_count;
    }
  }
  return window_count;
}

std::size_t estimate_point_bytes(const HistoryRequest& request, const Frontier& frontier) {
  if (!request.selector) {
    return estimate_answer_bytes(0, 0);
  }
  const std::size_t window_count =
      request.selector->feeds ? request.selector->feeds->size() : frontier.feeds.size();
  return estimate_answer_bytes(window_count, request.options.top_count) +
         (frontier.feeds.size() * sizeof(FeedFrontier));
}

std::vector<UnixMicros> list_step_times(const std::vector<HistoryPoint>& points) {
  std::vector<UnixMicros> times = {points.front().step.from};
  for (const HistoryPoint& point : points) {
    times.push_back(point.step.to);
  }
  return times;
}

bool has_cut(const HistoryPoint& point) { return point.selection && !point.selection->cut.empty(); }

UnixMicros get_point_time(const HistoryRequest& request, const HistoryPoint& point) {
  if (has_cut(point)) {
    return point.selection->frontier->time;
  }
  return request.selector && !point.selection ? point.step.from : point.step.to;
}

json::object make_point_json(const HistoryRequest& request, const std::vector<HistoryPoint>& points,
                             std::size_t index) {
  const HistoryPoint& point = points[index];
  UnixMicros time = get_point_time(request, point);
  // An expired point has the start of its step, which can be the time of the preceding point.
  if (index > 0 && !point.selection && time == get_point_time(request, points[index - 1])) {
    ++time;
  }
  json::object output{{"time", format_time(time)}};
  json::object step{{"from", format_time(point.step.from)}, {"to", format_time(point.step.to)}};
  if (request.selector) {
    step["skipped_windows"] = point.selection ? count_skipped_windows(point) : 0;
    if (point.summary) {
      append_answer_json(point.selection->make_resolved_cut(point.summary->windows),
                         point.summary->summary, request.options, output);
    } else {
      output["error"] = get_error_name(point.selection && !has_cut(point) ? ErrorCode::kNotSealed
                                                                          : ErrorCode::kExpired);
    }
  }
  step["peak_cuts"] = point.peaks.cut_count;
  step["skipped_peak_cuts"] = point.peaks.skipped_cut_count;
  step["peaks"] = request.peak_source == PeakSource::kNone
                      ? json::value()
                      : make_peaks_json(point.peaks, request.options);
  output["step"] = std::move(step);
  return output;
}

}  // namespace

Task<Result<History>> HistoryReader::read_history(HistoryRequest request) {
  const Selector selector = request.selector.value_or(Selector());
  TRAFMAT_CO_TRY(co_await resolver_.check_feeds_exist(selector));
  TRAFMAT_CO_ASSIGN(const FrontierView view, co_await resolver_.confirm_view(selector));
  const std::size_t point_bytes = estimate_point_bytes(request, *view.frontier);
  const std::size_t max_point_count =
      std::min(request.times.size(), memory_.get_max_bytes() / point_bytes);
  History history;
  TRAFMAT_CO_ASSIGN(history.grant, co_await memory_.acquire_grant(max_point_count * point_bytes));
  if (request.selector) {
    TRAFMAT_CO_ASSIGN(history.points, co_await select_points(request, view, max_point_count));
    history.grant.begin_building(history.points.size() * point_bytes);
    if (request.peak_source == PeakSource::kWindows) {
      TRAFMAT_CO_TRY(co_await add_window_peaks(request, *view.frontier, history.points));
    }
    TRAFMAT_CO_TRY(co_await summarize_points(request, *view.frontier, history.points));
  } else {
    for (std::size_t index = 1; index < request.times.size(); ++index) {
      history.points.push_back({.step = {request.times[index - 1], request.times[index]}});
    }
  }
  if (request.peak_source == PeakSource::kIntervals && !history.points.empty()) {
    const bool is_in_rollups =
        request.options.group_prefix_length != 32 || request.options.weight == Weight::kBytes;
    TRAFMAT_CO_TRY(co_await (is_in_rollups ? add_prefix_peaks(request.options, history)
                                           : add_interval_peaks(*view.frontier, history)));
  }
  // A point without a cut is only for the peaks and windows of its step.
  std::erase_if(history.points, [&](const HistoryPoint& point) {
    return point.selection && !has_cut(point) && point.sealed_ranges.empty() &&
           point.peaks == Peaks();
  });
  co_return history;
}

Task<Result<HistoryReader::Points>> HistoryReader::select_points(const HistoryRequest& request,
                                                                 const FrontierView& view,
                                                                 std::size_t max_point_count) {
  const Selector& selector = *request.selector;
  Points points;
  // At the start of the last point's step, and at the previous time. Null if they have expired.
  FrontierPtr first_frontier;
  FrontierPtr previous_frontier;
  for (std::size_t index = 0; index < request.times.size(); ++index) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    const UnixMicros time = request.times[index];
    // `to=now` samples `at=now`, so that a repeated request commits at most one record per step.
    const bool is_now = request.ends_now && time == request.times.back();
    const Result<FrontierPtr> resolved = co_await resolver_.resolve_time_bound(time, view, !is_now);
    if (!resolved && resolved.error().code != ErrorCode::kExpired) {
      co_return resolved.error();
    }
    const FrontierPtr frontier = resolved ? *resolved : nullptr;
    FrontierPtr begin_frontier = std::exchange(previous_frontier, frontier);
    if (index == 0) {
      continue;
    }
    UnixMicros begin_time = request.times[index - 1];
    // The windows of a step are unknown unless the frontiers at both of its ends are stored.
    if (!begin_frontier || !frontier) {
      if (points.empty() || points.back().selection) {
        points.push_back({.step = {.from = begin_time}});
      }
      // No window is published between the time of `frontier` and `time`, so that part is known.
      begin_time = frontier ? std::min(std::max(frontier->time, begin_time + 1), time) : time;
      points.back().step.to = begin_time;
      begin_frontier = frontier;
    }
    if (!frontier) {
      continue;
    }
    Selection selection{selector, select_cut(selector, *frontier), frontier};
    const bool follows_selection = !points.empty() && points.back().selection;
    if (follows_selection && !has_cut(points.back()) && points.back().sealed_ranges.empty()) {
      // The steps before the level's first window belong to its point.
      points.back().selection = std::move(selection);
    } else if (!follows_selection || points.back().selection->cut != selection.cut) {
      points.push_back({.step = {.from = begin_time}, .selection = std::move(selection)});
      first_frontier = begin_frontier;
    }
    if (points.size() > max_point_count) {
      co_return make_error(
          ErrorCode::kTooLarge,
          "the history has more than {} points, which is the limit of this node "
          "for these feeds and top={}; select a longer step, fewer feeds or a lower top",
          max_point_count, request.options.top_count);
    }
    HistoryPoint& point = points.back();
    point.step.to = time;
    point.sealed_ranges = list_sealed_ranges(selector, *first_frontier, *frontier);
    point.end_version = frontier->version;
  }
  co_return points;
}

Task<Status> HistoryReader::summarize_points(const HistoryRequest& request, const Frontier& current,
                                             Points& points) {
  std::vector<CutSummaryRequest> requests;
  std::vector<HistoryPoint*> sampled_points;
  for (HistoryPoint& point : points) {
    if (has_cut(point) &&
        current.is_cut_intact(point.selection->cut, point.selection->frontier->version)) {
      requests.push_back(point.selection->make_summary_request(request.options));
      sampled_points.push_back(&point);
    }
  }
  TRAFMAT_CO_ASSIGN(std::vector<CutSummaryPtr> summaries,
                    co_await summarize_cuts(summaries_, std::move(requests)));
  for (std::size_t index = 0; index < summaries.size(); ++index) {
    sampled_points[index]->summary = std::move(summaries[index]);
  }
  co_return Status{};
}

Task<Status> HistoryReader::add_interval_peaks(const Frontier& frontier, History& history) {
  std::vector<UnixMicros> times = list_step_times(history.points);
  TRAFMAT_CO_ASSIGN(const FairSemaphore::Permit permit,
                    co_await admission_.admit_evaluation(times.size() * kCostPacketsPerStep));
  TRAFMAT_CO_ASSIGN(const StepPeaks peaks,
                    co_await publisher_log_.read_step_peaks(frontier, std::move(times)));
  const std::vector<TimeRange> lost_periods = time_ranges_.list_lost_periods();
  for (std::size_t index = 0; index < history.points.size(); ++index) {
    HistoryPoint& point = history.points[index];
    point.peaks = peaks.steps[index];
    // The index has no intervals for such a period.
    point.peaks.skipped_cut_count += std::ranges::count_if(
        lost_periods, [&](TimeRange period) { return is_overlapping(period, point.step); });
  }
  history.recorded_peaks = peaks.recorded;
  co_return Status{};
}

Task<Status> HistoryReader::add_prefix_peaks(const QueryOptions& options, History& history) {
  TRAFMAT_CO_ASSIGN(const StepPeaks peaks, co_await rollups_.get_prefix_peaks(
                                               list_step_times(history.points),
                                               options.group_prefix_length, options.weight));
  for (std::size_t index = 0; index < history.points.size(); ++index) {
    history.points[index].peaks = peaks.steps[index];
  }
  history.recorded_peaks = peaks.recorded;
  co_return Status{};
}

Task<Status> HistoryReader::add_window_peaks(const HistoryRequest& request, const Frontier& current,
                                             Points& points) {
  const int level = request.selector->level;
  std::uint64_t packet_count = 0;
  for (const HistoryPoint& point : points) {
    packet_count += count_packets(point.sealed_ranges);
  }
  if (packet_count >> level > kMaxPeakWindowCount) {
    co_return make_error(ErrorCode::kTooLarge,
                         "peaks=windows would evaluate {} windows, but the limit is {}; select a "
                         "shorter range, a higher level or fewer feeds",
                         packet_count >> level, kMaxPeakWindowCount);
  }
  TRAFMAT_CO_TRY(time_ranges_.check_packet_limit(packet_count));

  QueryOptions options = request.options;
  options.top_count = 1;
  options.count_unique_addresses = false;
  std::vector<CutSummaryRequest> requests;
  std::vector<Peaks*> step_peaks;
  for (HistoryPoint& point : points) {
    for (const auto& [feed, range] : point.sealed_ranges) {
      for (std::uint64_t index = range.begin >> level; index < range.end >> level; ++index) {
        if (index >= current.get_intact_end(feed, point.end_version) >> level) {
          ++point.peaks.skipped_cut_count;
          continue;
        }
        requests.push_back({{{feed, get_window_range(level, index)}}, options});
        step_peaks.push_back(&point.peaks);
      }
    }
  }
  TRAFMAT_CO_ASSIGN(const std::vector<CutSummaryPtr> summaries,
                    co_await summarize_cuts(summaries_, std::move(requests)));
  for (std::size_t index = 0; index < summaries.size(); ++index) {
    if (const CutSummaryPtr& summary = summaries[index]) {
      const Window& window = summary->windows.front();
      *step_peaks[index] += make_peaks(summary->windows, summary->summary,
                                       {.time = {window.time_begin, window.time_end + 1},
                                        .window = FeedRange{window.feed, window.valid}});
    } else {
      ++step_peaks[index]->skipped_cut_count;
    }
  }
  co_return Status{};
}

std::string serialize_history(const HistoryRequest& request, const History& history) {
  json::object output;
  if (request.selector) {
    output["level"] = request.selector->level;
  }
  if (history.recorded_peaks) {
    output["peaks_from"] = format_time(history.recorded_peaks->from);
    output["peaks_to"] = format_time(history.recorded_peaks->to);
  }
  return serialize_with_array(
      std::move(output), "points", history.points.size(),
      [&](std::size_t index) { return make_point_json(request, history.points, index); });
}

}  // namespace trafmat
