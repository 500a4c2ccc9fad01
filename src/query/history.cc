#include "query/history.h"

#include <boost/json/serialize.hpp>

#include "query/answer_json.h"
#include "query/summary_batch.h"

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
    const OffsetRange range{first.count_sealed_windows(entry.feed, selector.level)
                                << selector.level,
                            align_to_window(entry.sealed_end, selector.level)};
    if (!range.empty() &&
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

json::object make_point_json(const HistoryRequest& request, const HistoryPoint& point) {
  json::object output{
      {"time", format_time(point.selection ? point.selection->frontier->time : point.step.to)}};
  json::object step{{"from", format_time(point.step.from)}, {"to", format_time(point.step.to)}};
  if (point.selection) {
    step["skipped_windows"] = count_skipped_windows(point);
    if (point.summary) {
      append_answer_json(point.selection->make_resolved_cut(point.summary->windows),
                         point.summary->summary, request.options, output);
    } else {
      output["error"] = get_error_name(ErrorCode::kExpired);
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
  TRAFMAT_CO_ASSIGN(const FrontierView view, co_await resolver_.wait_for_feed_changes());
  History history;
  if (request.selector) {
    TRAFMAT_CO_ASSIGN(history.points, co_await select_points(request, view));
    if (request.peak_source == PeakSource::kWindows) {
      TRAFMAT_CO_TRY(co_await add_window_peaks(request, history.points));
    }
    TRAFMAT_CO_TRY(co_await summarize_points(request, history.points));
  } else {
    for (std::size_t index = 1; index < request.times.size(); ++index) {
      history.points.push_back({.step = {request.times[index - 1], request.times[index]}});
    }
  }
  if (request.peak_source == PeakSource::kIntervals && !history.points.empty()) {
    TRAFMAT_CO_TRY(co_await add_interval_peaks(*view.frontier, history));
  }
  co_return history;
}

Task<Result<HistoryReader::Points>> HistoryReader::select_points(const HistoryRequest& request,
                                                                 const FrontierView& view) {
  const Selector& selector = *request.selector;
  TRAFMAT_CO_TRY(co_await resolver_.check_feeds_exist(selector));
  Points points;
  // At the end of the last point's step, or at the oldest time whose frontier has not expired.
  FrontierPtr step_frontier;
  UnixMicros step_begin = 0;
  for (const UnixMicros& time : request.times) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    const Result<FrontierPtr> frontier = co_await resolver_.resolve_time(std::min(time, view.time));
    if (!frontier) {
      if (frontier.error().code == ErrorCode::kExpired) {
        continue;
      }
      co_return frontier.error();
    }
    if (!step_frontier) {
      step_frontier = *frontier;
      step_begin = time;
    }
    Cut cut = select_cut(selector, **frontier);
    if (cut.empty() || &time == request.times.data()) {
      continue;
    }
    if (points.empty() || points.back().selection->cut != cut) {
      points.push_back({.step = {.from = step_begin},
                        .selection = Selection{selector, std::move(cut), *frontier},
                        .sealed_ranges = list_sealed_ranges(selector, *step_frontier, **frontier)});
      step_frontier = *frontier;
    }
    points.back().step.to = step_begin = time;
  }
  co_return points;
}

Task<Status> HistoryReader::summarize_points(const HistoryRequest& request, Points& points) {
  std::vector<CutSummaryRequest> requests;
  for (const HistoryPoint& point : points) {
    requests.push_back(point.selection->make_summary_request(request.options));
  }
  TRAFMAT_CO_ASSIGN(std::vector<CutSummaryPtr> summaries,
                    co_await summarize_cuts(summaries_, std::move(requests)));
  for (std::size_t index = 0; index < points.size(); ++index) {
    points[index].summary = std::move(summaries[index]);
  }
  co_return Status{};
}

Task<Status> HistoryReader::add_interval_peaks(const Frontier& frontier, History& history) {
  std::vector<UnixMicros> times = {history.points.front().step.from};
  for (const HistoryPoint& point : history.points) {
    times.push_back(point.step.to);
  }
  TRAFMAT_CO_ASSIGN(const FairSemaphore::Permit permit,
                    co_await admission_.admit_evaluation(times.size() * kCostPacketsPerStep));
  TRAFMAT_CO_ASSIGN(const StepPeaks peaks,
                    co_await publisher_log_.read_step_peaks(frontier, std::move(times)));
  for (std::size_t index = 0; index < peaks.steps.size(); ++index) {
    history.points[index].peaks = peaks.steps[index];
  }
  history.recorded_peaks = peaks.recorded;
  co_return Status{};
}

Task<Status> HistoryReader::add_window_peaks(const HistoryRequest& request, Points& points) {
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
      [&](std::size_t index) { return make_point_json(request, history.points[index]); });
}

}  // namespace trafmat
