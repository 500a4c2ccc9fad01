#include "storage/parts/part_layout.h"

#include <algorithm>
#include <map>

#include "common/tile_runs.h"
#include "control/placement/cells.h"

namespace trafmat {
namespace {

// Below these sizes, the messages and disk writes of the parts cost more than the bytes they save.
constexpr std::size_t kMinSplitFrameBytes = std::size_t{256} << 10;
constexpr std::size_t kMinMeanPartBytes = std::size_t{16} << 10;

// With cells, the parity and the late parts of a feed nearly always go to each cell's next holder,
// so that a writer has two busy connections per cell.
constexpr std::uint32_t kNextHolderWeight = 1 << 16;

// A backlog makes the frames of a slow feed large. In a large cluster, splitting them would add the
// parts' messages and audits to an overload.
constexpr std::uint64_t kMinCellSplitByteRate = 1 << 20;

struct NodeRoles {
  std::map<NodeId, TileSet> tiles;
  std::map<NodeId, TileSet> standby_tiles;
};

NodeRoles list_roles(const PlacementPtr& placement, FeedId feed) {
  if (!placement->has_cells()) {
    return {placement->get_tiles_by_owner(), placement->split_by_standby(get_all_tiles())};
  }
  const Cells cells(placement);
  const std::vector<TileSet> cell_tiles = cells.list_cell_tiles();
  NodeRoles roles;
  for (std::size_t cell = 0; cell < cell_tiles.size(); ++cell) {
    const std::vector<NodeId> holders = cells.list_holders(cell, cells.get_feed_row(feed), feed, 2);
    if (!holders.empty()) {
      roles.tiles[holders[0]] = cell_tiles[cell];
    }
    if (holders.size() > 1) {
      roles.standby_tiles[holders[1]] = cell_tiles[cell];
    }
  }
  return roles;
}

}  // namespace

Result<PartLayoutPtr> PartLayout::parse(const wire::PartLayout& message) {
  PartLayout layout{.placement_version = message.placement_version(),
                    .min_split_byte_rate = message.min_split_byte_rate()};
  std::vector<TileSet> tile_sets;
  std::map<NodeId, DomainId> domains;
  TileSet assigned_tiles;
  std::size_t tile_count = 0;
  for (const wire::PartLayout::Node& node : message.nodes()) {
    TRAFMAT_ASSIGN(const TileSet tiles, decode_tile_runs(node.tiles()));
    const std::size_t weight = !node.accepts_parts() ? 0
                               : node.weight() != 0  ? node.weight()
                                                     : std::max<std::size_t>(tiles.count(), 1);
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

wire::PartLayout make_part_layout(const PlacementPtr& placement, FeedId feed) {
  wire::PartLayout layout;
  layout.set_placement_version(placement->version);
  if (!placement->is_formed() || placement->get_eligible_nodes().size() < kMinLayoutNodeCount) {
    return layout;
  }
  layout.set_min_split_byte_rate(placement->has_cells() ? kMinCellSplitByteRate : 0);
  NodeRoles roles = list_roles(placement, feed);
  const FailureDomains domains(*placement);
  for (const NodeInfo& info : placement->nodes) {
    wire::PartLayout::Node& node = *layout.add_nodes();
    node.set_id(info.id);
    node.set_rpc_address(info.rpc_address);
    node.set_tiles(encode_tile_runs(roles.tiles[info.id]));
    if (const auto entry = roles.standby_tiles.find(info.id); entry != roles.standby_tiles.end()) {
      node.set_standby_tiles(encode_tile_runs(entry->second));
    }
    if (placement->has_cells()) {
      node.set_weight(roles.standby_tiles.contains(info.id) ? kNextHolderWeight : 1);
    }
    node.set_accepts_parts(info.is_eligible() && !info.is_overloaded);
    if (const DomainId domain = domains.get_domain(info.id); domain != info.id) {
      node.set_domain(domain);
    }
  }
  return layout;
}

}  // namespace trafmat
