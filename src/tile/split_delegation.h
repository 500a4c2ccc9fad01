#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <tuple>

#include "cluster/cluster_view.h"
#include "log/log_service.h"
#include "matrix/layer.h"
#include "tile/load_shedder.h"
#include "tile/tile_config.h"
#include "tile/tile_protocol.h"
#include "tile/window_assembler.h"

namespace trafmat {

// Lets a feed's followers, which receive its frames anyway, split and deliver the windows that have
// several bytes per packet, as in a scan, and those that a busy leader sheds. This takes a third of
// their traffic and most of their CPU time off the leader. Holds both sides of the protocol.
// Confined to `executor`.
class SplitDelegation {
 public:
  // Splits a committed window and queues its parts for the tile owners. The layer, unless null,
  // holds the packets before the WindowPart.
  using WindowHandler = std::function<Task<Status>(FeedId, LayerPtr, WindowPart)>;

  SplitDelegation(ServiceContext& context, const TileConfig& config, Executor executor,
                  ClusterView& cluster, LogService& log, LoadShedder& shedder,
                  WindowHandler distribute_window);

  [[nodiscard]] bool should_delegate(const WindowPart& part);

  // Returns whether a follower has queued the parts of `window`, which `epoch` has committed. After
  // false a follower may still deliver it, which is harmless.
  Task<bool> delegate_window(FeedId feed, Epoch epoch, const WindowPart& window);

 private:
  struct ReceivedFrame {
    OffsetRange range;
    SharedBytes bytes;
    MemoryReservation reservation;
    TimePoint expiry_time;
  };

  void store_frame(FeedId feed, Epoch epoch, OffsetRange range, const SharedBytes& bytes);
  Task<> expire_frames();
  Task<RpcResult<wire::TileSplitResponse>> handle_split(RpcRequest<wire::TileSplitRequest> call);

  MemoryBudget& memory_;
  WorkerPool& workers_;
  const TileConfig& config_;
  const Executor executor_;
  ClusterView& cluster_;
  LogService& log_;
  LoadShedder& shedder_;
  const WindowHandler distribute_window_;

  // By feed, epoch and valid end. A frame may be uncommitted, but an epoch writes each offset once.
  std::map<std::tuple<FeedId, Epoch, std::uint64_t>, ReceivedFrame> frames_;
  std::size_t frame_bytes_ = 0;
  // Frames that are not dense are kept only shortly after a request for their feed.
  std::map<FeedId, TimePoint> request_expiry_times_;

  prometheus::Counter& split_windows_;
};

}  // namespace trafmat
