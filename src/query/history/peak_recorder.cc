#include "query/history/peak_recorder.h"

#include <spdlog/spdlog.h>

#include "query/history/peak_evaluation.h"

namespace trafmat {

Task<std::optional<RecordedInterval>> PeakRecorder::evaluate_next_interval() {
  if (const Duration delay = cutter_.get_delay(); delay > Duration::zero()) {
    co_await sleep_for(delay);
    co_return std::nullopt;
  }
  std::optional<CutInterval> interval = co_await cutter_.cut_next_interval();
  if (!interval) {
    co_return std::nullopt;
  }
  const TimeRange time = interval->cut.time;
  RecordedInterval recorded{.span = {.time = time}, .cursors = cutter_.get_cursors()};
  if (time.from == time.to) {
    co_return recorded;
  }
  recorded.span.peaks.skipped_cut_count = 1;
  if (interval->has_expired_packets) {
    co_return recorded;
  }
  if (!interval->is_overtaken) {
    const Result<Peaks> peaks =
        co_await evaluate_interval_peaks(logs_, summaries_, interval->cut, 2 * interval_);
    if (peaks) {
      recorded.span.peaks = *peaks;
      co_return recorded;
    }
    spdlog::info("deferred the peaks of the interval from={}: {}", format_time(time.from),
                 peaks.error().message);
  }
  recorded.deferred = std::move(interval->cut);
  co_return recorded;
}

}  // namespace trafmat
