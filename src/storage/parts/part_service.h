#pragma once

#include <cstdint>
#include <memory>

#include "control/cluster_view.h"
#include "storage/files/part_store.h"
#include "storage/log/log_service.h"
#include "storage/parts/manifest.h"

namespace trafmat {

// A node's parts at rest: it serves them, reads those of other nodes, and audits and repairs the
// parts of the feeds that the node leads (docs/design/parts.md). Thread-safe.
class PartService {
 public:
  // Registers RPC handlers and listeners of `logs`. Stop `context` before destroying the result.
  PartService(ServiceContext& context, const LogConfig& config, ClusterView& cluster,
              LogService& logs, PartStore& store);
  ~PartService();

  void start();

  [[nodiscard]] PartStore& get_store();

  // Returns one part of a committed manifest, verified against its checksum. The sources are the
  // cache, this node's disk, the node that the manifest names, a node to which repair has relocated
  // the part, and the rest of its group. It does not wait long for a node that is down or paused.
  // Fails with kExpired below the retention floor, and otherwise as PartFetcher::fetch_part.
  Task<Result<SharedBytes>> read_part(std::shared_ptr<const Manifest> manifest,
                                      std::uint32_t index);

  // Reads the cache and this node's disk only. Fails as PartStore::read_part does, or with
  // kUnavailable once a read of the disk has been running for kMaxPartDelay.
  Task<Result<SharedBytes>> read_local_part(PartId id);
  // As PartStore::pin_parts, but fails as read_local_part does if the disk stalls.
  Task<Result<PartPin>> pin_local_parts(PartSelection selection);

  // Returns no bytes unless the part is in memory.
  [[nodiscard]] SharedBytes find_cached_part(const PartId& id) const;
  // Keeps a part that was just stored in memory, until newer parts or the MemoryBudget evict it.
  void cache_part(const PartId& id, SharedBytes bytes);

 private:
  class State;

  std::unique_ptr<State> state_;
};

}  // namespace trafmat
