#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "capture/decoding/captured_packet.h"

namespace trafmat {

// The runs of one exporter's sequence. There is one, until a datagram from before its end arrives
// with an earlier sequence number, as that of a backfilled capture does. That datagram begins
// another run, and the suspended one resumes when a datagram continues it. A backfill thus opens no
// gap. `Run` has these members:
//
//   // Returns nullopt unless `position` is at or after the end of the run.
//   std::optional<std::uint32_t> count_skipped(Position position) const;
//   bool fills_open_gap(Position position) const;
template <typename Run>
class ExporterRuns {
 public:
  [[nodiscard]] Run& get_current() { return current_; }
  [[nodiscard]] const Run& get_current() const { return current_; }
  // Of the current run's last datagram.
  [[nodiscard]] CaptureTime get_last_time() const { return last_time_; }

  // Makes the run of the datagram at `position` and `time` the current one. Before a change, calls
  // `suspend_run()`. `make_earlier_run(current)` returns the initial state of a new one.
  void select_run(const auto& position, CaptureTime time, auto suspend_run, auto make_earlier_run) {
    const bool is_earlier = time < last_time_;
    if (is_earlier || !suspended_.empty()) [[unlikely]] {
      if (current_.fills_open_gap(position)) {
        return;
      }
      const auto measure_distance = [&](const Run& run) {
        const std::optional<std::uint32_t> count = run.count_skipped(position);
        return count ? *count : UINT64_MAX;
      };
      const auto nearest = std::ranges::min_element(
          suspended_, {}, [&](const auto& entry) { return measure_distance(entry.second); });
      const std::uint64_t distance = measure_distance(current_);
      if (nearest != suspended_.end() && measure_distance(nearest->second) < distance) {
        suspend_run();
        std::swap(current_, nearest->second);
        nearest->first = last_time_;
      } else if (is_earlier && distance == UINT64_MAX) {
        suspend_run();
        if (suspended_.size() == kMaxSuspendedCount) {
          suspended_.erase(std::ranges::min_element(suspended_, {}, &Entry::first));
        }
        suspended_.emplace_back(last_time_, std::exchange(current_, make_earlier_run(current_)));
      }
      std::erase_if(suspended_,
                    [&](const Entry& entry) { return entry.first + kResumeTimeout < time; });
    }
    last_time_ = time;
  }

  void visit_fields(auto& archive) { archive(current_, last_time_, suspended_); }

 private:
  using Entry = std::pair<CaptureTime, Run>;  // With the time of its last datagram.

  // A suspended run is discarded once the current one has passed its end by this much.
  static constexpr CaptureTime kResumeTimeout = kMicrosecondsPerSecond / 10;
  static constexpr std::size_t kMaxSuspendedCount = 8;

  Run current_;
  CaptureTime last_time_ = 0;
  std::vector<Entry> suspended_;
};

}  // namespace trafmat
