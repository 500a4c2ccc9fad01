#include "simulation/log_simulation.h"

#include <numeric>

#include "simulation/fault_injector.h"
#include "simulation/simulated_clients.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kFaultPeriod = 20s;
constexpr Duration kCheckInterval = 500ms;
// A pause or a delayed message can outlast the faults by 15 s, and a lost request by 10 s more.
constexpr Duration kIngestTimeout = 40s;
constexpr Duration kRepairTimeout = 180s;
constexpr Duration kPlacementTimeout = 5s;
constexpr Duration kHeadPollInterval = 50ms;  // Of `trafmat recover --force-takeover`.

using Problem = std::optional<std::string>;

class LogSimulation {
 public:
  LogSimulation(std::uint64_t seed, Defect defect, bool is_tracing,
                ClusterShape shape = ClusterShape::kSmall)
      : simulator_(seed, is_tracing),
        shape_(shape),
        scenario_(draw_scenario(simulator_, defect, shape)) {}

  SimulationResult run_phases() {
    simulator_.trace_event("node_count={} segment_bytes={}", scenario_.node_count,
                           scenario_.config.segment_bytes);
    second_collector_.set_enabled(simulator_.draw_boolean(0.5));
    start_reader(cluster_);
    for (Duration elapsed{}; elapsed < kFaultPeriod; elapsed += kCheckInterval) {
      run_interval();
      storage_.check_reconstruction();
    }
    faults_.stop_faults();
    second_collector_.set_enabled(false);
    wait_for_acknowledgement();
    wait_until_solved(kRepairTimeout, [this] { return find_repair_problem(); });
    request_audits();
    wait_until_solved(kRepairTimeout, [this] { return storage_.find_obsolete_copy(); });
    wait_for_acknowledgement();
    if (shape_ == ClusterShape::kLarge && simulator_.draw_boolean(0.5)) {
      fail_two_nodes();
    } else if (scenario_.node_count >= 3) {
      fail_one_domain();
    }
    storage_.check_reconstruction();
    return {simulator_.get_violation(), simulator_.get_coverage(), simulator_.get_schedule_hash()};
  }

  // The disks must keep a log whose metadata is lost from starting again, whoever leads it.
  SimulationResult run_metadata_loss(bool keeps_nodes_running) {
    faults_.stop_faults();
    wait_for_acknowledgement();
    // A running leader may still commit to its open segments, which only the History then knows.
    collector_.set_enabled(keeps_nodes_running);
    if (keeps_nodes_running) {
      cluster_.on_first_commit = nullptr;
    }
    for (NodeId node = 0; !keeps_nodes_running && node < scenario_.node_count; ++node) {
      cluster_.crash_node(node);
    }
    cluster_.etcd.erase_metadata();
    for (NodeId node = 0; node < scenario_.node_count; ++node) {
      cluster_.start_node(node);
    }
    cluster_.publish_placement(cluster_.draw_node());
    simulator_.run_for(kFaultPeriod);
    // The nodes that could object fail one after another.
    for (NodeId node = 0; node < scenario_.node_count; ++node) {
      cluster_.crash_node(node);
      cluster_.publish_placement();
      simulator_.run_for(kFaultPeriod);
    }
    simulator_.check_condition(cluster_.etcd.get_head().open_segments.empty(),
                               "safety: a log without metadata has started again");
    return {simulator_.get_violation(), simulator_.get_coverage(), simulator_.get_schedule_hash()};
  }

  SimulationResult run_incident(Incident incident) {
    if (incident == Incident::kZoneAssignment) {
      scenario_.domain_count = 0;
      cluster_.publish_placement();
    }
    start_reader(cluster_);
    simulator_.run_for(kFaultPeriod);
    faults_.stop_faults();
    second_collector_.set_enabled(false);
    wait_for_recovery();
    switch (incident) {
      case Incident::kDisjointCorruption:
        corrupt_closed_segments();
        run_faults([] {});
        // Nearly every copy is read twice and written, at the lowest repair rate.
        wait_for_acknowledgement();
        wait_until_solved(4 * kRepairTimeout, [this] { return find_repair_problem(); });
        break;
      case Incident::kReadErrors:
        run_faults([this] {
          if (simulator_.draw_boolean(0.3)) {
            cluster_.get_disk(cluster_.draw_node()).fail_reads_for(simulator_.draw_duration(5s));
          }
        });
        break;
      case Incident::kForcedTakeover:
        force_takeover();
        break;
      case Incident::kDrainedNodeRemoval:
        remove_drained_node();
        break;
      case Incident::kTwoLostDisks:
        lose_two_disks();
        break;
      case Incident::kResizing:
        resize_cluster();
        break;
      case Incident::kZoneAssignment:
        assign_zones();
        break;
      case Incident::kRestartBeforeRoll:
        restart_member_before_roll();
        break;
    }
    wait_for_recovery();
    storage_.check_reconstruction();
    return {simulator_.get_violation(), simulator_.get_coverage(), simulator_.get_schedule_hash()};
  }

 private:
  void wait_for_recovery() {
    wait_for_acknowledgement();
    wait_until_solved(kRepairTimeout, [this] { return find_repair_problem(); });
  }

  // The random faults destroy no further data.
  void run_faults(const std::function<void()>& inject_fault) {
    storage_.expect_damage_on_all_disks();
    cluster_.network.resume_faults(scenario_.message_fault_probability);
    later_faults_.emplace(cluster_, storage_);
    collector_.set_enabled(true);
    for (Duration elapsed{}; elapsed < kFaultPeriod; elapsed += kCheckInterval) {
      inject_fault();
      run_interval();
    }
    later_faults_->stop_faults();
  }

  // Lets delayed messages arrive, and repair finish what they cause.
  void wait_until_idle() {
    simulator_.run_for(kIngestTimeout);
    wait_until_solved(kRepairTimeout, [this] { return find_repair_problem(); });
  }

  // A file without a footer ends at its first corrupt record after a restart, so it is left intact.
  void corrupt_closed_segments() {
    wait_until_idle();
    for (const auto& [sequence, segment] : cluster_.etcd.get_closed_segments()) {
      std::size_t record_count = SIZE_MAX;
      for (const NodeId node : segment.nodes) {
        const SimulatedFile* file = cluster_.get_disk(node).find_file(segment.id);
        record_count =
            std::min(record_count, file != nullptr && file->is_closed ? file->synced_count : 0);
      }
      for (std::size_t index = 0; index < record_count; ++index) {
        const NodeId intact_node =
            segment.nodes[simulator_.draw_integer(0, segment.nodes.size() - 1)];
        for (const NodeId node : segment.nodes) {
          if (node != intact_node && simulator_.draw_boolean(0.5)) {
            cluster_.get_disk(node).corrupt_record(segment.id, index);
          }
        }
      }
    }
  }

  void force_takeover() {
    wait_until_idle();
    const std::vector<OpenSegment>& segments = cluster_.etcd.get_head().open_segments;
    if (segments.empty()) {
      return;
    }
    std::vector<NodeId> nodes = segments.front().get_nodes();
    std::erase(nodes, NodeId{nodes[simulator_.draw_integer(0, nodes.size() - 1)]});
    storage_.expect_damage_on_all_disks();
    // A third erased disk could hold the last copy of a closed segment.
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      SimulatedFiles files;
      if (index >= 2) {
        files = cluster_.get_disk(nodes[index]).get_files();
        files.erase(segments.front().id);
      }
      erase_disk(nodes[index]);
      cluster_.get_disk(nodes[index]).replace_files(files);
      cluster_.start_node(nodes[index]);
    }
    cluster_.publish_placement(cluster_.draw_node());
    for (Duration elapsed{}; elapsed < kFaultPeriod; elapsed += kHeadPollInterval) {
      simulator_.run_for(kHeadPollInterval);
      cluster_.etcd.force_takeover();
    }
  }

  void remove_drained_node() {
    wait_until_idle();
    if (scenario_.node_count <= cluster_.get_placement()->get_replica_count()) {
      return;
    }
    const NodeId node = cluster_.draw_node();
    storage_.expect_intact_disks();
    cluster_.network.resume_faults(scenario_.message_fault_probability);
    collector_.set_enabled(true);
    cluster_.set_draining_nodes({node});
    cluster_.publish_placement((node + 1) % scenario_.node_count);
    simulator_.schedule_event(kFaultPeriod, [this] {
      cluster_.network.stop_faults();
      collector_.set_enabled(false);
    });
    // The status comes from a leader that knows of the drain.
    simulator_.run_for(kPlacementTimeout);
    wait_until_solved(kRepairTimeout, [this, node]() -> Problem {
      const Leader* leader = cluster_.find_process(cluster_.get_assigned_leader())->find_leader();
      if (leader == nullptr || contains_node(leader->get_status().storing_nodes, node)) {
        return fmt::format("node {} is not drained", node);
      }
      return std::nullopt;
    });
    simulator_.count_situation("drained node removed");
    erase_disk(node);
    storage_.check_closed_segments();
    storage_.check_reconstruction();
    cluster_.publish_placement();
    simulator_.run_for(kFaultPeriod);
  }

  void end_drain() {
    cluster_.set_draining_nodes({});
    cluster_.publish_placement();
    wait_until_idle();
  }

  // Usually returns members of the newest segment.
  std::pair<NodeId, NodeId> draw_two_nodes() {
    const std::vector<OpenSegment>& segments = cluster_.etcd.get_head().open_segments;
    const auto draw_node = [&] {
      if (segments.empty() || simulator_.draw_boolean(0.2)) {
        return cluster_.draw_node();
      }
      const std::vector<Member>& members = segments.back().members;
      return members[simulator_.draw_integer(0, members.size() - 1)].node;
    };
    const NodeId first = draw_node();
    NodeId second = first;
    while (second == first) {
      second = draw_node();
    }
    return {first, second};
  }

  // The log must serve without `nodes`, which then return with empty disks.
  void lose_disks(const std::vector<NodeId>& nodes) {
    storage_.expect_damage_on_all_disks();
    for (const NodeId node : nodes) {
      erase_disk(node);
    }
    storage_.check_closed_segments();
    cluster_.publish_placement();
    wait_for_acknowledgement();
    wait_for_confirmed_tail();
    for (const NodeId node : nodes) {
      cluster_.start_node(node);
    }
    cluster_.publish_placement();
  }

  void lose_two_disks() {
    end_drain();
    collector_.set_enabled(true);
    for (std::uint64_t count = simulator_.draw_integer(1, 6); count > 0; --count) {
      cluster_.publish_placement(cluster_.draw_node());
      simulator_.run_for(simulator_.draw_duration(3s));
    }
    const auto [first, second] = draw_two_nodes();
    simulator_.count_situation("two lost disks");
    lose_disks({first, second});
  }

  void resize_cluster() {
    const std::size_t kept_count = std::max<std::size_t>(scenario_.domain_count, 3);
    cluster_.network.resume_faults(scenario_.message_fault_probability);
    later_faults_.emplace(cluster_, storage_, /*drains_nodes=*/false);
    collector_.set_enabled(true);
    for (Duration elapsed{}; elapsed < 2 * kFaultPeriod; elapsed += kCheckInterval) {
      if (simulator_.draw_boolean(0.2)) {
        std::vector<NodeId> nodes(simulator_.draw_element<std::uint64_t>(
            {0, simulator_.draw_integer(0, scenario_.node_count - kept_count)}));
        std::iota(nodes.rbegin(), nodes.rend(), scenario_.node_count - nodes.size());
        cluster_.set_draining_nodes(nodes);
        cluster_.publish_placement();
      }
      run_interval();
      storage_.check_reconstruction();
    }
    later_faults_->stop_faults();
  }

  void assign_zones() {
    end_drain();
    storage_.set_domains_known(false);
    collector_.set_enabled(true);
    scenario_.domain_count = simulator_.draw_element<NodeId>({3, 4, 5});
    for (NodeId node = 0; node < scenario_.node_count; ++node) {
      scenario_.zoned_node_count = node + 1;
      cluster_.crash_node(node);
      cluster_.start_node(node);
      cluster_.publish_placement();
      simulator_.run_for(simulator_.draw_duration(5s));
    }
    collector_.set_enabled(false);
    wait_until_idle();
    storage_.set_domains_known(true);
    wait_for_acknowledgement();
    std::vector<NodeId> nodes;
    for (NodeId node = scenario_.get_domain(cluster_.draw_node()); node < scenario_.node_count;
         node += scenario_.domain_count) {
      nodes.push_back(node);
    }
    simulator_.count_situation("lost zone");
    lose_disks(nodes);
  }

  void restart_member_before_roll() {
    end_drain();
    const NodeId leader = cluster_.get_assigned_leader();
    const NodeId member = (leader + 1) % scenario_.node_count;
    for (NodeId node = 0; node < scenario_.node_count; ++node) {
      cluster_.get_disk(node).fill_for(node == leader || node == member ? 0s : kFaultPeriod);
    }
    collector_.set_enabled(true);
    const auto run_until = [this](const std::function<bool()>& condition) {
      for (Duration elapsed{}; elapsed < kFaultPeriod && !condition(); elapsed += 1ms) {
        simulator_.run_for(1ms);
      }
      return condition();
    };
    const auto get_newest_segment = [this] { return cluster_.etcd.get_head().newest_segment; };
    SegmentId next;
    const auto has_unlisted_segment = [&] {
      next = get_newest_segment();
      ++next.index;
      return cluster_.get_disk(member).find_file(next) != nullptr &&
             cluster_.get_disk(leader).find_file(next) != nullptr;
    };
    if (!run_until(has_unlisted_segment)) {
      return;
    }
    cluster_.crash_node(member);
    cluster_.start_node(member);
    cluster_.publish_placement();
    if (run_until([&] { return get_newest_segment() == next; })) {
      cluster_.crash_node(leader);
      cluster_.publish_placement(member);
      wait_for_acknowledgement();
      cluster_.start_node(leader);
      cluster_.publish_placement();
    }
  }

  void erase_disk(NodeId node) {
    cluster_.crash_node(node);
    cluster_.get_disk(node).replace_files({});
  }

  void run_interval() {
    simulator_.run_for(kCheckInterval);
    storage_.check_closed_segments();
  }

  void wait_until_solved(Duration timeout, const std::function<Problem()>& find_problem) {
    for (Duration elapsed{}; simulator_.get_violation().empty(); elapsed += kCheckInterval) {
      const Problem problem = find_problem();
      if (!problem) {
        return;
      }
      simulator_.check_condition(elapsed < timeout, "liveness: {}", *problem);
      run_interval();
    }
  }

  void wait_for_acknowledgement() {
    collector_.set_enabled(true);
    wait_until_solved(kIngestTimeout,
                      [this, committed_end = cluster_.history.get_end()]() -> Problem {
                        if (collector_.get_acknowledged_end() > committed_end) {
                          return std::nullopt;
                        }
                        return "no new batch is acknowledged: " +
                               find_status_problem().value_or("no reported problem");
                      });
    collector_.set_enabled(false);
  }

  void wait_for_confirmed_tail() {
    const auto is_confirmed = std::make_shared<bool>(false);
    wait_until_solved(kIngestTimeout, [this, is_confirmed]() -> Problem {
      if (*is_confirmed) {
        return std::nullopt;
      }
      read_confirmed_tail(cluster_, [is_confirmed] { *is_confirmed = true; });
      return "no tail is confirmed: " + find_status_problem().value_or("no reported problem");
    });
  }

  // The log must serve although one domain never returns. With full disks it must still serve
  // reads.
  void fail_one_domain() {
    const bool fills_disks = simulator_.draw_boolean(0.3);
    for (NodeId node = 0; fills_disks && node < scenario_.node_count; ++node) {
      cluster_.get_disk(node).fill_for(kRepairTimeout);
      collector_.set_enabled(true);
      run_interval();
    }
    faults_.fail_domain_permanently(cluster_.draw_node());
    if (!fills_disks) {
      wait_for_acknowledgement();
    }
    wait_for_confirmed_tail();
  }

  void fail_two_nodes() {
    end_drain();
    collector_.set_enabled(true);
    run_interval();
    const auto [first, second] = draw_two_nodes();
    simulator_.count_situation("two failed nodes");
    cluster_.crash_node(first);
    faults_.fail_node_permanently(second);
    wait_for_acknowledgement();
    wait_for_confirmed_tail();
  }

  [[nodiscard]] Problem find_status_problem() const {
    SimulatedProcess& process = *cluster_.find_process(cluster_.get_assigned_leader());
    if (process.find_leader() == nullptr) {
      return "no leader: " + process.get_problem();
    }
    const LogStatus status = process.find_leader()->get_status();
    if (status.problem.empty() && status.degraded_segment_count == 0 &&
        status.repair_pending_bytes == 0) {
      return std::nullopt;
    }
    return fmt::format("degraded_segment_count={} repair_pending_bytes={} {}",
                       status.degraded_segment_count, status.repair_pending_bytes, status.problem);
  }

  [[nodiscard]] Problem find_repair_problem() const {
    const Problem problem = storage_.find_incomplete_segment();
    return problem ? problem : find_status_problem();
  }

  // Stands in for the scrubber's periodic passes, on which only deletion may depend.
  void request_audits() {
    for (NodeId node = 0; node < scenario_.node_count; ++node) {
      if (SimulatedProcess* process = cluster_.find_process(node)) {
        process->request_audit();
      }
    }
    simulator_.schedule_event(kRepairTimeout / 4, [this] { request_audits(); });
  }

  Simulator simulator_;
  ClusterShape shape_;
  Scenario scenario_;
  SimulatedCluster cluster_{simulator_, scenario_};
  StorageChecker storage_{cluster_};
  FaultInjector faults_{cluster_, storage_};
  std::optional<FaultInjector> later_faults_;
  SimulatedCollector collector_{cluster_, 0, scenario_.batch_interval};
  SimulatedCollector second_collector_{cluster_, 1, 4 * scenario_.batch_interval};
};

}  // namespace

SimulationResult run_metadata_loss_simulation(std::uint64_t seed, bool keeps_nodes_running) {
  return LogSimulation(seed, Defect::kNone, false).run_metadata_loss(keeps_nodes_running);
}

SimulationResult run_incident_simulation(std::uint64_t seed, Incident incident, bool is_tracing,
                                         ClusterShape shape) {
  return LogSimulation(seed, Defect::kNone, is_tracing, shape).run_incident(incident);
}

SimulationResult run_log_simulation(std::uint64_t seed, Defect defect, bool is_tracing,
                                    ClusterShape shape) {
  return LogSimulation(seed, defect, is_tracing, shape).run_phases();
}

}  // namespace trafmat::simulation
