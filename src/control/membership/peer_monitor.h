#pragma once

#include <map>
#include <vector>

#include "control/cluster_methods.h"
#include "control/membership/failure_detector.h"
#include "control/membership/heartbeat_delays.h"
#include "control/membership/member_context.h"
#include "control/placement/placement_replicator.h"

namespace trafmat {

// Drives a FailureDetector: exchanges its heartbeats and probes, and commits its verdicts. Use it
// on the context's executor.
class PeerMonitor {
 public:
  PeerMonitor(const MemberContext& context, PlacementReplicator& replicator);

  void start();
  void report_unresponsive(NodeId node);
  void record_etcd_poll(bool succeeded);

  // Asks `witness` to send a heartbeat to `target`.
  Task<ProbeOutcome> request_probe(NodeId witness, NodeId target);

  // Fetches the peer's placement in the background if it is newer.
  Task<HeartbeatOutcome> exchange_heartbeat(NodeId node, Duration timeout);

  // By successor, as in HeartbeatDelays.
  [[nodiscard]] std::map<NodeId, double> get_heartbeat_delays() const;

  // The nodes that were unreachable when this node last tried to mark itself down.
  [[nodiscard]] const std::vector<NodeId>& get_disconnected_nodes() const {
    return disconnected_nodes_;
  }

 private:
  Task<RpcResult<wire::PeerHeartbeatResponse>> handle_heartbeat(wire::PeerHeartbeatRequest request);
  Task<RpcResult<wire::PeerProbeResponse>> handle_probe(wire::PeerProbeRequest request);
  Task<> run_timer();
  Task<> run_heartbeat(NodeId node);
  // Waits longer than `timeout`, because a late answer shows that the witness is only slow.
  Task<ProbeOutcome> exchange_probe(NodeId witness, NodeId target, Duration timeout);
  Task<> run_probe(IndirectProbe probe);
  void execute_actions();
  // Also updates disconnected_nodes_.
  DetectorVerdict take_verdict();
  Task<> commit_verdict();

  const MemberContext& context_;
  PlacementReplicator& replicator_;
  FailureDetector detector_;
  HeartbeatDelays heartbeat_delays_;
  prometheus::Histogram& heartbeat_latency_;
  bool is_started_ = false;
  bool is_committing_ = false;
  std::vector<NodeId> disconnected_nodes_;
  std::map<NodeId, TimePoint> next_padding_times_;
};

}  // namespace trafmat
