#include "control/load/row_controller.h"

#include <algorithm>
#include <chrono>

namespace trafmat {
namespace {

// One row takes over only if it could carry the highest rate of this period.
constexpr Duration kSampleLifetime = std::chrono::seconds(60);
// The first sample after a pause has only a part of the traffic.
constexpr Duration kMinSampledTime = std::chrono::milliseconds(1500);
// A cluster without traffic uses all rows, because any rate may follow.
constexpr double kMinByteRate = 1 << 20;
constexpr double kTolerance = 1.5;

}  // namespace

void RowController::adjust_placement(double byte_rate, bool is_recovering, TimePoint now,
                                     Placement& placement) {
  if (!placement.has_cells()) {
    return;
  }
  std::erase_if(samples_,
                [&](const Sample& sample) { return sample.time + kSampleLifetime < now; });
  if (byte_rate < kMinByteRate) {
    placement.active_row_count = samples_.empty() ? 0 : placement.active_row_count;
    return;
  }
  const std::uint32_t row_count = placement.nodes.size() / placement.cell_count;
  const std::uint32_t used_count = std::clamp<std::uint32_t>(
      placement.feeds.size(), 1,
      placement.active_row_count == 0 ? row_count : placement.active_row_count);
  const Duration elapsed = samples_.empty() ? Duration::zero() : now - samples_.back().time;
  holder_bytes_ += byte_rate / placement.cell_count / used_count * to_seconds(elapsed);
  samples_.push_back({now, byte_rate});

  const double max_row_rate = kHolderByteRate * placement.cell_count;
  if (placement.active_row_count != 0 && byte_rate > kTolerance * max_row_rate) {
    placement.active_row_count = 0;
  } else if (placement.active_row_count == 0 && used_count > 1 && !is_recovering &&
             std::ranges::max(samples_, {}, &Sample::byte_rate).byte_rate <= max_row_rate &&
             now >= samples_.front().time + kMinSampledTime) {
    placement.active_row_count = 1;
    // The first rows have the feeds' leaders, and the last one the publisher.
    placement.first_active_row = (placement.first_active_row + (row_count / 2)) % row_count;
  } else if (holder_bytes_ >= kRotationBytes && used_count < row_count) {
    holder_bytes_ = 0;
    placement.first_active_row = (placement.first_active_row + used_count) % row_count;
  }
}

}  // namespace trafmat
