#include "control/load/row_controller.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace trafmat {
namespace {

// Rows are given up only if the highest rate of this period does not need them.
constexpr Duration kSampleLifetime = std::chrono::seconds(60);
// The first sample after a pause has only a part of the traffic.
constexpr Duration kMinSampledTime = std::chrono::milliseconds(1500);
// A cluster without traffic keeps its rows, because any rate may follow.
constexpr double kMinByteRate = 1 << 20;
constexpr double kTolerance = 2;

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
  const std::uint32_t active_count =
      placement.active_row_count == 0 ? row_count : placement.active_row_count;
  const double holder_rate = byte_rate / placement.cell_count / active_count;
  holder_bytes_ += samples_.empty() ? 0 : holder_rate * to_seconds(now - samples_.back().time);
  samples_.push_back({now, byte_rate});

  const double required_count =
      std::ceil(std::ranges::max(samples_, {}, &Sample::byte_rate).byte_rate /
                placement.cell_count / kHolderByteRate);
  if (holder_rate > kTolerance * kHolderByteRate) {
    // Saturated holders limit the rate, so it does not show how many are needed.
    placement.active_row_count = 0;
  } else if (kTolerance * required_count <= active_count && !is_recovering &&
             now >= samples_.front().time + kMinSampledTime) {
    placement.active_row_count = static_cast<std::uint32_t>(required_count);
  } else if (holder_bytes_ >= kRotationBytes &&
             std::min<std::size_t>(active_count, placement.feeds.size()) < row_count) {
    holder_bytes_ = 0;
    placement.first_active_row =
        (placement.first_active_row + std::min<std::size_t>(active_count, placement.feeds.size())) %
        row_count;
  }
}

}  // namespace trafmat
