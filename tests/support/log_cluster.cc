#include "support/log_cluster.h"

#include "storage/log/replicated_log_service.h"
#include "support/test_utilities.h"

namespace trafmat {

namespace {

TestClusterOptions make_cluster_options(const LogClusterOptions& options) {
  const auto create_services = [options](TestNode& node) {
    SegmentStoreConfig store_config{.reserve_bytes = 0};
    if (options.adjust_store) {
      options.adjust_store(node.view.get_node_id(), store_config);
    }
    return std::make_shared<LogNode>(node, options.log, store_config);
  };
  return {.node_count = options.node_count,
          .feed_count = options.feed_count,
          .memory_limit_bytes = options.memory_limit_bytes,
          .create_services = create_services,
          .start_services = [](TestNode& node) { node.get_services<LogNode>().start(); }};
}

}  // namespace

LogNode::LogNode(TestNode& node, const LogConfig& log_config, SegmentStoreConfig store_config) {
  store_config.directory = node.data_directory / "segments";
  store_config.identity = {node.view.get_cluster_id(), node.view.get_config().key_fingerprint};
  store = SegmentStore::open(store_config).value();
  node.stop_disk_threads = [this] { store->stop(); };
  // Every closed file is unloaded, so that a caller without a pin fails its tests.
  part_store = node.run_blocking(PartStore::open(*store, node.context.runtime.get_next_executor(),
                                                 {.max_entry_bytes = 0}))
                   .value();
  logs = make_log_service(node.context, log_config, node.view, *store);
  parts = std::make_unique<PartService>(node.context, log_config, node.view, *logs, *part_store);
}

void LogNode::start() const {
  logs->start();
  parts->start();
}

LogCluster::LogCluster(const LogClusterOptions& options)
    : TestCluster(make_cluster_options(options)), max_node_count_(options.node_count + 8) {}

NodeId LogCluster::wait_for_leader(LogId log) {
  NodeId leader = 0;
  const auto has_confirmed_writer = [&] {
    for (leader = 0; leader < max_node_count_; ++leader) {
      const auto writer =
          is_running(leader) ? get_log_node(leader).logs->find_writer(log) : nullptr;
      if (writer && get_node(leader).run_blocking(writer->confirm_leadership()).ok()) {
        return true;
      }
    }
    return false;
  };
  TRAFMAT_CHECK(wait_until(has_confirmed_writer), "log {} has no leader", log);
  return leader;
}

std::shared_ptr<LogWriter> LogCluster::wait_for_writer(LogId log) {
  std::shared_ptr<LogWriter> writer;
  while (!writer) {
    writer = get_log_node(wait_for_leader(log)).logs->find_writer(log);
  }
  return writer;
}

}  // namespace trafmat
