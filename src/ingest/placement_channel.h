#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "control/cluster_view.h"
#include "feed_protocol/leader_channel.h"

namespace trafmat {

// Returns kNotFound for an unknown feed, or kUnavailable while the feed has no leader.
Result<NodeId> find_feed_leader(const Placement& placement, FeedId feed);

// The PartLayouts of a node's current placement. Thread-safe.
class PartLayoutCache {
 public:
  explicit PartLayoutCache(ClusterView& cluster) : cluster_(cluster) {}

  [[nodiscard]] PartLayoutPtr get_layout(FeedId feed);

 private:
  ClusterView& cluster_;
  std::mutex mutex_;
  std::uint64_t placement_version_ = 0;
  std::map<FeedId, PartLayoutPtr> layouts_;  // Without cells, all feeds share that of feed 0.
};

// Reaches a feed's leader from a node, by that node's placement.
class PlacementChannel final : public LeaderChannel {
 public:
  PlacementChannel(ClusterView& cluster, PartLayoutCache& layouts, FeedId feed)
      : cluster_(cluster), layouts_(layouts), feed_(feed) {}

  [[nodiscard]] PartLayoutPtr get_part_layout() const override {
    return layouts_.get_layout(feed_);
  }
  Task<Result<RpcPayload>> send_to_node(const PartNode& node, const Call& call) override {
    return send_call(node.id, call);
  }
  Task<Status> refresh_leader() override;

 private:
  Task<Result<RpcPayload>> send_to_leader(const Call& call) override {
    return send_call(leader_, call);
  }
  [[nodiscard]] std::uint64_t get_leader_generation() const override { return generation_; }

  Task<Result<RpcPayload>> send_call(NodeId node, const Call& call);

  ClusterView& cluster_;
  PartLayoutCache& layouts_;
  FeedId feed_;
  NodeId leader_ = kNoNode;
  std::uint64_t generation_ = 0;
};

}  // namespace trafmat
