#include "control/placement/failure_domains.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <string_view>
#include <tuple>

namespace trafmat {
namespace {

// Groups the nodes with equal names. Returns nullopt if that gives too few domains.
std::optional<std::map<NodeId, DomainId>> group_nodes(const Placement& placement,
                                                      std::string_view (NodeInfo::*get_name)()
                                                          const) {
  absl::flat_hash_map<std::string_view, DomainId, std::hash<std::string_view>> domains_by_name;
  absl::flat_hash_set<DomainId> permanent_domains;
  std::vector<std::pair<NodeId, DomainId>> entries;
  for (const NodeInfo& node : placement.nodes) {
    if (const std::string_view name = (node.*get_name)(); !name.empty()) {
      const DomainId domain = domains_by_name.try_emplace(name, node.id).first->second;
      if (domain != node.id) {
        entries.emplace_back(node.id, domain);
      }
      if (!node.is_draining) {
        permanent_domains.insert(domain);
      }
    }
  }
  if (permanent_domains.size() < kMinDomainCount) {
    return std::nullopt;
  }
  return std::map<NodeId, DomainId>(entries.begin(), entries.end());
}

}  // namespace

FailureDomains::FailureDomains(const Placement& placement) {
  for (const auto get_name : {&NodeInfo::get_zone, &NodeInfo::get_host}) {
    if (auto domains = group_nodes(placement, get_name)) {
      domains_ = std::move(*domains);
      return;
    }
  }
}

std::size_t FailureDomains::count_domain_nodes(std::span<const NodeId> nodes, NodeId node) const {
  return std::ranges::count(nodes, get_domain(node),
                            [this](NodeId other) { return get_domain(other); });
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

std::vector<NodeId> FailureDomains::select_nodes(std::vector<NodeId> nodes,
                                                 std::size_t domain_limit) const {
  if (!has_shared_domain()) {
    return nodes;
  }
  std::vector<NodeId> selected;
  for (std::size_t round = 0; round < domain_limit; ++round) {
    absl::flat_hash_map<DomainId, std::size_t> node_counts;
    for (const NodeId node : nodes) {
      if (node_counts[get_domain(node)]++ == round) {
        selected.push_back(node);
      }
    }
  }
  return selected;
}

std::vector<NodeId> FailureDomains::interleave_nodes(std::vector<NodeId> nodes) const {
  if (!has_shared_domain()) {
    return nodes;
  }
  absl::flat_hash_map<DomainId, std::size_t> domain_sizes;
  for (const NodeId node : nodes) {
    ++domain_sizes[get_domain(node)];
  }
  absl::flat_hash_map<DomainId, double> ranks;
  std::vector<std::tuple<double, DomainId, NodeId>> positions;
  for (const NodeId node : nodes) {
    const DomainId domain = get_domain(node);
    positions.emplace_back((ranks[domain]++ + 0.5) / static_cast<double>(domain_sizes[domain]),
                           domain, node);
  }
  std::ranges::sort(positions);
  std::ranges::transform(positions, nodes.begin(),
                         [](const auto& entry) { return std::get<2>(entry); });
  return nodes;
}

bool has_regrouped_nodes(const Placement& earlier, const Placement& later) {
  const FailureDomains earlier_domains(earlier);
  const FailureDomains later_domains(later);
  std::map<DomainId, DomainId> successors;
  std::map<DomainId, DomainId> predecessors;
  return std::ranges::any_of(earlier.nodes, [&](const NodeInfo& node) {
    if (node.rpc_address.empty() || later.find_node(node.id) == nullptr) {
      return false;
    }
    const DomainId from = earlier_domains.get_domain(node.id);
    const DomainId to = later_domains.get_domain(node.id);
    return successors.try_emplace(from, to).first->second != to ||
           predecessors.try_emplace(to, from).first->second != from;
  });
}

}  // namespace trafmat
