#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "common/future.h"
#include "common/worker_pool.h"
#include "control/load/load_controller.h"
#include "control/load/overload_detector.h"
#include "control/load/row_controller.h"
#include "control/membership/member_context.h"
#include "control/membership/peer_monitor.h"
#include "control/placement/placement_replicator.h"

namespace trafmat {

// Reports this node's load and prepared tiles. On the publisher's node, it also drives an
// OverloadDetector and a LoadController, and completes planned moves once their receivers are
// prepared. Thread-safe.
class Rebalancer {
 public:
  Rebalancer(const MemberContext& context, PlacementReplicator& replicator,
             const PeerMonitor& monitor, WorkerPool& workers);

  void start();

  // As in ClusterView.
  void record_feed_bytes(FeedId feed, std::size_t byte_count);
  void record_frame_bytes(std::size_t byte_count) { frame_bytes_ += byte_count; }
  void record_delivery_start(NodeId owner);
  void record_delivery_end(NodeId owner);
  void record_part_delay(NodeId owner, double seconds);
  void set_recovering(bool is_recovering) { is_recovering_ = is_recovering; }
  void set_disk_delay(Duration delay) { disk_delay_ = delay; }
  void set_disk_writable(bool is_writable) { has_writable_disk_ = is_writable; }
  void record_spill_failure() { has_failed_spill_ = true; }
  void set_prepared_tiles(const TileSet& tiles);

 private:
  // The requests to one tile owner since the last sample.
  struct Deliveries {
    Duration total_time{};
    std::int64_t count = 0;
    std::vector<TimePoint> start_times;  // Of those in flight, oldest first.
    double part_delay_seconds = 0;       // Of all frames.
    std::int64_t frame_count = 0;
  };

  // The workers' counters at the previous measurement.
  struct WorkerTimes {
    TimePoint time = Clock::now();
    Duration busy_time{};
    Duration cpu_time{};
  };

  struct Poll {
    TimePoint start_time;
    Future<RpcResult<wire::NodeLoadResponse>> response;
  };

  Task<RpcResult<wire::NodeLoadResponse>> measure_load(bool is_for_publisher_check);
  wire::NodeLoadResponse measure_workers(WorkerTimes& previous);
  Task<RpcResult<wire::PreparedTilesResponse>> get_prepared_tiles();

  Task<> measure_stalls();
  Task<> run_coordinator();
  // Waits for one sample interval, then completes the planned moves or follows the load. Returns
  // early if `placement` is replaced.
  Task<Status> run_interval(PlacementPtr placement, TimePoint preparation_deadline);
  // Returns false at `deadline`, or if `placement` is replaced.
  Task<bool> wait_for_receivers(PlacementPtr placement, TimePoint deadline);
  Task<bool> check_prepared(NodeId receiver, TileSet tiles);
  Task<Status> check_publisher(PlacementPtr placement, std::vector<NodeId> nodes);
  Task<Result<LoadSample>> collect_sample(PlacementPtr placement, std::vector<NodeId> nodes,
                                          bool is_for_publisher_check);
  [[nodiscard]] DeliveryTimes get_heartbeat_delays() const;
  [[nodiscard]] bool has_blocking_rebuild(const Placement& placement) const;
  void follow_load(LoadSample sample, Placement& placement);
  // Does nothing if the version from which `edited` was copied has been replaced.
  Task<Status> commit_placement(Placement edited);

  const MemberContext& context_;
  PlacementReplicator& replicator_;
  const PeerMonitor& monitor_;
  WorkerPool& workers_;
  prometheus::Gauge& utilization_;
  std::atomic<bool> is_recovering_ = false;
  std::atomic<Duration> disk_delay_ = Duration::zero();
  std::atomic<bool> has_writable_disk_ = false;
  std::atomic<bool> has_failed_spill_ = false;  // Since the last sample.
  std::atomic<std::size_t> frame_bytes_ = 0;    // Since the last sample.
  OverloadDetector overloads_;
  RowController rows_;
  LoadController controller_;
  std::map<NodeId, Poll> polls_;         // Those whose responses no sample has used.
  std::vector<LoadSample> samples_;      // Of the current balance interval.
  DeliveryTimes latest_delivery_times_;  // Of each pair of nodes that are up.
  std::map<NodeId, wire::NodeLoadResponse> latest_loads_;  // Of each node that is up.
  Duration stall_time_{};  // For how long every timer of measure_stalls has been late.
  WorkerTimes sample_times_;
  WorkerTimes publisher_check_times_;

  std::mutex mutex_;                          // Guards the following members.
  std::map<FeedId, std::size_t> feed_bytes_;  // Since the last sample.
  std::map<NodeId, Deliveries> deliveries_;
  TileSet prepared_tiles_ = get_all_tiles();
};

}  // namespace trafmat
