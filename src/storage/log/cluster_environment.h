#pragma once

#include "control/cluster_view.h"
#include "storage/log/leader/leader_environment.h"

namespace trafmat {

class ProbeBatcher;
class TransferMemory;

// The real clocks, network and etcd. Callbacks run on `executor`.
class ClusterEnvironment final : public LeaderEnvironment {
 public:
  // `transfer_memory` may be null if no records are read.
  ClusterEnvironment(Executor executor, ClusterView& cluster,
                     const TransferMemory* transfer_memory = nullptr);

  [[nodiscard]] TimePoint get_time() const override { return Clock::now(); }
  [[nodiscard]] UnixMicros get_wall_time() const override { return cluster_.get_cluster_time(); }
  [[nodiscard]] UnixMicros get_max_published_time() const override {
    return cluster_.get_max_published_time();
  }
  void schedule_callback(Duration delay, std::function<void()> callback) override;
  void call_replica(NodeId node, ReplicaRequest request, Duration timeout,
                    ReplicaCallback done) override;
  void load_head(LogId log, HeadCallback done) override;
  void load_segments(LogId log, OffsetRange sequences, SegmentsCallback done) override;
  void update_metadata(MetadataUpdate update, UpdateCallback done) override;
  void load_published_end(LogId log, Epoch epoch, EndCallback done) override;
  [[nodiscard]] const MaintenanceLimits& get_maintenance_limits() const override {
    return maintenance_limits_;
  }

 private:
  Executor executor_;
  ClusterView& cluster_;
  const TransferMemory* transfer_memory_;
  std::shared_ptr<ProbeBatcher> probes_;
  MaintenanceLimits maintenance_limits_;
};

}  // namespace trafmat
