#include "workload/node_process.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace trafmat {

Result<NodeProcess> NodeProcess::attach(const ClusterFileNode& node,
                                        std::filesystem::path executable,
                                        std::filesystem::path log_path) {
  NodeProcess process;
  process.node_ = node;
  process.executable_ = std::move(executable);
  process.log_path_ = std::move(log_path);
  if (node.pid != 0) {
    TRAFMAT_TRY(process.open_descriptor());
  }
  return process;
}

Status NodeProcess::open_descriptor() {
  process_descriptor_ = FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, node_.pid, 0)));
  if (process_descriptor_.get() < 0) {
    return make_system_error(errno, fmt::format("node={} pid={}", node_.id, node_.pid));
  }
  return {};
}

Status NodeProcess::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, process_descriptor_.get(), signal_number, nullptr, 0) != 0) {
    return make_system_error(errno, fmt::format("cannot signal node={}", node_.id));
  }
  return {};
}

Status NodeProcess::wait_for_exit() const {
  constexpr int kTimeoutMs = 30'000;
  pollfd entry{.fd = process_descriptor_.get(), .events = POLLIN};
  if (node_.pid != 0 && TEMP_FAILURE_RETRY(poll(&entry, 1, kTimeoutMs)) != 1) {
    return make_error(ErrorCode::kTimeout, "node={} is still running after {} ms", node_.id,
                      kTimeoutMs);
  }
  return {};
}

Status NodeProcess::start() {
  TRAFMAT_TRY(wait_for_exit());
  TRAFMAT_ASSIGN(
      child_, ChildProcess::start({executable_, "node", "--config", node_.config_path}, log_path_));
  node_.pid = child_.get_pid();
  return open_descriptor();
}

Status NodeProcess::set_processors(const cpu_set_t& processors) const {
  TRAFMAT_TRY(send_signal(0));  // The pid is still this node's.
  std::error_code error;
  for (const std::filesystem::path& path :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", node_.pid), error)) {
    if (sched_setaffinity(std::stoi(path.filename()), sizeof(processors), &processors) != 0 &&
        errno != ESRCH) {
      return make_system_error(errno, fmt::format("cannot set the affinity of node={}", node_.id));
    }
  }
  return error ? make_system_error(error.value(), "cannot list threads") : Status();
}

}  // namespace trafmat
