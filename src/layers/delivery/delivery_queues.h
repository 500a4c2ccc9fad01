#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "common/cut.h"
#include "control/cluster_view.h"
#include "layers/cascade/layer_key.h"
#include "layers/tile_protocol.h"

namespace trafmat {

// One fragment on its way to `node`.
struct Delivery {
  NodeId node = 0;
  wire::TileFragment fragment;
  SharedBytes encoded_layer;  // If the fragment has tiles.
  // Set if the feed's leader sends it, which then admits no frames while it is late.
  std::optional<TimePoint> commit_time;
};

// Returns a delivery whose fragment has no content.
[[nodiscard]] Delivery make_announcement(NodeId node, FeedId feed, OffsetRange range);

// Returns a delivery of `layer`, which is the matrix of `key`.
[[nodiscard]] Delivery make_delivery(NodeId node, const LayerKey& key, const Layer& layer,
                                     std::optional<std::uint32_t> part_row);

enum class DeliveryHop : std::uint8_t {
  kFirst,       // To an owner or, with cells, to a holder.
  kWithinCell,  // From a holder to the owners of its cell.
};

// Committed packets that have not reached their owners.
struct DeliveryBacklog {
  struct Feed {
    Duration lag{};  // The age of its oldest delivery.
    std::size_t byte_count = 0;
    OffsetRange range;  // Contains the ranges of its deliveries.
  };

  std::map<FeedId, Feed> feeds;
  Duration max_lag{};
  std::size_t byte_count = 0;

  void add_delivery(FeedId feed, Duration age, std::size_t delivery_bytes, OffsetRange range = {});

  // When the feeds together exceed `max_bytes`, only those with an equal share of it or more wait.
  // All wait at three times `max_bytes`.
  [[nodiscard]] bool has_credit(FeedId feed, Duration max_feed_lag, std::size_t max_bytes) const;
};

// Sends deliveries to the tile owners, in order, with one coalesced request in flight per owner.
// The queue of an owner that fails collapses into announcements, and so does the largest one when
// the deliveries that cannot withhold credit exceed config.delivery_memory_fraction. Confined to
// `executor`.
class DeliveryQueues {
 public:
  DeliveryQueues(ServiceContext& context, const TileConfig& config, Executor executor,
                 ClusterView& cluster, DeliveryHop hop = DeliveryHop::kFirst);

  void enqueue_delivery(Delivery delivery);

  // Counts only the owners that may withhold credit.
  [[nodiscard]] DeliveryBacklog get_backlog(TimePoint now) const;
  // Whether those owners lack at most `max_bytes`, and nothing from before `min_commit_time`.
  [[nodiscard]] bool has_credit(TimePoint min_commit_time, std::size_t max_bytes) const;

 private:
  struct Queue {
    std::deque<Delivery> deliveries;  // Includes those in flight.
    TimePoint send_time;              // Of the last request.
    std::size_t in_flight_count = 0;
    std::size_t byte_count = 0;
    std::size_t forwarded_byte_count = 0;  // The part of byte_count without a commit_time.
    // Its last request succeeded, so it may withhold credit, however slow it is. An owner that
    // stays late is marked overloaded, which fails its request.
    bool is_healthy = true;
    // Then it withholds credit only for its bytes, not for its lag: a rebuild is temporary, and
    // each dropped delivery would prolong it.
    bool is_rebuilding = false;

    // Returns the bytes that withhold no credit.
    [[nodiscard]] std::size_t get_unthrottled_bytes() const {
      return is_healthy ? forwarded_byte_count : byte_count;
    }
    void subtract_bytes(const Delivery& delivery);
  };

  // Collapses the largest queue if those bytes of all queues exceed their limit.
  void limit_unthrottled_bytes();
  Task<> drain_queue(NodeId owner, Queue& queue);
  Task<Status> send_request(NodeId owner, Queue& queue);
  // Replaces the deliveries that are not in flight with one announcement per feed.
  void collapse_queue(Queue& queue);

  ServiceContext& context_;
  const TileConfig& config_;
  const Executor executor_;
  ClusterView& cluster_;
  const DeliveryHop hop_;

  std::map<NodeId, Queue> queues_;

  prometheus::Counter& sent_bytes_;
  prometheus::Counter& dropped_deliveries_;
};

}  // namespace trafmat
