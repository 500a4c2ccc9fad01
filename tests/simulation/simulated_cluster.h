#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "simulation/history.h"
#include "simulation/simulated_disk.h"
#include "simulation/simulated_etcd.h"
#include "simulation/simulated_process.h"

namespace trafmat::simulation {

// The nodes, network and etcd of one log.
class SimulatedCluster {
 public:
  template <typename Response>
  using Handler = std::function<void(SimulatedProcess&, const Responder<Response>&)>;

  // Starts all nodes.
  SimulatedCluster(Simulator& run_simulator, const Scenario& run_scenario);

  // Both do nothing if the node is already in that state.
  void start_node(NodeId node);
  void crash_node(NodeId node);

  // Publishes the true state of all nodes, except that `suspected_node` is listed as down. Each
  // process gets the placement after its own delay. The log goes to `preferred_leader` if that is
  // up, and otherwise moves only if its leader is down.
  void publish_placement(NodeId preferred_leader = kNoNode, NodeId suspected_node = kNoNode);
  void set_draining_nodes(std::vector<NodeId> nodes) { draining_nodes_ = std::move(nodes); }

  template <typename Response>
  void call_process(Endpoint source, NodeId target, Duration timeout, Handler<Response> handler,
                    Responder<Response> done) {
    auto deliver = [this, target,
                    handler = std::move(handler)](const Responder<Response>& respond) {
      SimulatedProcess* process = find_process(target);
      if (process == nullptr) {
        return respond(Error{ErrorCode::kUnavailable, "refused"});
      }
      process->run_action([process, handler, respond] { handler(*process, respond); });
    };
    network.send_request<Response>(source, target, timeout, std::move(deliver), std::move(done));
  }

  // Runs `handler` only if `target` has a ready Leader.
  template <typename Response>
  void call_leader(Endpoint source, NodeId target, Handler<Response> handler,
                   Responder<Response> done) {
    call_process<Response>(
        source, target, 2s,
        [handler = std::move(handler)](SimulatedProcess& process,
                                       const Responder<Response>& respond) {
          process.find_leader() != nullptr ? handler(process, respond)
                                           : respond(Error{ErrorCode::kNotLeader, "not leading"});
        },
        std::move(done));
  }

  // Called for each record that a Leader commits.
  void report_commit(const LogRecord& record);

  [[nodiscard]] SimulatedProcess* find_process(NodeId node) const { return processes_[node].get(); }
  [[nodiscard]] SimulatedDisk& get_disk(NodeId node) { return disks_[node]; }
  [[nodiscard]] const PlacementPtr& get_placement() const { return placement_; }
  [[nodiscard]] NodeId get_assigned_leader() const { return placement_->publisher; }
  NodeId draw_node() { return simulator.draw_integer(0, scenario.node_count - 1); }
  // Returns any node with a ready Leader, replaced or not, or else the assigned leader.
  NodeId draw_leader();

  Simulator& simulator;
  const Scenario& scenario;
  SimulatedNetwork network;
  SimulatedEtcd etcd;
  History history;
  std::function<void(const LogRecord&)> on_first_commit;  // Optional.

 private:
  std::deque<SimulatedDisk> disks_;
  PlacementPtr placement_;
  std::vector<NodeId> draining_nodes_;
  Incarnation last_incarnation_ = 0;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
};

}  // namespace trafmat::simulation
