#include "server/membership_recorder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "capture/files/file_status.h"
#include "server/status/cluster_status.h"

namespace trafmat {
namespace {

constexpr Duration kSaveInterval = std::chrono::seconds(1);

// A check asks every leader, so the nodes of a large cluster take turns.
constexpr Duration kMinCheckInterval = std::chrono::milliseconds(500);
constexpr Duration kCheckIntervalPerNode = std::chrono::milliseconds(50);

SavedMembership select_urgent_fields(const Placement& placement) {
  SavedMembership membership{.feature_version = placement.feature_version};
  for (const NodeInfo& node : placement.nodes) {
    membership.nodes.push_back(node.id);
    if (node.is_draining) {
      membership.draining_nodes.push_back(node.id);
    }
  }
  return membership;
}

// Returns 0 if it is unknown.
std::int64_t read_birth_time(const std::filesystem::path& path) {
  const Result<FileStatus> status = read_file_status(path);
  return status ? status->id.get_birth_time() : 0;
}

}  // namespace

bool may_lack_copies(const ClusterView& cluster, const SegmentStore& store,
                     const std::optional<SavedMembership>& previous) {
  const PlacementPtr placement = cluster.get_placement();
  const NodeInfo* listed = placement->find_node(cluster.get_node_id());
  if (previous) {
    return previous->is_repair_pending ||
           (listed != nullptr && previous->predates_process(listed->id, listed->incarnation));
  }
  // A recovery lists all nodes without incarnations.
  return listed != nullptr && store.get_status().segment_count == 0 &&
         (listed->incarnation != 0 || cluster.get_etcd_history().recovery_count != 0);
}

MembershipRecorder::MembershipRecorder(ClusterView& cluster, LogService& logs,
                                       const SegmentStore& store, WorkerPool& disk_thread,
                                       std::filesystem::path path,
                                       const std::optional<SavedMembership>& previous)
    : cluster_(cluster),
      logs_(logs),
      store_(store),
      disk_thread_(disk_thread),
      path_(std::move(path)),
      directory_birth_time_(read_birth_time(store.get_config().directory)),
      is_repair_pending_(may_lack_copies(cluster, store, previous)),
      was_member_(previous && previous->has_node(cluster.get_node_id())) {
  // A node that has kept running would ignore a rollback that only reaches its count again.
  merge_rollback_count(previous ? previous->rollback_count : 0);
}

void MembershipRecorder::start(const Executor& executor) {
  spawn_task(executor, record_changes());
  spawn_task(executor, wait_for_repair());
}

Task<Status> MembershipRecorder::save_membership() {
  co_return co_await disk_thread_.run(Priority::kIngest, [this] { return write_if_changed(); });
}

Status MembershipRecorder::write_if_changed() {
  const PlacementPtr placement = cluster_.get_placement();
  SavedMembership current = select_urgent_fields(*placement);
  // The next start recognizes a removed node by a file that still lists it.
  if (current.has_node(cluster_.get_node_id())) {
    was_member_ = true;
  } else if (was_member_) {
    return {};
  }
  current.cluster_id = cluster_.get_cluster_id();
  current.placement_version = placement->version;
  current.is_repair_pending = is_repair_pending_;
  current.history = cluster_.get_etcd_history();
  current.incarnation = cluster_.get_incarnation();
  current.directory_birth_time = directory_birth_time_;
  current.rollback_count = get_rollback_count();
  for (const NodeInfo& node : placement->nodes) {
    if (node.incarnation != 0) {
      current.node_incarnations[node.id] = node.incarnation;
    }
  }
  for (const FeedInfo& feed : placement->feeds) {
    current.feeds.push_back(
        {.id = feed.id, .is_retired = feed.is_retired, .is_initial = feed.is_initial});
  }
  if (current == saved_) {
    return {};
  }
  Status status = write_membership(path_, current);
  if (status) {
    saved_ = std::move(current);
  } else if (!has_warned_) {
    spdlog::warn("cannot save the membership, retrying: {}", status.error().message);
  }
  has_warned_ = !status;
  return status;
}

// A change of the nodes or the feature version is saved at once, and any other within
// kSaveInterval.
Task<> MembershipRecorder::record_changes() {
  while (true) {
    PlacementPtr placement = cluster_.get_placement();
    const SavedMembership urgent_fields = select_urgent_fields(*placement);
    std::ignore = co_await save_membership();
    const TimePoint deadline = Clock::now() + kSaveInterval;
    while (Clock::now() < deadline && select_urgent_fields(*placement) == urgent_fields) {
      placement = co_await cluster_.wait_for_placement(placement->version, deadline);
    }
  }
}

Task<> MembershipRecorder::wait_for_repair() {
  co_await sleep_for(kCheckIntervalPerNode * cluster_.get_node_id());
  while (is_repair_pending_) {
    co_await sleep_for(kMinCheckInterval +
                       kCheckIntervalPerNode * std::ssize(cluster_.get_placement()->nodes));
    is_repair_pending_ = !co_await check_repaired();
  }
  std::ignore = co_await save_membership();
  is_repair_unrecorded_ = false;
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
