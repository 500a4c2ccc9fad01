#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "control/placement/placement.h"

namespace trafmat {

// Of the connections, in the replication class, from leaders to holders and from those to owners.
inline constexpr std::uint32_t kDeliveryConnectionIndex = 2;

// The nodes of a placement that has cells, as a grid. Each column is a cell, whose tiles are those
// of its members. Each feed has a row, and that row's node is the feed's *holder* in each cell: it
// stores the cell's parts, and forwards the feed's windows to the other members. Nodes talk mostly
// within their cell and their row, so each has about 2 sqrt(N) peers. Failures change no cell.
class Cells {
 public:
  // Requires placement->has_cells(). Takes O(nodes) time.
  explicit Cells(PlacementPtr placement);

  [[nodiscard]] std::size_t get_cell_count() const { return members_.size(); }
  // The rows that every cell has; at least 1.
  [[nodiscard]] std::uint32_t get_row_count() const { return row_count_; }
  [[nodiscard]] std::size_t get_cell(NodeId node) const { return placement_->get_cell(node); }
  [[nodiscard]] std::uint32_t get_row(NodeId node) const {
    return get_slot(node) / members_.size();
  }
  // Whether `node` is up, not draining and not slow, and so preferred as a holder or a relay.
  [[nodiscard]] bool is_node_available(NodeId node) const;
  // As is_node_available, for the node of `row` in `cell`.
  [[nodiscard]] bool is_row_available(std::size_t cell, std::uint32_t row) const;
  // Indexed by cell. Takes O(kTileCount) time.
  [[nodiscard]] std::vector<TileSet> list_cell_tiles() const;

  [[nodiscard]] std::uint32_t get_feed_row(FeedId feed) const;

  // Returns up to `count` members of `cell` that can hold `feed`, beginning with that of `row`. The
  // feeds of an unavailable member spread over the others. Empty if the cell has no members.
  [[nodiscard]] std::vector<NodeId> list_holders(std::size_t cell, std::uint32_t row, FeedId feed,
                                                 std::size_t count) const;
  // Returns the first of those for the feed's current row, or kNoNode.
  [[nodiscard]] NodeId get_holder(std::size_t cell, FeedId feed) const;

  // Returns the non-empty cells of `nodes`. Cells and their nodes keep the order of `nodes`.
  [[nodiscard]] std::vector<std::vector<NodeId>> group_nodes(std::span<const NodeId> nodes) const;

  // Returns the node of the non-empty `members` that is in or cyclically after the row of `peer`.
  [[nodiscard]] NodeId choose_relay(std::span<const NodeId> members, NodeId peer) const;

  // Returns the available relay for `destination` in the cell of `source`, or `destination` if that
  // is `source`.
  [[nodiscard]] NodeId choose_next_hop(NodeId source, NodeId destination) const;

 private:
  [[nodiscard]] std::uint32_t get_slot(NodeId node) const;

  PlacementPtr placement_;
  std::vector<std::vector<const NodeInfo*>> members_;  // By cell, in the order of their slots.
  std::uint32_t row_count_ = 1;
};

// Whether two nodes share a cell or a row, as all do without cells.
[[nodiscard]] bool are_neighbors(const Placement& placement, NodeId left, NodeId right);

// Sets cell_count, and gives each node that has joined and has no slot the lowest free one. The
// nodes of a cell, and those of a row, are in as many zones as possible.
void assign_cells(Placement& placement);

}  // namespace trafmat
