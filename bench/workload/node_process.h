#pragma once

#include <sched.h>

#include <filesystem>
#include <string>

#include "common/cluster_file.h"
#include "common/process.h"

namespace trafmat {

// Controls the successive processes of one node on this machine. The first may be the child of
// another process. Those that start() creates end with this object or with the calling thread.
class NodeProcess {
 public:
  // node.pid is 0 if the node is not running.
  static Result<NodeProcess> attach(const ClusterFileNode& node, std::filesystem::path executable,
                                    std::filesystem::path log_path);

  [[nodiscard]] const std::string& get_http_address() const { return node_.http_address; }

  Status send_signal(int signal_number) const;

  // Waits until the previous process has ended.
  Status start();

  // Sets the affinity of all threads.
  Status set_processors(const cpu_set_t& processors) const;

  Status wait_for_exit() const;

 private:
  Status open_descriptor();

  ClusterFileNode node_;
  std::filesystem::path executable_;
  std::filesystem::path log_path_;
  FileDescriptor process_descriptor_;  // Unlike a pid, it never refers to a later process.
  ChildProcess child_;
};

}  // namespace trafmat
