#pragma once

#include <boost/json/value.hpp>
#include <map>
#include <memory>
#include <vector>

#include "collector/writer/collector_client.h"
#include "simulation/cluster/block_traffic.h"
#include "simulation/cluster/node_group.h"
#include "workload/simulated_query.h"

namespace trafmat::simulation {

// The product's collector for each feed, and analysts who check every answer. They run on threads
// of the calling process, and record violations in the scheduler's Simulator.
class ClusterClients {
 public:
  ClusterClients(Scheduler& scheduler, const NodeGroup& nodes, const KeyBytes& key,
                 std::size_t link_count);

  // Feed 0 sends `packets_per_second`, and the others a random fraction of that, until `end_time`.
  void start(double packets_per_second, int analyst_count, TimePoint end_time);

  [[nodiscard]] bool is_all_acknowledged() const;

  // Asks `node` about the last window of each level. Returns whether all were answered.
  bool check_final_windows(NodeId node);

  // Asks `node` about the small windows of the first 2^22 packets of feed 0, which only its frames
  // can supply.
  void check_early_windows(NodeId node);

  // Returns null unless `node` answers within `timeout`.
  boost::json::value fetch_status(NodeId node, Duration timeout);

  [[nodiscard]] bool is_cluster_healthy();

  // Analysts send their next queries to the other nodes.
  void avoid_node(NodeId node) { avoided_node_ = node; }

  [[nodiscard]] Duration get_max_query_time() const { return max_query_time_; }
  [[nodiscard]] Runtime& get_runtime() { return context_.runtime; }

 private:
  struct Feed {
    std::uint64_t submitted_end = 0;
    std::uint64_t acknowledged_end = 0;
    bool is_finished = false;
  };

  void run_collector(FeedId feed, double packets_per_second, TimePoint end_time);
  void run_analyst(TimePoint end_time);
  [[nodiscard]] std::uint64_t get_acknowledged_end(const std::vector<FeedId>& feeds) const;
  SimulatedQuery draw_query();
  bool check_query(HttpConnection& connection, const SimulatedQuery& query);
  void check_cut(const SimulatedQuery& query, const Cut& cut, const Cut& earlier_cut);

  Scheduler& scheduler_;
  Simulator& simulator_ = scheduler_.get_simulator();
  const NodeGroup& nodes_;
  BlockTraffic traffic_;
  ServiceContext context_{1, 2, std::size_t{1} << 30, kCollectorNiceIncrement};
  std::unique_ptr<CollectorClient> client_;
  std::vector<Feed> feeds_;
  std::map<std::tuple<SimulatedSelector, int, std::vector<FeedId>>, Cut> newest_cuts_;
  NodeId avoided_node_ = kNoNode;
  Duration max_query_time_{};
};

}  // namespace trafmat::simulation
