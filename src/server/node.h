#pragma once

#include <memory>

#include "common/memory_budget.h"
#include "server/node_config.h"

namespace trafmat {

// Huge pages add 25 to 60 MiB of resident memory, which a smaller node cannot spare.
inline constexpr std::uint64_t kMinHugePageMemoryBytes = std::uint64_t{1} << 30;

// All the services of one node, wired together.
class Node {
 public:
  explicit Node(NodeConfig config);
  ~Node();

  // Returns once the node serves. Blocks for as long as etcd is unreachable.
  Status start();

  // Ends this node's leaderships and stores their commit ends in etcd, with a timeout. Call it
  // from another thread after start(), and then exit.
  void prepare_exit();

  [[nodiscard]] std::uint64_t get_memory_limit_bytes() const;
  [[nodiscard]] MemoryBudget& get_memory_budget();

 private:
  class Services;

  std::unique_ptr<Services> services_;
};

}  // namespace trafmat
