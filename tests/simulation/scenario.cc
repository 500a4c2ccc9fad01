#include "simulation/scenario.h"

namespace trafmat::simulation {
namespace {

// A record takes about 200 bytes.
LogConfig draw_log_config(Simulator& simulator) {
  LogConfig config;
  config.segment_bytes = simulator.draw_element({300, 1500, 6000, 1 << 20});
  config.max_pending_bytes = simulator.draw_element({1000, 4000, 1 << 20});
  config.slow_member_timeout = simulator.draw_element({100ms, 1000ms});
  config.repair_delay = simulator.draw_element({200ms, 2000ms, 10000ms});
  config.exclusion_period = simulator.draw_element({500ms, 5000ms});
  config.repair_bytes_per_second = simulator.draw_element({50'000, 64 << 20});
  config.retention_delay = simulator.draw_element({0s, 6s});
  config.feed_retention.max_bytes = simulator.draw_element({0, 0, 0, 4000});
  config.feed_retention.max_age = simulator.draw_element({0s, 0s, 0s, 3s});
  config.segment_batch_size = simulator.draw_element({3, 16, 512});
  config.publisher_retention = config.feed_retention;
  return config;
}

Scenario draw_small_scenario(Simulator& simulator, Defect defect) {
  return {.defect = defect,
          .log = simulator.draw_element<LogId>({0, 0, 7, kPublisherLog}),
          .node_count = simulator.draw_element<NodeId>({1, 2, 3, 3, 3, 3, 4, 4, 4, 5, 5, 7}),
          .config = draw_log_config(simulator),
          .network_latency = simulator.draw_element({1ms, 10ms, 60ms}),
          .disk_latency = simulator.draw_element({2ms, 40ms, 300ms}),
          .etcd_latency = simulator.draw_element({2ms, 40ms, 300ms}),
          .batch_interval = simulator.draw_element({200ms, 500ms, 3000ms}),
          .fault_interval = simulator.draw_element({2s, 5s, 15s}),
          .message_fault_probability = simulator.draw_element({0.0, 0.002, 0.01, 0.05}),
          .triggered_fault_probability = simulator.draw_element({0.0, 0.03, 0.2})};
}

}  // namespace

Scenario draw_scenario(Simulator& simulator, Defect defect, ClusterShape shape) {
  Scenario scenario = draw_small_scenario(simulator, defect);
  if (shape == ClusterShape::kSharedHosts) {
    scenario.node_count = simulator.draw_element<NodeId>({5, 6, 6, 7, 9, 12});
    scenario.domain_count =
        scenario.node_count == 5 ? 4 : simulator.draw_element<NodeId>({3, 3, 4});
  } else if (shape == ClusterShape::kLarge) {
    scenario.node_count = simulator.draw_element<NodeId>({7, 7, 8, 9, 10, 15});
    scenario.domain_count = simulator.draw_element<NodeId>({0, 3, 3, 4, 5});
    scenario.uses_zones = true;
    scenario.config.member_count = simulator.draw_element({3, 4, 4, 5});
  }
  return scenario;
}

}  // namespace trafmat::simulation
