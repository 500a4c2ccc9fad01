#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "control/cluster_config.h"
#include "control/membership/timeout_estimator.h"
#include "control/placement/failure_domains.h"
#include "control/placement/placement.h"

namespace trafmat {

enum class HeartbeatOutcome : std::uint8_t {
  kAnswered,
  kAnsweredWithoutEtcd,  // The peer reports that it cannot reach etcd.
  kConnectionFailed,
  kTimedOut,
};

enum class ProbeOutcome : std::uint8_t {
  kReachable,
  kReachableWithoutEtcd,  // The target reports to the witness that it cannot reach etcd.
  kUnreachable,
  kNoAnswer,
};

[[nodiscard]] constexpr bool is_reachable(ProbeOutcome outcome) {
  return outcome == ProbeOutcome::kReachable || outcome == ProbeOutcome::kReachableWithoutEtcd;
}

// Asks `witness` whether it reaches `target`.
struct IndirectProbe {
  NodeId target = 0;
  NodeId witness = 0;
  std::uint64_t round_id = 0;
};

// The caller reports exactly one outcome for each action.
struct DetectorActions {
  std::vector<NodeId> heartbeats;
  std::vector<IndirectProbe> probes;
};

// The changes that this node's current evidence supports. Empty while this node is not up.
struct DetectorVerdict {
  std::vector<NodeId> failed_nodes;
  // Nodes that others reach and this one does not. If there are any, this node marks itself down.
  std::vector<NodeId> disconnected_nodes;
  std::vector<NodeId> nodes_without_etcd;

  [[nodiscard]] bool is_empty() const {
    return failed_nodes.empty() && disconnected_nodes.empty() && nodes_without_etcd.empty();
  }
};

// Applies the verdict of node `observer` to the placement that the verdict was derived from.
void apply_verdict(Placement& placement, NodeId observer, const DetectorVerdict& verdict);

// Decides which peers have failed, by the rules in docs/design/membership.md. It monitors the next
// two up nodes of a ring, and any other node from a report until that node answers.
//
// Performs no I/O: identical constructor arguments and calls produce identical results. Not
// thread-safe.
class FailureDetector {
 public:
  // Returns how long ago a node last answered any call, if it has since the previous interval.
  using ResponseLookup = std::function<std::optional<Duration>(NodeId)>;

  FailureDetector(ClusterConfig config, Incarnation incarnation, PlacementPtr placement,
                  std::uint64_t seed);

  // Ignores a placement that is not newer than the last one.
  void set_placement(PlacementPtr placement);

  // Call once per heartbeat interval. A longer `elapsed` means that this process was not scheduled:
  // the excess does not count as a peer's silence, and it extends the timeout temporarily.
  void advance_time(Duration elapsed, const ResponseLookup& find_response_age = {});

  // Ignored while this node has sent too many probes and extra heartbeats.
  void report_unresponsive(NodeId node);
  void record_heartbeat_outcome(NodeId node, HeartbeatOutcome outcome, Duration round_trip_time);
  void record_incoming_heartbeat(NodeId sender);
  void record_probe_outcome(const IndirectProbe& probe, ProbeOutcome outcome);
  // `node` has answered a probe `delay` later than the probe itself took, perhaps after its
  // outcome.
  void record_answer_delay(NodeId node, Duration delay);
  // A witness does not reach `node`, but has just had another response from it. Call it before
  // record_probe_outcome.
  void record_busy_report(NodeId node);
  void record_etcd_poll(bool succeeded);

  // Returns and clears the pending actions.
  [[nodiscard]] DetectorActions take_actions();

  [[nodiscard]] DetectorVerdict get_verdict() const;

  // The peers that get a heartbeat in every interval.
  [[nodiscard]] std::vector<NodeId> get_successors() const;

  // How long `node` may be silent at present.
  [[nodiscard]] Duration get_timeout(NodeId node) const { return timeouts_.get_timeout(node); }

 private:
  // One set of indirect probes of a peer.
  struct ProbeRound {
    std::uint64_t id = 0;
    std::size_t required_count = 0;
    std::size_t pending_count = 0;
    std::size_t reachable_count = 0;
    std::size_t unreachable_count = 0;
    bool has_only_predecessors = false;

    // Whether the answers indicate that most of the up nodes cannot reach the peer.
    [[nodiscard]] bool has_majority() const { return unreachable_count >= required_count; }
  };

  // The evidence collected since a peer's last answer.
  struct Silence {
    Duration start_time{};
    std::optional<Duration> response_time;  // Of the last other call that it answered.
    Duration busy_end_time{};               // Until which a witness's busy report counts.
    int connection_failure_count = 0;
    int self_removal_count = 0;  // Other nodes that marked themselves down meanwhile.
    Duration next_round_time{};
    std::optional<ProbeRound> running_round;
    std::optional<ProbeRound> decided_round;  // The last one that finished or reached a majority.
  };

  struct Peer {
    bool is_successor = false;
    bool is_heartbeat_pending = false;
    std::optional<Silence> silence;
    // This node's consecutive successful etcd polls while the peer reports that it has no etcd.
    std::optional<int> polls_without_etcd;

    void record_etcd_state(bool reaches_etcd) {
      polls_without_etcd =
          reaches_etcd ? std::nullopt : std::optional(polls_without_etcd.value_or(0));
    }
  };

  struct Witnesses {
    std::vector<NodeId> nodes;
    std::size_t required_count = 0;  // The confirmations that indicate a majority.
    bool has_only_predecessors = false;
  };

  void arrange_ring();
  // Returns the up nodes other than `node`, in cyclic order from its successor.
  [[nodiscard]] std::vector<NodeId> get_ring_after(NodeId node) const;
  void select_successors();
  void monitor_node(NodeId node);
  Witnesses select_witnesses(NodeId node, const Peer& peer);
  // Adds some of `candidates` that call `node` all the time, and so notice whether it is only busy.
  void add_holders(NodeId node, const std::vector<NodeId>& candidates,
                   std::vector<NodeId>& witnesses) const;
  void send_heartbeat(NodeId node, Peer& peer);
  void start_probe_round_if_due(NodeId node, Peer& peer, bool is_urgent = false);
  [[nodiscard]] double get_message_cost(NodeId node) const;
  [[nodiscard]] Duration get_silence(NodeId node, const Peer& peer) const;
  [[nodiscard]] Duration get_weighted_silence(NodeId node, const Peer& peer) const;
  [[nodiscard]] bool is_sending_blocked() const;
  // Whether nodes of several failure domains have recently answered late.
  [[nodiscard]] bool has_late_answers() const;
  void blame_faulty_peer(DetectorVerdict& verdict) const;

  const ClusterConfig config_;
  const Incarnation incarnation_;
  PlacementPtr placement_;
  FailureDomains domains_;    // Of placement_.
  std::vector<NodeId> ring_;  // All of its nodes.
  std::minstd_rand random_;
  std::map<NodeId, Peer> peers_;
  DetectorActions actions_;
  std::uint64_t next_round_id_ = 1;

  Duration now_{};  // The time for which this process has been running and scheduled.
  TimeoutEstimator timeouts_;
  double message_budget_;  // For probes, and heartbeats to other nodes than the successors.
  Duration last_answer_time_{};
  Duration first_incoming_time_{};  // Of the heartbeats that arrived after last_answer_time_.
  Duration last_incoming_time_{};
  std::map<DomainId, Duration> late_answer_times_;  // The last one of each, if it is recent.

  // Nodes that were listed up when this process started and have shown no sign of running since.
  // They may be restarting too, so they do not fail before startup_deadline_.
  std::set<NodeId> starting_nodes_;
  Duration startup_deadline_;
};

}  // namespace trafmat
