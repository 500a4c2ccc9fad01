#include "layers/delivery/delivery_queues.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "block/codec/layer_codec.h"
#include "common/tile_runs.h"
#include "control/placement/cells.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxRequestFragmentCount = 1024;
constexpr Duration kRequestTimeout = std::chrono::seconds(5);
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

// In a cluster of many nodes each fragment is small, so a leader waits for more of them
// and sends at most about kMaxSmallRequestRate small requests per second.
constexpr std::size_t kSmallRequestBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxSmallRequestRate = 500;
constexpr Duration kMaxCoalescingDelay = std::chrono::milliseconds(200);

// An owner decodes one request of each leader at once, into up to six times its size. A late owner
// gets one request per round trip, so large ones let it catch up.
std::size_t get_max_request_bytes(const MemoryBudget& memory) {
  constexpr std::size_t kMiB = std::size_t{1} << 20;
  const std::size_t limit_bytes = memory.get_cluster_limit_bytes();
  return std::max(std::clamp(limit_bytes / 256, kMiB / 2, 2 * kMiB),
                  std::min(limit_bytes / 1024, 8 * kMiB));
}

Duration get_coalescing_delay(const Placement& placement, DeliveryHop hop) {
  // With cells, every node sends, and to fewer peers.
  constexpr std::size_t kMaxCellRequestRate = 160;
  const Duration second = std::chrono::seconds(1);
  Duration delay = second * placement.nodes.size() / kMaxSmallRequestRate;
  if (placement.has_cells()) {
    const std::size_t peer_count = hop == DeliveryHop::kFirst
                                       ? placement.cell_count
                                       : placement.nodes.size() / placement.cell_count;
    delay = second * peer_count / kMaxCellRequestRate;
  }
  return std::min(delay, kMaxCoalescingDelay);
}

}  // namespace

Delivery make_announcement(NodeId node, FeedId feed, OffsetRange range) {
  Delivery delivery{node};
  delivery.fragment.set_feed(feed);
  *delivery.fragment.mutable_range() = to_wire(range);
  return delivery;
}

Delivery make_delivery(NodeId node, const LayerKey& key, const Layer& layer,
                       std::optional<std::uint32_t> part_row) {
  Delivery delivery = make_announcement(node, key.feed, key.range);
  delivery.fragment.set_tiles(encode_tile_runs(key.tiles));
  if (part_row) {
    delivery.fragment.set_part_row(*part_row);
  }
  delivery.encoded_layer = encode_layer(layer);
  return delivery;
}

void DeliveryBacklog::add_delivery(FeedId feed, Duration age, std::size_t delivery_bytes,
                                   OffsetRange range) {
  Feed& entry = feeds[feed];
  entry.lag = std::max(entry.lag, age);
  entry.byte_count += delivery_bytes;
  if (!range.empty()) {
    entry.range = {entry.range.empty() ? range.begin : std::min(entry.range.begin, range.begin),
                   std::max(entry.range.end, range.end)};
  }
  max_lag = std::max(max_lag, age);
  byte_count += delivery_bytes;
}

bool DeliveryBacklog::has_credit(FeedId feed, Duration max_feed_lag, std::size_t max_bytes) const {
  // Otherwise each of many feeds could add a window before it has its share.
  constexpr std::size_t kMaxExcessFactor = 3;
  if (byte_count >= kMaxExcessFactor * max_bytes) {
    return false;
  }
  const auto entry = feeds.find(feed);
  return entry == feeds.end() ||
         (entry->second.lag < max_feed_lag &&
          (byte_count < max_bytes || entry->second.byte_count < max_bytes / feeds.size()));
}

DeliveryQueues::DeliveryQueues(ServiceContext& context, const TileConfig& config, Executor executor,
                               ClusterView& cluster, DeliveryHop hop)
    : context_(context),
      config_(config),
      executor_(std::move(executor)),
      cluster_(cluster),
      hop_(hop),
      sent_bytes_(context.metrics.get_counter("tile_sent_bytes_total",
                                              "Bytes of layers delivered to tile owners.")),
      dropped_deliveries_(context.metrics.get_counter(
          "tile_dropped_deliveries_total",
          "Deliveries that their owner must read from the log instead.")) {}

void DeliveryQueues::Queue::subtract_bytes(const Delivery& delivery) {
  byte_count -= delivery.encoded_layer.size();
  forwarded_byte_count -= delivery.commit_time ? 0 : delivery.encoded_layer.size();
}

void DeliveryQueues::enqueue_delivery(Delivery delivery) {
  const NodeId owner = delivery.node;
  Queue& queue = queues_[owner];
  const bool is_idle = queue.deliveries.empty();
  const bool is_throttled = delivery.commit_time && queue.is_healthy;
  if (!delivery.encoded_layer.empty()) {
    delivery.encoded_layer = charge_bytes(context_.memory, delivery.encoded_layer);
    queue.byte_count += delivery.encoded_layer.size();
    queue.forwarded_byte_count += delivery.commit_time ? 0 : delivery.encoded_layer.size();
  }
  delivery.fragment.set_rollback_count(get_rollback_count());
  queue.deliveries.push_back(std::move(delivery));
  if (is_idle) {
    spawn_task(executor_, drain_queue(owner, queue));
  } else if (!is_throttled) {
    limit_unthrottled_bytes();
  }
}

// Few owners are late at once, so an equal share for each would drop deliveries needlessly.
void DeliveryQueues::limit_unthrottled_bytes() {
  std::size_t byte_count = 0;
  Queue* largest = &queues_.begin()->second;
  for (auto& [owner, queue] : queues_) {
    byte_count += queue.get_unthrottled_bytes();
    largest = queue.get_unthrottled_bytes() > largest->get_unthrottled_bytes() ? &queue : largest;
  }
  if (byte_count > get_memory_share(context_.memory, config_.delivery_memory_fraction)) {
    collapse_queue(*largest);
  }
}

DeliveryBacklog DeliveryQueues::get_backlog(TimePoint now) const {
  DeliveryBacklog backlog;
  for (const auto& [owner, queue] : queues_) {
    if (!queue.is_healthy) {
      continue;
    }
    for (const Delivery& delivery : queue.deliveries) {
      if (delivery.commit_time && queue.is_rebuilding) {
        backlog.add_delivery(delivery.fragment.feed(), {}, delivery.encoded_layer.size());
      } else if (delivery.commit_time) {
        backlog.add_delivery(delivery.fragment.feed(), now - *delivery.commit_time,
                             delivery.encoded_layer.size(), from_wire(delivery.fragment.range()));
      }
    }
  }
  return backlog;
}

bool DeliveryQueues::has_credit(TimePoint min_commit_time, std::size_t max_bytes) const {
  std::size_t byte_count = 0;
  for (const auto& [owner, queue] : queues_) {
    if (queue.is_healthy && !queue.deliveries.empty()) {
      byte_count += queue.byte_count;
      if (!queue.is_rebuilding &&
          queue.deliveries.front().commit_time.value_or(min_commit_time) < min_commit_time) {
        return false;
      }
    }
  }
  return byte_count <= max_bytes;
}

Task<> DeliveryQueues::drain_queue(NodeId owner, Queue& queue) {
  while (!queue.deliveries.empty()) {
    if (queue.byte_count < kSmallRequestBytes) {
      const PlacementPtr placement = cluster_.get_placement();
      // With cells, a leader has about one feed, whose next frame is further away than the delay.
      const TimePoint start_time =
          placement->has_cells() && hop_ == DeliveryHop::kFirst ? queue.send_time : Clock::now();
      co_await sleep_for(start_time + get_coalescing_delay(*placement, hop_) - Clock::now());
    }
    queue.send_time = Clock::now();
    if (const Status status = co_await send_request(owner, queue); !status.ok()) {
      cluster_.report_unresponsive(owner);
      collapse_queue(queue);
      co_await sleep_for(kRetryDelay);
      // The announcements wait for the owner's return.
      for (PlacementPtr placement = cluster_.get_placement(); !placement->is_node_up(owner);) {
        placement = co_await cluster_.wait_for_placement(placement->version);
      }
    }
  }
}

Task<Status> DeliveryQueues::send_request(NodeId owner, Queue& queue) {
  wire::TileDeliveryRequest request;
  const PlacementPtr placement = cluster_.get_placement();
  request.set_placement_version(placement->version);
  request.set_is_within_cell(hop_ == DeliveryHop::kWithinCell);
  CallOptions options{.timeout = kRequestTimeout, .connection_index = kDeliveryConnectionIndex};
  std::size_t byte_count = 0;
  for (const Delivery& delivery : queue.deliveries) {
    if (byte_count >= get_max_request_bytes(context_.memory) ||
        queue.in_flight_count == kMaxRequestFragmentCount) {
      break;
    }
    *request.add_fragments() = delivery.fragment;
    if (delivery.fragment.has_tiles()) {
      options.attachments.push_back(delivery.encoded_layer);
      byte_count += delivery.encoded_layer.size();
    }
    ++queue.in_flight_count;
  }

  // A holder answers late while any owner of its cell does.
  const bool is_timed = request.is_within_cell() || !placement->has_cells();
  if (is_timed) {
    cluster_.record_delivery_start(owner);
  }
  const auto response =
      co_await cluster_.call(owner, kTileDeliveryMethod, request, std::move(options));
  if (is_timed) {
    cluster_.record_delivery_end(owner);
  }
  const std::size_t sent_count = std::exchange(queue.in_flight_count, 0);
  queue.is_healthy = response.ok();
  if (!response.ok()) {
    co_return response.error();
  }
  queue.is_rebuilding = response->message.is_rebuilding();
  for (std::size_t index = 0; index < sent_count; ++index) {
    queue.subtract_bytes(queue.deliveries.front());
    queue.deliveries.pop_front();
  }
  sent_bytes_.Increment(static_cast<double>(byte_count));
  co_return Status{};
}

void DeliveryQueues::collapse_queue(Queue& queue) {
  const NodeId owner = queue.deliveries.back().node;
  std::map<FeedId, std::pair<std::uint64_t, std::uint64_t>> positions;  // Generation, valid end.
  for (; queue.deliveries.size() > queue.in_flight_count; queue.deliveries.pop_back()) {
    const Delivery& delivery = queue.deliveries.back();
    queue.subtract_bytes(delivery);
    dropped_deliveries_.Increment(delivery.fragment.has_tiles() ? 1 : 0);
    auto& position = positions[delivery.fragment.feed()];
    position =
        std::max(position, {delivery.fragment.generation(), delivery.fragment.range().end()});
  }
  for (const auto& [feed, position] : positions) {
    queue.deliveries.push_back(make_announcement(owner, feed, {0, position.second}));
    queue.deliveries.back().fragment.set_generation(position.first);
  }
}

}  // namespace trafmat
