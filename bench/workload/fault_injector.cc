#include "workload/fault_injector.h"

#include <boost/json/parse.hpp>
#include <csignal>

namespace trafmat {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;
using enum FaultAction;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRequestTimeout = 10s;
// Every machine finds the publisher this long before any of them acts on it. The last counters of
// a node that is killed are as old.
constexpr Duration kPreparationTime = 500ms;
// How long after the end of the traffic a step that has begun may still take.
constexpr double kCompletionSeconds = 10;

// Returns null unless the node is listed and has responded.
const json::value* find_node(const json::value& status, NodeId id) {
  for (const json::value& node : status.at("nodes").as_array()) {
    if (node.at("id").to_number<NodeId>() == id && node.as_object().contains("cpu_seconds")) {
      return &node;
    }
  }
  return nullptr;
}

bool has_node_field(const json::value& status, NodeId id, std::string_view name,
                    const json::value& expected) {
  const json::value* node = find_node(status, id);
  return node != nullptr && node->at(name) == expected;
}

cpu_set_t get_processors(bool keeps_only_last) {
  cpu_set_t processors;
  TRAFMAT_CHECK(sched_getaffinity(0, sizeof(processors), &processors) == 0);
  for (int index = 0; keeps_only_last && CPU_COUNT(&processors) > 1; ++index) {
    CPU_CLR(index, &processors);
  }
  return processors;
}

}  // namespace

Result<std::unique_ptr<FaultInjector>> FaultInjector::start(const ClusterAccess& access,
                                                            const wire::Scenario& scenario,
                                                            const LocalNodes& local) {
  for (const wire::ScheduledFault& fault : scenario.faults()) {
    if ((get_action(fault) == kRestart || get_action(fault) == kRemove) &&
        local.nodes.size() < scenario.node_count()) {
      return make_error(ErrorCode::kInvalidArgument, "action={} needs all nodes on one machine",
                        kFaultActionNames.at(fault.action()));
    }
  }
  auto injector = std::make_unique<FaultInjector>(access, scenario);
  TRAFMAT_ASSIGN(const std::vector<std::string> tokens, access.read_analyst_tokens());
  injector->token_ = tokens.front();
  TRAFMAT_ASSIGN(injector->api_,
                 ApiClient::create(access.get_cluster_file(), tokens.front(), kRequestTimeout));
  for (const ClusterFileNode& node : local.nodes) {
    TRAFMAT_ASSIGN(injector->processes_[node.id],
                   NodeProcess::attach(node, local.executable,
                                       local.log_directory / fmt::format("node-{}.log", node.id)));
  }
  injector->thread_ = std::jthread(&FaultInjector::run_schedule, injector.get());
  return injector;
}

FaultInjector::~FaultInjector() {
  is_stopped_ = true;
  destruction_.set_value();
}

bool FaultInjector::is_finished() const {
  return result_.wait_for(0s) == std::future_status::ready;
}

AppliedFaultList FaultInjector::stop_faults() {
  is_stopped_ = true;
  return result_.get();
}

void FaultInjector::run_schedule() {
  AppliedFaultList list;
  for (int index = 0; index < scenario_.faults_size(); ++index) {
    const wire::ScheduledFault& fault = scenario_.faults(index);
    if (!wait_until_time(fault.time() - to_seconds(kPreparationTime))) {
      break;
    }
    Status status = select_nodes(fault);
    if (status && selected_nodes_.empty()) {
      continue;
    }
    wire::AppliedFault& applied = *list.Add();
    applied.set_index(index);
    applied.set_time(clock_.get_time());
    if (status) {
      applied.mutable_nodes()->Assign(selected_nodes_.begin(), selected_nodes_.end());
      status = apply_fault(fault, applied);
    }
    applied.set_end_time(clock_.get_time());
    if (!status) {
      applied.set_error(status.error().message);
      break;
    }
  }
  result_promise_.set_value(std::move(list));
  destruction_.get_future().wait();  // The nodes that this thread has started end with it.
}

Status FaultInjector::select_nodes(const wire::ScheduledFault& fault) {
  if (fault.targets_publisher()) {
    TRAFMAT_TRY(wait_for_status("a publisher", scenario_.end_time(), [&](const auto& status) {
      const json::value& leader = status.at("publisher").at("leader");
      if (leader.is_number()) {
        selected_nodes_ = {leader.to_number<NodeId>()};
      }
      return leader.is_number();
    }));
  } else if (!fault.repeats_target()) {
    selected_nodes_.assign(fault.nodes().begin(), fault.nodes().end());
  }
  std::erase_if(selected_nodes_, [&](NodeId node) { return !processes_.contains(node); });
  return {};
}

Status FaultInjector::apply_fault(const wire::ScheduledFault& fault, wire::AppliedFault& applied) {
  const FaultAction action = get_action(fault);
  if (action == kKill) {
    read_final_counters(applied);
  }
  TRAFMAT_TRY(wait_until_time(fault.time()));
  applied.set_time(clock_.get_time());
  switch (action) {
    case kKill:
    case kPause:
    case kResume: {
      const int number =
          std::map{std::pair{kKill, SIGKILL}, {kPause, SIGSTOP}, {kResume, SIGCONT}}.at(action);
      return for_each_process([&](NodeProcess& process) { return process.send_signal(number); });
    }
    case kStart:
      return for_each_process(&NodeProcess::start);
    case kConfine:
    case kRelease:
      return for_each_process([&](NodeProcess& process) {
        return process.set_processors(get_processors(/*keeps_only_last=*/action == kConfine));
      });
    case kRestart:
      return restart_node(selected_nodes_.front(), applied);
    case kRemove:
      return remove_nodes(applied);
    case kMark:
      break;
  }
  return {};
}

// Follows "Restart a node" in the runbook.
Status FaultInjector::restart_node(NodeId node, wire::AppliedFault& applied) {
  TRAFMAT_TRY(wait_for_status("safe_to_stop", scenario_.end_time(), [&](const auto& status) {
    return has_node_field(status, node, "safe_to_stop", true);
  }));
  read_final_counters(applied);
  applied.set_time(clock_.get_time());
  TRAFMAT_TRY(processes_.at(node).send_signal(SIGTERM));
  TRAFMAT_TRY(processes_.at(node).start());
  return wait_for_status(
      "a healthy cluster", scenario_.end_time() + kCompletionSeconds, [&](const auto& status) {
        return status.at("healthy") == true && has_node_field(status, node, "state", "up");
      });
}

// Follows "Remove a node" in the runbook, for all nodes at once.
Status FaultInjector::remove_nodes(wire::AppliedFault& applied) {
  for (const NodeId node : selected_nodes_) {
    TRAFMAT_TRY(api_->send_admin_change(
        {.method = "PUT", .path = fmt::format("/v1/nodes/{}/drain", node)}));
  }
  TRAFMAT_TRY(wait_for_status("the end of the drain", scenario_.end_time() + kCompletionSeconds,
                              [&](const auto& status) {
                                return status.at("healthy") == true &&
                                       std::ranges::all_of(selected_nodes_, [&](NodeId node) {
                                         return has_node_field(status, node, "state", "drained");
                                       });
                              }));
  read_final_counters(applied);
  TRAFMAT_TRY(for_each_process([](NodeProcess& process) { return process.send_signal(SIGTERM); }));
  TRAFMAT_TRY(for_each_process(&NodeProcess::wait_for_exit));
  for (const NodeId node : selected_nodes_) {
    TRAFMAT_TRY(
        api_->send_admin_change({.method = "DELETE", .path = fmt::format("/v1/nodes/{}", node)}));
  }
  return {};
}

Status FaultInjector::for_each_process(const std::function<Status(NodeProcess&)>& action) {
  for (const NodeId node : selected_nodes_) {
    TRAFMAT_TRY(action(processes_.at(node)));
  }
  return {};
}

void FaultInjector::read_final_counters(wire::AppliedFault& applied) {
  std::map<NodeId, std::string> addresses;
  for (const NodeId node : selected_nodes_) {
    addresses[node] = processes_.at(node).get_http_address();
  }
  *applied.mutable_final_counters() =
      runtime_.run_blocking(read_node_counters(access_, token_, addresses, kPreparationTime));
}

Status FaultInjector::wait_until_time(double time) const {
  while (!is_stopped_ && clock_.get_time() < time) {
    std::this_thread::sleep_for(std::min(clock_.get_duration_until(time), kPollInterval));
  }
  return is_stopped_ ? make_error(ErrorCode::kUnavailable, "the run has ended") : Status();
}

Status FaultInjector::wait_for_status(std::string_view description, double deadline,
                                      const StatusCondition& condition) {
  while (clock_.get_time() < deadline) {
    const Result<std::string> body = api_->send_request({.path = "/v1/status"});
    if (body && condition(json::parse(*body))) {
      return {};
    }
    TRAFMAT_TRY(wait_until_time(clock_.get_time() + (2 * to_seconds(kPollInterval))));
  }
  return make_error(ErrorCode::kTimeout, "the traffic ended during the wait for {}", description);
}

}  // namespace trafmat
