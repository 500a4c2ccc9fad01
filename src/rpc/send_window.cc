#include "rpc/send_window.h"

#include <algorithm>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

// Added in every round trip, so that the connections of a link converge to equal rates.
constexpr double kIncrementBytes = 4 << 10;
constexpr double kMaxLimitBytes = 4 << 20;
constexpr double kMaxGrowthFactor = 2;

// A longer path looks like a queue too. To tell them apart, all limited connections in the cluster
// send very little at the same wall-clock time, which drains only a queue.
constexpr Duration kProbePeriod = 2s;
constexpr Duration kProbeDuration = 200ms;
constexpr std::size_t kProbeLimitBytes = 2 << 10;
// A queue drains in one round trip, and the smoothed time follows it in a few more.
constexpr int kProbeRoundTripCount = 4;
constexpr double kMinProbeChange = 0.05;

}  // namespace

void SendWindow::add_sample(const Sample& sample) {
  const Duration round_trip_time = std::max<Duration>(sample.round_trip_time, 1us);
  base_time_ = std::min(base_time_ == Duration::max() ? sample.min_round_trip_time : base_time_,
                        round_trip_time);
  if (advance_probe(sample) ||
      std::chrono::abs(sample.wall_time - change_time_) < round_trip_time) {
    return;
  }
  const double factor = to_seconds(base_time_ + kTargetDelay) / to_seconds(round_trip_time);
  if (factor < 1) {
    const auto in_flight_bytes = static_cast<double>(sample.in_flight_bytes);
    limit_bytes_ = std::min(limit_bytes_.value_or(in_flight_bytes), in_flight_bytes) * factor;
  } else if (limit_bytes_) {
    *limit_bytes_ *= std::min(factor, kMaxGrowthFactor);
  } else {
    return;
  }
  change_time_ = sample.wall_time;
  *limit_bytes_ += kIncrementBytes;
  if (factor >= 1 && *limit_bytes_ > kMaxLimitBytes) {
    limit_bytes_.reset();
  }
}

std::optional<std::size_t> SendWindow::get_limit_bytes() const {
  if (probe_start_) {
    return kProbeLimitBytes;
  }
  return limit_bytes_ ? std::optional(static_cast<std::size_t>(*limit_bytes_)) : std::nullopt;
}

bool SendWindow::advance_probe(const Sample& sample) {
  const Duration phase = sample.wall_time % kProbePeriod;
  const Duration round_trip_time = sample.round_trip_time;
  if (!probe_start_) {
    if (limit_bytes_ && phase < kProbeDuration && round_trip_time > base_time_ + kTargetDelay) {
      probe_start_ = sample;
    }
    return probe_start_.has_value();
  }
  const Duration start_time = probe_start_->round_trip_time;
  const bool has_changed =
      std::chrono::abs(round_trip_time - start_time) > start_time * kMinProbeChange;
  const bool is_conclusive = std::chrono::abs(sample.wall_time - probe_start_->wall_time) >=
                             kProbeRoundTripCount * start_time;
  if (phase >= kProbeDuration && (has_changed || is_conclusive)) {
    base_time_ = has_changed ? base_time_ : round_trip_time;
    probe_start_.reset();
  }
  return probe_start_.has_value();
}

}  // namespace trafmat
