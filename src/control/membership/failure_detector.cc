#include "control/membership/failure_detector.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "control/placement/cells.h"

namespace trafmat {
namespace {

constexpr std::size_t kSuccessorCount = 2;

// A small sample of the nodes indicates a majority only if it is unanimous. If it is
// not, a large sample decides by simple majority.
constexpr std::size_t kSmallSampleSize = 12;
constexpr std::size_t kLargeSampleSize = 64;
constexpr std::size_t kHolderWitnessCount = 2;
// The next round starts this long after a large one, and after an answer of the peer's
// predecessors, which every other node may be asking.
constexpr int kLargeRoundTimeouts = 2;

// The first failure may be of a stale connection; the second is of a new one.
constexpr int kConnectionFailureLimit = 2;

// In failure timeouts: the silence after which a peer fails without a unanimous majority, and the
// total silence of reachable peers after which this node marks itself down.
constexpr int kUnconfirmedTimeouts = 4;
constexpr int kDisconnectedTimeouts = 8;

constexpr int kMaxSelfRemovalCount = 2;
constexpr std::size_t kMaxBlamedPeerCount = 2;

// While a peer answers other calls, its silence passes this many times slower. It does pass,
// because a path that drops large packets still carries small calls.
constexpr int kRespondingSlowdown = 4;
// The same while the peer or this node is overloaded. An overloaded peer has no roles to move.
constexpr int kOverloadedSlowdown = 3;
// For kDisconnectedTimeouts after late answers, a verdict without a majority takes this many times
// as long: the silent nodes are probably just later still.
constexpr int kLateAnswerSlowdown = 4;

// The budget for probes and extra heartbeats. Its last messages are reserved for the successors
// and for the first round of each other peer.
constexpr double kMessagesPerInterval = 4;
constexpr double kMaxMessageCost = 16;
constexpr double kMinMessageBudget = -256;
constexpr double kMaxMessageBudget = 1024;
constexpr double kReservedMessageCount = 512;

// When etcd recovers for everyone, a peer notices within this many of this node's polls.
constexpr int kPollsWithoutEtcdLimit = 5;

}  // namespace

void apply_verdict(Placement& placement, NodeId observer, const DetectorVerdict& verdict) {
  for (const NodeId node : verdict.failed_nodes) {
    placement.find_node(node)->is_up = false;
  }
  for (const NodeId node : verdict.nodes_without_etcd) {
    placement.find_node(node)->reaches_etcd = false;
  }
  if (!verdict.disconnected_nodes.empty()) {
    placement.find_node(observer)->is_up = false;
  }
}

FailureDetector::FailureDetector(ClusterConfig config, Incarnation incarnation,
                                 PlacementPtr placement, std::uint64_t seed)
    : config_(std::move(config)),
      incarnation_(incarnation),
      placement_(std::move(placement)),
      random_(seed),
      timeouts_(config_),
      message_budget_(kMaxMessageBudget),
      startup_deadline_(config_.startup_timeout) {
  const std::vector<NodeId> up_nodes = placement_->get_up_nodes();
  starting_nodes_.insert(up_nodes.begin(), up_nodes.end());
  select_successors();
}

void FailureDetector::set_placement(PlacementPtr placement) {
  if (placement->version <= placement_->version) {
    return;
  }
  const auto has_ended = [&](NodeId node) {
    return !placement->is_process_up(node, placement_->find_node(node)->incarnation);
  };
  std::erase_if(peers_, [&](const auto& entry) { return has_ended(entry.first); });
  if (std::erase_if(starting_nodes_, has_ended) > 0) {
    startup_deadline_ = now_ + config_.startup_timeout;
  }
  if (placement->writer != kNoNode && !placement->is_node_up(placement->writer)) {
    for (auto& [node, peer] : peers_) {
      if (peer.silence) {
        ++peer.silence->self_removal_count;
      }
    }
  }
  timeouts_.record_placement(*placement_, *placement);
  for (const NodeId node : get_successors()) {
    if (has_ended(node)) {
      timeouts_.remove_successor(node);
    }
  }
  placement_ = std::move(placement);
  select_successors();
}

// Neighbours are in different failure domains, so the nodes of a lost one are detected together.
void FailureDetector::arrange_ring() {
  domains_ = FailureDomains(*placement_);
  ring_.resize(placement_->nodes.size());
  std::ranges::transform(placement_->nodes, ring_.begin(), &NodeInfo::id);
  ring_ = domains_.interleave_nodes(std::move(ring_));
}

std::vector<NodeId> FailureDetector::get_ring_after(NodeId node) const {
  std::vector<NodeId> ring = ring_;
  std::ranges::rotate(ring, std::ranges::find(ring, node));
  std::erase_if(ring,
                [&](NodeId other) { return other == node || !placement_->is_node_up(other); });
  return ring;
}

std::vector<NodeId> FailureDetector::get_successors() const {
  std::vector<NodeId> ring = get_ring_after(config_.node_id);
  ring.resize(std::min(ring.size(), kSuccessorCount));
  return ring;
}

void FailureDetector::select_successors() {
  arrange_ring();
  const std::vector<NodeId> successors = get_successors();
  for (auto& [node, peer] : peers_) {
    if (std::ranges::count(successors, node) == 0) {
      peer.is_successor = false;
      timeouts_.remove_successor(node);
    }
  }
  for (const NodeId node : successors) {
    peers_[node].is_successor = true;
    send_heartbeat(node, peers_[node]);
  }
}

void FailureDetector::advance_time(Duration elapsed, const ResponseLookup& find_response_age) {
  const Duration delay = std::max(elapsed - config_.heartbeat_interval, Duration::zero());
  now_ += elapsed - delay;
  timeouts_.advance_time(now_, delay);
  message_budget_ =
      std::clamp(message_budget_ + kMessagesPerInterval, kMinMessageBudget, kMaxMessageBudget);
  if (now_ >= startup_deadline_) {
    starting_nodes_.clear();
  }
  std::erase_if(late_answer_times_, [&](const auto& entry) {
    return now_ - entry.second > kDisconnectedTimeouts * config_.failure_timeout;
  });
  for (auto& [node, peer] : peers_) {
    if (const auto age =
            peer.silence && find_response_age ? find_response_age(node) : std::nullopt) {
      peer.silence->response_time = now_ - *age;
    }
    start_probe_round_if_due(node, peer);
    send_heartbeat(node, peer);
  }
}

void FailureDetector::send_heartbeat(NodeId node, Peer& peer) {
  if (!peer.silence) {
    peer.silence = Silence{.start_time = now_};
  }
  if (!std::exchange(peer.is_heartbeat_pending, true)) {
    actions_.heartbeats.push_back(node);
    message_budget_ -= peer.is_successor ? 0 : get_message_cost(node);
  }
}

void FailureDetector::report_unresponsive(NodeId node) {
  if (message_budget_ > kReservedMessageCount) {
    monitor_node(node);
  }
}

void FailureDetector::monitor_node(NodeId node) {
  if (node == config_.node_id || !placement_->is_node_up(node)) {
    return;
  }
  if (Peer& peer = peers_[node]; !peer.silence) {
    send_heartbeat(node, peer);
  }
}

void FailureDetector::record_heartbeat_outcome(NodeId node, HeartbeatOutcome outcome,
                                               Duration round_trip_time) {
  const auto entry = peers_.find(node);
  if (entry == peers_.end() || !std::exchange(entry->second.is_heartbeat_pending, false)) {
    return;
  }
  Peer& peer = entry->second;
  if (outcome == HeartbeatOutcome::kTimedOut) {
    return;
  }
  if (outcome == HeartbeatOutcome::kConnectionFailed) {
    if (++peer.silence->connection_failure_count < kConnectionFailureLimit) {
      send_heartbeat(node, peer);
    }
    // The process has probably exited, so this one round waits for no budget.
    start_probe_round_if_due(
        node, peer,
        peer.is_successor && peer.silence->connection_failure_count == kConnectionFailureLimit);
    return;
  }
  last_answer_time_ = now_;
  record_answer_delay(node, round_trip_time);
  starting_nodes_.erase(node);
  peer.silence.reset();
  peer.record_etcd_state(outcome == HeartbeatOutcome::kAnswered);
  if (peer.is_successor) {
    timeouts_.record_answer(node, round_trip_time);
  } else {
    peers_.erase(entry);
  }
}

void FailureDetector::record_answer_delay(NodeId node, Duration delay) {
  if (delay >= config_.failure_timeout / 2) {
    late_answer_times_[domains_.get_domain(node)] = now_;
  }
}

void FailureDetector::record_busy_report(NodeId node) {
  if (const auto entry = peers_.find(node); entry != peers_.end() && entry->second.silence) {
    entry->second.silence->busy_end_time = now_ + (kUnconfirmedTimeouts * get_timeout(node));
  }
}

void FailureDetector::record_incoming_heartbeat(NodeId sender) {
  // A down node gets no heartbeat, so its lack of answers is no evidence that sending is blocked.
  if (!placement_->is_node_up(sender)) {
    return;
  }
  last_incoming_time_ = now_;
  if (first_incoming_time_ <= last_answer_time_) {
    first_incoming_time_ = now_;
  }
  if (now_ - last_answer_time_ >= config_.failure_timeout) {
    monitor_node(sender);  // Tests whether this node can send at all.
  }
}

FailureDetector::Witnesses FailureDetector::select_witnesses(NodeId node, const Peer& peer) {
  std::vector<NodeId> candidates = get_ring_after(node);
  std::erase(candidates, config_.node_id);
  if (candidates.size() <= kSmallSampleSize) {
    return {candidates, (candidates.size() / 2) + 1};
  }
  const std::optional<ProbeRound>& previous = peer.silence->decided_round;
  if (!peer.is_successor &&
      (!previous || previous->reachable_count + previous->unreachable_count > 0)) {
    // While the peer's predecessors answer, they dispute the silence or act on it themselves.
    return {{candidates.end() - kSuccessorCount, candidates.end()}, kSuccessorCount + 1, true};
  }

  // A copy of the generator repeats a sample, so false alarms reuse open connections.
  std::vector<NodeId> sample;
  if (previous && previous->unreachable_count >= previous->reachable_count) {
    std::ranges::sample(candidates, std::back_inserter(sample), kLargeSampleSize,
                        std::minstd_rand(random_));
    return {sample, (sample.size() / 2) + 1};
  }
  // The peer's whole domain may have failed, and would then prevent a unanimous result.
  const auto shares_domain = [&](NodeId other) { return !domains_.are_independent(node, other); };
  if (2 * std::ranges::count_if(candidates, shares_domain) < std::ssize(candidates)) {
    std::erase_if(candidates, shares_domain);
  }
  std::ranges::sample(candidates, std::back_inserter(sample), kSmallSampleSize,
                      std::minstd_rand(random_));
  add_holders(node, candidates, sample);
  return {sample, sample.size()};
}

void FailureDetector::add_holders(NodeId node, const std::vector<NodeId>& candidates,
                                  std::vector<NodeId>& witnesses) const {
  if (!placement_->has_cells()) {
    return;
  }
  const Cells cells(placement_);
  std::set<NodeId> holders;
  for (const FeedInfo& feed : placement_->feeds) {
    const NodeId holder = cells.get_holder(cells.get_cell(node), feed.id);
    if (std::ranges::count(candidates, holder) > 0 && holders.insert(holder).second &&
        std::ranges::count(witnesses, holder) == 0) {
      witnesses.push_back(holder);
    }
    if (holders.size() == kHolderWitnessCount) {
      return;
    }
  }
}

void FailureDetector::start_probe_round_if_due(NodeId node, Peer& peer, bool is_urgent) {
  // A witness waits for half a failure timeout, so the round ends when the timeout does.
  if (!peer.silence || peer.silence->running_round || starting_nodes_.contains(node) ||
      !placement_->is_process_up(config_.node_id, incarnation_) ||
      get_weighted_silence(node, peer) < get_timeout(node) - config_.failure_timeout / 2) {
    return;
  }
  const bool may_use_reserve = peer.is_successor || !peer.silence->decided_round;
  if (!is_urgent && (now_ < peer.silence->next_round_time ||
                     message_budget_ <= (may_use_reserve ? 0 : kReservedMessageCount))) {
    return;
  }
  const auto [witnesses, required_count, has_only_predecessors] = select_witnesses(node, peer);
  message_budget_ -= get_message_cost(node) * static_cast<double>(witnesses.size());
  if (witnesses.size() > required_count && witnesses.size() > kSmallSampleSize) {
    peer.silence->next_round_time = now_ + (kLargeRoundTimeouts * get_timeout(node));
  }
  const ProbeRound round{.id = next_round_id_++,
                         .required_count = required_count,
                         .pending_count = witnesses.size(),
                         .has_only_predecessors = has_only_predecessors};
  (witnesses.empty() ? peer.silence->decided_round : peer.silence->running_round) = round;
  for (const NodeId witness : witnesses) {
    actions_.probes.push_back({node, witness, round.id});
  }
}

void FailureDetector::record_probe_outcome(const IndirectProbe& probe, ProbeOutcome outcome) {
  if (outcome != ProbeOutcome::kNoAnswer) {
    last_answer_time_ = now_;
  }
  const auto entry = peers_.find(probe.target);
  if (entry == peers_.end() || !entry->second.silence) {
    return;
  }
  Silence& silence = *entry->second.silence;
  if (is_reachable(outcome)) {
    entry->second.record_etcd_state(outcome == ProbeOutcome::kReachable);
  }
  // Finds the other nodes of a mass failure. The conditions prevent a chain reaction under
  // overload.
  if (outcome == ProbeOutcome::kNoAnswer && entry->second.is_successor &&
      get_weighted_silence(probe.target, entry->second) >= get_timeout(probe.target)) {
    report_unresponsive(probe.witness);
  }
  if (!silence.running_round || silence.running_round->id != probe.round_id) {
    return;
  }
  ProbeRound& round = *silence.running_round;
  --round.pending_count;
  round.reachable_count += is_reachable(outcome) ? 1 : 0;
  round.unreachable_count += outcome == ProbeOutcome::kUnreachable ? 1 : 0;
  if (round.has_only_predecessors && outcome != ProbeOutcome::kNoAnswer) {
    silence.next_round_time = now_ + (kLargeRoundTimeouts * get_timeout(probe.target));
  }
  if (round.pending_count == 0 || round.has_majority()) {
    silence.decided_round = std::exchange(silence.running_round, std::nullopt);
  }
}

void FailureDetector::record_etcd_poll(bool succeeded) {
  for (auto& [node, peer] : peers_) {
    if (peer.polls_without_etcd) {
      peer.polls_without_etcd = succeeded ? *peer.polls_without_etcd + 1 : 0;
    }
  }
}

DetectorActions FailureDetector::take_actions() { return std::exchange(actions_, {}); }

// A message may open a TLS connection, which a saturated cluster can least afford.
double FailureDetector::get_message_cost(NodeId node) const {
  const double factor = to_seconds(get_timeout(node)) / to_seconds(config_.failure_timeout);
  return std::min(factor * factor, kMaxMessageCost);
}

Duration FailureDetector::get_silence(NodeId node, const Peer& peer) const {
  const Duration elapsed = now_ - peer.silence->start_time;
  if (now_ < peer.silence->busy_end_time) {
    return elapsed / kRespondingSlowdown;
  }
  const bool has_overload =
      placement_->is_node_overloaded(node) || placement_->is_node_overloaded(config_.node_id);
  const Duration silence = elapsed / (has_overload ? kOverloadedSlowdown : 1);
  if (!peer.silence->response_time) {
    return silence;
  }
  // A response can be read up to an interval after the peer has stopped.
  return std::clamp(now_ - *peer.silence->response_time + config_.heartbeat_interval,
                    elapsed / kRespondingSlowdown, silence);
}

Duration FailureDetector::get_weighted_silence(NodeId node, const Peer& peer) const {
  Duration silence = get_silence(node, peer);
  if (peer.silence->connection_failure_count >= kConnectionFailureLimit) {
    silence += get_timeout(node);
  }
  // Every node may report the same peer. Only its two predecessors act without delay.
  return peer.is_successor ? silence : silence - get_timeout(node);
}

bool FailureDetector::is_sending_blocked() const {
  return now_ - last_incoming_time_ < config_.failure_timeout &&
         first_incoming_time_ > last_answer_time_ &&
         last_incoming_time_ - first_incoming_time_ >= 2 * config_.failure_timeout;
}

bool FailureDetector::has_late_answers() const { return late_answer_times_.size() > 1; }

// If the only lost peer is known to have a fault, it is marked down instead of this node. An
// overloaded peer may be losing packets, and one without etcd cannot mark itself down.
void FailureDetector::blame_faulty_peer(DetectorVerdict& verdict) const {
  if (verdict.disconnected_nodes.size() != 1) {
    return;
  }
  const NodeId node = verdict.disconnected_nodes.front();
  const Peer& peer = peers_.at(node);
  const bool is_overloaded = placement_->is_node_overloaded(node);
  if ((!is_overloaded && !peer.polls_without_etcd) ||
      peer.silence->decided_round->reachable_count == 0) {
    return;
  }
  verdict.disconnected_nodes.clear();
  if (is_overloaded || peer.polls_without_etcd >= kPollsWithoutEtcdLimit) {
    verdict.failed_nodes.push_back(node);
  }
}

DetectorVerdict FailureDetector::get_verdict() const {
  DetectorVerdict verdict;
  if (!placement_->is_process_up(config_.node_id, incarnation_)) {
    return verdict;
  }
  // In a large cluster, a majority needs longer to find all nodes of a minority.
  const int undisputed_factor = placement_->nodes.size() > kSmallSampleSize + 2 ? 2 : 1;
  double disconnected_timeout_count = 0;
  for (const auto& [node, peer] : peers_) {
    if (peer.polls_without_etcd >= kPollsWithoutEtcdLimit &&
        placement_->find_node(node)->reaches_etcd) {
      verdict.nodes_without_etcd.push_back(node);
    }
    if (!peer.silence || !peer.silence->decided_round) {
      continue;
    }
    const ProbeRound& round = *peer.silence->decided_round;
    const bool is_slowed = !round.has_majority() && has_late_answers() &&
                           peer.silence->connection_failure_count < kConnectionFailureLimit;
    const Duration silence = get_silence(node, peer) / (is_slowed ? kLateAnswerSlowdown : 1);
    const Duration timeout = get_timeout(node);
    const bool is_disputed = round.reachable_count > 0 || is_sending_blocked();
    if (silence < (is_disputed ? 1 : undisputed_factor) * kUnconfirmedTimeouts * timeout) {
      if (round.has_majority() && !is_disputed && get_weighted_silence(node, peer) >= timeout) {
        verdict.failed_nodes.push_back(node);
      }
    } else if (round.has_majority() || !is_disputed) {
      verdict.failed_nodes.push_back(node);
    } else {
      verdict.disconnected_nodes.push_back(node);
      disconnected_timeout_count += to_seconds(silence) / to_seconds(timeout);
    }
  }
  // Of two disconnected nodes, the one that has lost more peers reaches this limit first.
  if (disconnected_timeout_count < kDisconnectedTimeouts) {
    verdict.disconnected_nodes.clear();
  }
  blame_faulty_peer(verdict);
  // An overloaded node answers its witnesses but accepts no new connections. Without this rule,
  // every other node that calls it would mark itself down.
  const auto has_removed_others = [&](NodeId node) {
    return peers_.at(node).silence->self_removal_count >= kMaxSelfRemovalCount;
  };
  if (placement_->nodes.size() > kDefaultMaxCellCount &&
      verdict.disconnected_nodes.size() <= kMaxBlamedPeerCount &&
      std::ranges::all_of(verdict.disconnected_nodes, has_removed_others)) {
    std::ranges::copy(std::exchange(verdict.disconnected_nodes, {}),
                      std::back_inserter(verdict.failed_nodes));
  }
  return verdict;
}

}  // namespace trafmat
