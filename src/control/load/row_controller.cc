#include "control/load/row_controller.h"

#include <algorithm>
#include <chrono>

namespace trafmat {
namespace {

// Fewer rows take over only if they could carry the highest rate of this period.
constexpr Duration kSampleLifetime = std::chrono::seconds(60);
// The first sample after a pause has only a part of the traffic.
constexpr Duration kMinSampledTime = std::chrono::milliseconds(1500);
// Any rate may follow a lower one, so that does not select a single row.
constexpr double kMinByteRate = 1 << 20;
constexpr double kTolerance = 1.5;

// Returns the active_row_count for `byte_rate`, which is not 1. It is a power of two, so that half
// of the feeds keep their holders when it changes by one step.
std::uint32_t choose_shared_row_count(double byte_rate, const Placement& placement) {
  const double row_count = byte_rate / (RowController::kHolderByteRate * placement.cell_count);
  std::uint32_t count = RowController::kMinSharedRowCount;
  while (count < row_count && count < placement.nodes.size()) {
    count *= 2;
  }
  const bool saves_a_third = 3 * count <= 2 * (placement.nodes.size() / placement.cell_count);
  // Release 0.4.0 gives all open cuts one coordinator unless all rows are active.
  return saves_a_third && placement.feature_version >= 5 ? count : 0;
}

}  // namespace

void RowController::adjust_placement(double byte_rate, bool is_recovering, TimePoint now,
                                     Placement& placement) {
  if (!placement.has_cells()) {
    return;
  }
  std::erase_if(samples_,
                [&](const Sample& sample) { return sample.time + kSampleLifetime < now; });
  const std::uint32_t row_count = placement.nodes.size() / placement.cell_count;
  const std::uint32_t active_count =
      placement.active_row_count == 0 ? row_count : placement.active_row_count;
  const auto set_shared_rows = [&](double rate) {
    const std::uint32_t count = choose_shared_row_count(rate, placement);
    // The first rows have the feeds' leaders, and the last one the publisher.
    if (count != 0 && placement.first_active_row == 0 && placement.active_row_count == 0) {
      placement.first_active_row = row_count / 3;
    }
    placement.active_row_count = count;
  };
  if (byte_rate < kMinByteRate) {
    if (samples_.empty()) {
      set_shared_rows(0);
    }
    return;
  }
  const std::uint32_t used_count =
      std::clamp<std::uint32_t>(placement.feeds.size(), 1, active_count);
  const Duration elapsed = samples_.empty() ? Duration::zero() : now - samples_.back().time;
  holder_bytes_ += byte_rate / placement.cell_count / used_count * to_seconds(elapsed);
  // Shared rows have room for a short burst, such as a backlog, which new holders would prolong.
  const double lasting_rate = active_count == 1 || samples_.empty()
                                  ? byte_rate
                                  : std::min(byte_rate, samples_.back().byte_rate);
  samples_.push_back({now, byte_rate});

  const double max_row_rate = kHolderByteRate * placement.cell_count;
  const double max_byte_rate = std::ranges::max(samples_, {}, &Sample::byte_rate).byte_rate;
  const std::uint32_t required_count = choose_shared_row_count(max_byte_rate, placement);
  const bool may_shrink = !is_recovering && now >= samples_.front().time + kMinSampledTime;
  if (lasting_rate > kTolerance * max_row_rate * active_count) {
    // The tolerance applies to the new count too.
    set_shared_rows(lasting_rate / kTolerance);
  } else if (may_shrink && used_count > 1 && max_byte_rate <= max_row_rate) {
    placement.active_row_count = 1;
    placement.first_active_row = (placement.first_active_row + (row_count / 2)) % row_count;
  } else if (may_shrink && required_count != 0 && required_count < used_count) {
    set_shared_rows(max_byte_rate);
  } else if (holder_bytes_ >= kRotationBytes * used_count && used_count < row_count) {
    holder_bytes_ = 0;
    placement.first_active_row = (placement.first_active_row + used_count) % row_count;
  }
}

}  // namespace trafmat
