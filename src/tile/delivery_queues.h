#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/cluster_view.h"
#include "tile/delivery_relay.h"
#include "tile/load_shedder.h"
#include "tile/tile_config.h"

namespace trafmat {

// One owner's part of the split window that ends at `valid_end`.
struct Delivery {
  FeedId feed = 0;
  std::uint64_t valid_end = 0;
  std::shared_ptr<const std::string> tile_bitmap;
  // If empty, the delivery is an announcement: the owner must read from the log whatever it lacks
  // below `valid_end`.
  SharedBytes encoded_layer;
  TimePoint commit_time;
  // The tiles that are planned for the owner, if any, and their part of the window.
  std::shared_ptr<const std::string> planned_bitmap;
  SharedBytes planned_layer;

  [[nodiscard]] std::size_t get_byte_count() const {
    return encoded_layer.size() + planned_layer.size();
  }
};

// Committed windows that have not reached their owners.
struct DeliveryBacklog {
  std::map<FeedId, Duration> feed_lags;  // The age of each feed's oldest window.
  Duration max_lag{};
  std::size_t byte_count = 0;

  void add_window(FeedId feed, Duration age, std::size_t window_bytes) {
    feed_lags[feed] = std::max(feed_lags[feed], age);
    max_lag = std::max(max_lag, age);
    byte_count += window_bytes;
  }
};

// Sends deliveries to the tile owners, in order, with one coalesced request in flight per owner.
// The queue of an owner that fails, or overflows while it cannot withhold credit, collapses into
// announcements. Confined to `executor`.
class DeliveryQueues {
 public:
  DeliveryQueues(ServiceContext& context, const TileConfig& config, Executor executor,
                 ClusterView& cluster, LoadShedder& shedder);

  void enqueue_delivery(NodeId owner, Delivery delivery);

  // Counts only the owners that may withhold credit.
  [[nodiscard]] DeliveryBacklog get_backlog(TimePoint now) const;

 private:
  struct Queue {
    std::deque<Delivery> deliveries;  // Includes those in flight.
    std::size_t in_flight_count = 0;
    std::size_t byte_count = 0;
    TimePoint request_time;
    bool is_healthy = true;  // Its last request succeeded, and it was not rebuilding.
  };

  [[nodiscard]] bool can_withhold_credit(const Queue& queue, TimePoint now) const;
  Task<> drain_queue(NodeId owner, Queue& queue);
  Task<Status> send_request(NodeId owner, Queue& queue);
  // Replaces the deliveries that are not in flight with one announcement per feed.
  void collapse_queue(Queue& queue);

  ServiceContext& context_;
  const TileConfig& config_;
  const Executor executor_;
  ClusterView& cluster_;
  LoadShedder& shedder_;

  DeliveryRelay relay_;
  std::map<NodeId, Queue> queues_;

  prometheus::Counter& sent_bytes_;
  prometheus::Counter& dropped_windows_;
};

}  // namespace trafmat
