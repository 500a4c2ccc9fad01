#include "storage/parts/repair_planner.h"

#include <absl/container/inlined_vector.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <tuple>

#include "block/frame/parity.h"
#include "storage/parts/group_copies.h"

namespace trafmat {
namespace {

using Holders = std::map<NodeId, HolderListing>;

struct Copy {
  NodeId node = 0;
  HolderRole role = HolderRole::kPermanent;
  bool is_findable = false;  // Readers look only at the manifest's node and for relocated parts.
};

using PartCopies = absl::InlinedVector<Copy, 2>;

// Repair prefers the domains below their limit, then the nodes with the fewest parts of the group,
// then the manifest's node, then a pseudorandom order of the part. Lower is better.
using TargetRank = std::tuple<bool, int, bool, double, NodeId>;

TargetRank rank_target(const Manifest& manifest, std::uint32_t index, const GroupCopies& copies,
                       const NodeInfo& node) {
  const std::array<std::uint64_t, 3> key = {manifest.attempt, index, node.id};
  return {std::cmp_greater_equal(std::popcount(copies.get_domain_parts(node.id)), kParityPartCount),
          std::popcount(copies.get_parts(node.id)), node.id != manifest.parts[index].node,
          node.compute_rendezvous_cost(XXH3_64bits(key.data(), sizeof(key))), node.id};
}

// Plans one group. `copies` has an element for each part of the manifest.
class GroupPlanner {
 public:
  GroupPlanner(const ManifestPtr& manifest, std::uint32_t group, std::span<const PartCopies> copies,
               const Holders& holders, const FailureDomains& domains, int required_tolerance,
               RepairPlan& plan)
      : manifest_(manifest),
        members_(manifest->grouping.list_members(group)),
        copies_(copies),
        holders_(holders),
        domains_(domains),
        required_tolerance_(required_tolerance),
        plan_(plan) {}

  void plan_group(const LossPredicate& is_loss_accepted) {
    if (std::ranges::all_of(members_,
                            [this](std::uint32_t index) { return is_unchanged(index); }) &&
        is_within_domain_limit()) {
      for (const std::uint32_t index : members_) {
        plan_.settled_nodes.insert(manifest_->parts[index].node);
      }
      return;
    }
    const GroupCopies permanent = collect_copies(HolderRole::kPermanent);
    if (is_settled(permanent)) {
      return remove_surplus_copies(permanent);
    }
    const GroupCopies readable = collect_copies(HolderRole::kDraining);
    if (!readable.survives_loss({}) && is_loss_accepted(*manifest_)) {
      return keep_remaining_parts(permanent, readable);
    }
    const int tolerance = readable.get_tolerance();
    add_health(permanent, readable, tolerance);
    if (readable.survives_loss({})) {
      add_repairs(permanent, readable, tolerance);
    }
  }

 private:
  [[nodiscard]] const ManifestEntry& get_entry(std::size_t position) const {
    return manifest_->parts[members_[position]];
  }

  [[nodiscard]] HolderRole get_role(NodeId node) const {
    const auto holder = holders_.find(node);
    return holder == holders_.end() ? HolderRole::kLost : holder->second.role;
  }

  [[nodiscard]] bool is_unchanged(std::uint32_t index) const {
    const PartCopies& copies = copies_[index];
    return copies.size() == 1 && copies[0].node == manifest_->parts[index].node &&
           copies[0].role == HolderRole::kPermanent;
  }

  // False for a manifest from before the nodes formed their current domains.
  [[nodiscard]] bool is_within_domain_limit() const {
    absl::InlinedVector<NodeId, kMaxGroupDataPartCount + kParityPartCount> nodes;
    for (const std::uint32_t index : members_) {
      nodes.push_back(manifest_->parts[index].node);
    }
    return domains_.count_selectable_nodes(nodes, kParityPartCount) == nodes.size();
  }

  [[nodiscard]] GroupCopies collect_copies(HolderRole worst_role) const {
    GroupCopies result(members_.size() - kParityPartCount, domains_);
    for (std::size_t position = 0; position < members_.size(); ++position) {
      for (const Copy& copy : copies_[members_[position]]) {
        if (copy.is_findable && copy.role <= worst_role) {
          result.add_copy(copy.node, position);
        }
      }
    }
    return result;
  }

  [[nodiscard]] bool is_settled(const GroupCopies& permanent) const {
    return std::cmp_equal(std::popcount(permanent.get_remaining_parts()), members_.size()) &&
           !permanent.find_fatal_loss(required_tolerance_);
  }

  // A copy on the manifest's node stays, because that node usually owns the part's tiles.
  void remove_surplus_copies(GroupCopies permanent) {
    for (std::size_t position = 0; position < members_.size(); ++position) {
      for (const Copy& copy : copies_[members_[position]]) {
        GroupCopies remaining = permanent;
        remaining.remove_copy(copy.node, position);
        const bool is_counted = copy.is_findable && copy.role == HolderRole::kPermanent;
        if (!is_counted || (copy.node != get_entry(position).node && is_settled(remaining))) {
          plan_.removals[copy.node].push_back(manifest_->get_part_id(members_[position]));
          permanent = remaining;
        } else {
          plan_.settled_nodes.insert(copy.node);
        }
      }
    }
  }

  // The group is repaired if enough other parts return, so a drain copies these first.
  void keep_remaining_parts(GroupCopies planned, const GroupCopies& readable) {
    GroupHealth& health = plan_.health;
    health.is_settled = false;
    health.has_accepted_loss = true;
    for (std::size_t position = 0; position < members_.size(); ++position) {
      if (readable.has_part(position) && !planned.has_part(position)) {
        health.missing_bytes += get_entry(position).byte_count;
        for (const Copy& copy : copies_[members_[position]]) {
          health.storing_nodes.insert(copy.node);
        }
        try_add_repair(planned, readable, kFullTolerance, position, {});
      }
    }
  }

  void add_health(const GroupCopies& permanent, const GroupCopies& readable, int tolerance) {
    GroupHealth& health = plan_.health;
    health.is_settled = false;
    health.tolerance = std::min(health.tolerance, tolerance);
    health.is_unavailable |= !readable.survives_loss({});
    for (const NodeId node : readable.list_nodes()) {
      health.storing_nodes.insert(node);
      if (!readable.survives_loss({node})) {
        health.critical_nodes.insert(node);
      }
    }
    for (std::size_t position = 0; position < members_.size(); ++position) {
      if (!permanent.has_part(position)) {
        health.missing_bytes += get_entry(position).byte_count;
        health.storing_nodes.insert(get_entry(position).node);
      }
    }
  }

  // Whether the domain of `node` is lost, and too few remain to spread a group. To survive a
  // further domain, each of those would need all data of every group.
  [[nodiscard]] bool is_last_spare_domain(NodeId node) const {
    std::vector<NodeId> remaining;
    for (const auto& [id, holder] : holders_) {
      if (holder.role != HolderRole::kLost) {
        remaining.push_back(id);
      }
    }
    return domains_.has_shared_domain() && !domains_.shares_domain(remaining, node) &&
           domains_.count_domains(remaining) < kMinDomainCount;
  }

  // Adds a copy of the part at `position` to `planned`. Returns false if no node can store it.
  bool try_add_repair(GroupCopies& planned, const GroupCopies& readable, int tolerance,
                      std::size_t position, const std::vector<NodeId>& lost_nodes) {
    const std::optional<NodeId> target = select_target(planned, position, lost_nodes);
    if (target) {
      planned.add_copy(*target, position);
      const std::uint64_t source_count =
          readable.has_part(position) ? 1 : members_.size() - kParityPartCount;
      plan_.repairs.push_back({manifest_, members_[position], *target, tolerance,
                               source_count * get_entry(position).byte_count});
    }
    return target.has_value();
  }

  void add_repairs(GroupCopies planned, const GroupCopies& readable, int tolerance) {
    bool lacks_spare_domain = false;
    for (std::size_t position = 0; position < members_.size(); ++position) {
      const NodeId home = get_entry(position).node;
      const HolderRole role = get_role(home);
      if (!planned.has_part(position) && role == HolderRole::kAbsent) {
        planned.add_copy(home, position);
      }
      lacks_spare_domain |= role == HolderRole::kLost && is_last_spare_domain(home);
    }
    const GroupCopies::PartMask existing_parts = planned.get_remaining_parts();
    // Parts that can return to their nodes go first, so that no other part takes their place.
    for (const bool is_home_usable : {true, false}) {
      for (std::size_t position = 0; position < members_.size(); ++position) {
        if (!planned.has_part(position) &&
            (get_role(get_entry(position).node) == HolderRole::kPermanent) == is_home_usable) {
          try_add_repair(planned, readable, tolerance, position, {});
        }
      }
    }
    // The remaining domains may fill, so the missing parts of all groups go first.
    if (lacks_spare_domain && planned.get_remaining_parts() != existing_parts) {
      return;
    }
    // A group needs further copies only if it is too wide for the nodes or for their domains.
    while (const auto lost_nodes = planned.find_fatal_loss(required_tolerance_)) {
      // More than two nodes are a further domain; see is_last_spare_domain.
      if (lacks_spare_domain && std::cmp_greater(lost_nodes->size(), kFullTolerance)) {
        break;
      }
      const std::size_t position = std::countr_one(planned.get_remaining_parts(*lost_nodes));
      if (!try_add_repair(planned, readable, tolerance, position, *lost_nodes)) {
        break;
      }
    }
  }

  [[nodiscard]] std::optional<NodeId> select_target(const GroupCopies& planned,
                                                    std::size_t position,
                                                    const std::vector<NodeId>& lost_nodes) const {
    // More than two nodes are lost only with their domain.
    const auto is_lost = [&](NodeId node) {
      return std::cmp_greater(lost_nodes.size(), kFullTolerance)
                 ? domains_.shares_domain(lost_nodes, node)
                 : std::ranges::count(lost_nodes, node) > 0;
    };
    std::optional<TargetRank> best;
    for (const auto& [node, holder] : holders_) {
      if (holder.target != nullptr && !is_lost(node)) {
        const TargetRank rank =
            rank_target(*manifest_, members_[position], planned, *holder.target);
        best = std::min(best.value_or(rank), rank);
      }
    }
    return best ? std::optional(std::get<NodeId>(*best)) : std::nullopt;
  }

  const ManifestPtr& manifest_;
  const std::vector<std::uint32_t> members_;
  const std::span<const PartCopies> copies_;
  const Holders& holders_;
  const FailureDomains& domains_;
  const int required_tolerance_;
  RepairPlan& plan_;
};

}  // namespace

std::vector<NodeId> list_successors(const Manifest& manifest, std::uint32_t index,
                                    const Placement& placement, const FailureDomains& domains) {
  const std::vector<std::uint32_t> members =
      manifest.grouping.list_members(manifest.grouping.get_group(index));
  GroupCopies copies(members.size() - kParityPartCount, domains);
  for (std::size_t position = 0; position < members.size(); ++position) {
    const NodeInfo* const home = placement.find_node(manifest.parts[members[position]].node);
    if (members[position] != index && home != nullptr && home->is_eligible()) {
      copies.add_copy(home->id, position);
    }
  }
  std::vector<TargetRank> ranks;
  for (const NodeInfo& node : placement.nodes) {
    if (node.is_up && node.id != manifest.parts[index].node) {
      ranks.push_back(rank_target(manifest, index, copies, node));
    }
  }
  std::vector<NodeId> nodes(std::min(ranks.size(), kSuccessorCount));
  std::ranges::partial_sort(ranks, ranks.begin() + std::ssize(nodes));
  for (std::size_t rank = 0; rank < nodes.size(); ++rank) {
    nodes[rank] = std::get<NodeId>(ranks[rank]);
  }
  return nodes;
}

RepairPlan plan_repairs(std::span<const ManifestPtr> manifests, const Holders& holders,
                        const FailureDomains& domains, int required_tolerance,
                        const LossPredicate& is_loss_accepted) {
  RepairPlan plan;
  std::vector<std::vector<PartCopies>> copies;
  for (const ManifestPtr& manifest : manifests) {
    copies.emplace_back(manifest->parts.size());
  }
  for (const auto& [node, holder] : holders) {
    for (const PartInfo& part : holder.parts) {
      const auto manifest =
          std::ranges::lower_bound(manifests, part.id.valid_begin, {},
                                   [](const ManifestPtr& entry) { return entry->valid.begin; });
      const std::uint32_t index = part.id.index;
      if (manifest != manifests.end() && index < (*manifest)->parts.size() &&
          (*manifest)->get_part_id(index) == part.id) {
        copies[manifest - manifests.begin()][index].push_back(
            {node, holder.role, part.is_relocated || (*manifest)->parts[index].node == node});
      } else {
        plan.removals[node].push_back(part.id);
      }
    }
  }
  for (std::size_t position = 0; position < manifests.size(); ++position) {
    for (std::uint32_t group = 0; group < manifests[position]->grouping.group_count; ++group) {
      GroupPlanner(manifests[position], group, copies[position], holders, domains,
                   required_tolerance, plan)
          .plan_group(is_loss_accepted);
    }
  }
  return plan;
}

}  // namespace trafmat
