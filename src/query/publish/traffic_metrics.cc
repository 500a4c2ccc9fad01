#include "query/publish/traffic_metrics.h"

namespace trafmat {
namespace {

constexpr Duration kReadTimeout = std::chrono::seconds(1);

}  // namespace

Task<> export_traffic_metrics(FrontierClient& frontiers, Metrics& metrics) {
  const Result<FrontierView> view =
      co_await frontiers.confirm_frontier({}, Clock::now() + kReadTimeout);
  if (!view) {
    co_return;
  }
  const Frontier& frontier = *view->frontier;
  for (std::size_t index = 0; index < kPeakMetrics.size(); ++index) {
    const std::string_view name = kPeakMetrics[index].name;
    metrics
        .get_gauge(
            fmt::format("traffic_{}", name),
            fmt::format("The peak of {} over the intervals stored in the last minute.", name))
        .Set(static_cast<double>(frontier.gauges.values[index]));
  }
  metrics
      .get_gauge("traffic_skipped_intervals",
                 "The intervals that the peaks omit: deferred, overdue, or abandoned in the last "
                 "minute.")
      .Set(static_cast<double>(frontier.deferred_intervals.size() + view->overdue_interval_count +
                               frontier.gauges.abandoned_interval_count));
}

}  // namespace trafmat
