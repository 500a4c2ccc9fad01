#include "simulation/cluster/node_group.h"

#include "anonymize/key.h"
#include "server/node.h"
#include "simulation/cluster/memory_etcd.h"

namespace trafmat::simulation {
namespace {

constexpr const char* kEtcdAddress = "127.0.0.1:1000";

void run_etcd() {
  const MemoryEtcd etcd(kEtcdAddress);
  Scheduler::find_current()->block_thread(&etcd);
}

}  // namespace

NodeGroup::NodeGroup(Scheduler& scheduler, const std::filesystem::path& directory,
                     const ClusterShape& shape, const KeyBytes& key)
    : scheduler_(scheduler),
      shape_(shape),
      etcd_(scheduler.start_process("etcd", run_etcd)),
      configs_(shape.node_count),
      processes_(shape.node_count) {
  ClusterFile cluster{.key_file = directory / "key"};
  TRAFMAT_CHECK(create_key_file(cluster.key_file, {key}).ok());
  for (NodeId node = 0; node < shape.node_count; ++node) {
    NodeConfig& config =
        configs_[node] = {.data_directory = directory / fmt::format("node-{}", node),
                          .key_file = cluster.key_file,
                          .memory_limit_bytes = shape.memory_limit_bytes,
                          .worker_thread_count = 2,
                          .io_thread_count = 1 + (node % 2),
                          .cluster = {.node_id = node,
                                      .rpc_address = fmt::format("127.0.0.1:{}", 2000 + node),
                                      .http_address = fmt::format("127.0.0.1:{}", 3000 + node),
                                      .etcd_endpoints = {kEtcdAddress},
                                      .initial_node_count = shape.node_count,
                                      .initial_feed_count = shape.feed_count}};
    config.standby_level = shape.standby_level;
    config.cluster.max_cell_count = shape.max_cell_count;
    if (shape.zone_count != 0) {
      config.cluster.zone = fmt::format("zone-{}", node % shape.zone_count);
    }
    cluster.nodes.push_back({.id = node,
                             .http_address = config.cluster.http_address,
                             .rpc_address = config.cluster.rpc_address});
    start_node(node);
  }
  TRAFMAT_CHECK(write_cluster_file(directory / "cluster.json", cluster).ok());
  access_ = ClusterAccess::load(directory / "cluster.json", {}).value();
}

void NodeGroup::start_node(NodeId node) {
  processes_[node] = &scheduler_.start_process(fmt::format("node-{}", node), [this, node] {
    Node instance(configs_[node]);
    const Status status = instance.start();
    scheduler_.get_simulator().check_condition(status.ok(), "node={} does not start: {}", node,
                                               status ? "" : status.error().message);
    scheduler_.block_thread(&instance);
  });
}

}  // namespace trafmat::simulation
