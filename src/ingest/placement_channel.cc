#include "ingest/placement_channel.h"

namespace trafmat {

Result<NodeId> find_feed_leader(const Placement& placement, FeedId feed) {
  const FeedInfo* info = placement.find_feed(feed);
  if (info == nullptr) {
    return make_error(ErrorCode::kNotFound, "feed={} does not exist", feed);
  }
  if (info->leader == kNoNode) {
    return make_error(ErrorCode::kUnavailable, "feed {} has no leader yet", feed);
  }
  return info->leader;
}

PartLayoutPtr PartLayoutCache::get_layout(FeedId feed) {
  const std::lock_guard lock(mutex_);
  const PlacementPtr placement = cluster_.get_placement();
  if (placement->version != placement_version_) {
    placement_version_ = placement->version;
    layouts_.clear();
  }
  PartLayoutPtr& layout = layouts_[placement->has_cells() ? feed : 0];
  if (!layout) {
    wire::PartLayout message = make_part_layout(placement, feed);
    message.clear_min_split_byte_rate();  // A node builds only some of a feed's frames.
    layout = PartLayout::parse(message).value();
  }
  return layout;
}

Task<Status> PlacementChannel::refresh_leader() {
  TRAFMAT_CO_ASSIGN(const NodeId leader, find_feed_leader(*cluster_.get_placement(), feed_));
  if (leader != leader_) {
    leader_ = leader;
    ++generation_;
  }
  co_return Status{};
}

Task<Result<RpcPayload>> PlacementChannel::send_call(NodeId node, const Call& call) {
  return cluster_.send_request(node, call.method_name, call.traffic_class, call.payload,
                               call.options);
}

}  // namespace trafmat
