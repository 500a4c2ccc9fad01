#include "storage/parts/part_auditor.h"

#include <gtest/gtest.h>

#include <ranges>
#include <set>

#include "simulation/simulator.h"

namespace trafmat::simulation {
namespace {

constexpr NodeId kNodeCount = 5;
constexpr std::uint64_t kFramePacketCount = 100;

// Two frames with one part on each node. Every repair of the first frame fails.
class PartAuditorTest : public testing::Test, public AuditEnvironment {
 protected:
  PartAuditorTest() {
    for (std::uint64_t frame = 0; frame < 2; ++frame) {
      Manifest manifest{.valid = {frame * kFramePacketCount, (frame + 1) * kFramePacketCount},
                        .grouping = {.data_part_count = 3, .group_count = 1}};
      for (NodeId node = 0; node < kNodeCount; ++node) {
        manifest.parts.push_back({.node = node, .byte_count = 1});
        parts_[node].push_back({manifest.get_part_id(node), manifest.valid.end});
      }
      manifests_.push_back(std::make_shared<const Manifest>(std::move(manifest)));
    }
    for (NodeId node = 0; node < kNodeCount; ++node) {
      placement_->nodes.push_back({.id = node, .incarnation = 1, .is_up = true});
    }
  }

  [[nodiscard]] TimePoint get_time() const override { return simulator_.get_time(); }
  void schedule_callback(Duration delay, std::function<void()> callback) override {
    simulator_.schedule_event(delay, std::move(callback));
  }
  [[nodiscard]] LogExtent get_extent() const override {
    return {0, 2 * kFramePacketCount, 2 * kFramePacketCount};
  }
  [[nodiscard]] PartLosses get_part_losses() const override { return losses_; }
  void store_part_losses(PartLosses losses) override { losses_ = std::move(losses); }
  void read_manifests(OffsetRange, std::function<void(Result<ManifestBatch>)> done) override {
    schedule_callback(
        1ms, [this, done] { done(ManifestBatch{{0, 2 * kFramePacketCount}, {0}, manifests_}); });
  }
  void call_holder(NodeId node, AuditRequest,
                   std::function<void(Result<AuditResponse>)> done) override {
    schedule_callback(1ms, [this, node, done] { done(AuditResponse{.parts = parts_[node]}); });
  }
  void repair_part(const PartRepair& repair, std::function<void(Status)> done) override {
    Status status = Error{ErrorCode::kUnavailable, "the part is neither readable nor computable"};
    if (repair.manifest == manifests_[1] || !fails_first_frame_repairs_) {
      status = {};
      parts_[repair.target].push_back({.id = repair.manifest->get_part_id(repair.index),
                                       .valid_end = repair.manifest->valid.end,
                                       .is_relocated = true});
      has_repaired_second_frame_ |= repair.manifest == manifests_[1];
    }
    schedule_callback(1ms, [done, status] { done(status); });
  }

  void verify_frame(ManifestPtr, std::function<void(Status)> done) override {
    Status status;
    if (parts_after_read_) {
      parts_ = *std::exchange(parts_after_read_, std::nullopt);
      status = Error{ErrorCode::kDataLoss, "the parts are corrupt"};
    }
    schedule_callback(1ms, [done, status] { done(status); });
  }

  // Returns the status 60 s after `auditor` has got placement_.
  LogStatus audit_placement(PartAuditor& auditor) {
    auditor.set_placement(std::make_shared<const Placement>(*placement_));
    simulator_.run_for(60s);
    LogStatus status;
    auditor.add_status(status);
    return status;
  }

  [[nodiscard]] std::vector<std::size_t> count_parts_of_up_nodes() {
    return {parts_[0].size(), parts_[1].size(), parts_[2].size(), parts_[3].size()};
  }

  // Leaves the first frame's parts only on nodes 3 and 4.
  void accept_loss_of_first_frame() {
    for (NodeId node = 0; node < 3; ++node) {
      parts_[node].erase(parts_[node].begin());
    }
    losses_.acceptable = {{0, 2 * kFramePacketCount}};
  }

  Simulator simulator_{0, false};
  std::shared_ptr<Placement> placement_ = std::make_shared<Placement>();
  std::vector<ManifestPtr> manifests_;
  std::map<NodeId, std::vector<PartInfo>> parts_;
  // If it is set, the next read of a frame fails, and the holders then list these parts.
  std::optional<std::map<NodeId, std::vector<PartInfo>>> parts_after_read_;
  bool has_repaired_second_frame_ = false;
  bool fails_first_frame_repairs_ = true;
  PartLosses losses_;
};

TEST_F(PartAuditorTest, RepairThatAlwaysFailsStarvesNoOtherGroup) {
  parts_[0].clear();
  parts_[1].erase(parts_[1].begin());
  const LogConfig config;
  RateLimiter limiter(config.repair_bytes_per_second);
  const PartAuditor auditor(0, 1, config, placement_, *this, limiter);

  simulator_.run_for(60s);

  EXPECT_TRUE(has_repaired_second_frame_);
}

TEST_F(PartAuditorTest, GroupsSurviveTwoFurtherNodesWhileOneOfThreeZonesIsDown) {
  fails_first_frame_repairs_ = false;
  for (NodeInfo& node : placement_->nodes) {
    node.zone = std::string(1, "aabbc"[node.id]);
  }
  const LogConfig config;
  RateLimiter limiter(config.repair_bytes_per_second);
  PartAuditor auditor(0, 1, config, std::make_shared<const Placement>(*placement_), *this, limiter);

  placement_->nodes[4].is_up = false;
  audit_placement(auditor);

  EXPECT_EQ(count_parts_of_up_nodes(), (std::vector<std::size_t>{4, 4, 2, 4}));
  for (NodeId first = 0; first < 4; ++first) {
    for (NodeId second = 0; second < first; ++second) {
      std::set<PartId> parts;
      for (const NodeId node : {first, second}) {
        std::ranges::transform(parts_[node], std::inserter(parts, parts.end()), &PartInfo::id);
      }
      for (const ManifestPtr& manifest : manifests_) {
        const auto is_stored = [&](NodeId index) {
          return parts.contains(manifest->get_part_id(index));
        };
        EXPECT_GE(std::ranges::count_if(std::views::iota(NodeId{0}, kNodeCount), is_stored), 3);
      }
    }
  }
}

TEST_F(PartAuditorTest, NoCopiesForAFurtherZoneWhileOneOfThreeIsDown) {
  fails_first_frame_repairs_ = false;
  for (NodeInfo& node : placement_->nodes) {
    node.zone = std::string(1, "aaabc"[node.id]);
  }
  placement_->nodes[4].is_up = false;
  const LogConfig config;
  RateLimiter limiter(config.repair_bytes_per_second);
  PartAuditor auditor(0, 1, config, std::make_shared<const Placement>(*placement_), *this, limiter);

  // Three parts of each frame would make zone b readable by itself.
  const std::vector<std::size_t> expected_counts = {4, 4, 2, 4};
  EXPECT_EQ(audit_placement(auditor).degraded_segment_count, 1);
  EXPECT_EQ(count_parts_of_up_nodes(), expected_counts);

  // Two zones are too few for domains, so the copies that survive two nodes are then sufficient.
  placement_->nodes[4].is_draining = true;
  EXPECT_EQ(audit_placement(auditor).degraded_segment_count, 0);
  EXPECT_EQ(count_parts_of_up_nodes(), expected_counts);
}

TEST_F(PartAuditorTest, LossIsAcceptedOnlyBelowTheTruncationAndOnceEveryNodeHasAnswered) {
  for (NodeId node = 0; node < 3; ++node) {
    parts_[node].erase(parts_[node].begin());
  }
  const LogConfig config;
  RateLimiter limiter(config.repair_bytes_per_second);
  std::deque<PartAuditor> auditors;  // Their callbacks stay scheduled.
  const auto count_degraded_segments = [&](bool is_first_node_up) {
    placement_->nodes[0].is_up = is_first_node_up;
    const LogStatus status = audit_placement(
        auditors.emplace_back(0, auditors.size() + 1, config,
                              std::make_shared<const Placement>(*placement_), *this, limiter));
    EXPECT_EQ(status.unavailable_segment_count, 1);
    return status.degraded_segment_count;
  };

  losses_.acceptable = {{0, kFramePacketCount - 1}};
  EXPECT_EQ(count_degraded_segments(/*is_first_node_up=*/true), 1);
  losses_.acceptable = {{0, kFramePacketCount}};
  EXPECT_EQ(count_degraded_segments(/*is_first_node_up=*/false), 1);
  EXPECT_EQ(count_degraded_segments(/*is_first_node_up=*/true), 0);
  EXPECT_EQ(count_degraded_segments(/*is_first_node_up=*/false), 0);  // The loss is stored.
  EXPECT_EQ(losses_.confirmed, (std::vector<OffsetRange>{{0, kFramePacketCount}}));
}

TEST_F(PartAuditorTest, LaterLossOfAFrameThatWasReadableIsNotAccepted) {
  accept_loss_of_first_frame();
  const LogConfig config;
  RateLimiter limiter(config.repair_bytes_per_second);
  PartAuditor auditor(0, 1, config, std::make_shared<const Placement>(*placement_), *this, limiter);
  EXPECT_EQ(audit_placement(auditor).degraded_segment_count, 0);
  EXPECT_EQ(losses_.acceptable, (std::vector<OffsetRange>{{0, kFramePacketCount}}));

  for (NodeId node = 0; node < 3; ++node) {
    parts_[node].clear();
    ++placement_->nodes[node].incarnation;
  }

  EXPECT_EQ(audit_placement(auditor).degraded_segment_count, 1);
}

TEST_F(PartAuditorTest, DrainWaitsForTheRemainingPartsOfALostGroup) {
  accept_loss_of_first_frame();
  const LogConfig config;
  RateLimiter limiter(config.repair_bytes_per_second);
  PartAuditor auditor(0, 1, config, std::make_shared<const Placement>(*placement_), *this, limiter);

  placement_->nodes[4].is_draining = true;
  EXPECT_EQ(std::ranges::count(audit_placement(auditor).storing_nodes, 4), 1);
  fails_first_frame_repairs_ = false;
  EXPECT_EQ(std::ranges::count(audit_placement(auditor).storing_nodes, 4), 0);
}

TEST_F(PartAuditorTest, RestartedHolderThatListsCorruptPartsEndsNoAcceptance) {
  const auto all_parts = parts_;
  accept_loss_of_first_frame();
  const LogConfig config;
  RateLimiter limiter(config.repair_bytes_per_second);
  PartAuditor auditor(0, 1, config, std::make_shared<const Placement>(*placement_), *this, limiter);
  EXPECT_EQ(audit_placement(auditor).degraded_segment_count, 0);

  parts_after_read_ = std::exchange(parts_, all_parts);
  ++placement_->nodes[0].incarnation;

  EXPECT_EQ(audit_placement(auditor).degraded_segment_count, 0);
  EXPECT_EQ(losses_.confirmed, (std::vector<OffsetRange>{{0, kFramePacketCount}}));
}

TEST_F(PartAuditorTest, GroupWhosePartsHaveReturnedIsProtectedAgain) {
  const auto all_parts = parts_;
  accept_loss_of_first_frame();
  const LogConfig config;
  RateLimiter limiter(config.repair_bytes_per_second);
  PartAuditor auditor(0, 1, config, std::make_shared<const Placement>(*placement_), *this, limiter);
  EXPECT_EQ(audit_placement(auditor).unavailable_segment_count, 1);
  parts_ = all_parts;
  ++placement_->nodes[0].incarnation;
  EXPECT_EQ(audit_placement(auditor).unavailable_segment_count, 0);

  for (NodeId node = 0; node < 3; ++node) {
    placement_->nodes[node].is_up = false;
  }

  // Each of the 2 frames awaits 3 parts of 1 byte.
  EXPECT_EQ(audit_placement(auditor).repair_pending_bytes, 6);
}

}  // namespace
}  // namespace trafmat::simulation
