#include "workload/fault_schedule.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "common/identifiers.h"
#include "common/text.h"
#include "workload/random_hash.h"

namespace trafmat {
namespace {

Result<std::vector<NodeId>> select_nodes(const std::string& target, FaultAction action,
                                         const wire::Scenario& scenario) {
  const std::uint32_t node_count = scenario.node_count();
  const auto draw_index = [&](std::uint64_t draw, std::uint32_t count) {
    return static_cast<NodeId>(get_random_value(scenario.seed() + scenario.faults_size(), draw) %
                               count);
  };
  const auto list_every_nth_node = [&](NodeId first, std::uint32_t step) {
    std::vector<NodeId> nodes;
    for (NodeId node = first; node < node_count; node += step) {
      nodes.push_back(node);
    }
    return nodes;
  };
  const NodeId first = draw_index(0, node_count);
  if (target == "random") {
    return std::vector{first};
  }
  if (target == "two" && node_count > 1) {
    const NodeId second = (first + 1 + draw_index(1, node_count - 1)) % node_count;
    return std::vector{std::min(first, second), std::max(first, second)};
  }
  if (target == "all") {
    return list_every_nth_node(0, 1);
  }
  if (target == "zone") {
    if (scenario.zone_count() == 0) {
      return make_error(ErrorCode::kInvalidArgument, "nodes=zone needs --zones");
    }
    return list_every_nth_node(first % scenario.zone_count(), scenario.zone_count());
  }
  NodeId max_node = action == FaultAction::kStart ? kMaxNodeCount - 1 : node_count - 1;
  for (const wire::ScheduledFault& fault : scenario.faults()) {
    max_node = std::max(max_node, fault.nodes().empty() ? 0 : *fault.nodes().rbegin());
  }
  return parse_id_list("nodes", absl::StrReplaceAll(target, {{"+", ","}}), max_node);
}

Result<wire::ScheduledFault> parse_fault(const std::string& step, double time_scale,
                                         const wire::Scenario& scenario) {
  const std::vector<std::string> fields = absl::StrSplit(step, ':');
  double time = 0;
  if (fields.size() < 2 || fields.size() > 3 || !absl::SimpleAtod(fields[0], &time)) {
    return make_error(ErrorCode::kInvalidArgument, "expected SECONDS:ACTION[:NODES]");
  }
  wire::ScheduledFault fault;
  fault.set_time(time * time_scale);
  const wire::ScheduledFault previous =
      scenario.faults().empty() ? wire::ScheduledFault() : *scenario.faults().rbegin();
  if (!(fault.time() >= previous.time() && fault.time() < scenario.end_time())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the time must be at least {} and less than duration={}s", previous.time(),
                      scenario.end_time());
  }
  fault.set_action(std::ranges::find(kFaultActionNames, fields[1]) - kFaultActionNames.begin());
  if (fault.action() == kFaultActionNames.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the action must be one of: {}",
                      fmt::join(kFaultActionNames, ", "));
  }
  if (fields.size() == 2) {
    if (scenario.faults().empty() && get_action(fault) != FaultAction::kMark) {
      return make_error(ErrorCode::kInvalidArgument, "the first fault must name its nodes");
    }
    *fault.mutable_nodes() = previous.nodes();
    fault.set_repeats_target(previous.nodes().empty());
  } else if (fields[2] == "publisher") {
    fault.set_targets_publisher(true);
  } else {
    TRAFMAT_ASSIGN(const std::vector<NodeId> nodes,
                   select_nodes(fields[2], get_action(fault), scenario));
    fault.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  }
  return fault;
}

}  // namespace

Status add_faults(const std::vector<std::string>& steps, double time_scale,
                  wire::Scenario& scenario) {
  for (const std::string& step : steps) {
    const Result<wire::ScheduledFault> fault = parse_fault(step, time_scale, scenario);
    if (!fault) {
      return make_error(ErrorCode::kInvalidArgument, "fault={}: {}", step, fault.error().message);
    }
    if (get_action(*fault) != FaultAction::kRestart || fault->nodes().empty()) {
      *scenario.add_faults() = *fault;
      continue;
    }
    for (const NodeId node : fault->nodes()) {
      wire::ScheduledFault& restart = *scenario.add_faults() = *fault;
      restart.clear_nodes();
      restart.add_nodes(node);
    }
  }
  return {};
}

}  // namespace trafmat
