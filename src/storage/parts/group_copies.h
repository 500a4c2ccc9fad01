#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/identifiers.h"
#include "control/placement/failure_domains.h"

namespace trafmat {

// Which nodes hold which parts of one group. Parts are numbered by their position in the group. A
// part can have several copies, and a node several parts, when there are too few nodes.
class GroupCopies {
 public:
  using PartMask = std::uint32_t;

  struct Holding {
    NodeId node = 0;
    PartMask parts = 0;
  };

  // Any `required_count` distinct parts determine the others. `domains` must outlive this object.
  GroupCopies(std::size_t required_count, const FailureDomains& domains)
      : required_count_(required_count), domains_(&domains) {}

  void add_copy(NodeId node, std::size_t position);
  void remove_copy(NodeId node, std::size_t position);

  [[nodiscard]] PartMask get_parts(NodeId node) const;
  // Returns the parts in the failure domain of `node`.
  [[nodiscard]] PartMask get_domain_parts(NodeId node) const;
  // Returns the parts that remain without `lost_nodes`.
  [[nodiscard]] PartMask get_remaining_parts(const std::vector<NodeId>& lost_nodes = {}) const;
  [[nodiscard]] bool has_part(std::size_t position) const {
    return (get_remaining_parts() >> position & 1) != 0;
  }
  [[nodiscard]] bool survives_loss(const std::vector<NodeId>& lost_nodes) const;
  [[nodiscard]] std::vector<NodeId> list_nodes() const;

  // Returns a smallest set of at most `max_count` <= 2 nodes whose loss makes the group unreadable.
  // If there is none and `max_count` is 2, returns the holders in a domain whose loss does that.
  [[nodiscard]] std::optional<std::vector<NodeId>> find_fatal_loss(int max_count) const;
  // The number of arbitrary nodes, at most 2, that the group can lose; -1 if it is unreadable.
  // At most 1 if it cannot lose some domain.
  [[nodiscard]] int get_tolerance() const;

 private:
  [[nodiscard]] std::vector<NodeId> list_domain_nodes(NodeId node) const;

  std::size_t required_count_;
  const FailureDomains* domains_;
  absl::InlinedVector<Holding, 12> holdings_;  // None is empty.
};

}  // namespace trafmat
