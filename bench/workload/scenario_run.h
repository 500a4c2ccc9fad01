#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"
#include "workload/reference_crypto_pan.h"
#include "workload/run_callbacks.h"
#include "workload/scenario.h"

namespace trafmat {

struct RunOptions {
  ScenarioOptions scenario;
  std::filesystem::path executable = "/proc/self/exe";  // Runs the nodes and the collectors.
  std::filesystem::path parent_directory = "/var/tmp";  // Holds a temporary directory for the run.
  std::filesystem::path log_directory;  // If set, receives the logs of the run's processes.
  RunCallbacks callbacks;

  // For a cluster that the run starts. It applies the scenario's faults only to such a cluster.
  std::uint16_t base_port = 0;
  std::vector<std::string> settings;  // Node settings, each "key=value".

  // For an existing cluster, whose feeds are empty or hold traffic of the same seed and profiles.
  std::filesystem::path cluster_path;
  std::filesystem::path token_directory;
  std::filesystem::path node_config_path;  // Gives access to etcd. Default: that of the first node.
  bool has_external_collectors = false;
};

struct RunOutcome {
  wire::RunRecord record;
  std::optional<KeyBytes> key;  // Unset if the collectors are external.
};

// Runs one scenario, with its collectors in a child process unless they are external.
Result<RunOutcome> run_scenario(const RunOptions& options);

}  // namespace trafmat
