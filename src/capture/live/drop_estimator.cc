#include "capture/live/drop_estimator.h"

#include <algorithm>
#include <array>
#include <chrono>

namespace trafmat {
namespace {

// How long after its capture a frame can appear in a counter. The kernel counts at once, but
// drivers read a card's counters only about every 2 s.
constexpr Duration kKernelCounterDelay = std::chrono::milliseconds(100);
constexpr Duration kCardCounterDelay = std::chrono::seconds(4);

// Returns the part of `increase` that `frames` cannot explain. Removes the frames that explain the
// rest, and those that were recorded before `expiry_time`.
std::uint64_t subtract_frames(std::uint64_t increase, auto& frames, TimePoint expiry_time) {
  for (auto& [time, count] : frames) {
    const std::uint64_t explained_count = std::min(increase, count);
    increase -= explained_count;
    count -= explained_count;
  }
  std::erase_if(frames,
                [&](const auto& entry) { return entry.second == 0 || entry.first < expiry_time; });
  return increase;
}

}  // namespace

void DropEstimator::record_unhandled_frames(std::uint64_t count, TimePoint now) {
  if (count != 0) {
    droppable_frames_.emplace_back(now, count);
    length_error_frames_.emplace_back(now, count);
  }
}

PacketLoss DropEstimator::estimate_loss(const DropCounts& counts, TimePoint sample_time) {
  const std::uint64_t dropped_count =
      subtract_frames(counts.dropped_count, droppable_frames_, sample_time - kKernelCounterDelay);
  const std::uint64_t length_error_count = subtract_frames(
      counts.length_error_count, length_error_frames_, sample_time - kCardCounterDelay);
  // Whether the counters overlap depends on the driver, so each is only a lower bound.
  const std::array bounds = {counts.missed_count,         counts.fifo_error_count,
                             counts.overflow_count,       dropped_count,
                             counts.checksum_error_count, length_error_count};
  const std::uint64_t packet_count = std::ranges::max(bounds);
  const bool has_unequal_bounds = std::ranges::any_of(
      bounds, [&](std::uint64_t bound) { return bound != 0 && bound != packet_count; });
  const bool has_undecided_drops =
      dropped_count != counts.dropped_count || counts.related_dropped_count != 0;
  const bool is_inexact = has_unequal_bounds || counts.related_card_count > packet_count ||
                          (dropped_count != 0 && dropped_count != counts.dropped_count) ||
                          (has_undecided_drops && counts.backlog_count > dropped_count);
  return {.packet_count = packet_count, .unknown_loss_count = is_inexact ? 1U : 0U};
}

}  // namespace trafmat
