#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <vector>

#include "common/clock.h"
#include "common/result.h"
#include "storage/log/log_types.h"
#include "storage/parts/audit_messages.h"
#include "storage/parts/repair_planner.h"

namespace trafmat {

// The valid offsets of a feed's log, in increasing order.
struct LogExtent {
  std::uint64_t floor = 0;
  std::uint64_t committed_end = 0;
  std::uint64_t appended_end = 0;  // Includes the records that may still commit in this epoch.
};

// All manifests that intersect `range`, in order.
struct ManifestBatch {
  OffsetRange range;
  std::set<std::uint64_t> segment_begins;  // Of the segments that have them.
  std::vector<ManifestPtr> manifests;
  bool is_unreadable = false;  // The manifests of `range` are unknown.
  // The valid offsets of the records whose loss is accepted. They keep their parts, because a copy
  // of them can return.
  std::vector<OffsetRange> lost_ranges;
};

// The clock, log and network of a PartAuditor. Each callback runs once, later, on the auditor's
// thread, unless the auditor has been destroyed.
class AuditEnvironment {
 public:
  virtual ~AuditEnvironment() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  virtual void schedule_callback(Duration delay, std::function<void()> callback) = 0;

  [[nodiscard]] virtual LogExtent get_extent() const = 0;
  // The second function's argument becomes the first one's result once it is durable.
  [[nodiscard]] virtual PartLosses get_part_losses() const = 0;
  virtual void store_part_losses(PartLosses losses) = 0;
  // The batch covers a non-empty prefix of `range`, which is committed.
  virtual void read_manifests(OffsetRange range,
                              std::function<void(Result<ManifestBatch>)> done) = 0;

  virtual void call_holder(NodeId node, AuditRequest request,
                           std::function<void(Result<AuditResponse>)> done) = 0;
  // Makes repair.target read or compute the part, and store it as relocated.
  virtual void repair_part(const PartRepair& repair, std::function<void(Status)> done) = 0;
  // Reads or computes every data part. A holder stops listing a part that it finds corrupt.
  virtual void verify_frame(ManifestPtr manifest, std::function<void(Status)> done) = 0;
};

}  // namespace trafmat
