#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "storage/files/part_inventory.h"
#include "storage/log/replica/replica_messages.h"

// The protocol between a feed's leader and the nodes that hold its parts. Requests may be lost,
// delayed, reordered and duplicated.
namespace trafmat {

// States that the frames below `valid_end` needed no repair. It spares the next leader reading them
// again, as long as `nodes` are unchanged. Nodes keep it in memory only.
struct AuditCheckpoint {
  RequestStamp stamp;
  std::uint64_t valid_end = 0;
  std::vector<NodeId> nodes;         // Those that hold the frames' parts.
  std::uint64_t condition_hash = 0;  // Of their incarnations and known faults.
};

struct AuditRequest {
  FeedId feed = 0;
  Incarnation incarnation = 0;  // The process that must execute it.
  // A node refuses a request unless it is newer than all it has executed, so a delayed removal
  // cannot delete a part that a later listing has counted on.
  RequestStamp stamp;
  // The counter of the newest request whose response has arrived. Until then, the node repeats that
  // response's oldest_written_offset.
  std::uint64_t answered_counter = 0;
  std::uint64_t valid_floor = 0;
  std::uint64_t committed_end = 0;
  OffsetRange listed_range;
  std::vector<PartId> removals;
  // Replaces the node's checkpoint. If absent, the response has that checkpoint.
  std::optional<AuditCheckpoint> checkpoint;
};

struct AuditResponse {
  // Those whose frames intersect listed_range. Only `id` and is_relocated are transmitted.
  std::vector<PartInfo> parts;
  InventorySummary summary;
  std::optional<AuditCheckpoint> checkpoint;
};

}  // namespace trafmat
