#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "collector/writer/frame_relocation.h"
#include "common/clock.h"
#include "protocol/spool.pb.h"
#include "rpc/method.h"

namespace trafmat {

// A group from its encoding until its acknowledgement.
struct QueuedGroup {
  [[nodiscard]] bool is_from_stream() const { return descriptor.extent().stream_id() != 0; }

  wire::GroupDescriptor descriptor;
  Attachments attachments;  // Empty once it is spooled.
  TimePoint close_time;
  bool is_spooled = false;
  std::vector<wire::GroupDescriptor> lost_groups;  // See RecoveredGroup.
  // Set if the feed does not end where the recovered frame begins. `descriptor` describes the
  // result.
  std::optional<std::vector<RelocatedSlice>> relocation;
};

// The unacknowledged groups of one writer. Their keys are consecutive from 0, but can be added in
// any order.
struct QueuedGroups {
  std::map<std::uint64_t, std::shared_ptr<QueuedGroup>> by_key;
  std::uint64_t acknowledged_count = 0;
};

}  // namespace trafmat
