#include "workload/load_driver.h"

#include <thread>

#include "common/cpu_time.h"
#include "common/runtime.h"
#include "workload/cluster_monitor.h"
#include "workload/seal_probes.h"
#include "workload/simulated_analysts.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 20ms;
constexpr double kSamplingSeconds = 1;
constexpr double kSampleLeadSeconds = 0.15;
constexpr double kCollectorTimeoutSeconds = 15;
constexpr Duration kDrainTimeout = 30s;

class LoadDriver {
 public:
  LoadDriver(const ClusterAccess& access, const wire::Scenario& scenario,
             const DriverOptions& options, std::vector<std::string> tokens)
      : options_(options),
        state_{runtime_.get_next_executor(), access, std::move(tokens), scenario},
        monitor_(state_, options.etcd_tls) {}
  ~LoadDriver() { runtime_.stop(); }

  Result<wire::DriverMeasurements> measure_run() {
    TRAFMAT_TRY(wait_until_time(-1));
    wire::DriverMeasurements& measurements = state_.measurements;
    *measurements.mutable_initial_counters() = run_task(monitor_.read_all_counters());
    TRAFMAT_TRY(wait_until_time(-0.2));
    const Result<double> initial_etcd_seconds = run_task(monitor_.read_etcd_cpu_seconds());
    run_task(monitor_.sample_status());
    const double initial_cpu_seconds = read_cpu_seconds();
    run_task(call_on(state_.executor, [this] {
      analysts_.start();
      probes_.start();
    }));
    TRAFMAT_TRY(wait_until([this] { return have_collectors_finished(); }));
    // Collectors finish in the first half of a run only by failing.
    if (state_.clock.get_time() > state_.scenario.end_time() / 2) {
      TRAFMAT_TRY(wait_until(options_.have_faults_ended));
      TRAFMAT_TRY(drain_backlog());
    }
    run_task(monitor_.sample_status());
    const Result<double> etcd_seconds = run_task(monitor_.read_etcd_cpu_seconds());
    NodeCounterList final_counters = run_task(monitor_.read_all_counters());
    runtime_.stop();

    *measurements.mutable_final_counters() = std::move(final_counters);
    measurements.set_cpu_seconds(read_cpu_seconds() - initial_cpu_seconds);
    if (initial_etcd_seconds && etcd_seconds) {
      measurements.set_etcd_cpu_seconds(*etcd_seconds - *initial_etcd_seconds);
    }
    return std::move(measurements);
  }

 private:
  template <typename T>
  T run_task(Task<T> task) {
    return runtime_.run_blocking(std::move(task));
  }

  Status wait_until(const std::function<bool()>& condition) {
    while (!condition()) {
      TRAFMAT_TRY(options_.callbacks.check_cancellation());
      if (state_.clock.get_time() >= next_sample_time_) {
        next_sample_time_ = choose_sample_time(state_.clock.get_time());
        options_.callbacks.report_progress(run_task(sample_progress()));
      }
      std::this_thread::sleep_for(kPollInterval);
    }
    return {};
  }

  // A sample precedes each fault, and so keeps the CPU time of a node that is about to end.
  [[nodiscard]] double choose_sample_time(double now) const {
    double time = now + kSamplingSeconds;
    for (const wire::ScheduledFault& fault : state_.scenario.faults()) {
      if (fault.time() - kSampleLeadSeconds > now) {
        time = std::min(time, fault.time() - kSampleLeadSeconds);
      }
    }
    return time;
  }

  Status wait_until_time(double time) {
    return wait_until([&] { return state_.clock.get_time() >= time; });
  }

  Task<std::string> sample_progress() {
    co_await monitor_.sample_status();
    const double time = state_.clock.get_time();
    co_return fmt::format("{:.0f} of {:.0f} s: {:.2f} s of traffic uncommitted, {} queries", time,
                          state_.scenario.end_time(),
                          count_uncommitted_packets(time) / state_.scenario.rate(),
                          state_.measurements.queries_size());
  }

  [[nodiscard]] std::uint64_t count_uncommitted_packets(double time) const {
    std::uint64_t packet_count = 0;
    for (FeedId feed = 0; feed < state_.schedules.size(); ++feed) {
      const std::uint64_t arrived_end = state_.schedules[feed].count_valid_arrivals(time);
      packet_count += arrived_end - std::min(arrived_end, monitor_.get_valid_ends()[feed]);
    }
    return packet_count;
  }

  [[nodiscard]] bool have_collectors_finished() const {
    if (options_.have_collectors_exited) {
      return options_.have_collectors_exited();
    }
    return count_uncommitted_packets(state_.scenario.end_time()) == 0 ||
           state_.clock.get_time() > state_.scenario.end_time() + kCollectorTimeoutSeconds;
  }

  // The backlog has drained when the final windows of all levels are published and answered.
  Status drain_backlog() {
    run_task(monitor_.sample_status());
    const TimePoint deadline = Clock::now() + kDrainTimeout;
    TRAFMAT_TRY(wait_until([&] {
      return Clock::now() >= deadline || run_task(call_on(state_.executor, [this] {
               return analysts_.is_finished() && probes_.is_finished(monitor_.get_valid_ends());
             }));
    }));
    run_task(analysts_.complete_sample(monitor_.get_valid_ends(), kDrainTimeout));
    return {};
  }

  const DriverOptions& options_;
  Runtime runtime_{1};
  DriverState state_;
  ClusterMonitor monitor_;
  SimulatedAnalysts analysts_{state_};
  SealProbes probes_{state_};
  double next_sample_time_ = kSamplingSeconds;
};

}  // namespace

Result<wire::DriverMeasurements> run_load_driver(const ClusterAccess& access,
                                                 const wire::Scenario& scenario,
                                                 const DriverOptions& options) {
  TRAFMAT_ASSIGN(std::vector<std::string> tokens, access.read_analyst_tokens());
  return LoadDriver(access, scenario, options, std::move(tokens)).measure_run();
}

}  // namespace trafmat
