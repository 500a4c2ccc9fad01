#include "query/traffic_metrics.h"

namespace trafmat {
namespace {

constexpr UnixMicros kPeriodMicros = 60'000'000;
constexpr Duration kReadTimeout = std::chrono::seconds(1);
// Two readings of one clock differ by less, because each takes at most kReadTimeout.
constexpr UnixMicros kClockToleranceMicros = 3'000'000;

}  // namespace

std::vector<UnixMicros> TrafficMetricsExporter::update_clocks(UnixMicros publisher_time) {
  const TimePoint now = Clock::now();
  std::vector<UnixMicros> times = {publisher_time};
  for (const ClockReading& reading : std::exchange(clock_readings_, {{now, publisher_time}})) {
    const UnixMicros age = (now - reading.local_time) / std::chrono::microseconds(1);
    const UnixMicros time = reading.publisher_time + age;
    if (age < kPeriodMicros && std::abs(time - publisher_time) > kClockToleranceMicros) {
      clock_readings_.push_back(reading);
      times.push_back(time);
    }
  }
  return times;
}

Task<> TrafficMetricsExporter::export_metrics(Metrics& metrics) {
  const TimePoint deadline = Clock::now() + kReadTimeout;
  const Result<FrontierView> view = co_await frontiers_.confirm_frontier({}, deadline);
  if (!view) {
    co_return;
  }
  Peaks peaks;
  std::uint64_t skipped_count = 0;
  for (const UnixMicros end_time : update_clocks(view->time)) {
    std::vector<UnixMicros> times = {end_time - kPeriodMicros, end_time};
    const Future<Result<StepPeaks>> read =
        start_task(co_await asio::this_coro::executor,
                   publisher_log_.read_step_peaks(*view->frontier, std::move(times),
                                                  /*omits_old_clocks=*/end_time <= view->time));
    if (!co_await read.wait_until(deadline) || !read.get_value()) {
      co_return;
    }
    const Peaks& step = read.get_value()->steps.front();
    peaks += step;
    skipped_count = std::max(skipped_count, step.skipped_cut_count);  // The periods can overlap.
  }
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
      .Set(static_cast<double>(skipped_count + view->overdue_interval_count));
}

}  // namespace trafmat
