#include "simulation/cluster/cluster_simulation.h"

#include <sched.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <boost/json.hpp>
#include <fstream>

#include "common/file.h"
#include "simulation/cluster/cluster_faults.h"
#include "simulation/cluster/counter_monitor.h"
#include "support/test_utilities.h"

namespace trafmat::simulation {
namespace {

namespace json = boost::json;
using Counts = std::map<std::string, double>;

constexpr Duration kRecoveryTimeout = 60s;

class ProcessNameFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    output.append(Scheduler::get_thread().process->name);
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<ProcessNameFlag>();
  }
};

void configure_child_process() {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // One thread runs at a time, and the nodes must find the same processor count on every machine.
  cpu_set_t processors;
  CPU_ZERO(&processors);
  CPU_SET(sched_getcpu(), &processors);
  TRAFMAT_CHECK(sched_setaffinity(0, sizeof(processors), &processors) == 0);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<ProcessNameFlag>('*').set_pattern("%M:%S.%f %* %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(std::getenv("TRAFMAT_TRACE") != nullptr ? spdlog::level::debug
                                                            : spdlog::level::off);
}

ClusterShape draw_shape(Simulator& simulator, bool has_cells) {
  ClusterShape shape{.node_count = simulator.draw_element<std::uint32_t>({3, 5, 6, 6, 8, 10}),
                     .feed_count = simulator.draw_element<std::uint32_t>({1, 2, 3}),
                     .memory_limit_bytes = simulator.draw_element<std::uint64_t>({192, 1024})
                                           << 20};
  if (has_cells) {
    shape.node_count = simulator.draw_element<std::uint32_t>({7, 10, 12});
    shape.max_cell_count = simulator.draw_element<std::uint32_t>({2, 3, 4});
  }
  if (shape.node_count >= 6 && simulator.draw_boolean(0.5)) {
    shape.zone_count = shape.node_count / 2;
  }
  return shape;
}

// Never returns, because the threads of the simulated processes use its variables.
[[noreturn]] void run_child_process(const ClusterSimulationOptions& options,
                                    const std::filesystem::path& directory) {
  configure_child_process();
  Scheduler& scheduler = Scheduler::create(options.seed);
  Simulator& simulator = scheduler.get_simulator();
  const auto wait_until = [&](std::string_view description, const auto& condition) {
    const TimePoint deadline = Clock::now() + kRecoveryTimeout;
    while (simulator.get_violation().empty() && !condition() &&
           simulator.check_condition(Clock::now() < deadline, "no {} within {} s", description,
                                     to_seconds(kRecoveryTimeout))) {
      std::this_thread::sleep_for(250ms);
    }
  };
  KeyBytes key;
  std::ranges::generate(key, [&] { return simulator.draw_integer(0, UINT8_MAX); });
  ClusterShape shape = options.shape.value_or(draw_shape(simulator, options.has_cells));
  if (options.seed % 2 == 1) {
    shape.standby_level = kMinLevel;
  }
  spdlog::info("node_count={} zone_count={} feed_count={} memory_limit_bytes={} max_cell_count={}",
               shape.node_count, shape.zone_count, shape.feed_count, shape.memory_limit_bytes,
               shape.max_cell_count);
  // The frames of the larger number of links are split into parts.
  const std::size_t split_count = shape.node_count > shape.max_cell_count ? 200'000
                                  : shape.node_count > 16 ? 16'000 * shape.node_count
                                                          : 60'000;
  const auto link_count = options.link_count.value_or(
      simulator.draw_element<std::size_t>({4'000, split_count, split_count}));
  NodeGroup nodes(scheduler, directory, shape, key);
  ClusterClients clients(scheduler, nodes, key, link_count);
  const auto is_healthy = [&] { return clients.is_cluster_healthy(); };
  wait_until("healthy cluster at the start", is_healthy);

  const CounterMonitor monitor(nodes, clients.get_runtime());
  ClusterFaults faults(scheduler, nodes, clients, options.seed);
  const TimePoint end_time = Clock::now() + options.duration;
  clients.start(options.packets_per_second, options.analyst_count, end_time);
  if (options.has_crashes_and_zone_pause) {
    faults.inject_crashes_and_zone_pause();
  } else if (options.has_two_slow_nodes) {
    faults.inject_two_slow_nodes(end_time);
  } else if (options.mean_processor_share > 0) {
    faults.inject_shortage(options.mean_processor_share, end_time);
  } else if (options.has_overlapping_faults) {
    faults.inject_faults(end_time - 1s, options.has_link_and_disk_faults);
  } else {
    faults.inject_single_faults(end_time - 4s);
  }
  std::this_thread::sleep_until(end_time);
  wait_until("end of the faults", [&] { return faults.have_all_ended(); });
  wait_until("acknowledgement of all traffic", [&] { return clients.is_all_acknowledged(); });
  wait_until("answer at every level", [&] {
    return clients.check_final_windows(simulator.draw_integer(0, shape.node_count - 1));
  });
  wait_until("healthy cluster after the faults", is_healthy);

  ClusterSimulationOutcome outcome{
      .counts = {simulator.get_coverage().begin(), simulator.get_coverage().end()}};
  monitor.describe_run(outcome);
  std::ofstream(directory / "outcome.json") << json::value_from(
      std::tuple(simulator.get_violation(), scheduler.get_schedule_hash(), outcome.counts,
                 outcome.max_calls_per_second, outcome.mean_calls_per_second,
                 to_seconds(clients.get_max_query_time())));
  std::fflush(nullptr);
  std::_Exit(0);
}

}  // namespace

ClusterSimulationOutcome run_cluster_simulation(const ClusterSimulationOptions& options) {
  const TemporaryDirectory directory;
  std::fflush(nullptr);
  const pid_t pid = fork();
  if (pid == 0) {
    run_child_process(options, directory.get_path());
  }
  int wait_status = 0;
  TRAFMAT_CHECK(waitpid(pid, &wait_status, 0) == pid);
  ClusterSimulationOutcome outcome;
  if (wait_status != 0) {
    outcome.violation = fmt::format("a node or client exited with wait_status={:#x}", wait_status);
    return outcome;
  }
  std::tie(outcome.violation, outcome.schedule_hash, outcome.counts, outcome.max_calls_per_second,
           outcome.mean_calls_per_second, outcome.max_query_seconds) =
      json::value_to<std::tuple<std::string, std::uint64_t, Counts, Counts, double, double>>(
          json::parse(read_file(directory.get_path() / "outcome.json").value()));
  return outcome;
}

}  // namespace trafmat::simulation
