#include "feed_protocol/raw_frame_router.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "feed_protocol/methods.h"

namespace trafmat {
namespace {

// Bounds the connections of a collector in a large cluster.
constexpr std::size_t kMaxBuilderCount = 32;
constexpr Duration kPollInterval = std::chrono::milliseconds(200);
// The oldest frame is late after this much more than kLatencyFactor times the mean latency. Its
// successors then have not exceeded kFrameAdmissionTimeout yet, unless all frames are slow.
constexpr Duration kMinLateDelay = kFrameAdmissionTimeout / 2;
constexpr int kLatencyFactor = 3;
constexpr int kSmoothingFrameCount = 8;
constexpr Duration kMinBackoff = std::chrono::seconds(1);
constexpr Duration kMaxBackoff = std::chrono::minutes(1);
constexpr PeerService kService = PeerService::kRawFrame;

bool accepts_parts(const PartLayout& layout, NodeId id) {
  const auto node = std::ranges::find(layout.nodes, id, &PartNode::id);
  return node != layout.nodes.end() && node->weight > 0;
}

}  // namespace

std::optional<PartNode> RawFrameRouter::choose_builder(std::size_t byte_count) {
  const PartLayoutPtr layout = channel_.get_part_layout();
  const std::vector<PartNode>& nodes = layout->nodes;
  const std::size_t builder_count = std::min(nodes.size(), kMaxBuilderCount);
  for (std::size_t step = 0; byte_count >= kMinSpreadBytes && step < builder_count; ++step) {
    const std::size_t offset = (feed_ + rotation_index_++) % builder_count;
    const PartNode& node = nodes[((feed_ * builder_count) + offset) % nodes.size()];
    if (is_usable(node)) {
      current_builder_ = node.id;
      break;
    }
  }
  const auto node = std::ranges::find(nodes, current_builder_, &PartNode::id);
  return node != nodes.end() && is_usable(*node) ? std::optional(*node) : std::nullopt;
}

bool RawFrameRouter::is_usable(const PartNode& node) const {
  return node.weight > 0 &&
         health_.get_state(node.id, kService, Clock::now()) == PeerState::kHealthy;
}

Task<RpcResult<wire::BatchDecision>> RawFrameRouter::send_frame(
    PartNode builder, const wire::AppendFrameRequest& request, CallOptions options) {
  const TimePoint start_time = Clock::now();
  const Executor executor = co_await asio::this_coro::executor;
  const Response response = start_task(
      executor, channel_.call_node(builder, kAppendRawFrameMethod, request, std::move(options)));
  const bool is_answered =
      co_await wait_for_response(builder.id, request.raw_position().sequence(), response);
  mean_latency_ += (Clock::now() - start_time - mean_latency_) / kSmoothingFrameCount;

  if (is_answered && response.get_value().ok()) {
    health_.restore_peer(builder.id, kService);
    leader_placement_version_ = response.get_value()->message.placement_version();
  } else if (!is_answered || response.get_value().error().code != ErrorCode::kOverloaded) {
    health_.back_off_peer(builder.id, kService, Clock::now(), kMinBackoff, kMaxBackoff);
  }
  if (!is_answered) {
    // The builder gets no frame until it has answered.
    health_.add_overdue_call(builder.id, kService, start_time);
    spawn_task(executor, [&health = health_, node = builder.id, response]() -> Task<> {
      co_await response.wait_until(TimePoint::max());
      health.remove_overdue_call(node, kService);
    });
    co_return make_error(ErrorCode::kUnavailable, "node={} is down or late with a raw frame",
                         builder.id);
  }
  co_return response.get_value();
}

Task<bool> RawFrameRouter::wait_for_response(NodeId node, std::uint64_t sequence,
                                             Response response) {
  if (pending_sequences_.empty()) {
    progress_time_ = Clock::now();
  }
  pending_sequences_.insert(sequence);
  // A later frame commits after the oldest one, so its delay says nothing about its builder.
  const auto is_oldest = [&] { return sequence == *pending_sequences_.begin(); };
  const bool is_layout_outdated =
      std::exchange(leader_placement_version_, 0) > channel_.get_part_layout()->placement_version;
  for (Duration delay = is_layout_outdated ? Duration::zero() : kPollInterval;
       !co_await response.wait_for(delay); delay = kPollInterval) {
    (void)co_await channel_.refresh_leader();
    if (!accepts_parts(*channel_.get_part_layout(), node) ||
        (is_oldest() &&
         Clock::now() >= progress_time_ + kMinLateDelay + (kLatencyFactor * mean_latency_))) {
      break;
    }
  }
  if (is_oldest()) {
    progress_time_ = Clock::now();
  }
  pending_sequences_.erase(sequence);
  co_return response.is_ready();
}

}  // namespace trafmat
