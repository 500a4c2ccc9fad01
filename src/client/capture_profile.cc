#include "client/capture_profile.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace trafmat {
namespace {

std::uint64_t count_leading(auto&& timestamps, CaptureTime time) {
  const auto other = std::ranges::find_if(timestamps, [&](CaptureTime t) { return t != time; });
  return static_cast<std::uint64_t>(other - timestamps.begin());
}

}  // namespace

void CaptureProfile::add_timestamps(std::span<const CaptureTime> timestamps,
                                    std::uint64_t earlier_count) {
  if (earlier_count == 0) {
    first_timestamp = last_timestamp = timestamps.front();
  }
  if (first_run_size == earlier_count) {
    first_run_size += count_leading(timestamps, first_timestamp);
  }
  const std::uint64_t run_size = count_leading(timestamps | std::views::reverse, timestamps.back());
  const bool continues_run = run_size == timestamps.size() && timestamps.back() == last_timestamp;
  last_run_size = run_size + (continues_run ? last_run_size : 0);

  CaptureTime previous = last_timestamp;
  CaptureTime forward_step = max_forward_step;
  TimeRange range{previous, previous};
  for (const CaptureTime time : timestamps) {
    // A backward step wraps around to a large value.
    if (time - previous > std::min(forward_step, kMaxContinuousStep)) [[unlikely]] {
      const CaptureTime step = std::max(time, previous) - std::min(time, previous);
      range.end = std::max(range.end, previous);
      if (step > kMaxContinuousStep) {
        add_range(std::exchange(range, {time, time}));
      } else if (time < previous) {
        max_backward_step = std::max(max_backward_step, step);
        range.begin = std::min(range.begin, time);
      }
      forward_step = std::max(forward_step, time > previous ? step : 0);
    }
    previous = time;
  }
  add_range({range.begin, std::max(range.end, previous)});
  last_timestamp = previous;
  max_forward_step = forward_step;
}

const CaptureProfile::TimeRange* CaptureProfile::find_range(CaptureTime time) const {
  const auto* range = std::ranges::find_if(
      ranges, [&](const TimeRange& candidate) { return candidate.contains(time); });
  return range == ranges.end() ? nullptr : range;
}

CaptureTime CaptureProfile::get_max_time() const {
  return std::ranges::max(ranges, {}, &TimeRange::end).end;
}

CaptureTime CaptureProfile::get_plausible_max_time() const {
  CaptureTime max_time = first_timestamp;
  for (const TimeRange& range : ranges) {
    if (range.begin <= std::max(first_timestamp, last_timestamp) && range.begin != get_max_time()) {
      max_time = std::max(max_time, range.end);
    }
  }
  return max_time;
}

void CaptureProfile::add_range(TimeRange range) {
  std::vector<TimeRange> sorted{range};
  std::ranges::copy_if(ranges, std::back_inserter(sorted),
                       [](const TimeRange& other) { return other.begin <= other.end; });
  std::ranges::sort(sorted, {}, &TimeRange::begin);
  const auto get_gap = [&](std::size_t index) {
    return sorted[index].begin - std::min(sorted[index].begin, sorted[index - 1].end);
  };
  while (sorted.size() > 1) {
    const std::size_t index =
        std::ranges::min(std::views::iota(std::size_t{1}, sorted.size()), {}, get_gap);
    if (get_gap(index) > kMaxContinuousStep && sorted.size() <= ranges.size()) {
      break;
    }
    sorted[index - 1].end = std::max(sorted[index - 1].end, sorted[index].end);
    sorted.erase(sorted.begin() + static_cast<std::ptrdiff_t>(index));
  }
  sorted.resize(ranges.size());
  std::ranges::copy(sorted, ranges.begin());
}

}  // namespace trafmat
