#include "server/status/status_warnings.h"

#include <fmt/format.h>

#include <boost/json/value.hpp>
#include <optional>
#include <set>

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr std::int64_t kSecondsPerDay = 86'400;
constexpr std::int64_t kCertificateWarningDays = 60;

// Returns nullopt unless the certificate of a node or an etcd member needs a warning.
std::optional<std::int64_t> find_remaining_certificate_days(const json::value& report) {
  const json::value* seconds = report.as_object().if_contains("certificate_remaining_seconds");
  if (seconds == nullptr) {
    return std::nullopt;
  }
  const auto days = seconds->to_number<std::int64_t>() / kSecondsPerDay;
  return days < kCertificateWarningDays ? std::optional(days) : std::nullopt;
}

void check_etcd_members(const json::array& members, json::array& warnings) {
  for (const json::value& member : members) {
    if (const json::string* problem = member.at("problem").if_string()) {
      warnings.emplace_back(fmt::format(
          "etcd member {}: {}", member.at("etcd_address").as_string().c_str(), problem->c_str()));
    }
    if (const auto days = find_remaining_certificate_days(member)) {
      warnings.emplace_back(fmt::format("the certificate of etcd member {} expires in {} days",
                                        member.at("etcd_address").as_string().c_str(), *days));
    }
  }
}

void check_nodes(const json::array& nodes, json::array& warnings) {
  std::set<std::string> versions;
  std::vector<std::int64_t> expiring_nodes;
  std::vector<std::int64_t> nodes_without_etcd;
  std::int64_t min_remaining_days = kCertificateWarningDays;
  for (const json::value& node : nodes) {
    if (const json::value* version = node.as_object().if_contains("version")) {
      versions.emplace(version->as_string());
    }
    if (const json::value* field = node.as_object().if_contains("etcd_reachable");
        field != nullptr && *field == false) {
      nodes_without_etcd.push_back(node.at("id").to_number<std::int64_t>());
    }
    if (const auto days = find_remaining_certificate_days(node)) {
      expiring_nodes.push_back(node.at("id").to_number<std::int64_t>());
      min_remaining_days = std::min(min_remaining_days, *days);
    }
  }
  if (versions.size() > 1) {
    warnings.emplace_back(
        fmt::format("the nodes run different versions: {}", fmt::join(versions, ", ")));
  }
  if (!nodes_without_etcd.empty()) {
    warnings.emplace_back(fmt::format("nodes={} cannot reach etcd, so they can take no role",
                                      fmt::join(nodes_without_etcd, ",")));
  }
  if (!expiring_nodes.empty()) {
    warnings.emplace_back(fmt::format("the certificates of nodes={} expire, the first in {} days",
                                      fmt::join(expiring_nodes, ","), min_remaining_days));
  }
}

void check_unreadable_logs(const json::object& status, json::array& warnings) {
  const auto is_unreadable = [](const json::value& log) {
    const json::value* count = log.as_object().if_contains("unavailable_segments");
    return count != nullptr && *count != 0 && log.at("degraded_segments") != 0;
  };
  std::vector<std::string> names;
  for (const json::value& feed : status.at("feeds").as_array()) {
    if (is_unreadable(feed)) {
      names.push_back(std::to_string(feed.at("feed").to_number<std::uint64_t>()));
    }
  }
  for (const char* name : {"publisher", "rollups", "labels"}) {
    if (is_unreadable(status.at(name))) {
      names.emplace_back(name);
    }
  }
  if (!names.empty()) {
    warnings.emplace_back(
        fmt::format("the logs {} have data without a readable copy; start the missing nodes, or, "
                    "if their disks "
                    "are lost, force the takeover of these logs",
                    fmt::join(names, " ")));
  }
}

}  // namespace

void append_status_warnings(json::object& status) {
  const auto is_unreported = [](const json::value& log) {
    return !log.as_object().contains("degraded_segments");
  };
  const std::int64_t unreported_count =
      std::ranges::count_if(status.at("feeds").as_array(), is_unreported) +
      (is_unreported(status.at("publisher")) ? 1 : 0) +
      (is_unreported(status.at("rollups")) ? 1 : 0) + (is_unreported(status.at("labels")) ? 1 : 0);
  json::array warnings;
  if (unreported_count > 0) {
    warnings.emplace_back(
        fmt::format("the leaders of {} logs did not report, so each counts as one degraded segment",
                    unreported_count));
  }
  check_unreadable_logs(status, warnings);
  check_etcd_members(status.at("etcd").as_array(), warnings);
  check_nodes(status.at("nodes").as_array(), warnings);
  status["unreported_logs"] = unreported_count;
  status["warnings"] = std::move(warnings);
}

}  // namespace trafmat
