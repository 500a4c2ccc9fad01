#pragma once

#include <memory>
#include <optional>

#include "simulation/simulated_ingest.h"
#include "storage/log/leader/leader.h"
#include "storage/log/replica/replica.h"

namespace trafmat::simulation {

class SimulatedCluster;

// One run of a node: a production Replica and, while its view of the placement says so, a
// production Leader. It stands in for LeaderHost, ClusterEnvironment and Scrubber. Destroying it
// is a crash.
class SimulatedProcess final : public LeaderEnvironment {
 public:
  SimulatedProcess(SimulatedCluster& cluster, Member self);
  ~SimulatedProcess() override { lifetime_.reset(); }

  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] UnixMicros get_wall_time() const override;
  void schedule_callback(Duration delay, std::function<void()> callback) override;
  void call_replica(NodeId node, ReplicaRequest request, Duration timeout,
                    ReplicaCallback done) override;
  void load_head(LogId log, HeadCallback done) override;
  void load_segments(LogId log, OffsetRange sequences, SegmentsCallback done) override;
  void update_metadata(MetadataUpdate update, UpdateCallback done) override;
  [[nodiscard]] const MaintenanceLimits& get_maintenance_limits() const override {
    return maintenance_limits_;
  }

  // Runs `action` now, or after the current pause.
  void run_action(std::function<void()> action);
  void pause_for(Duration duration) { paused_until_ = get_time() + duration; }

  void set_placement(const PlacementPtr& placement);
  void handle_request(ReplicaRequest request, const ReplicaCallback& respond);
  void request_audit() { is_audit_due_ = true; }

  [[nodiscard]] Incarnation get_incarnation() const { return self_.incarnation; }
  // Both return null unless the Leader is ready.
  [[nodiscard]] Leader* find_leader() {
    return leader_ && leader_->is_ready() ? &*leader_ : nullptr;
  }
  [[nodiscard]] SimulatedIngest* find_ingest() {
    return find_leader() != nullptr ? &*ingest_ : nullptr;
  }
  // Why the last Leader stopped.
  [[nodiscard]] const std::string& get_problem() const { return problem_; }

 private:
  // Wraps `callback` so that it waits during a pause and does nothing after a crash.
  template <typename... Args>
  std::function<void(Args...)> bind_callback(std::function<void(Args...)> callback);

  [[nodiscard]] bool is_assigned() const;
  void start_leader();
  void handle_ready();
  void stop_leader();
  void scrub_copies();
  void send_audit_request();
  [[nodiscard]] std::optional<ReplicaResponse> forge_fence_response(SegmentId segment) const;

  SimulatedCluster& cluster_;
  Member self_;
  std::shared_ptr<char> lifetime_ = std::make_shared<char>();
  Duration clock_offset_;
  TimePoint paused_until_;
  PlacementPtr placement_;
  Replica replica_;
  RateLimiter repair_limiter_;
  std::optional<Leader> leader_;
  std::optional<SimulatedIngest> ingest_;
  std::string problem_;
  bool is_audit_due_ = false;
  MaintenanceLimits maintenance_limits_;
};

}  // namespace trafmat::simulation
