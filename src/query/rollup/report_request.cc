#include "query/rollup/report_request.h"

#include <algorithm>

#include "common/text.h"
#include "query/rollup/rollup.h"

namespace trafmat {
namespace {

constexpr std::int64_t kMaxStepCount = 10'000;
constexpr std::int64_t kMaxDefaultStepCount = 100;
constexpr UnixMicros kMicrosPerDay = 1440 * kMicrosPerMinute;
// Steps that split the periods of a day's series need the rollup of every hour.
constexpr std::int64_t kMaxFineDayCount = 35;

Result<UnixMicros> parse_multiple(std::string_view name, std::string_view text,
                                  UnixMicros interval) {
  TRAFMAT_ASSIGN(const std::chrono::milliseconds duration, parse_duration(name, text));
  const std::int64_t count = duration.count();
  if (count <= 0 || count > INT64_MAX / 4000 || count * 1000 % interval != 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} must be a positive multiple of {}s, not {}",
                      name, static_cast<double>(interval) / 1e6, text);
  }
  return count * 1000;
}

UnixMicros choose_step(TimeRange period, UnixMicros interval) {
  constexpr UnixMicros kMinute = kMicrosPerMinute;
  const UnixMicros min_step = (period.to - period.from) / kMaxDefaultStepCount;
  for (const UnixMicros step :
       {interval, kMinute / 4, kMinute, 5 * kMinute, 15 * kMinute, 60 * kMinute, 360 * kMinute}) {
    if (step >= min_step && step % interval == 0) {
      return step;
    }
  }
  return (((period.to - period.from) / kMicrosPerDay / 400) + 1) * kMicrosPerDay;
}

}  // namespace

Result<ReportRequest> parse_report_request(const Parameters& parameters, UnixMicros now,
                                           UnixMicros interval) {
  TRAFMAT_TRY(check_parameter_names(
      parameters, {"from", "to", "step", "feeds", "group", "top", "weight", "compare"}));
  ReportRequest request{.ends_now = get_parameter_or(parameters, "to", "now") == "now"};
  Parameters range = parameters;
  const bool is_relative = range.try_emplace("from", "-1d").first->second.starts_with('-');
  TRAFMAT_ASSIGN(const TimeRange time, parse_time_range(range, now));
  request.time = {time.from / interval * interval, (time.to + interval - 1) / interval * interval};
  // Days can thus begin at the midnight of any time zone.
  request.step_origin = !is_relative && time.from % kRatePeriodMicros == 0 ? time.from : 0;
  if (parameters.contains("step")) {
    TRAFMAT_ASSIGN(request.step, parse_multiple("step", parameters.at("step"), interval));
  }
  TRAFMAT_ASSIGN(request.feeds, parse_feeds(parameters));
  TRAFMAT_ASSIGN(request.top_count, parse_integer("top", get_parameter_or(parameters, "top", "10"),
                                                  1, kStoredTopCount));
  const std::string_view group = get_parameter_or(parameters, "group", "32");
  const Result<std::uint64_t> prefix_length = parse_integer("group", group, 1, 32);
  if (!prefix_length || !is_rollup_prefix_length(*prefix_length)) {
    return make_error(ErrorCode::kInvalidArgument, "group={} must be 16, 20, 24 or 32 in a report",
                      group);
  }
  request.prefix_length = *prefix_length;
  TRAFMAT_ASSIGN(const QueryOptions options, parse_query_options(parameters));
  request.weight = options.weight;
  if (parameters.contains("compare")) {
    const std::string_view text = parameters.at("compare");
    if (!text.starts_with('-')) {
      return make_error(ErrorCode::kInvalidArgument,
                        "compare={} must be a negative duration, such as -1h", text);
    }
    TRAFMAT_ASSIGN(const UnixMicros distance, parse_multiple("compare", text.substr(1), interval));
    request.compare_offset = -distance;
  }
  return request;
}

Result<std::vector<UnixMicros>> list_step_times(const ReportRequest& request, TimeRange period,
                                                UnixMicros interval) {
  const UnixMicros step = request.step != 0 ? request.step : choose_step(period, interval);
  const UnixMicros length = period.to - period.from;
  if (length / step > kMaxStepCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "step must divide the period from {} to {} into at most {} steps",
                      format_time(period.from), format_time(period.to), kMaxStepCount);
  }
  if (step % kRatePeriodMicros != 0 && length > kMaxFineDayCount * kMicrosPerDay) {
    return make_error(ErrorCode::kInvalidArgument,
                      "step must be a multiple of 5m in a report of over {} days",
                      kMaxFineDayCount);
  }
  std::vector<UnixMicros> times = {period.from};
  while (times.back() < period.to) {
    times.push_back(
        std::min(times.back() + step - ((times.back() - request.step_origin) % step), period.to));
  }
  return times;
}

}  // namespace trafmat
