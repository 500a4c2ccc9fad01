#pragma once

#include <atomic>
#include <cstddef>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "cluster/cluster_view.h"
#include "log/log_service.h"
#include "tile/delivery_queues.h"
#include "tile/layer_store.h"
#include "tile/split_delegation.h"
#include "tile/weighted_semaphore.h"
#include "tile/window_assembler.h"

namespace trafmat {

// The feed leader's part of the hierarchy: sums committed frames into windows of kSplitLevel,
// splits each by tile owner and queues the parts. A window that began before a takeover is only
// announced, and its owners read it from the log. Public methods are thread-safe.
class Distributor {
 public:
  // Sums of many small frames also go to `scan_cache`, so that scans need not read them again.
  Distributor(ServiceContext& context, const TileConfig& config, ClusterView& cluster,
              LogService& log, LayerStore& scan_cache, LoadShedder& shedder);

  void start();

  [[nodiscard]] bool has_credit() const { return has_credit_; }
  [[nodiscard]] DeliveryBacklog get_backlog() const;

 private:
  struct Routing;
  struct EncodedWindow;
  struct Feed;
  using PartSums = std::vector<Future<Result<LayerPtr>>>;

  void apply_placement(const Placement& placement);
  void open_feed(const std::shared_ptr<LogWriter>& writer, std::uint64_t valid_end);
  void add_frame(FeedId feed, Epoch epoch, OffsetRange range, const SharedBytes& frame);
  void add_part(const std::shared_ptr<Feed>& feed, WindowPart part);

  Task<Result<LayerPtr>> sum_part(FeedId feed, WindowPart part);
  Task<Result<EncodedWindow>> encode_window(PartSums earlier_parts, WindowPart last_part);
  // Returns a window without parts if a follower delivers it.
  Task<Result<EncodedWindow>> delegate_or_encode_window(FeedId feed, Epoch epoch,
                                                        WindowPart window);
  Task<Status> distribute_delegated_window(FeedId feed, LayerPtr prefix, WindowPart window);
  void enqueue_parts(FeedId feed, std::uint64_t valid_end, TimePoint commit_time,
                     const EncodedWindow& window);
  Task<> enqueue_windows(std::shared_ptr<Feed> feed);
  void announce_position(const Feed& feed, std::size_t owner_index);
  void announce_position(const Feed& feed);

  void start_monitoring();
  Task<> monitor_backlog();

  ServiceContext& context_;
  const TileConfig& config_;
  const Executor executor_;
  ClusterView& cluster_;
  LayerStore& scan_cache_;
  const std::size_t max_backlog_bytes_;

  DeliveryQueues queues_;
  SplitDelegation delegation_;
  std::shared_ptr<const Routing> routing_;
  std::map<FeedId, std::shared_ptr<Feed>> feeds_;
  WeightedSemaphore job_bytes_;
  bool is_monitoring_ = false;
  std::atomic<bool> has_credit_ = true;

  mutable std::mutex backlog_mutex_;
  DeliveryBacklog backlog_;
};

}  // namespace trafmat
