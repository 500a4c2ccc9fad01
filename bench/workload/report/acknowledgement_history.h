#pragma once

#include <cstdint>
#include <vector>

#include "common/result.h"
#include "workload/feed_schedule.h"

namespace trafmat {

// When each header of one feed arrived at its collector and when it was acknowledged.
struct AcknowledgementHistory {
  FeedSchedule schedule;
  const wire::FeedAcknowledgements& record;

  [[nodiscard]] std::uint64_t get_acknowledged_end() const;

  // Return when the last header before `sequence_end` or `valid_end` was acknowledged, or infinity.
  [[nodiscard]] double find_acknowledgement_time(std::uint64_t sequence_end) const;
  [[nodiscard]] double find_valid_acknowledgement_time(std::uint64_t valid_end) const;
};

using AcknowledgementHistories = std::vector<AcknowledgementHistory>;  // Indexed by feed.

// The result refers to `record`.
Result<AcknowledgementHistories> collect_acknowledgements(const wire::RunRecord& record);

}  // namespace trafmat
