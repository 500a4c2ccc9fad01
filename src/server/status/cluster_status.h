#pragma once

#include <boost/json/value.hpp>
#include <map>
#include <string>
#include <vector>

#include "common/result.h"
#include "control/placement/placement.h"
#include "storage/log/log_types.h"

// Derives the document of GET /v1/status from the reports of nodes and log leaders.
namespace trafmat {

using NodeReports = std::map<NodeId, boost::json::object>;
// Identifies the process that sent a report. It is not part of the HTTP API.
inline constexpr std::string_view kIncarnationField = "incarnation";
// The up nodes that the sender of a report cannot reach, if any. Not part of the HTTP API either.
inline constexpr std::string_view kUnreachablePeersField = "unreachable_peers";
// Present only until a replaced or old disk has recorded that its copies are repaired.
inline constexpr std::string_view kRepairPendingField = "disk_repair_pending";

// Returns null for an empty string.
[[nodiscard]] boost::json::value convert_problem(const std::string& problem);

// False only if every log's leader has confirmed that `node` stores none of its segments.
[[nodiscard]] bool may_store_segments(const std::vector<LogStatus>& logs, NodeId node);
// Fails if may_store_segments(): with kConflict if `node` is not draining or a leader has confirmed
// that it stores segments, and otherwise with the retryable kUnavailable.
[[nodiscard]] Status check_node_stores_no_segments(const Placement& placement,
                                                   const std::vector<LogStatus>& logs, NodeId node);

// These take the report of a node, which is unfavorable if the node did not answer.
[[nodiscard]] bool may_lack_audit_copies(const boost::json::object& report);
// The space of a disk that has failed or stalled does not count.
[[nodiscard]] bool has_disk_space(const boost::json::object& report);

[[nodiscard]] boost::json::object describe_log(const LogStatus& log);
[[nodiscard]] boost::json::object describe_feed(const FeedInfo& feed, const LogStatus& log,
                                                const NodeReports& reports);
[[nodiscard]] boost::json::object describe_cluster(std::uint64_t cluster_id,
                                                   const Placement& placement,
                                                   const std::vector<LogStatus>& logs,
                                                   const NodeReports& reports, bool is_etcd_usable);

}  // namespace trafmat
