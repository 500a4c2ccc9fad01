#pragma once

#include <map>
#include <optional>

#include "common/result.h"
#include "storage/files/part_inventory.h"
#include "storage/parts/audit_messages.h"

namespace trafmat {

// One process's side of the audit protocol, for all feeds. Performs no I/O. Not thread-safe.
class PartHolder {
 public:
  PartHolder(Incarnation incarnation, PartInventory& inventory)
      : incarnation_(incarnation), inventory_(inventory) {}

  // Fails with kFenced if the request is outdated or meant for another process.
  Result<AuditResponse> handle_request(const AuditRequest& request);

  // Returns the feeds with parts here whose leader has sent no request since the previous call. A
  // leader that knows of no manifest must be told to look for orphans.
  [[nodiscard]] std::vector<FeedId> take_unaudited_feeds();

 private:
  struct Feed {
    RequestStamp stamp;
    std::optional<AuditCheckpoint> checkpoint;
    std::uint64_t oldest_written_offset = UINT64_MAX;  // In the last response.
    bool is_audited = false;
  };

  Incarnation incarnation_;
  PartInventory& inventory_;
  std::map<FeedId, Feed> feeds_;
};

}  // namespace trafmat
