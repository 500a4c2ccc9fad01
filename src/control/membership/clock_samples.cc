#include "control/membership/clock_samples.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdlib>

namespace trafmat {

void ClockSamples::add_sample(NodeId node, UnixMicros time, BootTime send_time,
                              BootTime receive_time) {
  constexpr Duration kMicrosecond = std::chrono::microseconds(1);
  const Sample sample{time - (receive_time / kMicrosecond), time - (send_time / kMicrosecond),
                      receive_time};
  Sample& stored = samples_.try_emplace(node, sample).first->second;
  // A slow response confirms the bounds of the earlier ones, unless the peer's clock has changed.
  stored = {std::max(stored.min_offset, sample.min_offset),
            std::min(stored.max_offset, sample.max_offset), receive_time};
  if (stored.min_offset > stored.max_offset) {
    stored = sample;
  }
  std::erase_if(samples_, [&](const auto& entry) {
    return entry.second.time + kMaxSampleLag < receive_time;
  });
}

ClockOffset ClockSamples::select_offset(ClockOffset own_offset, BootTime now) {
  std::erase_if(samples_,
                [&](const auto& entry) { return entry.second.time + kMaxSampleAge < now; });
  if (samples_.empty()) {
    agreed_offset_.reset();
    return own_offset;
  }
  absl::InlinedVector<ClockOffset, 8> offsets = {own_offset};
  for (const auto& [node, sample] : samples_) {
    offsets.push_back(
        std::clamp(own_offset, sample.min_offset - kTolerance, sample.max_offset + kTolerance));
  }
  std::ranges::sort(offsets);
  const ClockOffset lower = offsets[(offsets.size() - 1) / 2];
  const ClockOffset upper = offsets[offsets.size() / 2];
  const std::size_t agreeing_count = std::ranges::count_if(
      offsets, [&](ClockOffset offset) { return std::abs(offset - lower) <= 2 * kTolerance; });
  const bool lacks_clocks = offsets.size() < clock_count_ && 2 * agreeing_count <= clock_count_;
  if (!agreed_offset_ && (lower != upper || lacks_clocks)) {
    return lower;
  }
  return agreed_offset_.emplace(std::clamp(agreed_offset_.value_or(lower), lower, upper));
}

}  // namespace trafmat
