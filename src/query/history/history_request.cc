#include "query/history/history_request.h"

#include <algorithm>

#include "common/text.h"
#include "query/rollup/bounded_ranking.h"
#include "query/summary/cut_summary.h"

namespace trafmat {
namespace {

constexpr std::int64_t kDefaultStepCount = 60;
constexpr std::int64_t kMaxStepCount = 500;

// If `samples_from`, a `from` that is a multiple of the step also ends an empty first step.
Result<std::vector<UnixMicros>> parse_step_ends(const Parameters& parameters, UnixMicros now,
                                                bool samples_from) {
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
  for (UnixMicros time = to - (to % step.count()); time >= from; time -= step.count()) {
    if (time < to && (time > from || samples_from)) {
      times.push_back(time);
    }
  }
  // The partial steps at both ends can exceed the limit. The oldest steps are then one.
  times.resize(std::min<std::size_t>(times.size(), kMaxStepCount));
  times.push_back(from);
  std::ranges::reverse(times);
  return times;
}

Result<PeakSource> parse_peak_source(const Parameters& parameters, const HistoryRequest& request) {
  QueryOptions options = request.options;
  options.count_unique_addresses = false;
  options.weight = Weight::kPackets;
  if (is_rollup_prefix_length(options.group_prefix_length)) {
    options.group_prefix_length = 32;
  }
  const bool is_stored =
      has_default_metrics(options) && get_parameter_or(parameters, "feeds", "all") == "all";
  if (request.selector && !parameters.contains("peaks")) {
    return is_stored ? PeakSource::kIntervals : PeakSource::kNone;
  }
  const std::string_view name = get_parameter_or(parameters, "peaks", "intervals");
  if (name == "windows") {
    TRAFMAT_TRY(get_required_parameter(parameters, "level"));
    return PeakSource::kWindows;
  }
  if (name != "intervals") {
    return make_error(ErrorCode::kInvalidArgument, "peaks={} must be intervals or windows", name);
  }
  if (!is_stored) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the peaks of intervals are stored only for feeds=all, without a filter, "
                      "and for group=16, 20, 24 or 32; use level and peaks=windows");
  }
  return PeakSource::kIntervals;
}

}  // namespace

Result<HistoryRequest> parse_history_request(const Parameters& parameters, UnixMicros now) {
  TRAFMAT_TRY(check_parameter_names(
      parameters, {"level", "feeds", "from", "to", "step", "peaks", "top", "metrics", "weight",
                   "group", "sources", "destinations", "exclude_sources", "exclude_destinations"}));
  HistoryRequest request{.ends_now = get_parameter_or(parameters, "to", "now") == "now"};
  if (parameters.contains("level") || parameters.contains("top") ||
      parameters.contains("metrics")) {
    TRAFMAT_ASSIGN(request.selector, parse_selector(parameters, now));
  }
  TRAFMAT_ASSIGN(
      const std::uint32_t top_count,
      parse_integer("top", get_parameter_or(parameters, "top", "1"), 1, kStoredTopCount));
  TRAFMAT_ASSIGN(request.options, parse_query_options(parameters));
  request.options.top_count = top_count;
  TRAFMAT_ASSIGN(request.peak_source, parse_peak_source(parameters, request));
  TRAFMAT_ASSIGN(request.times, parse_step_ends(parameters, now, request.selector.has_value()));
  return request;
}

}  // namespace trafmat
