#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "client/api_client.h"
#include "workload/fault_schedule.h"
#include "workload/node_counters.h"
#include "workload/node_process.h"
#include "workload/run_clock.h"

namespace trafmat {

struct LocalNodes {
  std::vector<ClusterFileNode> nodes;  // Each has a config_path, and a pid if it is running.
  std::filesystem::path executable;
  std::filesystem::path log_directory;
};

using AppliedFaultList = google::protobuf::RepeatedPtrField<wire::AppliedFault>;

// Applies a scenario's fault schedule to the nodes on this machine, on its own thread. With one
// injector on each machine, they apply the whole schedule without communicating. It stops at the
// first step that fails. The nodes that it starts end with it.
class FaultInjector {
 public:
  // `access` must outlive the result. Returns kInvalidArgument if the schedule restarts or removes
  // nodes, and some nodes are on other machines.
  static Result<std::unique_ptr<FaultInjector>> start(const ClusterAccess& access,
                                                      const wire::Scenario& scenario,
                                                      const LocalNodes& local);

  FaultInjector(const ClusterAccess& access, wire::Scenario scenario)
      : access_(access), scenario_(std::move(scenario)) {}
  ~FaultInjector();

  [[nodiscard]] bool is_finished() const;

  // Omits the remaining steps, and returns those that concerned a node of this machine.
  [[nodiscard]] AppliedFaultList stop_faults();

 private:
  using StatusCondition = std::function<bool(const boost::json::value& status)>;

  void run_schedule();
  Status select_nodes(const wire::ScheduledFault& fault);
  Status apply_fault(const wire::ScheduledFault& fault, wire::AppliedFault& applied);
  Status restart_node(NodeId node, wire::AppliedFault& applied);
  Status remove_nodes(wire::AppliedFault& applied);
  Status for_each_process(const std::function<Status(NodeProcess&)>& action);
  void read_final_counters(wire::AppliedFault& applied);
  Status wait_until_time(double time) const;
  Status wait_for_status(std::string_view description, double deadline,
                         const StatusCondition& condition);

  const ClusterAccess& access_;
  wire::Scenario scenario_;
  RunClock clock_{scenario_.start_unix_micros()};
  Runtime runtime_{1};
  std::string token_;
  std::unique_ptr<ApiClient> api_;
  std::map<NodeId, NodeProcess> processes_;
  std::vector<NodeId> selected_nodes_;  // The current step's nodes on this machine.
  std::promise<AppliedFaultList> result_promise_;
  std::shared_future<AppliedFaultList> result_ = result_promise_.get_future();
  std::atomic<bool> is_stopped_ = false;
  std::promise<void> destruction_;
  std::jthread thread_;
};

}  // namespace trafmat
