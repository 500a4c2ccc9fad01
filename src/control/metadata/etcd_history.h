#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"
#include "common/time_range.h"
#include "control/metadata/etcd_client.h"
#include "protocol/history.pb.h"

// Ties etcd's content to the disks (docs/design/replication.md, "etcd and the disks").
//
// A restored etcd uses its revisions again, so a revision alone identifies no state. Each start of
// a node therefore begins a branch with a random id, and a branch and a revision identify a state.
namespace trafmat {

inline constexpr const char* kEtcdDataLossProblem =
    "etcd has lost its data; stop all nodes and run `trafmat recover`";

struct HistoryBranch {
  std::uint64_t id = 0;
  EtcdRevision begin_revision = 0;  // 0 if it does not continue the revisions of its predecessor.

  bool operator==(const HistoryBranch&) const = default;
};

// A state of etcd, and the branches that led to it.
struct EtcdHistory {
  std::uint64_t generation_id = 0;  // Random, and changed by each recovery.
  std::uint64_t recovery_count = 0;
  std::uint64_t branch_count = 0;       // Includes the branches that `branches` has dropped.
  std::vector<HistoryBranch> branches;  // The newest ones, oldest first. Empty if nothing is known.
  EtcdRevision revision = 0;            // Of the latest write.
  std::vector<NodeId> missing_nodes;    // The latest recovery did not see their disks.
  // Feeds that were added since the latest recovery have no lower epoch. 0 without a recovery.
  std::uint64_t added_feed_epoch = 0;
  // The added_feed_epoch of the latest recovery that lacked several disks, or 0.
  std::uint64_t accepted_loss_epoch = 0;
  // The added_feed_epoch of the latest restore of a backup, or 0.
  std::uint64_t restore_epoch = 0;
  // The highest revision on the disks of that backup, by the id of their last branch.
  std::map<std::uint64_t, EtcdRevision> restored_revisions;
  // When feeds that a recovery has lost as a whole may have accepted frames. Oldest first.
  std::vector<TimeRange> lost_periods;
  // The time of the newest record on each disk of the latest restored backup that has no history.
  std::map<NodeId, UnixMicros> restored_record_times;

  [[nodiscard]] const HistoryBranch* find_branch(std::uint64_t id) const;

  // Whether this history has the last branch of `earlier` and a later one, or is so much longer
  // that it has dropped that branch.
  [[nodiscard]] bool continues_history(const EtcdHistory& earlier) const;

  // Whether a disk with the history `disk` has joined since the latest restore, or is in a state of
  // its backup. Any other disk may hold records, floors and tables that the restore has undone. An
  // empty history proves nothing; see is_disk_abandoned.
  [[nodiscard]] bool shares_restore(const EtcdHistory& disk) const;

  bool operator==(const EtcdHistory&) const = default;
};

[[nodiscard]] Error make_missed_restore_error();

// The prefix has only these two keys. Every write of a node also writes kLastWriteKey.
inline constexpr const char* kHistoryStatePrefix = "/trafmat/history/state/";
inline constexpr const char* kBranchListKey = "/trafmat/history/state/branches";
inline constexpr const char* kLastWriteKey = "/trafmat/history/state/last_write";

// The key exists for exactly the branches of etcd's current generation.
[[nodiscard]] std::string format_branch_key(std::uint64_t branch_id);

[[nodiscard]] wire::EtcdHistory encode_history(const EtcdHistory& history);
[[nodiscard]] EtcdHistory decode_history(const wire::EtcdHistory& message);

// Applies the entries of kHistoryStatePrefix that were read at one revision, unless they are older
// than `history`. kBranchListKey may be left out if it has not changed.
Status update_history(EtcdHistory& history, const std::vector<EtcdEntry>& entries);

// Whether both continue one stopped cluster, as after the restore of a backup. Their segments can
// have equal ids and different records.
[[nodiscard]] bool are_histories_conflicting(const EtcdHistory& first, const EtcdHistory& second);

// Returns the history of an etcd that is rebuilt from disks with `disk_histories`.
[[nodiscard]] EtcdHistory create_recovered_history(const std::vector<EtcdHistory>& disk_histories);

// The remaining functions take a client without a HistoryGuard.

// Returns 0 if etcd has no history.
Task<Result<std::uint64_t>> read_generation_id(EtcdClient& etcd);

Task<Status> store_recovered_history(EtcdClient& etcd, EtcdHistory history);

// Returns kConflict unless etcd has every write that `node` knows of, or was rebuilt afterward. If
// etcd is an earlier state of the same branch, ends that branch, so that further writes cannot hide
// the loss.
Task<Status> verify_history(EtcdClient& etcd, NodeId node, EtcdHistory known);

// Returns etcd's history, whose last branch began during this call. Creates it if etcd has none.
Task<Result<EtcdHistory>> begin_branch(EtcdClient& etcd);

}  // namespace trafmat
