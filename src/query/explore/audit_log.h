#pragma once

#include <atomic>
#include <boost/json/object.hpp>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "common/notifier.h"
#include "common/result.h"
#include "common/worker_pool.h"
#include "control/placement/placement.h"
#include "query/explore/audit_file.h"

namespace trafmat {

class ClusterView;

namespace wire {
class AuditAppendRequest;
}  // namespace wire

// The position of a listing, which is read in pages.
struct AuditCursor {
  AuditKey before;
  std::size_t remaining_count = 0;  // 0 at the end of the listing.
  std::set<NodeId> unreachable_nodes;
  std::set<NodeId> incomplete_nodes;  // They may lack records that no reachable node has.
  // Not empty if all reachable nodes lack a record that one of them once had.
  std::set<NodeId> nodes_lacking_records;
  std::set<AuditKey> lost_keys;  // Of those records, within the latest page.
};

// The key in etcd that has the incarnation of a process whose records are drained, in decimal.
[[nodiscard]] std::string format_drain_key(NodeId node);

// The key in etcd that has a copy of the expected keys of a node's AuditFile.
[[nodiscard]] std::string format_expected_keys_key(NodeId node);

// Identifies the processes that `placement` lets hold audit records.
[[nodiscard]] std::uint64_t hash_audit_holders(const Placement& placement);

// The cluster's record of revealed addresses (docs/analysts/anonymization.md). It has no leader. An
// append needs a write quorum, and either etcd or half of the nodes. Thread-safe.
class AuditLog {
 public:
  static constexpr std::uint32_t kMaxListedRecordCount = 1000;

  // Registers RPC handlers. `file` holds this node's copies, and is used on `disk_thread`.
  // `replaced_disk_marker` exists if a member has started with an empty or old disk, or `file` is
  // damaged. It is deleted once all nodes have confirmed the copies of their records.
  AuditLog(ClusterView& cluster, WorkerPool& disk_thread, AuditFile file,
           std::filesystem::path replaced_disk_marker, Duration scrub_interval);

  // Keeps copying this node's records to the replicas that lack them.
  void start(const Executor& executor) {
    spawn_task(executor, synchronize_continuously());
    spawn_task(executor, repair_continuously());
  }

  // Stores `event`, with a version, time and identity, on a replica group. Succeeds once it is
  // durable on a write quorum, and either etcd names its holders or half of the nodes have it.
  // After an error the record may or may not exist.
  Task<Status> append_event(boost::json::object event);

  // Returns the next records of all nodes, and advances `cursor`.
  Task<AuditPage> read_page(AuditCursor& cursor);

  // Returns kUnavailable unless every answered record has a copy outside of `nodes`. For more than
  // one node, this needs etcd.
  Task<Status> check_copies_outside(std::vector<NodeId> nodes);

  // Returns kConflict if `node` is down, and no node that is up has the record of one of its
  // expected keys. If those are unknown, it does so if the stopped nodes can be a write quorum.
  Task<Status> check_node_is_dispensable(NodeId node);

  // Call it before `node` is drained. It may have stored records since an earlier drain.
  Task<Status> prepare_drain(NodeId node);

  // Makes listings state the loss of the records that only `node` has had. Call it before that node
  // is removed. `accepts_loss` is for a node that check_node_is_dispensable() refuses.
  Task<Status> inherit_lost_keys(NodeId node, bool accepts_loss);

  // False only if this node has no records, or has confirmed their copies on the processes of
  // `holders_hash`, a result of hash_audit_holders(). A draining node must also have stored that.
  [[nodiscard]] bool has_unconfirmed_copies(std::uint64_t holders_hash) const;

 private:
  template <typename Function>
  auto use_file(Function function) {
    return disk_thread_.run(Priority::kQuery, std::move(function));
  }

  // Stores in etcd that `holders` have the record of `key`, which this node has created.
  Task<Status> record_holders(AuditKey key, std::vector<NodeId> holders);
  // Sends the record to the other eligible nodes. Succeeds once half of all those have it.
  Task<Status> broadcast_record(wire::AuditAppendRequest request, std::vector<NodeId> holders);
  // Returns the keys that record_holders() has stored for `node`.
  Task<Result<std::vector<AuditKey>>> read_appended_keys(NodeId node);
  Task<> repair_continuously();
  Task<> synchronize_continuously();
  // Merges the file's expected keys with their copy in etcd, which outlasts a rollback of the disk.
  Task<Status> synchronize_expected_keys();
  // Returns those of `keys` that no node that is up has, in their order. Asks `first_node` first.
  Task<std::vector<AuditKey>> find_absent_keys(std::vector<AuditKey> keys, NodeId first_node);
  // The same for the expected keys of `node`. Returns nullopt if etcd lacks them.
  Task<Result<std::optional<std::vector<AuditKey>>>> find_absent_keys_of_node(NodeId node);
  Task<Status> confirm_copies(PlacementPtr placement);
  // Before confirm_copies(): makes a draining node refuse records, and any other accept them again.
  Task<Status> follow_drain(PlacementPtr placement);
  // After confirm_copies(): stores in etcd that this process has no record that others lack.
  Task<Status> record_drain();
  // Stores the same for the draining nodes that are down, if the nodes that are up have a copy of
  // every record, and have confirmed its other copies.
  Task<Status> record_stopped_drains(PlacementPtr placement);
  // Whether `key` in etcd has the incarnation of `node`, and that is draining.
  Task<bool> has_drain_key(const NodeInfo& node, std::string key);
  // Whether one of those two functions has stored it for the latest process of the draining `node`.
  // Its expected keys cannot show it: they are only a lower bound of its records.
  Task<bool> is_drained(const NodeInfo& node);
  // Returns the nodes that are up, or nullopt if one that is not drained is down.
  Task<std::optional<std::vector<NodeId>>> list_nodes_if_complete(PlacementPtr placement);
  Status check_accepts_records() const;
  // Returns whether every node is drained, or is up and has confirmed its copies for
  // `holders_hash`.
  Task<bool> check_all_copies(std::uint64_t holders_hash);
  // Stores in etcd that the copies of all records span the current failure domains, once every node
  // has confirmed that. Only the publisher's node does so.
  Task<Status> confirm_domains(PlacementPtr placement);
  // Sets the marker if `file_` has found new damage. Call it on the disk thread.
  void record_file_damage();
  Task<> clear_marker_if_repaired(PlacementPtr placement);
  Task<Status> complete_replica(NodeId replica, NodeId origin, std::uint64_t digest);

  ClusterView& cluster_;
  WorkerPool& disk_thread_;
  AuditFile file_;
  const std::filesystem::path replaced_disk_marker_;
  std::atomic<bool> has_replaced_disk_;
  std::size_t damage_count_ = 0;  // Confined to the disk thread.
  bool has_merged_etcd_keys_ = false;
  std::optional<std::string> etcd_expected_keys_;
  Notifier file_changed_;
  std::atomic<TimePoint> min_repaired_time_ = TimePoint::min();
  const Duration scrub_interval_;
  std::atomic<std::uint64_t> next_sequence_ = 0;
  std::atomic<bool> has_records_ = true;       // Until the file has been read.
  std::atomic<bool> refuses_records_ = false;  // Set while etcd may state that it is drained.
  std::atomic<bool> is_drain_recorded_ = false;
  std::atomic<std::uint64_t> confirmed_holders_hash_ = 0;
  std::atomic<std::uint64_t> confirmed_placement_version_ = 0;
  std::uint64_t domains_checked_version_ = 0;  // Of the placement of the last confirm_domains().
  std::atomic<bool> is_checking_all_ = false;
  std::atomic<std::uint64_t> fully_confirmed_hash_ = 0;  // The last for which that check succeeded.
  // By replica and origin: this node's digest and the replica's, when that last lacked nothing.
  std::map<std::pair<NodeId, NodeId>, std::pair<std::uint64_t, std::uint64_t>> compared_digests_;
};

}  // namespace trafmat
