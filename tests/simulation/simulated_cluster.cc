#include "simulation/simulated_cluster.h"

#include <fmt/ranges.h>

#include "control/placement/placement_changes.h"

namespace trafmat::simulation {

SimulatedCluster::SimulatedCluster(Simulator& run_simulator, const Scenario& run_scenario)
    : simulator(run_simulator),
      scenario(run_scenario),
      network(simulator, scenario),
      etcd(simulator, scenario, network),
      history(simulator, scenario),
      processes_(scenario.node_count) {
  etcd.add_listener([this](const LogHead& previous, const MetadataUpdate& update) {
    history.add_metadata_update(previous, update);
  });
  Placement placement = create_initial_placement(scenario.node_count, 0);
  for (NodeInfo& node : placement.nodes) {
    scenario.locate_node(node);
  }
  placement.publisher = 0;
  if (scenario.log != kPublisherLog) {
    placement.feeds = {{.id = scenario.log, .leader = 0}};
  }
  placement_ = std::make_shared<const Placement>(std::move(placement));
  for (NodeId node = 0; node < scenario.node_count; ++node) {
    disks_.emplace_back(simulator, scenario, [this, node](std::function<void()> completion) {
      processes_[node]->run_action(std::move(completion));
    });
    start_node(node);
  }
  publish_placement();
}

void SimulatedCluster::start_node(NodeId node) {
  if (!processes_[node]) {
    simulator.trace_event("start node {}", node);
    processes_[node] = std::make_unique<SimulatedProcess>(*this, Member{node, ++last_incarnation_});
  }
}

void SimulatedCluster::crash_node(NodeId node) {
  if (processes_[node]) {
    simulator.trace_event("crash node {}", node);
    simulator.count_situation("crash");
    processes_[node].reset();
    disks_[node].interrupt_operations();
  }
}

void SimulatedCluster::publish_placement(NodeId preferred_leader, NodeId suspected_node) {
  Placement next = *placement_;
  for (NodeInfo& node : next.nodes) {
    node.is_up = processes_[node.id] && node.id != suspected_node;
    node.is_draining = contains_node(draining_nodes_, node.id);
    scenario.locate_node(node);
    if (node.is_up) {
      node.incarnation = processes_[node.id]->get_incarnation();
    }
  }
  const std::vector<NodeId> up_nodes = next.get_up_nodes();
  if (next.is_node_up(preferred_leader)) {
    next.publisher = preferred_leader;
  } else if (!next.is_node_up(next.publisher) && !up_nodes.empty()) {
    next.publisher = up_nodes[simulator.draw_integer(0, up_nodes.size() - 1)];
  }
  for (FeedInfo& feed : next.feeds) {
    feed.leader = next.publisher;
  }
  if (next == *placement_) {
    return;
  }
  ++next.version;
  simulator.trace_event("placement {}: leader={} up={} draining={}", next.version, next.publisher,
                        up_nodes, draining_nodes_);
  placement_ = std::make_shared<const Placement>(std::move(next));
  for (const std::unique_ptr<SimulatedProcess>& process : processes_) {
    if (process) {
      process->schedule_callback(
          simulator.draw_duration(simulator.draw_element({100ms, 100ms, 5000ms})),
          [receiver = process.get(), placement = placement_] {
            receiver->set_placement(placement);
          });
    }
  }
}

void SimulatedCluster::report_commit(const LogRecord& record) {
  const bool is_first = record.metadata.sequences.begin == history.get_end();
  history.add_committed_record(record);
  if (is_first && on_first_commit) {
    on_first_commit(record);
  }
}

NodeId SimulatedCluster::draw_leader() {
  std::vector<NodeId> leaders;
  for (NodeId node = 0; node < scenario.node_count; ++node) {
    if (processes_[node] && processes_[node]->find_leader() != nullptr) {
      leaders.push_back(node);
    }
  }
  if (leaders.size() > 1) {
    simulator.count_situation("concurrent leaders");
  }
  return leaders.empty() ? get_assigned_leader()
                         : leaders[simulator.draw_integer(0, leaders.size() - 1)];
}

}  // namespace trafmat::simulation
