#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/cut.h"
#include "storage/files/part_types.h"

namespace trafmat {

// What a node tells a feed's leader about its disk.
struct InventorySummary {
  std::uint64_t corrupt_count = 0;  // Of the feed's parts, since the process started.
  bool is_full = false;
  // The lowest valid_begin of the feed's parts, and of those that writers, not repair, have added
  // since the previous summary.
  std::uint64_t oldest_offset = UINT64_MAX;
  std::uint64_t oldest_written_offset = UINT64_MAX;
};

// The default is that of a full disk.
struct FreeSpace {
  std::uint64_t usable_bytes = 0;  // Until the disk refuses parts.
  bool is_nearly_full = true;
};

// The list of a node's parts. No function waits for the disk.
class PartInventory {
 public:
  virtual ~PartInventory() = default;

  // Returns the durable parts whose frames intersect `valid`, sorted by id.
  [[nodiscard]] virtual std::vector<PartInfo> list_parts(FeedId feed, OffsetRange valid) const = 0;
  [[nodiscard]] virtual std::vector<FeedId> list_feeds() const = 0;  // Those with a part.
  [[nodiscard]] virtual InventorySummary take_summary(FeedId feed) = 0;
  // Bounds the parts that a feed's writers can leave ahead of its log, where no audit removes them.
  virtual void set_committed_end(FeedId feed, std::uint64_t valid_end) = 0;

  // These two free the space in the background. Until then, a restart can restore the parts.
  virtual void remove_parts(std::span<const PartId> ids) = 0;
  // Removes the parts that end at or below `valid_floor`. A lower floor, which follows a truncation
  // of the log, takes effect once it is durable.
  virtual void set_floor(FeedId feed, std::uint64_t valid_floor) = 0;
};

}  // namespace trafmat
