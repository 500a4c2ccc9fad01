#include "query/history/peak_index.h"

#include <algorithm>

#include "common/future.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kLinkHeight = UINT32_MAX;

class StepCollector {
 public:
  StepCollector(PeakIndexReader read_index, std::vector<UnixMicros> times,
                std::vector<TimeRange> discarded_times)
      : read_index_(std::move(read_index)),
        times_(std::move(times)),
        discarded_times_(std::move(discarded_times)),
        result_{.steps = std::vector<Peaks>(times_.size() - 1)} {}

  Task<Result<StepPeaks>> collect_peaks(std::uint64_t version) {
    TRAFMAT_CO_TRY(co_await add_roots(version, nullptr, INT64_MAX));
    if (result_.recorded) {
      result_.recorded->from =
          std::min(std::max(result_.recorded->from, expired_end_), result_.recorded->to);
    }
    co_return std::move(result_);
  }

 private:
  // Adds the roots of the record `version` that `parent` stands for, or all if it is null. The
  // intervals that were stored after them begin at `successor_time`.
  Task<Status> add_roots(std::uint64_t version, const PeakSpan* parent, UnixMicros successor_time) {
    const Result<PeakIndexPtr> index = co_await read_index_(version);
    if (!index && index.error().code != ErrorCode::kExpired) {
      co_return index.error();
    }
    if (!index && parent != nullptr) {
      expired_end_ = std::max(expired_end_, std::min(parent->time.to, successor_time));
    }
    if (!index || (*index)->empty()) {
      co_return Status{};
    }
    const bool takes_all_roots = parent == nullptr || parent->height == kLinkHeight;
    if (takes_all_roots) {
      extend_recorded_range(**index);
    }
    std::vector<Task<Status>> descents;
    for (const PeakSpan& span : **index) {
      const bool is_selected =
          takes_all_roots || (span.height != kLinkHeight && parent->time.from <= span.time.from &&
                              span.time.to <= parent->time.to);
      if (is_selected && !try_add_span(span)) {
        const bool has_successor = &span != &(*index)->back();
        descents.push_back(add_roots(
            span.children_version, &span,
            std::min(successor_time, has_successor ? (&span + 1)->time.from : INT64_MAX)));
      }
    }
    for (const Status& status : co_await gather_results(std::move(descents))) {
      TRAFMAT_CO_TRY(status);
    }
    co_return Status{};
  }

  void extend_recorded_range(const PeakIndex& index) {
    const TimeRange first = index.front().time;
    const UnixMicros from =
        first.from == 0 && index.front().height == kLinkHeight ? first.to : first.from;
    result_.recorded = result_.recorded.value_or(TimeRange{from, index.back().time.to});
    result_.recorded->from = std::min(result_.recorded->from, from);
  }

  // Returns false if the children of `span` must be added instead.
  bool try_add_span(const PeakSpan& span) {
    if (!is_overlapping(span.time, {times_.front(), times_.back()})) {
      return true;
    }
    const auto step_end =
        std::ranges::upper_bound(times_.begin() + 1, times_.end() - 1, span.time.from);
    const bool is_discarded = std::ranges::any_of(
        discarded_times_, [&](TimeRange time) { return is_overlapping(span.time, time); });
    if (span.height == kLinkHeight ||
        (span.height > 0 &&
         (is_discarded || span.time.from < times_.front() || span.time.to > *step_end))) {
      return false;
    }
    result_.steps[step_end - times_.begin() - 1] +=
        is_discarded ? Peaks{.skipped_cut_count = 1} : span.peaks;
    return true;
  }

  PeakIndexReader read_index_;
  std::vector<UnixMicros> times_;
  std::vector<TimeRange> discarded_times_;
  UnixMicros expired_end_ = 0;
  StepPeaks result_;
};

}  // namespace

TimeRange IntervalCut::get_frame_times() const {
  TimeRange times{earliest_time, time.to};
  for (const Window& window : windows) {
    times.to = std::max(times.to, window.time_end + 1);
  }
  return times;
}

PeakSpan make_index_link(std::uint64_t version, TimeRange time) {
  return {.time = time, .height = kLinkHeight, .children_version = version};
}

PeakIndex append_peak_intervals(PeakIndex index, std::uint64_t version,
                                const std::vector<PeakSpan>& intervals) {
  if (!index.empty() && index.back().height != kLinkHeight && !intervals.empty() &&
      intervals.front().time.from < index.back().time.to) {
    TimeRange time = index.front().time;
    for (const PeakSpan& span : index) {
      time = {std::min(time.from, span.time.from), std::max(time.to, span.time.to)};
    }
    index = {make_index_link(version, time)};
  }
  // Heights never increase along the index, so equal ends enclose equal heights.
  for (std::size_t begin = 0; begin + kPeakIndexFanOut <= index.size();) {
    const std::span children = std::span(index).subspan(begin, kPeakIndexFanOut);
    if (children.front().height != children.back().height) {
      ++begin;
      continue;
    }
    PeakSpan parent{.time = {children.front().time.from, children.back().time.to},
                    .height = children.front().height + 1,
                    .children_version = version};
    for (const PeakSpan& child : children) {
      parent.peaks += child.peaks;
    }
    index[begin] = parent;
    const auto second = index.begin() + static_cast<std::ptrdiff_t>(begin) + 1;
    index.erase(second, second + kPeakIndexFanOut - 1);
    begin = 0;
  }
  index.insert(index.end(), intervals.begin(), intervals.end());
  return index;
}

Task<Result<StepPeaks>> collect_step_peaks(PeakIndexReader read_index, std::uint64_t version,
                                           std::vector<UnixMicros> times,
                                           std::vector<TimeRange> discarded_times) {
  StepCollector collector(std::move(read_index), std::move(times), std::move(discarded_times));
  co_return co_await collector.collect_peaks(version);
}

}  // namespace trafmat
