#include "tile/delivery_queues.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "tile/tile_protocol.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxRequestBytes = std::size_t{2} << 20;
constexpr std::size_t kMaxRequestWindowCount = 1024;
constexpr Duration kRequestTimeout = std::chrono::seconds(5);
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

// In a cluster of many nodes each part of a window is small, so a leader waits for more of them
// and sends at most about kMaxSmallRequestRate small requests per second.
constexpr std::size_t kSmallRequestBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxSmallRequestRate = 500;
constexpr Duration kMaxCoalescingDelay = std::chrono::milliseconds(200);

Duration get_coalescing_delay(const Placement& placement) {
  return std::min<Duration>(
      Duration(std::chrono::seconds(1)) * placement.nodes.size() / kMaxSmallRequestRate,
      kMaxCoalescingDelay);
}

SharedBytes charge_bytes(MemoryBudget& budget, const SharedBytes& bytes, std::size_t byte_count) {
  return {std::make_shared<std::pair<MemoryReservation, SharedBytes>>(
              budget.force_reserve(byte_count), bytes),
          bytes.span()};
}

}  // namespace

DeliveryQueues::DeliveryQueues(ServiceContext& context, const TileConfig& config, Executor executor,
                               ClusterView& cluster, LoadShedder& shedder)
    : context_(context),
      config_(config),
      executor_(std::move(executor)),
      cluster_(cluster),
      shedder_(shedder),
      relay_(config, executor_, cluster),
      sent_bytes_(context.metrics.get_counter("tile_sent_bytes_total",
                                              "Bytes of layers delivered to tile owners.")),
      dropped_windows_(context.metrics.get_counter(
          "tile_dropped_deliveries_total",
          "Deliveries that their owner must read from the log instead.")) {}

void DeliveryQueues::enqueue_delivery(NodeId owner, Delivery delivery) {
  Queue& queue = queues_[owner];
  const bool is_idle = queue.deliveries.empty();
  delivery.encoded_layer =
      charge_bytes(context_.memory, delivery.encoded_layer, delivery.get_byte_count());
  queue.byte_count += delivery.get_byte_count();
  queue.deliveries.push_back(std::move(delivery));
  const std::size_t max_queue_bytes =
      get_memory_share(context_.memory, config_.delivery_memory_fraction) / queues_.size();
  if (is_idle) {
    spawn_task(executor_, drain_queue(owner, queue));
  } else if (queue.byte_count > max_queue_bytes && !can_withhold_credit(queue, Clock::now())) {
    collapse_queue(queue);
  }
}

DeliveryBacklog DeliveryQueues::get_backlog(TimePoint now) const {
  DeliveryBacklog backlog;
  for (const auto& [owner, queue] : queues_) {
    if (can_withhold_credit(queue, now)) {
      for (const Delivery& delivery : queue.deliveries) {
        backlog.add_window(delivery.feed, now - delivery.commit_time, delivery.get_byte_count());
      }
    }
  }
  return backlog;
}

bool DeliveryQueues::can_withhold_credit(const Queue& queue, TimePoint now) const {
  return queue.is_healthy &&
         (queue.in_flight_count == 0 || now - queue.request_time < config_.owner_response_timeout);
}

Task<> DeliveryQueues::drain_queue(NodeId owner, Queue& queue) {
  while (!queue.deliveries.empty()) {
    if (queue.byte_count < kSmallRequestBytes) {
      co_await sleep_for(get_coalescing_delay(*cluster_.get_placement()));
    }
    if (const Status status = co_await send_request(owner, queue); !status.ok()) {
      cluster_.report_unresponsive(owner);
      collapse_queue(queue);
      co_await sleep_for(kRetryDelay);
      if (cluster_.get_placement()->get_owned_tiles(owner).none()) {
        queue = {};
      }
    }
  }
}

Task<Status> DeliveryQueues::send_request(NodeId owner, Queue& queue) {
  wire::TileDeliveryRequest request;
  request.set_tiles(*queue.deliveries.front().tile_bitmap);
  if (queue.deliveries.front().planned_bitmap) {
    request.set_planned_tiles(*queue.deliveries.front().planned_bitmap);
  }
  CallOptions options{.timeout = kRequestTimeout, .connection_index = kDeliveryConnectionIndex};
  std::size_t byte_count = 0;
  for (const Delivery& delivery : queue.deliveries) {
    if (byte_count >= kMaxRequestBytes || queue.in_flight_count == kMaxRequestWindowCount ||
        delivery.tile_bitmap != queue.deliveries.front().tile_bitmap ||
        delivery.planned_bitmap != queue.deliveries.front().planned_bitmap) {
      break;
    }
    wire::TileWindow& window = *request.add_windows();
    window.set_feed(delivery.feed);
    window.set_valid_end(delivery.valid_end);
    if (!delivery.encoded_layer.empty()) {
      window.set_has_layer(true);
      options.attachments.push_back(delivery.encoded_layer);
      if (delivery.planned_bitmap) {
        options.attachments.push_back(delivery.planned_layer);
      }
      byte_count += delivery.get_byte_count();
    }
    ++queue.in_flight_count;
  }

  queue.request_time = Clock::now();
  const auto response = co_await relay_.call_owner(owner, std::move(request), std::move(options));
  const std::size_t sent_count = std::exchange(queue.in_flight_count, 0);
  queue.is_healthy = response.ok() && !response->message.is_rebuilding();
  if (!response.ok()) {
    co_return response.error();
  }
  const Duration round_trip_time = Clock::now() - queue.request_time;
  cluster_.record_delivery_time(owner, round_trip_time);
  shedder_.record_delivery(
      byte_count, round_trip_time,
      {response->message.delivery_seconds(), response->message.cpu_utilization()});
  queue.deliveries.erase(queue.deliveries.begin(), queue.deliveries.begin() + sent_count);
  queue.byte_count -= byte_count;
  sent_bytes_.Increment(static_cast<double>(byte_count));
  co_return Status{};
}

void DeliveryQueues::collapse_queue(Queue& queue) {
  std::map<FeedId, Delivery> announcements;
  for (; queue.deliveries.size() > queue.in_flight_count; queue.deliveries.pop_back()) {
    Delivery& delivery = queue.deliveries.back();
    if (!delivery.encoded_layer.empty()) {
      queue.byte_count -= delivery.get_byte_count();
      delivery.encoded_layer = delivery.planned_layer = {};
      dropped_windows_.Increment();
    }
    announcements.try_emplace(delivery.feed, delivery);
  }
  for (auto& [feed, announcement] : announcements) {
    announcement.commit_time = Clock::now();
    queue.deliveries.push_back(std::move(announcement));
  }
}

}  // namespace trafmat
