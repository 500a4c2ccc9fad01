#include "control/placement/failure_domains.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>
#include <string_view>

namespace trafmat {
namespace {

// Two of them commit while the third is down.
constexpr std::size_t kMinDomainCount = 3;

// Nodes with equal names fail together. The name is empty until the node first joins.
std::string_view get_domain_name(const NodeInfo& node) {
  return std::string_view(node.rpc_address).substr(0, node.rpc_address.rfind(':'));
}

}  // namespace

FailureDomains::FailureDomains(const Placement& placement) {
  absl::flat_hash_map<std::string_view, DomainId, std::hash<std::string_view>> domains_by_name;
  absl::flat_hash_set<DomainId> permanent_domains;
  std::vector<std::pair<NodeId, DomainId>> entries;
  for (const NodeInfo& node : placement.nodes) {
    if (const std::string_view name = get_domain_name(node); !name.empty()) {
      const DomainId domain = domains_by_name.try_emplace(name, node.id).first->second;
      if (domain != node.id) {
        entries.emplace_back(node.id, domain);
      }
      if (!node.is_draining) {
        permanent_domains.insert(domain);
      }
    }
  }
  if (permanent_domains.size() >= kMinDomainCount) {
    domains_.insert(entries.begin(), entries.end());
  }
}

bool FailureDomains::shares_domain(std::span<const NodeId> nodes, NodeId node) const {
  return std::ranges::count(nodes, get_domain(node),
                            [this](NodeId other) { return get_domain(other); }) > 0;
}

std::size_t FailureDomains::count_selectable_nodes(std::span<const NodeId> nodes,
                                                   std::size_t domain_limit) const {
  if (!has_shared_domain()) {
    return nodes.size();
  }
  absl::flat_hash_map<DomainId, std::size_t> node_counts;
  std::size_t selected_count = 0;
  for (const NodeId node : nodes) {
    selected_count += ++node_counts[get_domain(node)] <= domain_limit ? 1 : 0;
  }
  return selected_count;
}

std::vector<NodeId> FailureDomains::select_one_per_domain(std::vector<NodeId> nodes) const {
  if (!has_shared_domain()) {
    return nodes;
  }
  absl::flat_hash_set<DomainId> used_domains;
  std::vector<NodeId> selected;
  for (const NodeId node : nodes) {
    if (used_domains.insert(get_domain(node)).second) {
      selected.push_back(node);
    }
  }
  return selected;
}

}  // namespace trafmat
