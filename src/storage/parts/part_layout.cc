#include "storage/parts/part_layout.h"

#include <algorithm>
#include <map>

#include "common/tile_runs.h"

namespace trafmat {
namespace {

// Below these sizes, the messages and disk writes of the parts cost more than the bytes they save.
constexpr std::size_t kMinSplitFrameBytes = std::size_t{256} << 10;
constexpr std::size_t kMinMeanPartBytes = std::size_t{16} << 10;

}  // namespace

Result<PartLayoutPtr> PartLayout::parse(const wire::PartLayout& message) {
  PartLayout layout{.placement_version = message.placement_version()};
  std::vector<TileSet> tile_sets;
  std::map<NodeId, DomainId> domains;
  TileSet assigned_tiles;
  std::size_t tile_count = 0;
  for (const wire::PartLayout::Node& node : message.nodes()) {
    TRAFMAT_ASSIGN(const TileSet tiles, decode_tile_runs(node.tiles()));
    const std::size_t weight = node.accepts_parts() ? std::max<std::size_t>(tiles.count(), 1) : 0;
    layout.nodes.push_back({node.id(), node.rpc_address(), tiles, weight});
    if (!node.standby_tiles().empty()) {
      TRAFMAT_ASSIGN(layout.nodes.back().standby_tiles, decode_tile_runs(node.standby_tiles()));
    }
    if (node.has_domain()) {
      domains[node.id()] = node.domain();
    }
    assigned_tiles |= tiles;
    tile_count += tiles.count();
    if (tiles.any()) {
      tile_sets.push_back(tiles);
    }
  }
  if (!layout.nodes.empty() && (!assigned_tiles.all() || tile_count != kTileCount)) {
    return make_error(ErrorCode::kInvalidArgument, "layout assigns tile_count={}, expected {}",
                      tile_count, kTileCount);
  }
  layout.domains = FailureDomains(std::move(domains));
  if (tile_sets.size() > 1) {
    layout.splitter.emplace(tile_sets);
    layout.min_split_bytes = std::max(kMinSplitFrameBytes, kMinMeanPartBytes * tile_sets.size());
  }
  return std::make_shared<const PartLayout>(std::move(layout));
}

wire::PartLayout make_part_layout(const Placement& placement) {
  wire::PartLayout layout;
  layout.set_placement_version(placement.version);
  if (!placement.is_formed() || placement.get_eligible_nodes().size() < kMinLayoutNodeCount) {
    return layout;
  }
  std::map<NodeId, TileSet> tiles_by_owner = placement.get_tiles_by_owner();
  const std::map<NodeId, TileSet> tiles_by_standby = placement.split_by_standby(get_all_tiles());
  const FailureDomains domains(placement);
  for (const NodeInfo& info : placement.nodes) {
    wire::PartLayout::Node& node = *layout.add_nodes();
    node.set_id(info.id);
    node.set_rpc_address(info.rpc_address);
    node.set_tiles(encode_tile_runs(tiles_by_owner[info.id]));
    if (const auto entry = tiles_by_standby.find(info.id); entry != tiles_by_standby.end()) {
      node.set_standby_tiles(encode_tile_runs(entry->second));
    }
    node.set_accepts_parts(info.is_eligible() && !info.is_overloaded);
    if (const DomainId domain = domains.get_domain(info.id); domain != info.id) {
      node.set_domain(domain);
    }
  }
  return layout;
}

}  // namespace trafmat
