#pragma once

#include <absl/random/random.h>

#include <atomic>
#include <functional>
#include <optional>
#include <set>
#include <span>

#include "control/admin_request.h"
#include "control/cluster_methods.h"
#include "control/membership/member_context.h"
#include "control/metadata/cluster_record.h"
#include "control/placement/placement_deltas.h"

namespace trafmat {

// Commits placement changes to etcd and delivers them to every node's PlacementCache. The writer
// pushes the delta of a new version down a tree of nodes. A node that has missed one fetches it
// from a peer, and a slow poll of etcd covers a writer that fails first. Use it on the context's
// executor.
class PlacementReplicator {
 public:
  // Edits a copy of the newest placement. It is called again after each conflict.
  using Change = std::function<Status(Placement&)>;

  static constexpr int kDefaultAttemptCount = 8;

  explicit PlacementReplicator(const MemberContext& context);

  // Starts polling. `on_poll` receives whether etcd answered.
  void start(std::function<void(bool)> on_poll);

  // Applies `change` and assign_roles() by compare-and-swap, unless they alter nothing. Returns
  // kUnavailable after `max_attempt_count` conflicts. See prepare_admin_change for `request`.
  Task<Status> commit_change(Change change, int max_attempt_count = kDefaultAttemptCount,
                             std::optional<AdminRequest> request = std::nullopt);

  // Installs the placement that etcd holds now.
  Task<Status> refresh_placement();

  // Installs a placement that a peer sent.
  Status accept_placement(const wire::ClusterPlacement& message);

  // Fetches the placement of `peer` in the background if its `version` is newer than this node's.
  void record_peer_version(NodeId peer, std::uint64_t version);

  // Thread-safe.
  [[nodiscard]] bool is_etcd_reachable() const { return is_etcd_reachable_.load(); }

  // Makes every later commit fail with kUnavailable. Thread-safe.
  void stop_commits() { is_stopped_ = true; }

 private:
  Task<Result<bool>> try_commit_change(const Change* change, std::optional<AdminRequest> request);
  void install_placement(Placement placement);
  Status accept_delta(const wire::PlacementDelta& delta);
  void push_delta(const wire::PlacementDelta& delta, std::span<const NodeId> receivers);
  Task<> fetch_placement(NodeId peer);
  Task<RpcResult<wire::PlacementDelta>> handle_fetch(std::uint64_t base_version);
  Task<RpcResult<wire::PlacementPushResponse>> handle_push(wire::PlacementPushRequest request);
  Task<Result<ClusterRecord>> load_record();
  // As refresh_placement(), and updates poll_time_.
  Task<Status> time_poll();
  Task<> poll_etcd(std::function<void(bool)> on_poll);

  const MemberContext& context_;
  prometheus::Counter& commit_count_;
  prometheus::Counter& conflict_count_;
  Duration poll_time_{};  // A decaying maximum over the polls that succeeded, however late.
  PlacementDeltas deltas_;
  std::set<NodeId> fetched_peers_;  // Those with a running fetch.
  absl::InsecureBitGen random_;
  std::atomic<bool> is_etcd_reachable_ = true;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace trafmat
