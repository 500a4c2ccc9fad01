#include "common/process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <thread>

#include "common/cgroup_limits.h"

namespace trafmat {
namespace {

const CgroupLimits& get_cgroup_limits() {
  static const CgroupLimits kLimits = read_cgroup_limits();
  return kLimits;
}

// Runs between fork and exec, so it makes only async-signal-safe calls. posix_spawn cannot set
// the parent-death signal. A failure is reported as an errno value on `status_descriptor`.
[[noreturn]] void execute_in_child(char* const* argv, int output_descriptor, int error_descriptor,
                                   int status_descriptor, bool creates_process_group) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (creates_process_group) {
    setpgid(0, 0);
  }
  dup2(output_descriptor, STDOUT_FILENO);
  dup2(error_descriptor, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  execvp(argv[0], argv);
  const int error_number = errno;
  std::ignore = write(status_descriptor, &error_number, sizeof(error_number));
  _exit(127);
}

}  // namespace

Result<ChildProcess> ChildProcess::start(const std::vector<std::string>& arguments,
                                         const std::filesystem::path& output_path,
                                         const std::filesystem::path& error_path,
                                         bool creates_process_group) {
  constexpr int kFlags = O_WRONLY | O_CREAT | O_APPEND;
  TRAFMAT_ASSIGN(const FileDescriptor output_file, open_file(output_path, kFlags));
  TRAFMAT_ASSIGN(const FileDescriptor error_file,
                 open_file(error_path.empty() ? output_path : error_path, kFlags));
  std::vector<char*> argv;
  argv.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    argv.push_back(const_cast<char*>(argument.c_str()));
  }
  argv.push_back(nullptr);

  std::array<int, 2> status_pipe{};
  if (pipe2(status_pipe.data(), O_CLOEXEC) != 0) {
    return make_system_error(errno, "pipe2 failed");
  }
  const FileDescriptor status_reader(status_pipe[0]);
  ChildProcess child;
  {
    const FileDescriptor status_writer(status_pipe[1]);
    child.pid_ = fork();
    if (child.pid_ < 0) {
      return make_system_error(errno, "fork failed");
    }
    if (child.pid_ == 0) {
      execute_in_child(argv.data(), output_file.get(), error_file.get(), status_writer.get(),
                       creates_process_group);
    }
  }
  child.exit_code_.reset();
  int error_number = 0;
  if (TEMP_FAILURE_RETRY(read(status_reader.get(), &error_number, sizeof(error_number))) > 0) {
    return make_system_error(error_number, "cannot run " + arguments.front());
  }
  return child;
}

ChildProcess::ChildProcess(ChildProcess&& other) noexcept { *this = std::move(other); }

ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept {
  if (this != &other) {
    kill_and_reap();
    pid_ = std::exchange(other.pid_, 0);
    exit_code_ = std::exchange(other.exit_code_, 0);
  }
  return *this;
}

ChildProcess::~ChildProcess() { kill_and_reap(); }

void ChildProcess::kill_and_reap() {
  if (!exit_code_) {
    send_signal(SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
    exit_code_ = 128 + SIGKILL;
  }
}

void ChildProcess::send_signal(int signal_number) const {
  if (!exit_code_) {
    kill(pid_, signal_number);
  }
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (!exit_code_) {
    int status = 0;
    if (waitpid(pid_, &status, WNOHANG) == pid_) {
      exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
    } else if (Clock::now() >= deadline) {
      break;
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }
  return exit_code_;
}

Result<ProcessUsage> read_process_usage(int pid) {
  TRAFMAT_ASSIGN(const std::string text, read_file(fmt::format("/proc/{}/stat", pid)));
  // Field numbers are those of proc(5). Field 2, the command name, may contain spaces.
  const std::vector<std::string> fields = absl::StrSplit(text.substr(text.rfind(')') + 2), ' ');
  const auto get_field = [&](std::size_t number) { return std::stoull(fields.at(number - 3)); };
  const auto ticks_per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  return ProcessUsage{.user_cpu_seconds = static_cast<double>(get_field(14)) / ticks_per_second,
                      .system_cpu_seconds = static_cast<double>(get_field(15)) / ticks_per_second,
                      .resident_bytes = get_field(24) * sysconf(_SC_PAGESIZE),
                      .thread_count = get_field(20)};
}

std::uint64_t get_peak_resident_bytes() {
  // ru_maxrss survives exec, so it would include the peak of the process that started this one.
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("VmHWM:")) {
      return std::stoull(line.substr(line.find(':') + 1)) * 1024;
    }
  }
  return 0;
}

std::size_t get_cpu_count() {
  cpu_set_t cpus;
  TRAFMAT_CHECK(sched_getaffinity(0, sizeof(cpus), &cpus) == 0);
  return std::min<std::size_t>(CPU_COUNT(&cpus), get_cgroup_limits().cpu_count);
}

std::size_t get_descriptor_limit() {
  rlimit limit{};
  TRAFMAT_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return limit.rlim_cur;
}

std::uint64_t get_physical_memory_bytes() {
  return std::min(static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE),
                  get_cgroup_limits().memory_bytes);
}

}  // namespace trafmat
