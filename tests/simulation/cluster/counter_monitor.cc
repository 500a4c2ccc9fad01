#include "simulation/cluster/counter_monitor.h"

#include "workload/node_counters.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kInterval = 1s;
constexpr std::string_view kCallSeriesPrefix = "rpc_requests_total{method=\"";

}  // namespace

CounterMonitor::CounterMonitor(const NodeGroup& nodes, Runtime& runtime)
    : nodes_(nodes), runtime_(runtime) {
  std::thread([this] {
    for (TimePoint time = start_time_;; time += kInterval) {
      std::this_thread::sleep_until(time);
      sample_counters();
    }
  }).detach();
}

void CounterMonitor::sample_counters() {
  std::map<NodeId, std::string> addresses;
  std::map<NodeId, const Process*> processes;
  for (const ClusterFileNode& node : nodes_.get_access().get_cluster_file().nodes) {
    addresses[node.id] = node.http_address;
    processes[node.id] = &nodes_.get_process(node.id);
  }
  const TimePoint now = Clock::now();
  for (const wire::NodeCounters& counters : runtime_.run_blocking(
           read_node_counters(nodes_.get_access(), "", addresses, kInterval / 10))) {
    Reading reading{now, {counters.values().begin(), counters.values().end()}};
    if (const auto previous = readings_.find(processes[counters.node()]);
        previous != readings_.end()) {
      add_calls(previous->second, reading);
    }
    readings_[processes[counters.node()]] = std::move(reading);
  }
}

void CounterMonitor::add_calls(Reading& previous, const Reading& current) {
  std::map<std::string, double> call_counts;
  for (const auto& [series, value] : current.values) {
    if (series.starts_with(kCallSeriesPrefix)) {
      const std::string method =
          series.substr(0, series.rfind('"')).substr(kCallSeriesPrefix.size());
      call_counts["all"] += call_counts[method] = value - previous.values[series];
    }
  }
  call_count_ += call_counts["all"];
  for (const auto& [method, count] : call_counts) {
    double& maximum = max_calls_per_second_[method];
    maximum = std::max(maximum, count / to_seconds(current.time - previous.time));
  }
}

void CounterMonitor::describe_run(ClusterSimulationOutcome& outcome) const {
  for (const auto& [process, reading] : readings_) {
    for (const auto& [series, value] : reading.values) {
      outcome.counts[series] += value;
    }
  }
  outcome.max_calls_per_second = max_calls_per_second_;
  outcome.mean_calls_per_second =
      call_count_ / nodes_.get_shape().node_count / to_seconds(Clock::now() - start_time_);
}

}  // namespace trafmat::simulation
