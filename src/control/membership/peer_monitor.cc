#include "control/membership/peer_monitor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/future.h"

namespace trafmat {
namespace {

// A path that drops full-sized packets carries no data, so a heartbeat must fill a jumbo frame
// unless one that did was answered within kPaddingInterval.
constexpr std::size_t kPaddingBytes = 9216;
constexpr Duration kPaddingInterval = std::chrono::seconds(1);
// A call waits this many of the detector's timeouts, so that a late answer still counts.
constexpr int kCallTimeoutFactor = 4;

void log_verdict(const DetectorVerdict& verdict) {
  for (const NodeId node : verdict.failed_nodes) {
    spdlog::warn("marked node={} down: it does not answer heartbeats", node);
  }
  for (const NodeId node : verdict.nodes_without_etcd) {
    spdlog::warn("moved the log leaderships of node={}: it cannot reach etcd", node);
  }
  if (!verdict.disconnected_nodes.empty()) {
    spdlog::warn("marked this node down: it cannot reach nodes={}, which are running",
                 fmt::join(verdict.disconnected_nodes, ","));
  }
}

}  // namespace

PeerMonitor::PeerMonitor(const MemberContext& context, PlacementReplicator& replicator)
    : context_(context),
      replicator_(replicator),
      detector_(context.config, context.incarnation, context.placements.get_placement(),
                /*seed=*/context.incarnation),
      heartbeat_latency_(context.metrics.get_latency_histogram(
          "heartbeat_seconds", "Time until a heartbeat was answered or failed.")) {
  context_.server.register_handler(kPeerHeartbeatMethod, context_.executor, [this](auto request) {
    return handle_heartbeat(std::move(request.message));
  });
  context_.server.register_handler(
      kPeerProbeMethod, context_.executor,
      [this](const auto& request) { return handle_probe(request.message); });
}

void PeerMonitor::start() { spawn_task(context_.executor, run_timer()); }

void PeerMonitor::report_unresponsive(NodeId node) {
  if (is_started_) {
    detector_.report_unresponsive(node);
    execute_actions();
  }
}

void PeerMonitor::record_etcd_poll(bool succeeded) { detector_.record_etcd_poll(succeeded); }

std::map<NodeId, double> PeerMonitor::get_heartbeat_delays() const {
  std::map<NodeId, double> delays;
  for (const NodeId node : detector_.get_successors()) {
    delays[node] = heartbeat_delays_.get_delay_seconds(node, Clock::now());
  }
  return delays;
}

Task<> PeerMonitor::run_timer() {
  is_started_ = true;
  context_.placements.subscribe(context_.executor, [this](PlacementPtr placement) {
    detector_.set_placement(std::move(placement));
    execute_actions();
  });
  while (true) {
    const TimePoint start_time = Clock::now();
    co_await sleep_for(context_.config.heartbeat_interval);
    const TimePoint now = Clock::now();
    detector_.advance_time(now - start_time, [&](NodeId node) {
      const TimePoint time = context_.peers.get_health().get_statistics(node).last_response_time;
      return time > start_time ? std::optional(now - std::min(time, now)) : std::nullopt;
    });
    execute_actions();
  }
}

void PeerMonitor::execute_actions() {
  const DetectorActions actions = detector_.take_actions();
  for (const NodeId node : actions.heartbeats) {
    spawn_task(context_.executor, run_heartbeat(node));
  }
  for (const IndirectProbe& probe : actions.probes) {
    spawn_task(context_.executor, run_probe(probe));
  }
  if (!is_committing_ && !detector_.get_verdict().is_empty()) {
    is_committing_ = true;
    spawn_task(context_.executor, commit_verdict());
  }
}

Task<> PeerMonitor::run_heartbeat(NodeId node) {
  const TimePoint start_time = Clock::now();
  const auto outcome =
      co_await exchange_heartbeat(node, kCallTimeoutFactor * detector_.get_timeout(node));
  heartbeat_latency_.Observe(to_seconds(Clock::now() - start_time));
  if (outcome != HeartbeatOutcome::kConnectionFailed) {
    heartbeat_delays_.record_heartbeat(node, start_time, Clock::now());
  }
  detector_.record_heartbeat_outcome(node, outcome, Clock::now() - start_time);
  execute_actions();
}

Task<> PeerMonitor::run_probe(IndirectProbe probe) {
  const ProbeOutcome outcome = co_await request_probe(probe.witness, probe.target);
  detector_.record_probe_outcome(probe, outcome);
  execute_actions();
}

DetectorVerdict PeerMonitor::take_verdict() {
  DetectorVerdict verdict = detector_.get_verdict();
  if (!verdict.disconnected_nodes.empty()) {
    disconnected_nodes_ = verdict.disconnected_nodes;
  }
  return verdict;
}

Task<> PeerMonitor::commit_verdict() {
  // Without etcd, a lost peer marks this node down, which then must not rejoin without that peer.
  DetectorVerdict verdict = take_verdict();
  // The verdict is taken again after reading etcd, so it is void if the peer has answered meanwhile
  // or if this node was marked down first.
  const Status status = co_await replicator_.commit_change([&](Placement& placement) {
    detector_.set_placement(std::make_shared<const Placement>(placement));
    verdict = take_verdict();
    apply_verdict(placement, context_.config.node_id, verdict);
    return Status{};
  });
  if (status.ok()) {
    log_verdict(verdict);
  } else {
    co_await sleep_for(context_.config.heartbeat_interval);
  }
  is_committing_ = false;
  execute_actions();
}

Task<HeartbeatOutcome> PeerMonitor::exchange_heartbeat(NodeId node, Duration timeout) {
  wire::PeerHeartbeatRequest request;
  request.set_sender(context_.config.node_id);
  request.set_receiver(node);
  if (Clock::now() >= next_padding_times_[node]) {
    request.mutable_padding()->resize(kPaddingBytes);
  }
  const auto response = co_await context_.peers.call(node, kPeerHeartbeatMethod, request, timeout);
  if (!response.ok()) {
    co_return response.error().code == ErrorCode::kTimeout ? HeartbeatOutcome::kTimedOut
                                                           : HeartbeatOutcome::kConnectionFailed;
  }
  if (!request.padding().empty()) {
    next_padding_times_[node] = Clock::now() + kPaddingInterval;
  }
  replicator_.record_peer_version(node, response->message.placement_version());
  co_return response->message.reaches_etcd() ? HeartbeatOutcome::kAnswered
                                             : HeartbeatOutcome::kAnsweredWithoutEtcd;
}

Task<ProbeOutcome> PeerMonitor::request_probe(NodeId witness, NodeId target) {
  const Duration timeout = detector_.get_timeout(target);
  const Future<ProbeOutcome> outcome =
      start_task(context_.executor, exchange_probe(witness, target, timeout));
  co_return co_await outcome.wait_for(timeout) ? outcome.get_value() : ProbeOutcome::kNoAnswer;
}

Task<ProbeOutcome> PeerMonitor::exchange_probe(NodeId witness, NodeId target, Duration timeout) {
  wire::PeerProbeRequest request;
  request.set_target(target);
  // Whatever evidence extends this node's timeout applies to the witness too.
  request.set_timeout_ms(timeout / 2 / std::chrono::milliseconds(1));
  const TimePoint start_time = Clock::now();
  const auto response = co_await context_.peers.call(witness, kPeerProbeMethod, request,
                                                     kCallTimeoutFactor * timeout);
  if (!response.ok()) {
    co_return ProbeOutcome::kNoAnswer;
  }
  detector_.record_answer_delay(
      witness, Clock::now() - start_time -
                   (response->message.is_reachable() ? Duration::zero() : timeout / 2));
  if (response->message.is_busy()) {
    detector_.record_busy_report(target);
  }
  if (!response->message.is_reachable()) {
    co_return ProbeOutcome::kUnreachable;
  }
  co_return response->message.lacks_etcd() ? ProbeOutcome::kReachableWithoutEtcd
                                           : ProbeOutcome::kReachable;
}

Task<RpcResult<wire::PeerHeartbeatResponse>> PeerMonitor::handle_heartbeat(
    wire::PeerHeartbeatRequest request) {
  if (request.receiver() != context_.config.node_id) {
    co_return make_error(ErrorCode::kUnavailable, "the address of node={} now belongs to node={}",
                         request.receiver(), context_.config.node_id);
  }
  if (is_started_) {
    detector_.record_incoming_heartbeat(request.sender());
    execute_actions();
  }
  wire::PeerHeartbeatResponse response;
  response.set_padding(request.padding());
  response.set_reaches_etcd(replicator_.is_etcd_reachable());
  response.set_placement_version(context_.placements.get_placement()->version);
  co_return response;
}

Task<RpcResult<wire::PeerProbeResponse>> PeerMonitor::handle_probe(wire::PeerProbeRequest request) {
  const TimePoint start_time = Clock::now();
  const auto outcome = co_await exchange_heartbeat(
      request.target(), std::max<Duration>(context_.config.failure_timeout / 2,
                                           std::chrono::milliseconds(request.timeout_ms())));
  wire::PeerProbeResponse response;
  response.set_is_reachable(outcome == HeartbeatOutcome::kAnswered ||
                            outcome == HeartbeatOutcome::kAnsweredWithoutEtcd);
  response.set_lacks_etcd(outcome == HeartbeatOutcome::kAnsweredWithoutEtcd);
  response.set_is_busy(
      outcome == HeartbeatOutcome::kTimedOut &&
      context_.peers.get_health().get_statistics(request.target()).last_response_time > start_time);
  co_return response;
}

}  // namespace trafmat
