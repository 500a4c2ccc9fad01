#pragma once

#include <cstdint>
#include <vector>

#include "simulation/simulated_cluster.h"

// Clients that compare every response with the History.
namespace trafmat::simulation {

// Pipelines batches and resends them after any failure. A batch's size and content depend only on
// its position and on `id`, so two collectors on one feed cause conflicts and overlaps.
class SimulatedCollector {
 public:
  SimulatedCollector(SimulatedCluster& cluster, std::uint8_t id, Duration batch_interval);

  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }

  // The highest sequence end of a batch of this collector that was acknowledged.
  [[nodiscard]] std::uint64_t get_acknowledged_end() const { return acknowledged_end_; }

 private:
  void send_periodically();
  void open_session();
  [[nodiscard]] BatchRequest make_request() const;
  void send_next_batch();
  void send_batch(const BatchRequest& request, Responder<BatchResponse> done);
  // `committed_end` is the end of the history when the request was sent.
  void check_response(const BatchEntry& batch, std::uint64_t committed_end,
                      const BatchResponse& response);
  void restart_pipeline(FeedPosition position);

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  std::uint8_t id_;
  Duration batch_interval_;
  bool needs_session_;
  bool is_enabled_ = true;
  wire::CollectorSession session_;
  FeedPosition pipeline_begin_;
  FeedPosition retry_position_;
  FeedPosition next_position_;
  std::uint64_t pipeline_number_ = 0;
  std::size_t pending_count_ = 0;
  std::uint64_t acknowledged_end_ = 0;
  std::vector<BatchRequest> sent_requests_;
};

void read_confirmed_tail(SimulatedCluster& cluster, const std::function<void()>& on_confirmed);

// Periodically reads a random record, and a confirmed tail, from any node that acts as the leader.
void start_reader(SimulatedCluster& cluster);

}  // namespace trafmat::simulation
