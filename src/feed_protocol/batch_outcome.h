#pragma once

#include <cstdint>
#include <optional>

#include "common/result.h"

namespace trafmat {

// The feed leader's decision on one batch.
struct BatchOutcome {
  // kGap, kOverlap, kConflict or kExpired. Absent if the batch is durable.
  std::optional<Error> refusal;
  // Whether the batch was already committed or in flight.
  bool duplicate = false;
  // A committed sequence end of the feed: the batch's own end if it was appended, otherwise the
  // end of the log.
  std::uint64_t next_sequence = 0;
};

}  // namespace trafmat
