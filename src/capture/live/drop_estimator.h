#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "common/clock.h"
#include "common/packet_loss.h"

namespace trafmat {

// How much the kernel's counters of drops before a packet socket have increased.
struct DropCounts {
  // The card's counters. None includes a captured frame, but one frame can be in several.
  std::uint64_t missed_count = 0;
  std::uint64_t fifo_error_count = 0;
  std::uint64_t overflow_count = 0;
  std::uint64_t checksum_error_count = 0;
  // These can also include captured frames whose protocol the host does not handle.
  std::uint64_t dropped_count = 0;       // By the driver, or from a CPU's backlog.
  std::uint64_t length_error_count = 0;  // Frames above the MTU, for example.
  // Of devices whose packets the capture may or may not get, such as the card below a VLAN.
  std::uint64_t related_card_count = 0;
  std::uint64_t related_dropped_count = 0;
  // Of all the host's interfaces. Each is also in its interface's dropped_count.
  std::uint64_t backlog_count = 0;
};

// Derives a loss from DropCounts, without I/O. The loss's packet_count is a lower bound, and it has
// an unknown loss if the counts show that the bound may be too low. Not thread-safe.
class DropEstimator {
 public:
  // `count` frames that the host may not handle were read from the rings, or dropped by them.
  void record_unhandled_frames(std::uint64_t count, TimePoint now);

  // `counts` are the increases up to `sample_time`. All frames that were captured before that
  // time must have been recorded.
  [[nodiscard]] PacketLoss estimate_loss(const DropCounts& counts, TimePoint sample_time);

 private:
  // Recorded frames that a counter may still include, oldest first.
  using FrameCounts = std::deque<std::pair<TimePoint, std::uint64_t>>;

  FrameCounts droppable_frames_;
  FrameCounts length_error_frames_;
};

}  // namespace trafmat
