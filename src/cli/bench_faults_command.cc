#include "cli/scenario_options.h"
#include "cli/termination_signals.h"
#include "workload/fault_injector.h"
#include "workload/run_record.h"

namespace trafmat {
namespace {

struct BenchFaultsCommand {
  ScenarioOptions scenario;
  std::filesystem::path cluster_path;
  std::filesystem::path token_directory;
  std::filesystem::path record_path;
  std::filesystem::path log_directory = ".";

  void add_options(CLI::App& command) {
    command.add_option("scenario", scenario.name, "The scenario that `trafmat bench` runs")
        ->check(CLI::IsMember(list_scenario_names()))
        ->required();
    command
        .add_option("--cluster", cluster_path,
                    "A cluster.json in which this machine's nodes have a pid and a config_path")
        ->type_name("FILE")
        ->required();
    command.add_option("--token-dir", token_directory, "Directory with analyst*.token files")
        ->type_name("DIRECTORY");
    add_traffic_options(command, scenario);
    add_fault_options(command, scenario);
    command.get_option("--seed")->required();
    command.get_option("--start-time")->required();
    command.add_option("--feed-count", scenario.feed_count, "Number of feeds")
        ->check(CLI::Range(1U, kMaxFeedCount));
    command.add_option("--record", record_path, "Write the faults for `trafmat bench-report`")
        ->type_name("FILE")
        ->required();
    command.add_option("--log-dir", log_directory, "For the logs of the nodes that it starts")
        ->type_name("DIRECTORY");
  }

  Status run() {
    block_termination_signals();
    TRAFMAT_ASSIGN(const ClusterAccess access, ClusterAccess::load(cluster_path, token_directory));
    LocalNodes local{access.get_cluster_file().nodes,
                     std::filesystem::weakly_canonical("/proc/self/exe"), log_directory};
    scenario.existing_node_count = local.nodes.size();
    std::erase_if(local.nodes, [](const ClusterFileNode& node) { return node.pid == 0; });
    wire::RunRecord record;
    TRAFMAT_ASSIGN(*record.mutable_scenario(), make_scenario(scenario));
    TRAFMAT_ASSIGN(const auto injector, FaultInjector::start(access, record.scenario(), local));
    bool is_terminated = false;
    while (!injector->is_finished() && !is_terminated) {
      is_terminated = wait_for_termination_signal(std::chrono::milliseconds(100));
    }
    *record.mutable_applied_faults() = injector->stop_faults();
    TRAFMAT_TRY(write_run_record(record_path, record));
    while (!is_terminated) {
      is_terminated = wait_for_termination_signal(std::chrono::hours(1));
    }
    return {};
  }
};

const CommandRegistration kRegistration(
    "bench-faults",
    {"Apply a scenario's faults to this machine's nodes; nodes that it starts run until it is "
     "stopped",
     "  trafmat bench-faults failover --cluster data/cluster.json --seed 7 \\\n"
     "    --start-time 2030-01-01T12:00:00Z --record faults.record",
     &configure_command<BenchFaultsCommand>});

}  // namespace
}  // namespace trafmat
