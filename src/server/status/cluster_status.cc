#include "server/status/cluster_status.h"

#include <algorithm>
#include <boost/json/value_from.hpp>
#include <set>

#include "common/packet_header.h"
#include "control/placement/redundancy.h"
#include "ingest/feed_checkpoint.h"
#include "protocol/checkpoint_totals.h"
#include "query/answer_json.h"
#include "query/query_config.h"

namespace trafmat {
namespace {

namespace json = boost::json;

// Covers the header and the first preallocations of the segment that a takeover creates.
constexpr std::uint64_t kTakeoverBytesPerLog = 256 << 10;

// Without an answer from its leader, a log's counts are unknown rather than 0.
bool is_reported(const LogStatus& log) { return log.tail.epoch != 0; }

bool may_list_node(const std::vector<LogStatus>& logs, std::vector<NodeId> LogStatus::* list,
                   NodeId node) {
  return std::ranges::any_of(logs, [&](const LogStatus& log) {
    return !is_reported(log) || std::ranges::find(log.*list, node) != (log.*list).end();
  });
}

bool is_field_false(const json::object& report, std::string_view key) {
  const json::value* field = report.if_contains(key);
  return field != nullptr && *field == false;
}

// Another program can fill the file system, including the reserve.
bool has_working_disk(const json::object& report, std::size_t log_count) {
  const json::value* available_bytes = report.if_contains("disk_available_bytes");
  if (available_bytes == nullptr ||
      available_bytes->to_number<std::uint64_t>() < log_count * kTakeoverBytesPerLog) {
    return false;
  }
  const json::value* problem = report.if_contains("problem");
  return has_disk_space(report) || (problem != nullptr && *problem == kFullDiskProblem);
}

// The other holders of a stopped node's audit records restore their copies.
bool may_hold_needed_audit_records(const NodeInfo& node, const NodeReports& reports) {
  return std::ranges::any_of(reports, [&](const auto& entry) {
    return (!node.is_up || entry.first == node.id) && may_lack_audit_copies(entry.second);
  });
}

// A leader's critical nodes are outdated until it has learned of the last crash or restart.
bool are_leaders_current(const std::vector<LogStatus>& logs, const NodeReports& reports,
                         NodeId node) {
  std::uint64_t incarnation_sum = 0;
  for (const auto& [reporter, report] : reports) {
    if (const json::value* incarnation = report.if_contains(kIncarnationField)) {
      incarnation_sum += incarnation->to_number<Incarnation>();
    }
  }
  return std::ranges::all_of(logs, [&](const LogStatus& log) {
    return log.up_incarnation_sum == incarnation_sum ||
           std::ranges::find(log.storing_nodes, node) == log.storing_nodes.end();
  });
}

// A leader learns of a stalled disk later than the status does, and then reports a degraded
// segment.
bool has_unnoticed_disk_fault(const std::vector<LogStatus>& logs, const NodeReports& reports,
                              NodeId node) {
  return std::ranges::any_of(reports, [&](const auto& entry) {
    const json::value* problem = entry.second.if_contains("problem");
    return entry.first != node && problem != nullptr && problem->is_string() &&
           problem->get_string().starts_with("the disk is stalled") &&
           std::ranges::any_of(logs, [&](const LogStatus& log) {
             return log.degraded_segment_count == 0 &&
                    std::ranges::count(log.storing_nodes, entry.first) > 0 &&
                    std::ranges::count(log.storing_nodes, node) > 0;
           });
  });
}

// A stop during a rebuild or a move, or before the standbys have their layers, would make queries
// wait for another rebuild.
bool are_layers_settled(const Placement& placement, const NodeReports& reports) {
  return placement.planned_tiles.empty() && std::ranges::all_of(reports, [](const auto& entry) {
           const json::value* is_rebuilding = entry.second.if_contains("rebuilding_tiles");
           return (is_rebuilding == nullptr || *is_rebuilding == false) &&
                  !is_field_false(entry.second, "standby_current");
         });
}

// Returns both ends of every failed link between nodes other than `stopped_node`.
std::set<NodeId> list_disconnected_nodes(const NodeReports& reports, NodeId stopped_node) {
  std::set<NodeId> nodes;
  for (const auto& [id, report] : reports) {
    const json::value* peers = report.if_contains(kUnreachablePeersField);
    if (peers == nullptr || id == stopped_node) {
      continue;
    }
    for (const json::value& entry : peers->as_array()) {
      // A peer that did not report is in no quorum anyway.
      const auto peer = reports.find(entry.to_number<NodeId>());
      if (peer != reports.end() && peer->first != stopped_node &&
          peer->second.contains(kIncarnationField)) {
        nodes.insert({id, peer->first});
      }
    }
  }
  return nodes;
}

// After the stop, roles move to a node that reaches etcd, and their takeovers need a connected
// quorum of disks that are at worst full, because they use the reserve. Ingest needs a quorum with
// space, unless it has none now.
bool is_safe_to_stop(const NodeInfo& node, const Placement& placement,
                     const FailureDomains& domains, const std::vector<LogStatus>& logs,
                     const NodeReports& reports, bool is_etcd_usable) {
  if (may_list_node(logs, &LogStatus::critical_nodes, node.id)) {
    return false;
  }
  const auto has_quorum = [&](NodeId excluded_node, auto predicate) {
    const std::set<NodeId> disconnected_nodes = list_disconnected_nodes(reports, excluded_node);
    std::vector<NodeId> nodes;
    bool has_leader = false;
    for (const auto& [id, report] : reports) {
      if (id != excluded_node && placement.find_node(id)->is_eligible() && predicate(report) &&
          !disconnected_nodes.contains(id)) {
        nodes.push_back(id);
        has_leader |= !is_field_false(report, "etcd_reachable");
      }
    }
    return has_leader && get_current_write_quorum(placement, domains).is_reached_by(nodes, domains);
  };
  return !node.is_up ||
         (is_etcd_usable && are_layers_settled(placement, reports) &&
          are_leaders_current(logs, reports, node.id) &&
          !has_unnoticed_disk_fault(logs, reports, node.id) &&
          !may_hold_needed_audit_records(node, reports) &&
          has_quorum(
              node.id,
              [&](const json::object& report) { return has_working_disk(report, logs.size()); }) &&
          (has_quorum(node.id, has_disk_space) || !has_quorum(kNoNode, has_disk_space)));
}

std::string_view get_node_state(const NodeInfo& node, const Placement& placement,
                                const std::vector<LogStatus>& logs, const NodeReports& reports) {
  if (node.is_draining && !may_store_segments(logs, node.id) &&
      !may_hold_needed_audit_records(node, reports) && placement.get_owned_tiles(node.id).none()) {
    return "drained";
  }
  if (!node.is_up) {
    return "down";
  }
  return node.is_draining ? "draining" : "up";
}

std::string_view get_feed_state(const FeedInfo& feed, const LogStatus& log) {
  if (feed.is_retired) {
    return "retired";
  }
  if (!log.problem.empty()) {
    return "unavailable";
  }
  return log.idle_seconds > to_seconds(PublisherConfig().silence_threshold) ? "silent" : "active";
}

void append_packet_counts(const LogTail& tail, json::object& output) {
  output["next_sequence"] = tail.sequence_end;
  output["seen_packets"] = tail.sequence_end;
  output["valid_packets"] = tail.valid_end;
  output["skipped_packets"] = tail.sequence_end - tail.valid_end;
  const FeedTotals totals = CheckpointTotals(tail.checkpoint).get_at_end().value_or(FeedTotals{});
  output["lost_packets"] = totals.loss.packet_count;
  output["unknown_losses"] = totals.loss.unknown_loss_count;
  append_unobserved_json(totals.loss, output);
  output["sampling_rate"] = totals.sampling_rate;
  if (const Result<StatusCounts> counts = parse_status_counts(tail.checkpoint)) {
    json::object& reasons = output["skipped_by_reason"].emplace_object();
    for (std::size_t status = 1; status < counts->size(); ++status) {
      reasons[kHeaderStatusNames[status]] = (*counts)[status];
    }
  }
}

json::object describe_node(const NodeInfo& node, const Placement& placement,
                           const FailureDomains& domains, const std::vector<LogStatus>& logs,
                           const NodeReports& reports, bool is_etcd_usable) {
  json::object output{
      {"id", node.id},
      {"http_address", node.http_address},
      {"zone", node.get_zone()},
      {"state", get_node_state(node, placement, logs, reports)},
      {"safe_to_stop", is_safe_to_stop(node, placement, domains, logs, reports, is_etcd_usable)},
      {"weight", node.weight},
      {"capacity_percent", node.capacity_percent}};
  if (node.feature_versions.is_known()) {
    output["min_feature_version"] = node.feature_versions.minimum;
    output["max_feature_version"] = node.feature_versions.maximum;
  }
  if (const auto report = reports.find(node.id); report != reports.end()) {
    for (const auto& [key, value] : report->second) {
      output[key] = value;
    }
    output.erase(kIncarnationField);
    output.erase(kUnreachablePeersField);
  }
  return output;
}

// Returns the highest feature version that every node supports.
FeatureVersion find_max_feature_version(const Placement& placement) {
  FeatureVersion version = kMaxFeatureVersion;
  for (const NodeInfo& node : placement.nodes) {
    version = std::min(version, node.feature_versions.maximum);
  }
  return std::max(version, placement.feature_version);
}

}  // namespace

json::value convert_problem(const std::string& problem) {
  return problem.empty() ? json::value() : json::value(problem);
}

bool may_store_segments(const std::vector<LogStatus>& logs, NodeId node) {
  return may_list_node(logs, &LogStatus::storing_nodes, node);
}

Status check_node_stores_no_segments(const Placement& placement, const std::vector<LogStatus>& logs,
                                     NodeId node) {
  if (!may_store_segments(logs, node)) {
    return {};
  }
  const bool needs_drain = std::ranges::any_of(placement.nodes, [&](const NodeInfo& info) {
    return info.id == node && !info.rpc_address.empty() && !info.is_draining;
  });
  const bool has_confirmed_copy = std::ranges::any_of(logs, [&](const LogStatus& log) {
    return !log.has_unverified_copies &&
           std::ranges::find(log.storing_nodes, node) != log.storing_nodes.end();
  });
  if (needs_drain || has_confirmed_copy) {
    return make_error(ErrorCode::kConflict, "node={} still stores segments; drain it first", node);
  }
  return make_error(ErrorCode::kUnavailable,
                    "a log's leader has yet to confirm that node={} stores no segments", node);
}

bool may_lack_audit_copies(const json::object& report) {
  return !is_field_false(report, "audit_copies_pending");
}

bool has_disk_space(const json::object& report) {
  const json::value* field = report.if_contains("disk_writable");
  return field != nullptr && *field == true;
}

json::object describe_log(const LogStatus& log) {
  json::object output{{"leader", log.leader == kNoNode ? json::value() : json::value(log.leader)},
                      {"problem", convert_problem(log.problem)}};
  if (is_reported(log)) {
    output["epoch"] = log.tail.epoch;
    output["replicas"] = json::value_from(log.members);
    output["pending_bytes"] = log.pending_bytes;
    output["stored_bytes"] = log.stored_bytes;
    output["segments"] = log.segment_count;
    output["degraded_segments"] = log.degraded_segment_count;
    output["unavailable_segments"] = log.unavailable_segment_count;
    output["repair_pending_bytes"] = log.repair_pending_bytes;
    output["repaired_bytes"] = log.repaired_bytes;
  }
  return output;
}

json::object describe_feed(const FeedInfo& feed, const LogStatus& log, const NodeReports& reports) {
  json::object output = describe_log(log);
  output["feed"] = feed.id;
  output["state"] = get_feed_state(feed, log);
  output["retired"] = feed.is_retired;
  if (!is_reported(log)) {
    return output;
  }
  append_packet_counts(log.tail, output);
  output["retention_floor"] = log.tail.valid_floor;
  for (const auto [begin, end] : log.tail.lost_ranges) {
    json::value& ranges = output["lost_ranges"];
    (ranges.is_array() ? ranges.get_array() : ranges.emplace_array())
        .push_back(json::object{{"valid_begin", begin}, {"valid_end", end}});
  }
  if (log.tail.sequence_end > 0) {
    output["last_acknowledged"] = format_time(log.tail.time);
    output["idle_seconds"] = log.idle_seconds;
  }
  const auto report = reports.find(log.leader);
  if (report != reports.end() && report->second.contains("feed_lag_seconds")) {
    const json::object& lags = report->second.at("feed_lag_seconds").as_object();
    if (const json::value* lag = lags.if_contains(std::to_string(feed.id))) {
      output["lag_seconds"] = *lag;
    }
  }
  return output;
}

json::object describe_cluster(std::uint64_t cluster_id, const Placement& placement,
                              const std::vector<LogStatus>& logs, const NodeReports& reports,
                              bool is_etcd_usable) {
  const FailureDomains domains(placement);
  bool is_healthy = true;
  json::array nodes;
  for (const NodeInfo& node : placement.nodes) {
    json::object status = describe_node(node, placement, domains, logs, reports, is_etcd_usable);
    is_healthy &= status["state"] == "drained" ||
                  (node.is_up && status["problem"].is_null() && !may_lack_audit_copies(status));
    is_healthy &= !status.contains(kRepairPendingField);
    nodes.emplace_back(std::move(status));
  }
  json::array feeds;
  std::map<LogId, json::object> other_logs;
  std::uint64_t degraded_segment_count = 0;
  std::uint64_t repair_pending_bytes = 0;
  for (const LogStatus& log : logs) {
    if (!is_feed_log(log.log)) {
      other_logs[log.log] = describe_log(log);
    } else if (const FeedInfo* feed = placement.find_feed(log.log)) {
      feeds.emplace_back(describe_feed(*feed, log, reports));
    }
    is_healthy &= log.problem.empty();
    degraded_segment_count += log.degraded_segment_count;
    repair_pending_bytes += log.repair_pending_bytes;
  }
  return {{"cluster_id", fmt::format("{:016x}", cluster_id)},
          {"healthy", is_healthy && degraded_segment_count == 0},
          {"feature_version", placement.feature_version},
          {"max_feature_version", find_max_feature_version(placement)},
          {"degraded_segments", degraded_segment_count},
          {"repair_pending_bytes", repair_pending_bytes},
          {"publisher", other_logs[kPublisherLog]},
          {"rollups", other_logs[kRollupLog]},
          {"labels", other_logs[kLabelLog]},
          {"nodes", nodes},
          {"feeds", feeds}};
}

}  // namespace trafmat
