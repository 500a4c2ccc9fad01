#include "ingest/raw_batch_delay.h"

#include <algorithm>

#include "block/frame/frame_builder.h"

namespace trafmat {
namespace {

constexpr double kMinHeadersPerSecond = 2e6;
constexpr int kSmoothingBatchCount = 8;
// A pause counts as waiting for a response if it exceeds both of these.
constexpr Duration kMinPause = std::chrono::milliseconds(25);
constexpr int kPauseIntervalCount = 4;
constexpr std::uint64_t kBackoffFactor = 8;
constexpr std::uint64_t kMaxBackoffFrameCount = 4096;
constexpr std::uint64_t kUnpairedFrameCount = 256;

bool completes_block(OffsetRange valid) {
  return align_to_window(valid.end, kBlockLevel) >= valid.begin + get_window_size(kBlockLevel - 2);
}

}  // namespace

void RawBatchDelay::record_arrival(std::uint64_t header_count, TimePoint now) {
  const Duration interval = std::min(now - last_arrival_time_, kMaxDelay);
  mean_interval_ += (interval - mean_interval_) / kSmoothingBatchCount;
  mean_header_count_ +=
      (static_cast<double>(header_count) - mean_header_count_) / kSmoothingBatchCount;
  last_arrival_time_ = now;
}

TimePoint RawBatchDelay::choose_deadline(OffsetRange valid, TimePoint first_arrival_time,
                                         TimePoint now) {
  const bool is_fast = mean_interval_ < kMaxDelay / 2 &&
                       mean_header_count_ >= kMinHeadersPerSecond * to_seconds(mean_interval_);
  const TimePoint pause_time =
      last_arrival_time_ + std::max(kMinPause, kPauseIntervalCount * mean_interval_);
  if (undelayed_frame_count_ > 0) {
    --undelayed_frame_count_;
  } else if (is_fast && completes_block(valid) && expects_pair(valid, first_arrival_time)) {
    if (const TimePoint deadline = std::min(pause_time, first_arrival_time + kMaxPairDelay);
        now < deadline) {
      return deadline;
    }
    unpaired_frame_count_ = now >= pause_time ? kUnpairedFrameCount : 0;
  } else if (!is_fast || completes_block(valid) || now >= first_arrival_time + kMaxDelay) {
    backoff_frame_count_ -= backoff_frame_count_ / 2;
    unpaired_frame_count_ -= unpaired_frame_count_ > 0 ? 1 : 0;
  } else if (now >= pause_time) {
    backoff_frame_count_ = std::min(backoff_frame_count_ * kBackoffFactor, kMaxBackoffFrameCount);
    undelayed_frame_count_ = backoff_frame_count_;
  } else {
    return std::min(pause_time, first_arrival_time + kMaxDelay);
  }
  return TimePoint::min();
}

bool RawBatchDelay::expects_pair(OffsetRange valid, TimePoint first_arrival_time) const {
  const std::uint64_t pair_end =
      align_to_window(valid.begin + get_window_size(kBlockLevel - 2), kBlockLevel) +
      get_window_size(kBlockLevel + 1);
  return unpaired_frame_count_ == 0 && valid.end < pair_end &&
         static_cast<double>(pair_end - valid.end) * to_seconds(mean_interval_) <
             mean_header_count_ *
                 to_seconds(first_arrival_time + kMaxPairDelay - last_arrival_time_);
}

}  // namespace trafmat
