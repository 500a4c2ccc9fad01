#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <random>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "storage/parts/manifest.h"
#include "storage/parts/part_layout.h"

namespace trafmat {

// The fewest nodes that can hold a group.
inline constexpr std::size_t kMinGroupNodeCount = 3;

// Returns the most parts of one group that `nodes` can hold.
[[nodiscard]] std::size_t get_group_capacity(std::span<const PartNode* const> nodes,
                                             const FailureDomains& domains);

// Returns a permutation of the indexes of `part_tiles` in which the parts whose owners share a
// domain are adjacent, and otherwise keep their order. Adjacent parts get different groups, so
// that few have to leave their owners.
[[nodiscard]] std::vector<std::size_t> order_parts_by_domain(std::span<const TileSet> part_tiles,
                                                             const PartLayout& layout);

// Chooses the nodes of the parts of one frame. No node is ever chosen for two parts of one group,
// and no failure domain for three, so any one choice per part survives the loss of two nodes or of
// one domain. Performs no I/O: equal arguments and calls give equal results. Not thread-safe.
class PartPlacement {
 public:
  // `part_tiles` has the tiles of each data part. `nodes` are the usable ones, each with a positive
  // weight, and have a group capacity of at least kMinGroupNodeCount. They must outlive this
  // object.
  PartPlacement(std::span<const TileSet> part_tiles, std::vector<const PartNode*> nodes,
                const FailureDomains& domains, std::uint64_t seed);

  [[nodiscard]] const PartGrouping& get_grouping() const { return grouping_; }

  // For a data part, this is the owner of most of its tiles wherever possible.
  [[nodiscard]] const PartNode& get_first_node(std::uint32_t index) const {
    return *first_nodes_[index];
  }

  // Returns another node for a part that is late, or null if its group can use no further one.
  // For a data part, this is a standby of its tiles wherever possible.
  [[nodiscard]] const PartNode* choose_next_node(std::uint32_t index);

 private:
  // Whether the node at `node_index` may be chosen for the part at `index`, which is in `group`.
  [[nodiscard]] bool is_available(std::uint32_t group, std::uint32_t index,
                                  std::size_t node_index) const;
  const PartNode* claim_node(std::uint32_t index, std::size_t node_index);

  std::vector<TileSet> part_tiles_;
  std::vector<const PartNode*> nodes_;
  std::minstd_rand random_;
  PartGrouping grouping_;
  std::vector<const PartNode*> first_nodes_;
  std::vector<bool> is_claimed_;  // By group, then by index in nodes_.
  // The next two are empty if no domain has several nodes.
  std::vector<DomainId> node_domains_;  // By index in nodes_.
  // The indexes of the parts for which a domain was chosen, by group and domain.
  std::map<std::pair<std::uint32_t, DomainId>, std::set<std::uint32_t>> domain_parts_;
};

}  // namespace trafmat
