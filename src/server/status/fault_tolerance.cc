#include "server/status/fault_tolerance.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/value.hpp>
#include <map>
#include <set>

#include "control/placement/redundancy.h"

namespace trafmat {
namespace {

namespace json = boost::json;

std::size_t count_tolerated_members(std::size_t member_count) { return (member_count - 1) / 2; }

std::size_t count_tolerated_nodes(const Placement& placement, std::size_t etcd_member_count,
                                  json::array& limits) {
  const std::size_t node_count = std::ranges::count(placement.nodes, false, &NodeInfo::is_draining);
  std::size_t tolerated_count =
      node_count < kMinDomainCount ? 0 : get_full_write_quorum(placement).size - 1;
  if (tolerated_count == 0) {
    limits.emplace_back(fmt::format("the loss of a node stops the feeds: node_count={} is below {}",
                                    node_count, kMinDomainCount));
  } else if (tolerated_count == 1) {
    limits.emplace_back(
        fmt::format("the loss of two nodes at once can stop feeds: node_count={} is below {}",
                    node_count, kMinNodeCountForTwoFailures));
  }
  // Every write quorum needs a node outside the largest failure domain.
  const FailureDomains domains(placement);
  std::map<DomainId, std::size_t> domain_sizes;
  for (const NodeInfo& node : placement.nodes) {
    domain_sizes[domains.get_domain(node.id)] += node.is_draining ? 0 : 1;
  }
  for (const auto& [domain, size] : domain_sizes) {
    if (const std::size_t other_count = node_count - size;
        other_count > 0 && other_count <= tolerated_count) {
      limits.emplace_back(fmt::format(
          "the loss of the {} nodes outside the zone or host of node={} stops the feeds",
          other_count, domain));
      tolerated_count = other_count - 1;
    }
  }
  const std::size_t tolerated_member_count = count_tolerated_members(etcd_member_count);
  if (tolerated_member_count < tolerated_count) {
    limits.emplace_back(fmt::format(
        "the loss of {} of etcd's members stops all failover: member_count={} is below {}",
        tolerated_member_count + 1, etcd_member_count, 2 * tolerated_count + 1));
  }
  return std::min(tolerated_count, tolerated_member_count);
}

// A member is in the zone of its host's nodes. Those of a host with several zones, which only
// `trafmat up` creates, are omitted.
std::map<std::string_view, std::size_t> count_members_by_zone(
    const Placement& placement, const std::vector<std::string>& etcd_hosts) {
  std::map<std::string_view, std::size_t> member_counts;
  for (const std::string& host : etcd_hosts) {
    std::set<std::string_view> zones;
    for (const NodeInfo& node : placement.nodes) {
      if (node.get_host() == host) {
        zones.insert(node.get_zone());
      }
    }
    if (zones.size() <= 1) {
      ++member_counts[zones.empty() ? std::string_view(host) : *zones.begin()];
    }
  }
  return member_counts;
}

bool tolerates_zone_loss(const Placement& placement, const std::vector<std::string>& etcd_hosts,
                         json::array& limits) {
  std::set<std::string_view> zones;
  for (const NodeInfo& node : placement.nodes) {
    if (!node.is_draining && !node.get_zone().empty()) {
      zones.insert(node.get_zone());
    }
  }
  if (zones.size() < kMinDomainCount) {
    limits.emplace_back(
        fmt::format("the loss of zone {} can stop feeds and lose data: zone_count={} is below {}",
                    fmt::join(zones, " or "), zones.size(), kMinDomainCount));
    return false;
  }
  bool is_tolerated = true;
  for (const auto& [zone, member_count] : count_members_by_zone(placement, etcd_hosts)) {
    if (member_count > count_tolerated_members(etcd_hosts.size())) {
      limits.emplace_back(
          fmt::format("the loss of zone {} stops all failover: it has {} of etcd's {} members",
                      zone, member_count, etcd_hosts.size()));
      is_tolerated = false;
    }
  }
  return is_tolerated;
}

}  // namespace

json::object describe_fault_tolerance(const Placement& placement,
                                      const std::vector<std::string>& etcd_hosts) {
  json::array limits;
  const std::size_t node_count = count_tolerated_nodes(placement, etcd_hosts.size(), limits);
  const bool tolerates_zone = tolerates_zone_loss(placement, etcd_hosts, limits);
  return {{"nodes", node_count}, {"zones", tolerates_zone ? 1 : 0}, {"limits", limits}};
}

}  // namespace trafmat
