#include "simulation/collector_simulation.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "simulation/collector_commands.h"
#include "simulation/collector_programs.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kFaultDuration = 10s;
// The traffic after the faults, whose frames carry the pending statements.
constexpr Duration kRecoveryDuration = 3s;
// The longest outage or pause, and then the time in which a follower must catch up with a ring.
constexpr Duration kCatchUpDuration = 8s + 6s;
constexpr Duration kProgressTimeout = 300s;

enum class Workload : std::uint8_t { kFollower, kFileCommands, kPipe, kInterface, kMixed };

// How the feed's collector is deployed.
Workload draw_workload(Simulator& simulator) {
  return simulator.draw_element({Workload::kFollower, Workload::kFollower, Workload::kFollower,
                                 Workload::kFollower, Workload::kFileCommands, Workload::kPipe,
                                 Workload::kPipe, Workload::kInterface, Workload::kMixed});
}

TrafficConfig draw_traffic_config(Simulator& simulator, Workload workload, bool has_fast_ring) {
  TrafficConfig config{
      .duration = kFaultDuration + kRecoveryDuration + (has_fast_ring ? kCatchUpDuration : 0s),
      .max_pause = simulator.draw_element<Duration>({60ms, 60ms, 60ms, 300ms, 2500ms}),
      // More than both ends of BoundaryKeys have.
      .max_burst_size = simulator.draw_boolean(0.02) ? 3000U : 30U,
      .identical_probability = simulator.draw_element({0.0, 0.0, 0.05, 0.5}),
      .drop_probability = simulator.draw_element({0.0, 0.0, 0.02})};
  if (workload < Workload::kPipe && simulator.draw_boolean(0.2)) {
    simulator.count_situation(".hdr files");
    config.is_hdr = true;
    config.identical_probability = config.drop_probability = 0;
  } else if (workload < Workload::kInterface) {
    config.has_two_interfaces = simulator.draw_boolean(0.3);
    config.max_reordering_microseconds =
        simulator.draw_element({0, 0, 30, config.max_burst_size > 1000 ? 30 : 2000});
  }
  return config;
}

// Starts, replaces and disturbs the collectors of one feed.
class Supervisor {
 public:
  Supervisor(Simulator& simulator, CollectorDefect defect)
      : simulator_(simulator),
        workload_(draw_workload(simulator)),
        has_fast_ring_(workload_ == Workload::kFollower && simulator.draw_boolean(0.06)),
        world_(simulator, draw_traffic_config(simulator, workload_, has_fast_ring_), defect),
        may_lose_packets_(workload_ == Workload::kMixed || has_fast_ring_ ||
                          simulator.draw_boolean(0.7)),
        has_spool_(simulator.draw_boolean(0.7)),
        max_fault_interval_(simulator.draw_element<Duration>({600ms, 1500ms, 1500ms, 4s, 4s, 1h})) {
    simulator.trace_event("workload={} is_hdr={} packet_count={} may_lose_packets={}",
                          static_cast<int>(workload_), world_.traffic.get_config().is_hdr,
                          world_.traffic.get_packet_count(), may_lose_packets_);
    // A draw for .hdr files would change the schedules of the pinned seeds.
    if (may_lose_packets_ && !has_fast_ring_ &&
        (world_.traffic.get_config().is_hdr ? world_.traffic.get_packet_count() % 3 == 1
                                            : simulator.draw_boolean(0.3))) {
      world_.max_entry_count = simulator.draw_integer(2, 6);
      world_.checker.record_harmful_fault("small ledger");
    }
    if (may_lose_packets_ && simulator.draw_boolean(0.2)) {
      max_event_count_ = simulator.draw_boolean(0.5) ? std::optional(6) : std::nullopt;
    }
    if (has_files()) {
      programs_.emplace(world_, may_lose_packets_, has_fast_ring_);
    }
  }

  // The simulator's events refer to the processes, but never run again.
  ~Supervisor() { std::ranges::for_each(processes_, &CollectorProcess::kill_process); }

  void run_scenario() {
    simulator_.schedule_event(simulator_.draw_duration(3s), [this] { supervise_collector(); });
    schedule_fault();
    simulator_.run_for(kFaultDuration);
    simulator_.trace_event("the faults end");
    has_faults_ = false;
    if (has_fast_ring_) {
      simulator_.count_situation("fast ring");
      simulator_.run_for(kCatchUpDuration);
      world_.checker.forbid_losses_from(world_.traffic.count_arrived_packets());
    } else if (programs_) {
      programs_->end_faults();
    }
    wait_until("the capture ends", [&] {
      return world_.traffic.count_arrived_packets() == world_.traffic.get_packet_count() &&
             (!programs_ || programs_->has_finished()) && world_.feed.is_available() &&
             simulator_.get_time() >= pause_end_;
    });
    finish_collection();
    world_.checker.check_accounting();
  }

 private:
  [[nodiscard]] bool has_files() const {
    return workload_ != Workload::kPipe && workload_ != Workload::kInterface;
  }
  [[nodiscard]] bool has_streams() const { return workload_ >= Workload::kPipe; }

  void wait_until(std::string_view description, const std::function<bool()>& condition) {
    const TimePoint deadline = simulator_.get_time() + kProgressTimeout;
    while (simulator_.get_violation().empty() && !condition()) {
      simulator_.run_for(100ms);
      simulator_.check_condition(simulator_.get_time() < deadline, "timeout until {}", description);
    }
  }

  void wait_for_exits() {
    wait_until("all collectors exit",
               [&] { return std::ranges::none_of(processes_, &CollectorProcess::is_running); });
  }

  void finish_collection() {
    if (workload_ == Workload::kFollower) {
      // Each of these files has been collected, refused or stated as lost by then.
      const TimePoint deadline = simulator_.get_time() + 25s;
      const PacketIndex end = world_.traffic.get_packet_count();
      wait_until("the follower is idle", [&] {
        return world_.checker.are_counted({end - 1, end}) || simulator_.get_time() >= deadline;
      });
      simulator_.run_for(simulator_.draw_boolean(0.05) ? 25s : 2500ms);
    }
    is_supervising_ = false;
    std::ranges::for_each(processes_, &CollectorProcess::request_stop);
    wait_for_exits();
    if (workload_ == Workload::kFileCommands) {
      start_collector();
      wait_for_exits();
    } else if (workload_ == Workload::kFollower) {
      world_.checker.require_remaining_packets();
    }
    for (SimulatedSpool& spool : spools_) {
      if ((!spool.markers.empty() || !spool.frames.empty() || !spool.chunks.empty())) {
        start_process(make_file_command(world_, &spool, {}));
        wait_for_exits();
      }
    }
    if (has_streams() && simulator_.draw_boolean(0.5)) {
      start_copy_command();
      wait_for_exits();
    }
    // An HTTP batch states the streams that are still open.
    world_.feed.append_http_batch();
  }

  void supervise_collector() {
    if (!is_supervising_) {
      return;
    }
    if (processes_.empty() || !processes_.back()->is_running()) {
      start_collector();
    }
    const Duration max_delay = has_faults_ ? 4s : 200ms;
    simulator_.schedule_event(simulator_.draw_duration(max_delay) + 10ms,
                              [this] { supervise_collector(); });
  }

  void start_process(std::unique_ptr<CollectorProcess> process) {
    if (std::ranges::any_of(processes_, &CollectorProcess::is_running)) {
      simulator_.count_situation("competing collectors");
    }
    processes_.push_back(std::move(process));
    processes_.back()->start_process();
  }

  void start_collector() {
    const Workload workload =
        workload_ != Workload::kMixed
            ? workload_
            : simulator_.draw_element({Workload::kFollower, Workload::kPipe, Workload::kInterface});
    if (workload_ == Workload::kMixed) {
      world_.checker.record_harmful_fault("mixed inputs");
    }
    if (workload == Workload::kFollower) {
      // The first listing cannot show what has been deleted between its files.
      if (!processes_.empty() || !max_event_count_ ||
          ((world_.traffic.get_config().max_pause > 60ms || world_.traffic.get_config().is_hdr) &&
           world_.traffic.count_arrived_packets() != 0)) {
        world_.checker.allow_unobserved_pauses();
      }
      start_process(make_follower(world_, max_event_count_));
    } else if (workload == Workload::kFileCommands) {
      start_directory_command();
    } else {
      StreamConfig config{.is_interface = workload == Workload::kInterface};
      if (!config.is_interface && simulator_.draw_boolean(0.6)) {
        config.copy_path = fmt::format("/copies/{:03}.pcap", processes_.size() + 1);
      }
      if (!processes_.empty()) {
        world_.checker.record_harmful_fault("replaced stream");
      }
      start_process(make_stream_command(world_, choose_spool(), std::move(config)));
    }
  }

  void start_directory_command() {
    std::vector<std::string> paths = world_.files.list_paths();
    std::ranges::sort(paths, {}, [&](const std::string& path) {
      return std::pair(world_.files.read_head(*world_.files.find_file(path)).first_key.time, path);
    });
    start_process(make_file_command(world_, nullptr, std::move(paths)));
  }

  // Collects the saved copy of a pipe, or a copy of a capture file, as a file or through a pipe.
  void start_copy_command() {
    const auto& files = world_.files.get_files();
    if (files.empty()) {
      return;
    }
    std::string path;
    InodePtr file;
    std::tie(path, file) =
        *std::next(files.begin(), static_cast<int>(simulator_.draw_integer(0, files.size() - 1)));
    if (has_files()) {
      const InodePtr copy = world_.files.open_for_writing(
          path = fmt::format("/copies/{:03}.pcap", processes_.size() + 1), file->packets.begin);
      copy->is_converted = simulator_.draw_boolean(0.5);
      // An export can also have a part of the file, and of its neighbors.
      OffsetRange packets = file->packets;
      if (!world_.traffic.get_config().is_hdr && simulator_.draw_boolean(0.4)) {
        packets.end =
            simulator_.draw_integer(packets.begin, world_.traffic.count_arrived_packets());
        packets.begin = simulator_.draw_integer(
            packets.begin - std::min<PacketIndex>(packets.begin, 100), packets.end);
      }
      world_.files.write_packets(copy, packets);
      world_.checker.record_harmful_fault("copy in another directory");
    }
    simulator_.count_situation(has_files() ? "copy of a file" : "copy of a pipe");
    if (!has_streams() || simulator_.draw_boolean(0.7)) {
      start_process(make_file_command(world_, choose_spool(), {path}));
    } else {
      start_process(make_stream_command(
          world_, choose_spool(),
          {.replayed_packets = file->packets, .is_live = simulator_.draw_boolean(0.3)}));
    }
  }

  // Returns null, or one that no process has locked. Each is on another host.
  SimulatedSpool* choose_spool() {
    if (!has_spool_ || !has_streams()) {
      return nullptr;
    }
    for (SimulatedSpool& spool : spools_) {
      const bool is_locked = std::ranges::any_of(processes_, [&](const auto& process) {
        return process->is_running() && process->get_spool() == &spool;
      });
      if (!is_locked && simulator_.draw_boolean(0.8)) {
        return &spool;
      }
    }
    return nullptr;
  }

  void schedule_fault() {
    const Duration delay(simulator_.draw_integer(1, max_fault_interval_.count()));
    simulator_.schedule_event(delay, [this] {
      if (has_faults_) {
        inject_fault();
        schedule_fault();
      }
    });
  }

  void inject_fault() {
    // Without a loss, a stream survives only outages and pauses.
    const std::uint64_t kind =
        simulator_.draw_integer(0, has_files() || may_lose_packets_ ? 12 : 2);
    if (kind <= 1) {
      simulator_.count_situation("outage");
      world_.feed.begin_outage(simulator_.draw_duration(8s));
      return;
    }
    if (processes_.empty()) {
      return;
    }
    CollectorProcess& process =
        *processes_[processes_.size() - 1 -
                    (processes_.size() > 1 && simulator_.draw_boolean(0.15) ? 1 : 0)];
    if (kind == 2) {
      simulator_.count_situation("pause");
      const Duration duration = simulator_.draw_duration(8s);
      pause_end_ = std::max(pause_end_, simulator_.get_time() + duration);
      process.pause_process(duration);
    } else if (kind <= 5) {
      process.kill_process();
    } else if (kind == 6) {
      process.request_stop();
    } else if (kind == 7) {
      start_collector();
    } else if (has_files() && kind == 8) {
      start_directory_command();
    } else if (kind == 9 || kind == 10) {
      // It dies with all that it has buffered.
      const Duration duration = simulator_.draw_duration(2s) + 600ms;
      world_.feed.begin_outage(duration);
      simulator_.schedule_event(duration, [this, &process] {
        if (has_faults_) {
          process.kill_process();
          damage_spool();
        }
      });
    } else if (may_lose_packets_) {
      start_copy_command();
    }
  }

  void damage_spool() {
    SimulatedSpool* const spool = choose_spool();
    if (spool == nullptr || !simulator_.draw_boolean(0.3)) {
      return;
    }
    for (const SimulatedSpool::Key& key : spool->frames | std::views::keys) {
      if (simulator_.draw_boolean(0.2)) {
        simulator_.count_situation("damaged frame");
        simulator_.trace_event("damaged frame {}", key.second);
        spool->damaged_frames.insert(key);
      }
    }
    for (auto& [key, chunk] : spool->chunks) {
      if (simulator_.draw_boolean(0.3)) {
        simulator_.count_situation("damaged chunk");
        simulator_.trace_event("damaged chunk {}", key.second);
        chunk.records = make_error(ErrorCode::kCorrupt, "damaged chunk");
      }
    }
  }

  Simulator& simulator_;
  const Workload workload_;
  const bool has_fast_ring_;  // It goes on overwriting files after the faults.
  CollectorWorld world_;
  const bool may_lose_packets_;
  const bool has_spool_;
  const Duration max_fault_interval_;
  std::optional<std::size_t> max_event_count_ = 16384;
  std::optional<CapturePrograms> programs_;
  std::array<SimulatedSpool, 2> spools_;
  std::vector<std::unique_ptr<CollectorProcess>> processes_;
  TimePoint pause_end_;
  bool has_faults_ = true;
  bool is_supervising_ = true;
};

}  // namespace

CollectorRunResult run_collector_simulation(std::uint64_t seed, CollectorDefect defect,
                                            bool is_tracing) {
  Simulator simulator(seed, is_tracing);
  Supervisor supervisor(simulator, defect);
  supervisor.run_scenario();
  return {simulator.get_violation(), simulator.get_coverage(), simulator.get_schedule_hash()};
}

}  // namespace trafmat::simulation
