#include "feed_protocol/frame_appender.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <span>
#include <utility>

#include "block/frame/frame_part.h"
#include "feed_protocol/methods.h"

namespace trafmat {
namespace {

// More than the consecutive small frames that window boundaries and jitter give a steady feed.
constexpr std::size_t kForcedSplitFrameCount = 4;
constexpr double kRateSeconds = 2;  // The time constant of a feed's byte rate.
constexpr std::size_t kSlowSplitFactor = 8;

bool is_split(const OutgoingFrame& frame) {
  return !frame.request.has_raw_position() && frame.attachments.size() > 1;
}

PartTransport make_part_transport(LeaderChannel& channel) {
  return
      [&channel](const PartNode& node, const wire::WritePartRequest& request, CallOptions options) {
        return channel.call_node(node, kWritePartMethod, request, std::move(options));
      };
}

}  // namespace

FrameAppender::FrameAppender(ServiceContext& context, FeedId feed,
                             std::unique_ptr<LeaderChannel> channel)
    : workers_(context.workers),
      channel_(std::move(channel)),
      part_writer_(context, feed, make_part_transport(*channel_)),
      raw_router_(context.peer_health, feed, *channel_) {}

PartLayoutPtr FrameAppender::get_encoding_layout() {
  PartLayoutPtr layout = channel_->get_part_layout();
  const bool is_slow =
      recent_bytes_ < kRateSeconds * static_cast<double>(layout->min_split_byte_rate);
  if (forced_split_count_ == 0 && !is_slow) {
    return layout;
  }
  const std::size_t min_bytes =
      forced_split_count_ > 0 ? 0 : kSlowSplitFactor * layout->min_split_bytes;
  if (layout != copied_layout_ || adjusted_layout_->min_split_bytes != min_bytes) {
    const auto copy = std::make_shared<PartLayout>(*layout);
    copy->min_split_bytes = min_bytes;
    adjusted_layout_ = copy;
    copied_layout_ = layout;
  }
  return adjusted_layout_;
}

Task<RpcResult<wire::BatchDecision>> FrameAppender::append_frame(
    OutgoingFrame& frame, LeaderChannel::RetryPredicate should_retry) {
  record_frame_size(frame);
  if (const std::optional<PartNode> builder = choose_builder(frame)) {
    const CallOptions options{frame.timeout, frame.attachments, frame.connection_index};
    auto response = co_await raw_router_.send_frame(*builder, frame.request, options);
    // A permanent error must come from the leader, because a builder's placement can be outdated.
    if (response.ok() || (is_retryable(response.error().code) && !should_retry(response.error()))) {
      co_return response;
    }
  }
  while (true) {
    if (is_split(frame) && !frame.request.has_receipts()) {
      TRAFMAT_CO_TRY(co_await store_parts(frame));
    }
    const CallOptions options{
        frame.timeout, is_split(frame) ? Attachments{frame.attachments.front()} : frame.attachments,
        frame.connection_index};
    const auto& method =
        frame.request.has_raw_position() ? kAppendRawFrameMethod : kAppendFrameMethod;
    TRAFMAT_CO_ASSIGN(auto response,
                      co_await channel_->call(method, frame.request, options, should_retry));
    channel_->note_placement_version(response.message.placement_version());
    if (!response.message.has_outdated_receipts()) {
      co_return response;
    }
    frame.request.clear_receipts();
    const Error error{ErrorCode::kUnavailable,
                      "the holder of a part has restarted, is draining or has changed its host"};
    if (!should_retry(error)) {
      co_return error;
    }
    // The layout then omits a node that the leader does not list as up yet.
    (void)co_await channel_->refresh_leader();
  }
}

std::optional<PartNode> FrameAppender::choose_builder(OutgoingFrame& frame) {
  if (!frame.request.has_raw_position() || std::exchange(frame.is_retry, true)) {
    return std::nullopt;
  }
  return raw_router_.choose_builder(RpcPayload{.attachments = frame.attachments}.get_byte_count());
}

void FrameAppender::record_frame_size(const OutgoingFrame& frame) {
  // With half the size that starts splitting, a feed near that size does not alternate.
  const std::size_t byte_count = RpcPayload{.attachments = frame.attachments}.get_byte_count();
  const TimePoint now = Clock::now();
  recent_bytes_ *= std::exp(-to_seconds(now - std::exchange(last_frame_time_, now)) / kRateSeconds);
  recent_bytes_ += static_cast<double>(byte_count);
  if (is_split(frame) && 2 * byte_count >= channel_->get_part_layout()->min_split_bytes) {
    forced_split_count_ = kForcedSplitFrameCount;
  } else if (forced_split_count_ > 0) {
    --forced_split_count_;
  }
}

Task<Status> FrameAppender::store_parts(OutgoingFrame& frame) {
  Result<wire::FrameReceipts> receipts = co_await part_writer_.write_parts(
      channel_->get_part_layout(), std::span(frame.attachments).subspan(1));
  if (receipts.ok()) {
    *frame.request.mutable_receipts() = std::move(*receipts);
    co_return Status{};
  }
  spdlog::debug("feed={} sends a frame whole: {}", frame.request.feed(), receipts.error().message);
  TRAFMAT_CO_ASSIGN(const SharedBytes whole, co_await workers_.run(Priority::kIngest, [&] {
    return join_parts(frame.attachments);
  }));
  frame.attachments = {whole};
  co_return Status{};
}

}  // namespace trafmat
