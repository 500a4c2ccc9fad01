#include "storage/parts/group_copies.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace trafmat {

void GroupCopies::add_copy(NodeId node, std::size_t position) {
  auto* holding = std::ranges::find(holdings_, node, &Holding::node);
  (holding == holdings_.end() ? holdings_.emplace_back(Holding{node}) : *holding).parts |=
      PartMask{1} << position;
}

void GroupCopies::remove_copy(NodeId node, std::size_t position) {
  auto* holding = std::ranges::find(holdings_, node, &Holding::node);
  if (holding == holdings_.end()) {
    return;
  }
  holding->parts &= ~(PartMask{1} << position);
  if (holding->parts == 0) {
    holdings_.erase(holding);
  }
}

GroupCopies::PartMask GroupCopies::get_parts(NodeId node) const {
  const auto* holding = std::ranges::find(holdings_, node, &Holding::node);
  return holding == holdings_.end() ? 0 : holding->parts;
}

GroupCopies::PartMask GroupCopies::get_domain_parts(NodeId node) const {
  PartMask parts = 0;
  for (const Holding& holding : holdings_) {
    parts |= domains_->get_domain(holding.node) == domains_->get_domain(node) ? holding.parts : 0;
  }
  return parts;
}

GroupCopies::PartMask GroupCopies::get_remaining_parts(
    const std::vector<NodeId>& lost_nodes) const {
  PartMask parts = 0;
  for (const Holding& holding : holdings_) {
    parts |= std::ranges::count(lost_nodes, holding.node) == 0 ? holding.parts : 0;
  }
  return parts;
}

bool GroupCopies::survives_loss(const std::vector<NodeId>& lost_nodes) const {
  return std::cmp_greater_equal(std::popcount(get_remaining_parts(lost_nodes)), required_count_);
}

std::vector<NodeId> GroupCopies::list_nodes() const {
  std::vector<NodeId> nodes(holdings_.size());
  std::ranges::transform(holdings_, nodes.begin(), &Holding::node);
  return nodes;
}

std::vector<NodeId> GroupCopies::list_domain_nodes(NodeId node) const {
  std::vector<NodeId> nodes = list_nodes();
  std::erase_if(nodes, [&](NodeId other) {
    return domains_->get_domain(other) != domains_->get_domain(node);
  });
  return nodes;
}

std::optional<std::vector<NodeId>> GroupCopies::find_fatal_loss(int max_count) const {
  std::vector<NodeId> lost_nodes;
  if (!survives_loss(lost_nodes)) {
    return lost_nodes;
  }
  for (std::size_t first = 0; max_count >= 1 && first < holdings_.size(); ++first) {
    if (lost_nodes = {holdings_[first].node}; !survives_loss(lost_nodes)) {
      return lost_nodes;
    }
  }
  for (std::size_t first = 0; max_count >= 2 && first < holdings_.size(); ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      if (lost_nodes = {holdings_[first].node, holdings_[second].node};
          !survives_loss(lost_nodes)) {
        return lost_nodes;
      }
    }
  }
  if (max_count >= 2 && domains_->has_shared_domain()) {
    for (const Holding& holding : holdings_) {
      if (lost_nodes = list_domain_nodes(holding.node); !survives_loss(lost_nodes)) {
        return lost_nodes;
      }
    }
  }
  return std::nullopt;
}

int GroupCopies::get_tolerance() const {
  const auto lost_nodes = find_fatal_loss(2);
  return lost_nodes ? std::min(static_cast<int>(lost_nodes->size()) - 1, 1) : 2;
}

}  // namespace trafmat
