#include "query/history.h"

#include <boost/json/serialize.hpp>
#include <span>

#include "common/text.h"
#include "query/answer_json.h"

namespace trafmat {
namespace {

constexpr std::int64_t kDefaultStepCount = 60;
constexpr std::int64_t kMaxStepCount = 500;
constexpr std::size_t kConcurrentPointCount = 4;

Result<std::vector<UnixMicros>> parse_sample_times(const Parameters& parameters, UnixMicros now) {
  TRAFMAT_ASSIGN(const TimeRange range, parse_time_range(parameters, now));
  const auto [from, to] = range;
  std::chrono::microseconds step(std::max<UnixMicros>((to - from) / kDefaultStepCount, 1000));
  if (parameters.contains("step")) {
    TRAFMAT_ASSIGN(step, parse_duration("step", parameters.at("step")));
    if (step.count() <= 0 || (to - from) / step.count() > kMaxStepCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "step={} must divide the range into at most {} intervals",
                        parameters.at("step"), kMaxStepCount);
    }
  }
  std::vector<UnixMicros> times = {to};
  for (UnixMicros time = to - to % step.count(); time >= from; time -= step.count()) {
    times.push_back(time);
  }
  std::ranges::reverse(times);
  return times;
}

Task<Result<std::vector<HistoryPoint>>> select_points(const HistoryRequest& request,
                                                      SelectorResolver& resolver) {
  TRAFMAT_CO_TRY(co_await resolver.check_feeds_exist(request.selector));
  TRAFMAT_CO_ASSIGN(const FrontierView view, co_await resolver.wait_for_feed_changes());
  std::vector<HistoryPoint> points;
  for (const UnixMicros time : request.times) {
    const Result<FrontierPtr> frontier = co_await resolver.resolve_time(std::min(time, view.time));
    if (!frontier) {
      if (frontier.error().code == ErrorCode::kExpired) {
        continue;
      }
      co_return frontier.error();
    }
    Cut cut = select_cut(request.selector, **frontier);
    if (!cut.empty() && (points.empty() || points.back().selection.cut != cut)) {
      points.push_back({.selection = {request.selector, std::move(cut), *frontier}});
    }
  }
  co_return points;
}

// Takes points from the front of `remaining`, which concurrent calls share.
Task<Status> summarize_points(std::span<HistoryPoint>& remaining, const QueryOptions& options,
                              const std::string& analyst, SummaryProvider& summaries) {
  while (!remaining.empty()) {
    HistoryPoint& point = std::exchange(remaining, remaining.subspan(1)).front();
    const Result<CutSummaryPtr> summary =
        co_await summaries.get_summary(point.selection.make_summary_request(options, analyst));
    if (summary) {
      point.summary = *summary;
    } else if (summary.error().code != ErrorCode::kExpired) {
      remaining = {};
      co_return summary.error();
    }
  }
  co_return Status{};
}

}  // namespace

Result<HistoryRequest> parse_history_request(const Parameters& parameters, UnixMicros now) {
  TRAFMAT_TRY(check_parameter_names(
      parameters, {"level", "feeds", "from", "to", "step", "top", "metrics", "group", "sources",
                   "destinations", "exclude_sources", "exclude_destinations"}));
  HistoryRequest request;
  TRAFMAT_ASSIGN(request.selector, parse_selector(parameters, now));
  TRAFMAT_ASSIGN(
      const std::uint32_t top_count,
      parse_integer("top", get_parameter_or(parameters, "top", "1"), 1, kStoredTopCount));
  TRAFMAT_ASSIGN(request.options, parse_query_options(parameters));
  request.options.top_count = top_count;
  TRAFMAT_ASSIGN(request.times, parse_sample_times(parameters, now));
  return request;
}

Task<Result<std::vector<HistoryPoint>>> collect_history(HistoryRequest request, std::string analyst,
                                                        SelectorResolver& resolver,
                                                        SummaryProvider& summaries) {
  TRAFMAT_CO_ASSIGN(std::vector<HistoryPoint> points, co_await select_points(request, resolver));
  std::span<HistoryPoint> remaining = points;
  std::vector<Task<Status>> tasks(kConcurrentPointCount);
  for (Task<Status>& task : tasks) {
    task = summarize_points(remaining, request.options, analyst, summaries);
  }
  for (const Status& status : co_await gather_results(std::move(tasks))) {
    TRAFMAT_CO_TRY(status);
  }
  co_return points;
}

std::string serialize_history(const HistoryRequest& request,
                              const std::vector<HistoryPoint>& points) {
  // Points are serialized one by one because a JSON tree is several times larger than its text.
  std::string body = fmt::format(R"({{"level":{},"points":[)", request.selector.level);
  for (const HistoryPoint& point : points) {
    boost::json::object entry;
    entry["time"] = format_time(point.selection.frontier->time);
    if (point.summary) {
      append_answer_json(point.selection.make_resolved_cut(point.summary->windows),
                         point.summary->summary, request.options, entry);
    } else {
      entry["error"] = get_error_name(ErrorCode::kExpired);
    }
    body += &point == points.data() ? "" : ",";
    body += boost::json::serialize(entry);
  }
  return body + "]}";
}

}  // namespace trafmat
