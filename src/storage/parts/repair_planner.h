#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "control/placement/failure_domains.h"
#include "control/placement/placement.h"
#include "storage/parts/manifest.h"

// Compares manifests with the parts that nodes hold. Performs no I/O.
namespace trafmat {

using ManifestPtr = std::shared_ptr<const Manifest>;

using LossPredicate = std::function<bool(const Manifest&)>;

// The number of further nodes that a complete group can lose.
inline constexpr int kFullTolerance = 2;

enum class HolderRole : std::uint8_t {
  kPermanent,
  kDraining,
  kAbsent,  // It has not answered for less than repair_delay.
  kLost,
};

struct HolderListing {
  HolderRole role = HolderRole::kLost;
  // Set if the node may be given parts. It must outlive the call that it is passed to.
  const NodeInfo* target = nullptr;
  std::vector<PartInfo> parts;
};

struct PartRepair {
  ManifestPtr manifest;
  std::uint32_t index = 0;
  NodeId target = 0;
  int tolerance = 0;             // Of its group.
  std::uint64_t read_bytes = 0;  // What the target has to read.
};

// The state of the groups that are not settled. A group is settled if each of its parts is on a
// permanent node, and those nodes alone give it the required tolerance, which includes the loss of
// one failure domain.
struct GroupHealth {
  bool is_settled = true;
  int tolerance = kFullTolerance;  // The lowest; -1 if a group has too few readable parts.
  bool is_unavailable = false;
  // An unreadable group whose loss is accepted sets this instead of `tolerance` and is_unavailable.
  // Only its parts on draining nodes count in missing_bytes and storing_nodes.
  bool has_accepted_loss = false;
  std::uint64_t missing_bytes = 0;
  std::set<NodeId> storing_nodes;   // They hold, or should hold, a part.
  std::set<NodeId> critical_nodes;  // Stopping one makes a group unreadable.
};

struct RepairPlan {
  GroupHealth health;
  std::vector<PartRepair> repairs;
  // Orphans, and the copies that settled groups do not need.
  std::map<NodeId, std::vector<PartId>> removals;
  std::set<NodeId> settled_nodes;  // They hold the parts of the settled groups.
};

inline constexpr std::size_t kSuccessorCount = 3;

// Returns the kSuccessorCount up nodes, other than the manifest's, that plan_repairs prefers for
// the part at `index`, in that order. A relocated part is on one of them unless several nodes or
// capacities have changed since its repair. Takes O(nodes) time.
[[nodiscard]] std::vector<NodeId> list_successors(const Manifest& manifest, std::uint32_t index,
                                                  const Placement& placement,
                                                  const FailureDomains& domains);

// `manifests` are all committed manifests that intersect some committed range, in order. `holders`
// list the parts that intersect that range; a node that is not among them is lost.
// `is_loss_accepted` is called for the manifest of each unreadable group.
[[nodiscard]] RepairPlan plan_repairs(std::span<const ManifestPtr> manifests,
                                      const std::map<NodeId, HolderListing>& holders,
                                      const FailureDomains& domains, int required_tolerance,
                                      const LossPredicate& is_loss_accepted);

}  // namespace trafmat
