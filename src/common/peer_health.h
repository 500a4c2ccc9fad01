#pragma once

#include <array>
#include <bitset>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"
#include "common/retry_budget.h"

namespace trafmat {

// A kind of call. Each has its own budget, and avoids its own peers: a node with a full disk
// refuses writes, and still evaluates shards.
enum class PeerService : std::uint8_t {
  kShard,
  kCoordination,
  kTileScan,
  kPartWrite,
  kPartRead,
  kRawFrame,
  kLogRead,
};
inline constexpr std::size_t kPeerServiceCount = 7;

// In increasing order of severity.
enum class PeerState : std::uint8_t {
  kHealthy,
  kSuspected,  // Briefly silent, or avoided. Work around it as far as the budget allows.
  kFailed,     // Its connection failed, or it has been silent for long. That needs no budget.
};

enum class CallOutcome : std::uint8_t { kResponse, kTimeout, kConnectionFailure };

// How often a caller that waits for a peer checks its state.
inline constexpr Duration kPeerCheckInterval = std::chrono::milliseconds(25);

struct PeerStatistics {
  std::size_t pending_call_count = 0;
  std::uint64_t error_count = 0;  // Calls without a response.
  TimePoint last_response_time = TimePoint::min();
  Duration round_trip_time{};  // A moving average over its probes.
  Duration silence{};          // How long probes have waited since the last response.
};

// What one process has observed of the nodes that it calls. It only directs work: a wrong state
// costs a redundant call, and never marks a node down. Performs no I/O. Thread-safe.
class PeerHealth {
 public:
  // Each limit on the silence is extended by a multiple of the peer's round-trip time. Both also
  // stay above the short silences from which any peer has recently recovered.
  static constexpr Duration kSuspicionSilence = std::chrono::milliseconds(100);
  static constexpr Duration kFailureSilence = std::chrono::milliseconds(500);
  // A connection failure, or the silence of a probe that has ended, counts for this long or until
  // the next response.
  static constexpr Duration kConnectionFailurePeriod = std::chrono::seconds(1);
  // The bounds of the back-off from a peer that is repeatedly late.
  static constexpr Duration kMinLatePeriod = std::chrono::seconds(1);
  static constexpr Duration kMaxLatePeriod = std::chrono::seconds(4);

  // `is_saturated` tells whether this process lacks processors.
  explicit PeerHealth(Metrics& metrics, std::function<bool()> is_saturated = [] { return false; });

  // Whether a read may be repeated on another node because its peer is late. If this process is
  // saturated too, the cause is load, to which a hedge only adds.
  [[nodiscard]] bool allows_read_hedges() const { return !is_saturated_(); }

  // Suspects no peer of an evaluation or a scan unless allows_read_hedges().
  [[nodiscard]] PeerState get_state(NodeId node, PeerService service, TimePoint now) const;
  // As get_state(), but ignores avoid_peer() and overdue calls.
  [[nodiscard]] PeerState get_connection_state(NodeId node, TimePoint now) const;
  [[nodiscard]] PeerStatistics get_statistics(NodeId node) const;
  // Returns the peers of which a call has failed recently, after a second without any response.
  [[nodiscard]] std::vector<NodeId> list_unreachable_peers(TimePoint now) const;
  [[nodiscard]] RetryBudget& get_budget(PeerService service);

  // Suspects `node` for `service` until `end_time`, which replaces an earlier one.
  void avoid_peer(NodeId node, PeerService service, TimePoint end_time);
  // As avoid_peer(), for `min_period`, or for twice the previous period up to `max_period`.
  void back_off_peer(NodeId node, PeerService service, TimePoint now, Duration min_period,
                     Duration max_period);
  // Ends the effect of the two functions above.
  void restore_peer(NodeId node, PeerService service);

  // Records whether a call took far longer than those that other peers got at the same time. Backs
  // off from a peer if it was, and one of its previous three was too. Restores it after four
  // others.
  void record_lateness(NodeId node, PeerService service, bool is_late, TimePoint now);
  // Whether one of the functions above applies to `node` now, even if this process is saturated.
  [[nodiscard]] bool is_avoided(NodeId node, PeerService service, TimePoint now) const;

  // Suspects `node` for `service` until each overdue call has been removed again.
  void add_overdue_call(NodeId node, PeerService service, TimePoint start_time);
  void remove_overdue_call(NodeId node, PeerService service);
  // Returns the start_time of the call since which `node` has had overdue calls.
  [[nodiscard]] std::optional<TimePoint> find_overdue_time(NodeId node, PeerService service) const;

  // For the transport: each record_call_start() is followed by one record_call_end().
  void record_call_start(NodeId node);
  void record_call_end(NodeId node, CallOutcome outcome, TimePoint now);

  // Returns true if `node` has not responded lately and has no running probe. The caller then
  // sends a request that is answered at once, calls add_silence() while it waits, and then
  // finish_probe(). Silence is counted in timer ticks, so that it omits this process's own pauses.
  // The interval between the probes of one peer grows with the cluster's `node_count`.
  [[nodiscard]] bool try_start_probe(NodeId node, TimePoint now, std::ptrdiff_t node_count = 1);
  void add_silence(NodeId node, Duration duration, TimePoint now);
  void finish_probe(NodeId node, std::optional<Duration> round_trip_time);

 private:
  struct Avoidance {
    TimePoint end_time = TimePoint::min();
    Duration period{};          // Of the last back_off_peer().
    std::bitset<4> late_calls;  // The last calls of record_lateness(), newest first.
    std::size_t overdue_call_count = 0;
    TimePoint overdue_time;
  };

  struct Peer {
    PeerStatistics statistics;
    TimePoint unreachable_end_time = TimePoint::min();
    TimePoint failure_end_time = TimePoint::min();
    TimePoint silence_end_time = TimePoint::min();  // Of the effect of statistics.silence.
    TimePoint probe_time = TimePoint::min();        // Of the last probe's start.
    bool is_probed = false;
    std::array<Avoidance, kPeerServiceCount> avoidances;
  };

  // These require mutex_.
  [[nodiscard]] PeerState get_connection_state(const Peer& peer, TimePoint now) const;
  [[nodiscard]] Duration get_suspicion_silence(TimePoint now) const;
  [[nodiscard]] const Peer& get_peer(NodeId node) const;
  [[nodiscard]] Avoidance& get_avoidance(NodeId node, PeerService service);

  const std::function<bool()> is_saturated_;
  std::deque<RetryBudget> budgets_;  // By service.
  mutable std::mutex mutex_;
  std::map<NodeId, Peer> peers_;
  Duration raised_suspicion_silence_{};  // It decays from raise_time_ on.
  TimePoint raise_time_;
};

}  // namespace trafmat
