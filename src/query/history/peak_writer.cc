#include "query/history/peak_writer.h"

namespace trafmat {
namespace {

TrafficGauges make_gauges(const Peaks& peaks) {
  TrafficGauges gauges{.abandoned_interval_count = peaks.skipped_cut_count};
  std::ranges::transform(peaks.values, gauges.values.begin(), &Peak::get_represented_value);
  return gauges;
}

}  // namespace

void PeakWriter::set_index(PeakIndexKind kind, PeakIndex index) {
  (kind == PeakIndexKind::kLate ? late_index_ : index_) = std::move(index);
}

bool PeakWriter::write_peaks(TimePoint now, Frontier& next, PublisherRecord& record) {
  const bool has_input = !intervals_.empty() || !outcomes_.empty();
  if (!intervals_.empty()) {
    write_intervals(now, next, record);
  }
  if (!outcomes_.empty()) {
    write_outcome(now, next, record);
  }
  next.deferred_intervals.end += record.deferred_intervals.size();
  const TrafficGauges previous = std::exchange(next.gauges, update_gauges(now));
  return has_input || next.gauges != previous;
}

void PeakWriter::write_intervals(TimePoint now, Frontier& next, PublisherRecord& record) {
  // The index of one record is in order of time, so an interval after a clock correction waits.
  std::vector<PeakSpan> spans;
  do {
    RecordedInterval& interval = intervals_.front();
    spans.push_back(interval.span);
    record.peak_cursors = std::move(interval.cursors);
    if (interval.deferred) {
      record.deferred_intervals.push_back(std::move(*interval.deferred));
    } else {
      recent_gauges_.emplace_back(now, make_gauges(interval.span.peaks));
    }
    intervals_.pop_front();
  } while (!intervals_.empty() && intervals_.front().span.time.from >= spans.back().time.to);
  index_ = append_peak_intervals(std::move(index_),
                                 std::exchange(next.peak_index_version, next.version), spans);
  record.peak_index = index_;
}

void PeakWriter::write_outcome(TimePoint now, Frontier& next, PublisherRecord& record) {
  DeferredOutcome outcome = std::move(outcomes_.front());
  outcomes_.pop_front();
  const std::uint64_t removed_count =
      outcome.queue_begin - std::exchange(next.deferred_intervals.begin, outcome.queue_begin);
  if (outcome.span) {
    late_index_ = append_peak_intervals(std::move(late_index_),
                                        std::exchange(next.late_index_version, next.version),
                                        {*outcome.span});
    record.late_index = late_index_;
    recent_gauges_.emplace_back(now, make_gauges(outcome.span->peaks));
  } else if (outcome.requeued) {
    record.deferred_intervals.push_back(std::move(*outcome.requeued));
  } else {
    recent_gauges_.emplace_back(now, TrafficGauges{.abandoned_interval_count = removed_count});
  }
}

TrafficGauges PeakWriter::update_gauges(TimePoint now) {
  while (!recent_gauges_.empty() && recent_gauges_.front().first + kGaugePeriod <= now) {
    recent_gauges_.pop_front();
  }
  TrafficGauges sum;
  for (const auto& [time, gauges] : recent_gauges_) {
    std::ranges::transform(sum.values, gauges.values, sum.values.begin(), std::ranges::max);
    sum.abandoned_interval_count += gauges.abandoned_interval_count;
  }
  return sum;
}

}  // namespace trafmat
