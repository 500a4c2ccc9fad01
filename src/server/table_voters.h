#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "cluster/cluster_view.h"
#include "common/weighted_semaphore.h"

namespace trafmat {

// The nodes of which half confirm one node's table while etcd is unreachable. An empty set confirms
// nothing.
using VoterSet = std::set<NodeId>;
using VotersByNode = std::map<NodeId, VoterSet>;

// Keeps this node's VoterSet for one table in etcd, where a change of the table finds it even if
// this node is cut off with an old placement. Thread-safe.
class TableVoters {
 public:
  // `synchronize_table` adopts the table that etcd has.
  TableVoters(ClusterView& cluster, Executor executor, const std::string& table_name,
              std::function<Task<Status>()> synchronize_table);

  // Stores the voters of the current placement, unless they are stored already.
  Task<Status> store_voters();

  // Returns each set that a change which this node's table lacks can have read from etcd.
  [[nodiscard]] std::set<VoterSet> get_voter_sets() const;

  Task<Result<VotersByNode>> load_all_voters();

 private:
  Task<Status> store_if_changed();

  ClusterView& cluster_;
  Executor executor_;
  std::string key_prefix_;
  std::function<Task<Status>()> synchronize_table_;
  WeightedSemaphore store_semaphore_{1};  // Confined to executor_.
  bool has_stored_voters_ = false;        // Likewise.
  mutable std::mutex mutex_;
  std::set<VoterSet> voter_sets_ = {VoterSet()};
};

// Whether `responders` has half of each of `voter_sets`.
[[nodiscard]] bool has_read_quorum(const std::set<NodeId>& responders,
                                   const std::set<VoterSet>& voter_sets);

// Whether `saved_nodes` has a majority of the nodes that are not draining, and of the voters of
// each node outside `saved_nodes`.
[[nodiscard]] bool has_write_quorum(const std::set<NodeId>& saved_nodes, const Placement& placement,
                                    const VotersByNode& stored_voters);

}  // namespace trafmat
