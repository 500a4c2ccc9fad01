#pragma once

#include <cstddef>
#include <map>
#include <mutex>

#include "common/service_context.h"
#include "control/cluster_view.h"
#include "layers/catalog/layer_catalog.h"
#include "layers/standby/mirror_protocol.h"
#include "storage/files/part_types.h"

namespace trafmat {

// Copies each data part that this node receives to the mirror of its tiles, before it is validated
// or committed. That takes neither a worker nor a tile loop, so a late node's mirror is still
// current. A part is sent at most once, and dropped if its mirror is late. Thread-safe.
class MirrorSender {
 public:
  MirrorSender(ServiceContext& context, ClusterView& cluster, const LayerCatalog& catalog);

  void send_part(const PartId& id, const SharedBytes& bytes);

 private:
  struct Batch {
    wire::MirrorPushRequest message;
    Attachments attachments;
    std::size_t byte_count = 0;
  };

  Task<> drain_queue(NodeId mirror);

  MemoryBudget& memory_;
  ClusterView& cluster_;
  const LayerCatalog& catalog_;
  const Executor executor_;

  std::mutex mutex_;
  std::map<NodeId, Batch> queues_;  // Has an entry while drain_queue() runs.

  prometheus::Counter& sent_bytes_;
  prometheus::Counter& dropped_parts_;
};

}  // namespace trafmat
