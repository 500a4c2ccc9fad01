#include "common/peer_health.h"

#include <algorithm>

namespace trafmat {
namespace {

// Exceeds the time between two failed heartbeats.
constexpr Duration kUnreachablePeriod = std::chrono::seconds(5);
// A peer is probed once it has not responded for this long.
constexpr Duration kProbeDelay = 2 * kPeerCheckInterval;
// A node sends and receives at most 125 probes per second, however many are waiting or late.
constexpr Duration kProbeIntervalPerNode = std::chrono::milliseconds(8);
constexpr int kRoundTripFactor = 4;
constexpr int kSmoothingProbeCount = 8;
// After a peer has recovered from a silence, suspicion needs this many times as much, and a failure
// as many times that. The limit falls by 1 ms in kSuspicionDecayDivisor ms.
constexpr int kRecoveredSilenceFactor = 2;
constexpr Duration kMaxSuspicionSilence = std::chrono::seconds(1);
constexpr int kSuspicionDecayDivisor = 50;

// Whether a hedge repeats work on the processors, rather than only a transfer.
bool has_costly_hedges(PeerService service) {
  return service == PeerService::kShard || service == PeerService::kCoordination ||
         service == PeerService::kTileScan || service == PeerService::kPartRead;
}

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

PeerHealth::PeerHealth(Metrics& metrics, std::function<bool()> is_saturated)
    : is_saturated_(std::move(is_saturated)) {
  for (const auto& [name, config] : kServiceBudgets) {
    budgets_.emplace_back(config, metrics, name);
  }
}

PeerState PeerHealth::get_connection_state(const Peer& peer, TimePoint now) const {
  const Duration excess = (now < peer.silence_end_time ? peer.statistics.silence : Duration()) -
                          (kRoundTripFactor * peer.statistics.round_trip_time);
  const Duration suspicion_silence = get_suspicion_silence(now);
  if (now < peer.failure_end_time ||
      excess >= std::max(kFailureSilence, kRecoveredSilenceFactor * suspicion_silence)) {
    return PeerState::kFailed;
  }
  return excess >= suspicion_silence ? PeerState::kSuspected : PeerState::kHealthy;
}

Duration PeerHealth::get_suspicion_silence(TimePoint now) const {
  return std::max(kSuspicionSilence,
                  raised_suspicion_silence_ - ((now - raise_time_) / kSuspicionDecayDivisor));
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
  std::unique_lock lock(mutex_);
  const Peer& peer = get_peer(node);
  const Avoidance& avoidance = peer.avoidances[static_cast<std::size_t>(service)];
  const bool is_avoided = now < avoidance.end_time || avoidance.overdue_call_count > 0;
  const PeerState state = std::max(get_connection_state(peer, now),
                                   is_avoided ? PeerState::kSuspected : PeerState::kHealthy);
  lock.unlock();
  return state == PeerState::kSuspected && has_costly_hedges(service) && !allows_read_hedges()
             ? PeerState::kHealthy
             : state;
}

PeerState PeerHealth::get_connection_state(NodeId node, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return get_connection_state(get_peer(node), now);
}

PeerStatistics PeerHealth::get_statistics(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return get_peer(node).statistics;
}

std::vector<NodeId> PeerHealth::list_unreachable_peers(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  std::vector<NodeId> nodes;
  for (const auto& [node, peer] : peers_) {
    if (now < peer.unreachable_end_time) {
      nodes.push_back(node);
    }
  }
  return nodes;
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

void PeerHealth::record_lateness(NodeId node, PeerService service, bool is_late, TimePoint now) {
  const std::lock_guard lock(mutex_);
  Avoidance& avoidance = get_avoidance(node, service);
  avoidance.late_calls = (avoidance.late_calls << 1).set(0, is_late);
  // Calls that began before the back-off do not prolong it.
  if (is_late && avoidance.late_calls.count() > 1 && now >= avoidance.end_time) {
    avoidance.period = std::clamp(2 * avoidance.period, kMinLatePeriod, kMaxLatePeriod);
    avoidance.end_time = now + avoidance.period;
  } else if (avoidance.late_calls.none() && now >= avoidance.end_time) {
    avoidance.period = {};
  }
}

bool PeerHealth::is_avoided(NodeId node, PeerService service, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return now < get_peer(node).avoidances[static_cast<std::size_t>(service)].end_time;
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
    // A longer silence was a pause, which says nothing about the next delay.
    if (const Duration silence = peer.statistics.silence;
        peer.is_probed && silence <= kMaxSuspicionSilence &&
        kRecoveredSilenceFactor * silence > get_suspicion_silence(now)) {
      raised_suspicion_silence_ = std::min(kRecoveredSilenceFactor * silence, kMaxSuspicionSilence);
      raise_time_ = now;
    }
    peer.statistics.last_response_time = now;
    peer.statistics.silence = {};
    peer.failure_end_time = peer.unreachable_end_time = TimePoint::min();
    return;
  }
  if (peer.statistics.last_response_time + kConnectionFailurePeriod < now) {
    peer.unreachable_end_time = now + kUnreachablePeriod;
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
