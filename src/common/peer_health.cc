#include "common/peer_health.h"

#include <algorithm>

namespace trafmat {
namespace {

// A peer is probed once it has not responded for this long.
constexpr Duration kProbeDelay = 2 * kPeerCheckInterval;
// A node sends and receives at most 125 probes per second, however many are waiting or late.
constexpr Duration kProbeIntervalPerNode = std::chrono::milliseconds(8);
constexpr int kRoundTripFactor = 4;
constexpr int kSmoothingProbeCount = 8;

struct ServiceBudget {
  const char* name;
  RetryBudget::Config config;
};

// By PeerService. A hedged shard costs several ordinary ones, because its standbys read the log.
constexpr std::array<ServiceBudget, kPeerServiceCount> kServiceBudgets = {{
    {"shard", {.tokens_per_success = 0.01}},
    {"coordination", {}},
    {"tile_scan", {}},
    {"part_write", {.tokens_per_success = 0.02}},
    {"part_read", {}},
    {"raw_frame", {}},
    {"log_read", {}},
}};

}  // namespace

PeerHealth::PeerHealth(Metrics& metrics) {
  for (const auto& [name, config] : kServiceBudgets) {
    budgets_.emplace_back(config, metrics, name);
  }
}

PeerState PeerHealth::Peer::get_connection_state(TimePoint now) const {
  const Duration excess = (now < silence_end_time ? statistics.silence : Duration()) -
                          (kRoundTripFactor * statistics.round_trip_time);
  if (now < failure_end_time || excess >= kFailureSilence) {
    return PeerState::kFailed;
  }
  return excess >= kSuspicionSilence ? PeerState::kSuspected : PeerState::kHealthy;
}

const PeerHealth::Peer& PeerHealth::get_peer(NodeId node) const {
  static const Peer kUnknownPeer;
  const auto entry = peers_.find(node);
  return entry == peers_.end() ? kUnknownPeer : entry->second;
}

PeerHealth::Avoidance& PeerHealth::get_avoidance(NodeId node, PeerService service) {
  return peers_[node].avoidances[static_cast<std::size_t>(service)];
}

PeerState PeerHealth::get_state(NodeId node, PeerService service, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  const Peer& peer = get_peer(node);
  const Avoidance& avoidance = peer.avoidances[static_cast<std::size_t>(service)];
  const bool is_avoided = now < avoidance.end_time || avoidance.overdue_call_count > 0;
  return std::max(peer.get_connection_state(now),
                  is_avoided ? PeerState::kSuspected : PeerState::kHealthy);
}

PeerState PeerHealth::get_connection_state(NodeId node, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return get_peer(node).get_connection_state(now);
}

PeerStatistics PeerHealth::get_statistics(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return get_peer(node).statistics;
}

RetryBudget& PeerHealth::get_budget(PeerService service) {
  return budgets_[static_cast<std::size_t>(service)];
}

void PeerHealth::avoid_peer(NodeId node, PeerService service, TimePoint end_time) {
  const std::lock_guard lock(mutex_);
  get_avoidance(node, service).end_time = end_time;
}

void PeerHealth::back_off_peer(NodeId node, PeerService service, TimePoint now, Duration min_period,
                               Duration max_period) {
  const std::lock_guard lock(mutex_);
  Avoidance& avoidance = get_avoidance(node, service);
  avoidance.period = std::clamp(2 * avoidance.period, min_period, max_period);
  avoidance.end_time = now + avoidance.period;
}

void PeerHealth::restore_peer(NodeId node, PeerService service) {
  const std::lock_guard lock(mutex_);
  Avoidance& avoidance = get_avoidance(node, service);
  avoidance.end_time = TimePoint::min();
  avoidance.period = {};
}

void PeerHealth::add_overdue_call(NodeId node, PeerService service, TimePoint start_time) {
  const std::lock_guard lock(mutex_);
  Avoidance& avoidance = get_avoidance(node, service);
  if (avoidance.overdue_call_count++ == 0) {
    avoidance.overdue_time = start_time;
  }
}

void PeerHealth::remove_overdue_call(NodeId node, PeerService service) {
  const std::lock_guard lock(mutex_);
  --get_avoidance(node, service).overdue_call_count;
}

std::optional<TimePoint> PeerHealth::find_overdue_time(NodeId node, PeerService service) const {
  const std::lock_guard lock(mutex_);
  const Avoidance& avoidance = get_peer(node).avoidances[static_cast<std::size_t>(service)];
  return avoidance.overdue_call_count > 0 ? std::optional(avoidance.overdue_time) : std::nullopt;
}

void PeerHealth::record_call_start(NodeId node) {
  const std::lock_guard lock(mutex_);
  ++peers_[node].statistics.pending_call_count;
}

void PeerHealth::record_call_end(NodeId node, CallOutcome outcome, TimePoint now) {
  const std::lock_guard lock(mutex_);
  Peer& peer = peers_[node];
  --peer.statistics.pending_call_count;
  if (outcome == CallOutcome::kResponse) {
    peer.statistics.last_response_time = now;
    peer.statistics.silence = {};
    peer.failure_end_time = TimePoint::min();
    return;
  }
  ++peer.statistics.error_count;
  // A timeout alone says nothing about the peer: its handler may only be costly.
  if (outcome == CallOutcome::kConnectionFailure) {
    peer.failure_end_time = now + kConnectionFailurePeriod;
  }
}

bool PeerHealth::try_start_probe(NodeId node, TimePoint now, std::ptrdiff_t node_count) {
  const std::lock_guard lock(mutex_);
  Peer& peer = peers_[node];
  const Duration interval = std::max(kProbeDelay, kProbeIntervalPerNode * node_count);
  if (peer.is_probed || now < peer.statistics.last_response_time + kProbeDelay ||
      now < peer.probe_time + interval) {
    return false;
  }
  if (now >= peer.silence_end_time) {
    peer.statistics.silence = {};
  }
  peer.is_probed = true;
  peer.probe_time = now;
  return true;
}

void PeerHealth::add_silence(NodeId node, Duration duration, TimePoint now) {
  const std::lock_guard lock(mutex_);
  Peer& peer = peers_[node];
  peer.statistics.silence += duration;
  peer.silence_end_time = now + kConnectionFailurePeriod;
}

void PeerHealth::finish_probe(NodeId node, std::optional<Duration> round_trip_time) {
  const std::lock_guard lock(mutex_);
  Peer& peer = peers_[node];
  peer.is_probed = false;
  if (round_trip_time) {
    // The limit keeps the probe that outlasted a pause from hiding the next one.
    Duration& mean = peer.statistics.round_trip_time;
    mean +=
        (std::min(*round_trip_time, (2 * mean) + kSuspicionSilence) - mean) / kSmoothingProbeCount;
  }
}

}  // namespace trafmat
