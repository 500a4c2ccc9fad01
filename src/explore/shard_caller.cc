#include "explore/shard_caller.h"

#include "evaluate/shard_assignment.h"
#include "protocol/conversions.h"
#include "tile/layer_source.h"

namespace trafmat {

wire::LinkTotals to_wire(const LinkTotals& totals) {
  wire::LinkTotals message;
  message.set_packet_count(totals.packet_count);
  message.set_link_count(totals.link_count);
  return message;
}

LinkTotals from_wire(const wire::LinkTotals& message) {
  return {.packet_count = message.packet_count(), .link_count = message.link_count()};
}

ShardCaller::ShardCaller(ClusterView& cluster, const LayerSource& layers, Cut cut,
                         std::size_t memory_limit_bytes)
    : cluster_(cluster),
      cut_(std::move(cut)),
      split_range_count_(layers.count_split_ranges(cut_)),
      memory_limit_bytes_(memory_limit_bytes) {
  const PlacementPtr previous_owners = layers.find_previous_owners(cut_);
  update_plan(previous_owners ? *previous_owners : *cluster_.get_placement());
}

Status ShardCaller::check_packet_count(std::uint64_t packet_count) const {
  if (packet_count != count_packets(cut_)) {
    return make_error(ErrorCode::kInternal, "the shards hold {} packets, but the cut has {}",
                      packet_count, count_packets(cut_));
  }
  return {};
}

void ShardCaller::update_plan(const Placement& placement) {
  if (plan_ && plan_->placement_version >= placement.version) {
    return;
  }
  const ShardAssignment assignment =
      assign_shards(cut_, split_range_count_, placement, cluster_.get_node_id(), EvaluatorConfig(),
                    memory_limit_bytes_);
  Plan plan{placement.version, assignment.nodes};
  for (const TileSet& tiles : assignment.tiles) {
    wire::CutShard& shard = plan.shards.emplace_back();
    *shard.mutable_cut() = to_wire(cut_);
    shard.set_tiles(encode_tile_set(tiles));
  }
  plan_ = std::make_shared<const Plan>(std::move(plan));
}

}  // namespace trafmat
