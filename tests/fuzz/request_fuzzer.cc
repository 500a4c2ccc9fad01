#include <absl/strings/str_split.h>

#include <algorithm>

#include "fuzz/fuzz_target.h"
#include "query/explore/export_format.h"
#include "query/history/follow_request.h"
#include "query/history/history_request.h"
#include "query/history/window_list.h"
#include "query/rollup/report_request.h"
#include "query/select/time_range.h"

namespace trafmat {
namespace {

constexpr UnixMicros kNow = 1'800'000'000'000'000;

template <typename T>
bool check_result(const Result<T>& result) {
  TRAFMAT_CHECK(result.ok() || result.error().code == ErrorCode::kInvalidArgument);
  return result.ok();
}

void check_report_request(const Parameters& parameters) {
  constexpr UnixMicros kInterval = 5'000'000;
  constexpr TimeRange kRecorded{kNow - (kInterval << 24), kNow};  // Over two years.
  const Result<ReportRequest> request = parse_report_request(parameters, kNow, kInterval);
  if (!check_result(request)) {
    return;
  }
  TRAFMAT_CHECK(request->time.from <= request->time.to && request->compare_offset <= 0);
  const TimeRange period{std::clamp(request->time.from, kRecorded.from, kRecorded.to),
                         std::clamp(request->time.to, kRecorded.from, kRecorded.to)};
  if (const auto times = list_step_times(*request, period, kInterval); check_result(times)) {
    TRAFMAT_CHECK(times->front() == period.from && times->back() == period.to);
    TRAFMAT_CHECK(std::ranges::adjacent_find(*times, std::greater_equal()) == times->end());
    TRAFMAT_CHECK(std::ranges::all_of(*times, [](auto time) { return time % kInterval == 0; }));
  }
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  return {"level=20&index=5,6&feeds=0-1&top=100&metrics=all&group=24",
          "level=27&at=2027-01-08T12:00:00.5+01:00&sources=1.2.3.0/24,5.6.7.8",
          "from=-5m&to=now&exclude_destinations=0.0.0.0/1",
          "level=17&from=2027-01-08T12:00:00Z&to=-7d&step=10s&peaks=windows",
          "level=23&cursor=23@1799-77,0:13,1:40&wait=20s&limit=256&metrics=none",
          "from=2027-01-08T00:00:00+05:30&to=now&step=15m&group=20&compare=-1d",
          "from=-400d&to=-1h&feeds=3,5&top=20&weight=bytes",
          "level=20&group=customers&weight=bytes",
          "level=20&feeds=0&before=9&limit=5&from=-1h",
          "format=links&byte_order=swapped&sources=10.0.0.0/8"};
}

void test_input(ByteSpan input) {
  Parameters parameters;
  for (const absl::string_view field : absl::StrSplit(
           absl::string_view(reinterpret_cast<const char*>(input.data()), input.size()), '&')) {
    parameters.insert(
        std::pair<std::string, std::string>(absl::StrSplit(field, absl::MaxSplits('=', 1))));
  }
  check_result(parse_selector(parameters, kNow));
  check_result(parse_query_options(parameters));
  check_result(parse_export_options(parameters));
  check_result(parse_window_list_request(parameters, kNow));
  check_report_request(parameters);
  if (const auto selector = parse_time_range_selector(parameters, kNow); check_result(selector)) {
    TRAFMAT_CHECK(selector->range.from <= selector->range.to);
  }
  if (const auto history = parse_history_request(parameters, kNow); check_result(history)) {
    TRAFMAT_CHECK(std::ranges::is_sorted(history->times));
  }
  if (const auto follow = parse_follow_request(parameters, kNow);
      check_result(follow) && follow->cursor) {
    parameters["cursor"] = format_cursor(follow->selector.level, *follow->cursor);
    TRAFMAT_CHECK(parse_follow_request(parameters, kNow).value().cursor == follow->cursor);
  }
}

}  // namespace trafmat
