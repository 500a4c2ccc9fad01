#include "client/collector_channel.h"

#include <algorithm>
#include <chrono>

#include "ingest/methods.h"

namespace trafmat {
namespace {

constexpr Duration kMinLookupInterval = std::chrono::milliseconds(25);
// The timeout doubles after each failure, which accommodates a slow network.
constexpr Duration kMinLookupTimeout = std::chrono::milliseconds(250);
constexpr std::uint32_t kMaxTimeoutDoublingCount = 4;
// Answers from an older placement are ignored for this long. The limit exists because versions
// restart when etcd is rebuilt.
constexpr Duration kPlacementLifetime = std::chrono::seconds(5);

}  // namespace

Task<Result<RpcPayload>> CollectorChannel::send_to_leader(const Call& call) {
  return client_.send_request(leader_address_, call.method_name, call.traffic_class, call.payload,
                              call.options);
}

Task<Status> CollectorChannel::refresh_leader() {
  if (lookup_ && (!lookup_->is_ready() || Clock::now() < lookup_time_ + kMinLookupInterval)) {
    co_return co_await lookup_->wait();
  }
  const Future<Status> lookup = lookup_.emplace();
  lookup_time_ = Clock::now();
  lookup.set_value(co_await query_next_node());
  co_return lookup.get_value();
}

Task<Status> CollectorChannel::query_next_node() {
  // Rotating prevents one partitioned node from hiding a new leader. The old leader is skipped
  // because it is the node most likely to have failed.
  node_index_ = (node_index_ + 1) % node_addresses_.size();
  if (node_addresses_[node_index_] == leader_address_) {
    node_index_ = (node_index_ + 1) % node_addresses_.size();
  }
  wire::FindFeedLeaderRequest request;
  request.set_feed(feed_);
  const CallOptions options{.timeout =
                                kMinLookupTimeout *
                                (1 << std::min(failed_lookup_count_++, kMaxTimeoutDoublingCount))};
  TRAFMAT_CO_ASSIGN(
      const auto response,
      co_await client_.call(node_addresses_[node_index_], kFindFeedLeaderMethod, request, options));
  failed_lookup_count_ = 0;
  if (response.message.placement_version() < placement_version_ &&
      Clock::now() < placement_time_ + kPlacementLifetime) {
    co_return Status{};
  }
  placement_version_ = response.message.placement_version();
  placement_time_ = Clock::now();
  if (response.message.rpc_address() != leader_address_) {
    leader_address_ = response.message.rpc_address();
    ++generation_;
  }
  co_return Status{};
}

}  // namespace trafmat
