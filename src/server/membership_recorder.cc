#include "server/membership_recorder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "server/status/cluster_status.h"

namespace trafmat {
namespace {

constexpr Duration kRetryInterval = std::chrono::seconds(1);

// A check asks every leader, so the nodes take turns, and ask less often during a long repair.
constexpr Duration kCheckIntervalPerNode = std::chrono::milliseconds(50);
constexpr Duration kMaxCheckBackoff = std::chrono::seconds(30);

void copy_nodes(const Placement& placement, SavedMembership& membership) {
  membership.nodes.clear();
  membership.draining_nodes.clear();
  for (const NodeInfo& node : placement.nodes) {
    membership.nodes.push_back(node.id);
    if (node.is_draining) {
      membership.draining_nodes.push_back(node.id);
    }
  }
}

}  // namespace

MembershipRecorder::MembershipRecorder(ClusterView& cluster, LogService& logs,
                                       const SegmentStore& store, WorkerPool& disk_thread,
                                       std::filesystem::path path)
    : cluster_(cluster),
      logs_(logs),
      store_(store),
      disk_thread_(disk_thread),
      path_(std::move(path)) {
  const std::optional<SavedMembership> saved = read_membership(path_);
  // A node that the cluster does not list yet had no earlier disk with copies.
  saved_ = {.cluster_id = cluster.get_cluster_id(),
            .is_repair_pending =
                saved ? saved->is_repair_pending
                      : cluster.get_placement()->find_node(cluster.get_node_id()) != nullptr};
}

void MembershipRecorder::start(const Executor& executor) { spawn_task(executor, record_changes()); }

Task<> MembershipRecorder::record_changes() {
  SavedMembership current = saved_;
  Duration backoff = kRetryInterval;
  TimePoint check_time = Clock::now() + backoff + kCheckIntervalPerNode * cluster_.get_node_id();
  bool has_warned = false;
  while (true) {
    const PlacementPtr placement = cluster_.get_placement();
    copy_nodes(*placement, current);
    if (current != saved_) {
      current.placement_version = placement->version;
      const Status status = co_await disk_thread_.run(
          Priority::kIngest, [&] { return write_membership(path_, current); });
      if (status.ok()) {
        saved_ = current;
      } else if (!std::exchange(has_warned, true)) {
        spdlog::warn("cannot save the membership: {}", status.error().message);
      }
    }
    const bool is_settled = current == saved_ && !current.is_repair_pending;
    co_await cluster_.wait_for_placement(
        placement->version, is_settled ? TimePoint::max() : Clock::now() + kRetryInterval);
    if (current.is_repair_pending && Clock::now() >= check_time) {
      current.is_repair_pending = !co_await check_repaired();
      check_time = Clock::now() + backoff + kCheckIntervalPerNode * std::ssize(placement->nodes);
      backoff = std::min(2 * backoff, kMaxCheckBackoff);
    }
  }
}

Task<bool> MembershipRecorder::check_repaired() {
  if (!cluster_.get_status().is_joined) {
    co_return false;
  }
  const std::vector<LogStatus> logs = co_await logs_.get_log_statuses();
  // A leader that has not noticed the restart yet counts the lost copies as complete.
  co_return std::ranges::none_of(logs,
                                 [](const LogStatus& log) {
                                   return !log.problem.empty() || log.degraded_segment_count != 0;
                                 }) &&
      (store_.get_status().segment_count != 0 || !may_store_segments(logs, cluster_.get_node_id()));
}

}  // namespace trafmat
