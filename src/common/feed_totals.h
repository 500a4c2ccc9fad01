#pragma once

#include <cstdint>
#include <optional>

#include "common/packet_loss.h"
#include "common/skipped_counts.h"

namespace trafmat {

// The loss, the sampling and the skipped packets of a feed from its beginning up to some valid
// offset.
struct FeedTotals {
  PacketLoss loss;  // Counted like valid packets: in samples if the feed is sampled.
  // The number of packets on the wire that the last valid packet represents, and the valid offset
  // from which on every packet represents that many.
  std::uint32_t sampling_rate = 1;
  std::uint64_t sampling_begin = 0;
  // False in the records of releases up to 0.3.0, which did not measure it.
  bool has_unobserved_time = true;
  // Absent in those records too, and at a boundary within a frame that those releases spooled.
  std::optional<SkippedCounts> skipped;

  bool operator==(const FeedTotals&) const = default;
};

}  // namespace trafmat
