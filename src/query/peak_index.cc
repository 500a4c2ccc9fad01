#include "query/peak_index.h"

#include <algorithm>

#include "common/future.h"

namespace trafmat {
namespace {

class StepCollector {
 public:
  StepCollector(PeakIndexReader read_index, std::vector<UnixMicros> times)
      : read_index_(std::move(read_index)),
        times_(std::move(times)),
        result_{.steps = std::vector<Peaks>(times_.size() - 1)} {}

  Task<Result<StepPeaks>> collect_peaks(std::uint64_t version) {
    TRAFMAT_CO_TRY(co_await add_roots(version, {0, INT64_MAX}));
    co_return std::move(result_);
  }

 private:
  // Adds the roots of the record `version` that lie within `time`.
  Task<Status> add_roots(std::uint64_t version, TimeRange time) {
    const Result<PeakIndexPtr> index = co_await read_index_(version);
    if (!index && index.error().code != ErrorCode::kExpired) {
      co_return index.error();
    }
    if (!index && result_.recorded) {
      result_.recorded->from = std::max(result_.recorded->from, time.to);
    }
    if (!index || (*index)->empty()) {
      co_return Status{};
    }
    if (!result_.recorded) {
      result_.recorded = {(*index)->front().time.from, (*index)->back().time.to};
    }
    std::vector<Task<Status>> descents;
    for (const PeakSpan& span : **index) {
      if (time.from <= span.time.from && span.time.to <= time.to && !try_add_span(span)) {
        descents.push_back(add_roots(span.children_version, span.time));
      }
    }
    for (const Status& status : co_await gather_results(std::move(descents))) {
      TRAFMAT_CO_TRY(status);
    }
    co_return Status{};
  }

  // Returns false if the children of `span` may belong to different steps.
  bool try_add_span(const PeakSpan& span) {
    if (span.time.to <= times_.front() || span.time.from >= times_.back()) {
      return true;
    }
    const auto step_end =
        std::ranges::upper_bound(times_.begin() + 1, times_.end() - 1, span.time.from);
    if (span.height > 0 && (span.time.from < times_.front() || span.time.to > *step_end)) {
      return false;
    }
    result_.steps[step_end - times_.begin() - 1] += span.peaks;
    return true;
  }

  PeakIndexReader read_index_;
  std::vector<UnixMicros> times_;
  StepPeaks result_;
};

}  // namespace

PeakIndex append_peak_intervals(PeakIndex index, std::uint64_t version,
                                const std::vector<PeakSpan>& intervals) {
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
                                           std::vector<UnixMicros> times) {
  StepCollector collector(std::move(read_index), std::move(times));
  co_return co_await collector.collect_peaks(version);
}

}  // namespace trafmat
