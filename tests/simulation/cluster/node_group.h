#pragma once

#include <filesystem>
#include <vector>

#include "server/node_config.h"
#include "simulation/cluster/scheduler.h"
#include "workload/cluster_access.h"
#include "workload/reference_crypto_pan.h"

namespace trafmat::simulation {

struct ClusterShape {
  std::uint32_t node_count = 0;
  std::uint32_t zone_count = 0;  // 0 sets no zones.
  std::uint32_t feed_count = 0;
  std::uint64_t memory_limit_bytes = 0;
  std::uint32_t max_cell_count = kDefaultMaxCellCount;
  std::uint32_t standby_level = TileConfig().standby_level;
};

// The product's Nodes and a MemoryEtcd, each in a process of the scheduler.
class NodeGroup {
 public:
  // Returns at once. The files are in `directory`.
  NodeGroup(Scheduler& scheduler, const std::filesystem::path& directory, const ClusterShape& shape,
            const KeyBytes& key);

  [[nodiscard]] const ClusterShape& get_shape() const { return shape_; }
  [[nodiscard]] const ClusterAccess& get_access() const { return access_; }
  [[nodiscard]] Process& get_etcd_process() const { return etcd_; }
  // The node's latest process.
  [[nodiscard]] Process& get_process(NodeId node) const { return *processes_.at(node); }

  // Both require that the node's process has crashed.
  void start_node(NodeId node);
  void erase_disk(NodeId node) const { std::filesystem::remove_all(configs_[node].data_directory); }

 private:
  Scheduler& scheduler_;
  ClusterShape shape_;
  Process& etcd_;
  std::vector<NodeConfig> configs_;
  std::vector<Process*> processes_;
  ClusterAccess access_;
};

}  // namespace trafmat::simulation
