#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "control/cluster_view.h"
#include "matrix/layer.h"
#include "protocol/part.pb.h"
#include "storage/parts/part_service.h"

namespace trafmat {

// The links of a data part.
struct PartLayers {
  OffsetRange valid;
  TileSet tiles;
  std::vector<LayerPtr> layers;  // One per window of kBlockLevel that overlaps `valid`.
};

// Serves kWritePartMethod: validates a part, stores it and returns a receipt. The layers that the
// validation decodes are kept until the frame commits. Thread-safe.
class PartReceiver {
 public:
  // Registers an RPC handler and a memory reclaimer.
  PartReceiver(ServiceContext& context, ClusterView& cluster, PartService& parts);

  // `listener` gets each data part as it arrives, on any loop. Call it before the server starts.
  using DataListener = std::function<void(const PartId& id, const SharedBytes& bytes)>;
  void set_data_listener(DataListener listener) { data_listener_ = std::move(listener); }

  // Returns the layers of a data part on this node, which a committed manifest must name.
  // See PartStore::mark_committed() for `stamp`.
  Task<Result<PartLayers>> take_committed_part(PartId id, CacheStamp stamp);

 private:
  struct UncommittedPart {
    PartId id;
    PartLayers layers;
    MemoryReservation reservation;
  };
  using PartList = std::list<UncommittedPart>;

  Task<RpcResult<wire::PartReceipt>> handle_write(RpcRequest<wire::WritePartRequest> request);
  Result<wire::PartReceipt> validate_part(const PartInfo& info, const SharedBytes& bytes);
  void keep_layers(const PartId& id, PartLayers layers);
  // Returns the layers of `id`, if they are kept, and forgets the feed's parts up to that frame.
  [[nodiscard]] std::optional<PartLayers> take_layers(const PartId& id);
  // Evicts the oldest layers until `byte_count` bytes and any excess are free.
  void evict_layers(std::size_t byte_count);

  ServiceContext& context_;
  ClusterView& cluster_;
  PartService& parts_;
  const std::size_t max_kept_bytes_;
  DataListener data_listener_;

  std::mutex mutex_;
  PartList kept_parts_;  // Oldest first.
  std::map<PartId, PartList::iterator> kept_index_;
  std::size_t kept_bytes_ = 0;

  prometheus::Counter& received_bytes_;
};

}  // namespace trafmat
