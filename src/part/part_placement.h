#pragma once

#include <cstddef>
#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "part/manifest.h"
#include "part/part_layout.h"

namespace trafmat {

// The fewest nodes that can hold a group.
inline constexpr std::size_t kMinGroupNodeCount = 3;

// Chooses the nodes of the parts of one frame. No node is ever chosen for two parts of one group,
// so any one choice per part survives the loss of two nodes. Performs no I/O: equal arguments and
// calls give equal results. Not thread-safe.
class PartPlacement {
 public:
  // `part_tiles` has the tiles of each data part. `nodes` are the usable ones: at least
  // kMinGroupNodeCount, each with a positive weight. They must outlive this object.
  PartPlacement(std::span<const TileSet> part_tiles, std::vector<const PartNode*> nodes,
                std::uint64_t seed);

  [[nodiscard]] const PartGrouping& get_grouping() const { return grouping_; }

  // For a data part, this is the owner of most of its tiles wherever possible.
  [[nodiscard]] const PartNode& get_first_node(std::uint32_t index) const {
    return *first_nodes_[index];
  }

  // Returns another node for a part that is late, or null if its group has used all nodes.
  [[nodiscard]] const PartNode* choose_next_node(std::uint32_t index);

 private:
  // Returns false if `group` already uses the node at `node_index`.
  bool claim_node(std::uint32_t group, std::size_t node_index);

  std::vector<const PartNode*> nodes_;
  std::minstd_rand random_;
  PartGrouping grouping_;
  std::vector<const PartNode*> first_nodes_;
  std::vector<bool> is_claimed_;  // By group, then by index in nodes_.
};

}  // namespace trafmat
