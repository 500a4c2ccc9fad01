#pragma once

#include <deque>
#include <memory>

#include "protocol/part.pb.h"
#include "simulation/part_cluster.h"
#include "storage/parts/part_auditor.h"

namespace trafmat::simulation {

// One epoch of the feed: the production receipt checks and PartAuditor. Once replaced, it commits
// nothing more, but audits until it is destroyed.
class PartLeader final : private AuditEnvironment {
 public:
  PartLeader(PartCluster& cluster, NodeId node, Epoch epoch, PlacementPtr placement);

  // Appends the frame if it continues the log. It is a whole frame if `receipts` is empty.
  void submit_frame(OffsetRange valid, const wire::FrameReceipts& receipts);
  // Commits some of the records in flight, as a takeover does, and discards the rest.
  void end_epoch();
  void set_placement(PlacementPtr placement);
  void activate() { auditor_->activate(); }

  [[nodiscard]] NodeId get_node() const { return node_; }
  [[nodiscard]] const PlacementPtr& get_placement() const { return placement_; }
  [[nodiscard]] LogStatus get_status() const;
  [[nodiscard]] LogExtent get_extent() const override;

 private:
  template <typename Callback>
  auto guard_callback(Callback callback) const {
    return [token = std::weak_ptr(token_), callback = std::move(callback)](auto&&... arguments) {
      if (!token.expired()) {
        callback(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

  void commit_oldest_record();

  [[nodiscard]] TimePoint get_time() const override { return cluster_.simulator.get_time(); }
  void schedule_callback(Duration delay, std::function<void()> callback) override;
  // The simulation accepts no loss.
  [[nodiscard]] PartLosses get_part_losses() const override { return {}; }
  void store_part_losses(PartLosses) override {}
  void verify_frame(ManifestPtr, std::function<void(Status)>) override {
    TRAFMAT_CHECK(false, "no frame is lost");
  }
  void read_manifests(OffsetRange range, std::function<void(Result<ManifestBatch>)> done) override;
  void call_holder(NodeId node, AuditRequest request,
                   std::function<void(Result<AuditResponse>)> done) override;
  void repair_part(const PartRepair& repair, std::function<void(Status)> done) override;

  PartCluster& cluster_;
  const NodeId node_;
  PlacementPtr placement_;
  std::deque<SimulatedRecord> pending_;
  std::optional<LogExtent> final_extent_;
  std::shared_ptr<char> token_ = std::make_shared<char>();
  RateLimiter limiter_;
  std::optional<PartAuditor> auditor_;
};

}  // namespace trafmat::simulation
