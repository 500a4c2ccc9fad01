#pragma once

#include <cstdint>
#include <map>

#include "common/clock.h"
#include "storage/files/part_inventory.h"
#include "storage/parts/part_layout.h"

namespace trafmat {

// One writer's knowledge of the nodes' disks, from their receipts and refusals. Every rule is
// relative to the median, so equal disks get equal shares however full they are. See
// journal/free-space.md. Performs no I/O. Not thread-safe.
class FreeSpaceTable {
 public:
  // A node that gets no part sends no report, so it gets parts again once its report has expired.
  static constexpr Duration kReportLifetime = std::chrono::seconds(5);

  void record_report(NodeId node, FreeSpace space, TimePoint now);
  void record_receipt(NodeId node, const wire::PartReceipt& receipt, TimePoint now);
  void record_refusal(NodeId node, const Error& error, TimePoint now);

  // Returns the nodes of `layout` with a lower weight for those that have little space, and a
  // weight of 0 for those that should get no part at all. The result may have no splitter.
  [[nodiscard]] PartLayoutPtr adjust_weights(PartLayoutPtr layout, TimePoint now);

 private:
  struct Report {
    FreeSpace space;
    TimePoint expiry_time;
  };

  std::map<NodeId, Report> reports_;
};

}  // namespace trafmat
