#include "query/traffic_metrics.h"

namespace trafmat {
namespace {

constexpr UnixMicros kPeriodMicros = 60'000'000;
constexpr Duration kReadTimeout = std::chrono::seconds(1);

}  // namespace

Task<> export_traffic_metrics(FrontierClient& frontiers, PublisherLogReader& publisher_log,
                              Metrics& metrics) {
  const TimePoint deadline = Clock::now() + kReadTimeout;
  const Result<FrontierView> view = co_await frontiers.confirm_frontier({}, deadline);
  if (!view) {
    co_return;
  }
  std::vector<UnixMicros> times = {view->time - kPeriodMicros, view->time};
  const Future<Result<StepPeaks>> read = start_task(
      co_await asio::this_coro::executor,
      publisher_log.read_step_peaks(*view->frontier, std::move(times), /*omits_old_clocks=*/true));
  if (!co_await read.wait_until(deadline) || !read.get_value()) {
    co_return;
  }
  const Peaks& peaks = read.get_value()->steps.front();
  for (std::size_t index = 0; index < kPeakMetrics.size(); ++index) {
    const std::string_view name = kPeakMetrics[index].name;
    const Peak& peak = peaks.values[index];
    metrics
        .get_gauge(fmt::format("traffic_{}", name),
                   fmt::format("The peak of {} over the intervals of the last minute.", name))
        .Set(static_cast<double>(peak.get_represented_value()));
  }
  metrics
      .get_gauge("traffic_skipped_intervals",
                 "The intervals that the peaks omit: skipped in the last minute, or overdue.")
      .Set(static_cast<double>(peaks.skipped_cut_count + view->overdue_interval_count));
}

}  // namespace trafmat
