#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/file.h"
#include "common/result.h"

namespace trafmat {

// Owns a child process; the destructor kills and reaps it. The child is also killed when the
// thread that started it exits. Not thread-safe.
class ChildProcess {
 public:
  // Runs arguments[0], searched in PATH. Standard output is appended to `output_path`, and
  // standard error to `error_path`, or to `output_path` if that is empty. With
  // `creates_process_group`, signals to the caller's process group do not reach the child.
  static Result<ChildProcess> start(const std::vector<std::string>& arguments,
                                    const std::filesystem::path& output_path,
                                    const std::filesystem::path& error_path = {},
                                    bool creates_process_group = false);

  ChildProcess() = default;
  ChildProcess(ChildProcess&& other) noexcept;
  ChildProcess& operator=(ChildProcess&& other) noexcept;
  ~ChildProcess();

  [[nodiscard]] int get_pid() const { return pid_; }

  // Does nothing once the process has been reaped.
  void send_signal(int signal_number) const;

  // Returns the exit code (128 + N after signal N), or nullopt if the process is still running
  // after `timeout`.
  std::optional<int> wait_for_exit(Duration timeout);

 private:
  void kill_and_reap();

  int pid_ = 0;
  std::optional<int> exit_code_ = 0;
};

struct ProcessUsage {
  double user_cpu_seconds = 0;
  double system_cpu_seconds = 0;
  std::uint64_t resident_bytes = 0;
  std::uint64_t thread_count = 0;
};

Result<ProcessUsage> read_process_usage(int pid);

[[nodiscard]] std::uint64_t get_peak_resident_bytes();

// The number of processors that this process may run on, at most its control group's quota.
[[nodiscard]] std::size_t get_cpu_count();

// The soft RLIMIT_NOFILE.
[[nodiscard]] std::size_t get_descriptor_limit();

// The machine's memory, or the limit of this process's control group if that is lower.
[[nodiscard]] std::uint64_t get_physical_memory_bytes();

}  // namespace trafmat
