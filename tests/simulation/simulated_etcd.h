#pragma once

#include <functional>
#include <map>
#include <vector>

#include "simulation/simulated_network.h"
#include "storage/log/leader/leader_environment.h"

namespace trafmat::simulation {

// The linearizable metadata of one log, behind the simulated network: an update whose caller got
// an error may have been applied, or may be applied later.
class SimulatedEtcd {
 public:
  // Called after each applied update, with the head that it replaced.
  using Listener = std::function<void(const LogHead& previous, const MetadataUpdate&)>;

  SimulatedEtcd(Simulator& simulator, const Scenario& scenario, SimulatedNetwork& network)
      : simulator_(simulator), latency_(scenario.etcd_latency), network_(network) {}

  void add_listener(Listener listener) { listeners_.push_back(std::move(listener)); }

  void load_head(NodeId caller, LeaderEnvironment::HeadCallback done);
  void load_segments(NodeId caller, OffsetRange sequences,
                     LeaderEnvironment::SegmentsCallback done);
  void update_metadata(NodeId caller, MetadataUpdate update,
                       LeaderEnvironment::UpdateCallback done);

  // Updates that are still in flight fail afterward.
  void erase_metadata() {
    head_ = {};
    closed_segments_.clear();
    ++revision_;
  }

  // As `trafmat recover --force-takeover`.
  void force_takeover() {
    if (head_.awaits_lost_copies && head_.forced_takeover_deadline == 0) {
      simulator_.count_situation("forced takeover");
      head_.forced_takeover_deadline = INT64_MAX;
      ++head_.version;
      ++revision_;
    }
  }

  [[nodiscard]] const LogHead& get_head() const { return head_; }
  // By first sequence number.
  [[nodiscard]] const std::map<std::uint64_t, StoredSegment>& get_closed_segments() const {
    return closed_segments_;
  }

 private:
  std::optional<std::int64_t> apply_update(const MetadataUpdate& update);

  Simulator& simulator_;
  Duration latency_;
  SimulatedNetwork& network_;
  std::vector<Listener> listeners_;
  std::int64_t revision_ = 0;
  LogHead head_;
  std::map<std::uint64_t, StoredSegment> closed_segments_;
};

}  // namespace trafmat::simulation
