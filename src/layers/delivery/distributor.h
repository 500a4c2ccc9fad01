#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "common/weighted_semaphore.h"
#include "control/cluster_view.h"
#include "layers/cascade/layer_store.h"
#include "layers/delivery/delivery_queues.h"
#include "layers/delivery/fragment_assembler.h"
#include "layers/delivery/run_assembler.h"
#include "layers/tile_routing.h"
#include "storage/log/log_service.h"

namespace trafmat {

// Sends the tile owners what they lack of committed frames. As a feed's leader, it tells the
// holders of a split frame that their parts are committed, and sums and splits the other frames.
// As a holder, it forwards the tiles that others own. Public methods are thread-safe.
class Distributor {
 public:
  // Sums of many small frames also go to `scan_cache`, so that scans need not read them again.
  Distributor(ServiceContext& context, const TileConfig& config, ClusterView& cluster,
              LogService& log, LayerStore& scan_cache);

  void start();

  // Sends the other owners or holders their tiles of `fragment`.
  void forward_fragment(const Fragment& fragment, std::uint64_t generation);

  [[nodiscard]] bool has_credit(FeedId feed) const;
  [[nodiscard]] std::uint64_t count_undelivered_packets(FeedId feed) const;
  [[nodiscard]] DeliveryBacklog get_backlog() const;

 private:
  struct Feed;
  using RoutingPtr = std::shared_ptr<const TileRouting>;
  using Deliveries = Result<std::vector<Delivery>>;

  void update_routing();
  void open_feed(const std::shared_ptr<LogWriter>& writer, std::uint64_t valid_end);
  void add_record(FeedId id, Epoch epoch, OffsetRange range, const SharedBytes& payload);
  void set_open_bytes(Feed& feed, std::size_t byte_count);
  // Ends the largest open fragments until the others fit in config.open_frame_fraction.
  void end_largest_fragments();
  // Adds the last run of a fragment: of the frames in one window that lie between split frames.
  void end_fragment(const std::shared_ptr<Feed>& feed, FrameRun run);
  void add_step(const std::shared_ptr<Feed>& feed, OffsetRange range, std::size_t byte_count,
                Future<Deliveries> deliveries);

  Task<Result<LayerPtr>> sum_run(FeedId feed, FrameRun run);
  Task<Deliveries> split_fragment(LayerKey key, std::vector<Future<Result<LayerPtr>>> earlier_sums,
                                  FrameRun last_run, RoutingPtr routing);
  [[nodiscard]] Deliveries notify_holders(const SharedBytes& record) const;
  Task<> enqueue_steps(std::shared_ptr<Feed> feed);
  void announce_position(const Feed& feed, const std::vector<NodeId>& nodes);

  Task<> monitor_backlog();

  ServiceContext& context_;
  const TileConfig& config_;
  const Executor executor_;
  ClusterView& cluster_;
  LayerStore& scan_cache_;
  const std::size_t max_backlog_bytes_;

  DeliveryQueues queues_;
  RoutingPtr routing_;
  std::map<FeedId, std::shared_ptr<Feed>> feeds_;
  std::size_t open_bytes_ = 0;  // Of the open fragments of feeds_.
  WeightedSemaphore job_bytes_;
  bool is_monitoring_ = false;

  mutable std::mutex backlog_mutex_;
  DeliveryBacklog backlog_;
};

}  // namespace trafmat
