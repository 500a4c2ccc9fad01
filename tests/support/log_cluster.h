#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>

#include "storage/files/segment_store.h"
#include "storage/log/log_service.h"
#include "storage/parts/part_service.h"
#include "support/test_cluster.h"

namespace trafmat {

// A node's stores and its real LogService and PartService.
struct LogNode {
  LogNode(TestNode& node, const LogConfig& log_config, SegmentStoreConfig store_config = {});

  void start() const;

  std::unique_ptr<SegmentStore> store;
  std::unique_ptr<PartStore> part_store;
  std::unique_ptr<LogService> logs;
  std::unique_ptr<PartService> parts;
};

struct LogClusterOptions {
  std::uint32_t node_count = 3;
  std::uint32_t feed_count = 1;
  LogConfig log;
  std::function<void(NodeId, SegmentStoreConfig&)> adjust_store;
  std::size_t memory_limit_bytes = TestClusterOptions().memory_limit_bytes;
};

// A TestCluster whose nodes run only the services of LogNode.
class LogCluster : public TestCluster {
 public:
  explicit LogCluster(const LogClusterOptions& options);

  [[nodiscard]] LogNode& get_log_node(NodeId id) { return get_node(id).get_services<LogNode>(); }

  // Wait until a running node has a writer whose leadership a quorum confirms.
  NodeId wait_for_leader(LogId log);
  std::shared_ptr<LogWriter> wait_for_writer(LogId log);

 private:
  std::uint32_t max_node_count_;
};

}  // namespace trafmat
