#include "tile/split_delegation.h"

#include <boost/asio/post.hpp>
#include <utility>
#include <vector>

#include "block/layer_codec.h"
#include "tile/frame_sum.h"

namespace trafmat {
namespace {

constexpr std::size_t kMinBytesPerPacket = 2;
constexpr std::size_t kMinFrameBytes = std::size_t{64} << 10;
// A frame ends just after a window, so the first window of a segment begins in the previous one.
constexpr std::uint64_t kMaxPrefixPacketCount = get_window_size(kSplitLevel) / 8;
// A follower accepts windows while it sheds at most this share, or this ratio of the leader's.
constexpr double kTolerableShedShare = 0.3;
constexpr double kShedShareRatio = 0.75;

bool is_dense(OffsetRange range, std::size_t byte_count) {
  return byte_count >= kMinBytesPerPacket * range.size();
}

}  // namespace

SplitDelegation::SplitDelegation(ServiceContext& context, const TileConfig& config,
                                 Executor executor, ClusterView& cluster, LogService& log,
                                 LoadShedder& shedder, WindowHandler distribute_window)
    : memory_(context.memory),
      workers_(context.workers),
      config_(config),
      executor_(std::move(executor)),
      cluster_(cluster),
      log_(log),
      shedder_(shedder),
      distribute_window_(std::move(distribute_window)),
      split_windows_(context.metrics.get_counter(
          "tile_delegated_windows_total", "Windows that this node split for a feed's leader.")) {
  log.add_append_listener([this](LogId feed, Epoch epoch, const LogRecord& record) {
    if (feed != kPublisherLog && !record.metadata.valid.empty() &&
        record.payload.size() >= kMinFrameBytes &&
        cluster_.get_placement()->get_log_leader(feed) != cluster_.get_node_id()) {
      asio::post(executor_, [=, this, range = record.metadata.valid, bytes = record.payload] {
        store_frame(feed, epoch, range, bytes);
      });
    }
  });
  cluster.get_rpc_server().register_handler(kTileSplitMethod, executor_,
                                            [this](RpcRequest<wire::TileSplitRequest> request) {
                                              return handle_split(std::move(request));
                                            });
}

bool SplitDelegation::should_delegate(const WindowPart& part) {
  return part.range.size() == get_window_size(kSplitLevel) &&
         (is_dense(part.range, part.byte_count) || shedder_.should_shed());
}

Task<bool> SplitDelegation::delegate_window(FeedId feed, Epoch epoch, const WindowPart& window) {
  const auto locations = co_await log_.locate_range(feed, window.range);
  if (!locations.ok() ||
      locations->back().valid.begin > window.range.begin + kMaxPrefixPacketCount) {
    co_return false;
  }
  CallOptions options{.timeout = config_.split_timeout};
  const OffsetRange prefix{window.range.begin, locations->back().valid.begin};
  if (!prefix.empty()) {
    const auto encode_prefix = [&]() -> Status {
      TRAFMAT_ASSIGN(const LayerPtr layer, sum_frames(window.frames, prefix));
      options.attachments = {encode_layer(*layer)};
      return {};
    };
    if (const Status status = co_await workers_.run(Priority::kSeal, encode_prefix); !status.ok()) {
      co_return false;
    }
  }
  std::vector<NodeId> followers = locations->back().nodes;
  std::erase_if(followers, [this, placement = cluster_.get_placement()](NodeId node) {
    return node == cluster_.get_node_id() || !placement->is_node_up(node);
  });
  wire::TileSplitRequest request;
  request.set_feed(feed);
  request.set_epoch(epoch);
  request.set_prefix_packet_count(static_cast<std::uint32_t>(prefix.size()));
  request.set_max_shed_share(
      is_dense(window.range, window.byte_count)
          ? 1
          : std::max(kTolerableShedShare, kShedShareRatio * shedder_.get_share()));
  request.set_index(window.range.begin >> kSplitLevel);
  for (std::size_t attempt = 0; attempt < followers.size(); ++attempt) {
    const auto response =
        co_await cluster_.call(followers[(request.index() + attempt) % followers.size()],
                               kTileSplitMethod, request, options);
    if (response.ok() || response.error().code == ErrorCode::kTimeout) {
      co_return response.ok();
    }
  }
  co_return false;
}

void SplitDelegation::store_frame(FeedId feed, Epoch epoch, OffsetRange range,
                                  const SharedBytes& bytes) {
  const std::tuple key(feed, epoch, range.end);
  const bool may_be_requested =
      is_dense(range, bytes.size()) || Clock::now() < request_expiry_times_[feed];
  if (!may_be_requested || frames_.contains(key) ||
      frame_bytes_ + bytes.size() > get_memory_share(memory_, config_.delivery_memory_fraction)) {
    return;
  }
  frames_[key] = {range, bytes, memory_.force_reserve(bytes.size()),
                  Clock::now() + config_.follower_frame_timeout};
  frame_bytes_ += bytes.size();
  if (frames_.size() == 1) {
    spawn_task(executor_, expire_frames());
  }
}

Task<> SplitDelegation::expire_frames() {
  while (!frames_.empty()) {
    co_await sleep_for(config_.follower_frame_timeout / 8);
    std::erase_if(frames_, [this, now = Clock::now()](const auto& entry) {
      const bool is_expired = entry.second.expiry_time <= now;
      frame_bytes_ -= is_expired ? entry.second.bytes.size() : 0;
      return is_expired;
    });
  }
}

Task<RpcResult<wire::TileSplitResponse>> SplitDelegation::handle_split(
    RpcRequest<wire::TileSplitRequest> call) {
  const wire::TileSplitRequest& request = call.message;
  if (request.prefix_packet_count() > kMaxPrefixPacketCount ||
      call.attachments.empty() != (request.prefix_packet_count() == 0)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "prefix_packet_count={} is invalid with attachment_count={}",
                         request.prefix_packet_count(), call.attachments.size());
  }
  if (shedder_.get_share() > request.max_shed_share()) {
    co_return make_error(ErrorCode::kOverloaded, "this node is busier than its peers");
  }
  request_expiry_times_[request.feed()] = Clock::now() + config_.follower_frame_timeout;
  WindowPart window{.range = get_window_range(kSplitLevel, request.index())};
  window.range.begin += request.prefix_packet_count();
  for (std::uint64_t offset = window.range.begin; offset < window.range.end;) {
    const auto entry = frames_.upper_bound({request.feed(), request.epoch(), offset});
    if (entry == frames_.upper_bound({request.feed(), request.epoch(), UINT64_MAX}) ||
        !entry->second.range.contains(offset)) {
      co_return make_error(ErrorCode::kNotFound, "no frame of feed={} holds valid_offset={}",
                           request.feed(), offset);
    }
    window.add_frame(entry->second.bytes, entry->second.range);
    offset = entry->second.range.end;
  }
  LayerPtr prefix;
  if (!call.attachments.empty()) {
    const auto decode_prefix = [&] { return decode_layer(call.attachments.front().span()); };
    TRAFMAT_CO_ASSIGN(prefix, co_await workers_.run(Priority::kSeal, decode_prefix));
  }
  TRAFMAT_CO_TRY(co_await distribute_window_(request.feed(), std::move(prefix), std::move(window)));
  split_windows_.Increment();
  co_return wire::TileSplitResponse();
}

}  // namespace trafmat
