#include "simulation/part_simulation.h"

#include <algorithm>
#include <array>
#include <map>
#include <memory>

#include "simulation/part_checker.h"
#include "simulation/part_writers.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kFaultPeriod = 40s;
constexpr Duration kRecoveryPeriod = 90s;
// A leader polls a node, or gives up on it, within this time.
constexpr Duration kMaxReportDelay = 8s;
constexpr std::size_t kMaxDamagedCount = 2;

class PartSimulation {
 public:
  PartSimulation(Simulator& simulator, PartDefect defect, ClusterShape shape)
      : simulator_(simulator), cluster_(simulator, defect, shape) {
    start_leader();
  }

  void run() {
    repeat_action(cluster_.scenario.batch_interval * 3, [this] { write_frame(); });
    repeat_action(cluster_.scenario.fault_interval, [this] { inject_fault(); });
    repeat_action(4s, [this] { request_audits(); });
    if (!cluster_.has_addresses) {
      simulator_.schedule_event(kFaultPeriod / 2, [this] {
        cluster_.has_addresses = true;
        update_placement();
      });
    }
    for (Duration time{}; time < kFaultPeriod; time += 500ms) {
      simulator_.run_for(500ms);
      check_cluster();
    }
    stop_faults();
    simulator_.run_for(kRecoveryPeriod);
    check_cluster();
    check_recovered();
    check_leader_change(/*may_remove_parts=*/true);
    check_leader_change(/*may_remove_parts=*/false);
  }

 private:
  PartLeader& get_leader() { return *leaders_.rbegin()->second; }

  void repeat_action(Duration max_interval, const std::function<void()>& action) {
    simulator_.schedule_event(max_interval / 8 + simulator_.draw_duration(max_interval), [=, this] {
      action();
      repeat_action(max_interval, action);
    });
  }

  // It may begin with an outdated placement. Its predecessor keeps running for a while.
  void start_leader() {
    const Epoch epoch = ++last_epoch_;
    PlacementPtr placement = cluster_.placement;
    if (!leaders_.empty()) {
      placement = simulator_.draw_boolean(0.5) ? get_leader().get_placement() : placement;
      get_leader().end_epoch();
      simulator_.schedule_event(simulator_.draw_duration(15s),
                                [this, epoch] { leaders_.erase(epoch - 1); });
    }
    const auto node = static_cast<NodeId>(simulator_.draw_integer(0, cluster_.nodes.size() - 1));
    simulator_.trace_event("epoch {} on node {}", epoch, node);
    leaders_[epoch] = std::make_unique<PartLeader>(cluster_, node, epoch, placement);
    deliver_placement();
  }

  void deliver_placement() {
    for (const auto& [epoch, leader] : leaders_) {
      simulator_.schedule_event(
          simulator_.draw_duration(2s), [this, epoch, placement = cluster_.placement] {
            if (const auto entry = leaders_.find(epoch); entry != leaders_.end()) {
              entry->second->set_placement(placement);
              check_cluster();
            }
          });
    }
  }

  void update_placement() {
    cluster_.is_placement_current = false;
    simulator_.schedule_event(simulator_.draw_duration(2s), [this] {
      cluster_.publish_placement();
      deliver_placement();
    });
  }

  void write_frame() {
    if (has_faults_) {
      start_frame_write(cluster_, get_leader().get_extent().appended_end,
                        [this]() -> PartLeader& { return get_leader(); });
    }
  }

  void request_audits() {
    for (PartNodeState& node : cluster_.nodes) {
      if (node.holder && !node.holder->take_unaudited_feeds().empty()) {
        get_leader().activate();
      }
    }
  }

  void inject_fault() {
    using Fault = void (PartSimulation::*)(NodeId);
    static constexpr std::array<Fault, 11> kFaults = {
        &PartSimulation::crash_node,  &PartSimulation::erase_disk,    &PartSimulation::restore_disk,
        &PartSimulation::save_disk,   &PartSimulation::corrupt_parts, &PartSimulation::fail_disk,
        &PartSimulation::fill_disk,   &PartSimulation::toggle_drain,  &PartSimulation::block_node,
        &PartSimulation::raise_floor, &PartSimulation::replace_leader};
    if (has_faults_) {
      const std::uint64_t index = simulator_.draw_integer(0, kFaults.size() - 1);
      const auto node = static_cast<NodeId>(simulator_.draw_integer(0, cluster_.nodes.size() - 1));
      simulator_.trace_event("fault {} at node {}", index, node);
      (this->*kFaults[index])(node);
      check_durability(cluster_);
    }
  }

  // Returns whether the fault model allows `node` to lose data now.
  bool try_damage_disk(NodeId node, std::string_view situation) {
    if (!damaged_nodes_.contains(node) && damaged_nodes_.size() == kMaxDamagedCount) {
      return false;
    }
    damaged_nodes_.insert(node);
    simulator_.count_situation(situation);
    if (damaged_nodes_.size() == kMaxDamagedCount) {
      simulator_.count_situation("two damaged disks");
    }
    return true;
  }

  void start_node(NodeId node) {
    if (PartNodeState& state = cluster_.nodes[node]; !state.holder) {
      simulator_.trace_event("start node {}", node);
      state.start_process(state.incarnation + 1);
      update_placement();
    }
  }

  void crash_node(NodeId node) {
    cluster_.nodes[node].holder.reset();
    update_placement();
    simulator_.schedule_event(simulator_.draw_duration(30s), [this, node] { start_node(node); });
    if (get_leader().get_node() == node) {
      start_leader();
    }
  }

  void erase_disk(NodeId node) {
    if (try_damage_disk(node, "empty disk")) {
      crash_node(node);
      cluster_.nodes[node].index = {};
    }
  }

  void save_disk(NodeId node) { cluster_.nodes[node].snapshot = cluster_.nodes[node].index; }

  void restore_disk(NodeId node) {
    if (try_damage_disk(node, "old disk")) {
      crash_node(node);
      cluster_.nodes[node].index = cluster_.nodes[node].snapshot;
    }
  }

  void corrupt_parts(NodeId node) {
    if (!try_damage_disk(node, "corrupt disk")) {
      return;
    }
    PartNodeState& state = cluster_.nodes[node];
    for (const PartInfo& part : state.list_parts(0, {0, cluster_.get_committed_end()})) {
      if (simulator_.draw_boolean(0.3)) {
        state.corrupt_parts.insert(part.id);
      }
    }
    const Duration delay = simulator_.draw_duration(5s);
    report_time_ = std::max(report_time_, simulator_.get_time() + delay + kMaxReportDelay);
    simulator_.schedule_event(delay, [&state] { state.scrub_parts(); });
  }

  void fail_disk(NodeId node) {
    simulator_.count_situation("failed disk");
    crash_node(node);
  }

  void fill_disk(NodeId node) {
    bool& is_full = cluster_.nodes[node].summary.is_full;
    is_full = true;
    cluster_.nodes[node].nearly_full_end = simulator_.get_time() + 30s;
    simulator_.schedule_event(simulator_.draw_duration(20s), [&is_full] { is_full = false; });
  }

  void toggle_drain(NodeId node) {
    std::set<NodeId>& draining = cluster_.draining_nodes;
    if (draining.erase(node) == 0 && cluster_.nodes.size() - draining.size() > 3) {
      simulator_.count_situation("drain");
      draining.insert(node);
    }
    update_placement();
  }

  void block_node(NodeId node) {
    const NodeId leader = get_leader().get_node();
    const Duration duration = simulator_.draw_duration(20s);
    simulator_.draw_boolean(0.5) ? cluster_.network.block_link(leader, node, duration)
                                 : cluster_.network.block_link(node, leader, duration);
  }

  // The floor can be inside a frame.
  void raise_floor(NodeId) {
    simulator_.count_situation("retention floor advanced");
    cluster_.floor = simulator_.draw_integer(cluster_.floor,
                                             (cluster_.floor + cluster_.get_committed_end()) / 2);
  }

  void replace_leader(NodeId) { start_leader(); }

  void check_cluster() {
    if (!cluster_.is_placement_current || get_leader().get_placement() != cluster_.placement ||
        simulator_.get_time() < report_time_) {
      return check_durability(cluster_);
    }
    const LogStatus status = get_leader().get_status();
    check_status(cluster_, status);
    // A node that is down may still return with a damaged disk that holds frames in flight.
    if (status.degraded_segment_count == 0) {
      std::erase_if(damaged_nodes_, [this](NodeId node) {
        const bool is_restored = cluster_.nodes[node].holder.has_value();
        if (is_restored) {
          simulator_.count_situation("healthy after a damaged disk");
        }
        return is_restored;
      });
    }
  }

  void stop_faults() {
    simulator_.trace_event("the faults stop");
    has_faults_ = false;
    cluster_.network.stop_faults();
    for (NodeId node = 0; node < cluster_.nodes.size(); ++node) {
      start_node(node);
    }
  }

  // A new leader reads one batch, unless `may_remove_parts` and it removes what late repairs left.
  void check_leader_change(bool may_remove_parts) {
    cluster_.read_manifest_count = 0;
    cluster_.removed_part_count = 0;
    start_leader();
    simulator_.run_for(10s);
    check_recovered();
    simulator_.check_condition(
        cluster_.read_manifest_count <= cluster_.scenario.config.segment_batch_size ||
            cluster_.scenario.message_fault_probability > 0 ||
            (may_remove_parts && cluster_.removed_part_count > 0),
        "a new leader read {} manifests", cluster_.read_manifest_count);
  }

  void check_recovered() {
    const LogStatus status = get_leader().get_status();
    const bool is_drained = std::ranges::none_of(status.storing_nodes, [this](NodeId node) {
      return cluster_.draining_nodes.contains(node);
    });
    simulator_.check_condition(
        status.degraded_segment_count == 0 && status.repair_pending_bytes == 0 && is_drained,
        "no recovery: degraded_segment_count={} repair_pending_bytes={} is_drained={}",
        status.degraded_segment_count, status.repair_pending_bytes, is_drained);
    check_no_garbage(cluster_);
  }

  Simulator& simulator_;
  PartCluster cluster_;
  std::map<Epoch, std::unique_ptr<PartLeader>> leaders_;
  Epoch last_epoch_ = 0;
  bool has_faults_ = true;
  std::set<NodeId> damaged_nodes_;
  TimePoint report_time_;  // From then on, the leader must know of all corruption.
};

}  // namespace

SimulationResult run_part_simulation(std::uint64_t seed, PartDefect defect, bool is_tracing,
                                     ClusterShape shape) {
  Simulator simulator(seed, is_tracing);
  PartSimulation(simulator, defect, shape).run();
  return {.violation = simulator.get_violation(),
          .coverage = simulator.get_coverage(),
          .schedule_hash = simulator.get_schedule_hash()};
}

}  // namespace trafmat::simulation
