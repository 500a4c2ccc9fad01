#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <thread>

#include "simulation/simulator.h"

namespace trafmat::simulation {

// A group of threads that crash, pause and slow down together.
struct Process {
  std::string name;
  bool has_crashed = false;
  TimePoint paused_until;
  int delay_factor = 1;  // Multiplies every wake-up delay, job time and sync time.
  // If set, its jobs and event handlers share this much of a processor, and handlers go first.
  std::optional<double> processor_share;
  TimePoint processor_free_time;  // When the work that has begun will end.
};

// Runs the threads of this program one at a time, in virtual time, in an order that depends only on
// a seed. libc_replacements.cc sends every blocking call here, so the product's code runs
// unchanged. A thread runs until it blocks, and takes no virtual time meanwhile.
//
// The threads of a crashed process never run again and release nothing, so a Scheduler lasts until
// the program exits: create it in a child process.
class Scheduler {
 public:
  struct Thread {
    Process* process = nullptr;
    std::atomic<std::uint32_t> may_run = 0;
    std::pair<TimePoint, std::uint64_t> queue_key;
    const void* wait_key = nullptr;
    bool has_exited = false;
    Duration cpu_time{};
  };

  // Makes the calling thread the first of a new process.
  static Scheduler& create(std::uint64_t seed);

  // Returns null unless the calling thread is scheduled.
  [[nodiscard]] static Scheduler* find_current();

  [[nodiscard]] TimePoint get_time() const { return now_; }
  // The source of randomness and the record of violations. Its own clock stands still.
  [[nodiscard]] Simulator& get_simulator() { return simulator_; }
  // A hash of the time and order of all context switches so far.
  [[nodiscard]] std::uint64_t get_schedule_hash() const { return schedule_hash_; }
  [[nodiscard]] static Thread& get_thread();

  // Runs `main` on the first thread of a new process.
  Process& start_process(std::string name, std::function<void()> main);

  // Returns a thread of the caller's process. A new native thread must then call run_thread().
  Thread& add_thread();
  void run_thread(Thread& thread, const std::function<void()>& body);

  // Blocks until wake_threads(key), or until `deadline`. Returns false after the deadline.
  bool block_thread(const void* key, TimePoint deadline = TimePoint::max());
  void wake_threads(const void* key, std::size_t max_count = SIZE_MAX);

  // Blocks until the epoll instance has an event, or until `deadline`.
  void block_on_epoll(int descriptor, TimePoint deadline);

  // Blocks for a random time of up to `max_duration`, times the process's delay_factor.
  Duration spend_time(Duration max_duration);

  // Likewise, but also waits for the process's processor_share. Returns the CPU time.
  Duration spend_cpu_time(Duration max_duration, bool preempts_jobs);

 private:
  explicit Scheduler(std::uint64_t seed);

  void enqueue_thread(Thread& thread, TimePoint time);
  Thread& take_next_thread();
  void run_next_thread();

  Simulator simulator_;
  TimePoint now_ = TimePoint(1h);
  std::uint64_t schedule_hash_ = 0;
  std::uint64_t enqueue_count_ = 0;
  int epoll_descriptor_;  // Watches the epoll instances on which threads are blocked.
  std::deque<Process> processes_;
  std::deque<Thread> threads_;
  std::map<std::pair<TimePoint, std::uint64_t>, Thread*> queue_;
  std::multimap<const void*, Thread*> waiters_;
};

}  // namespace trafmat::simulation
