#include "collector/writer/collector_channel.h"

#include <algorithm>
#include <chrono>
#include <set>

#include "feed_protocol/methods.h"

namespace trafmat {
namespace {

constexpr Duration kMinLookupInterval = std::chrono::milliseconds(25);
// Rotating among several nodes prevents a partitioned one from hiding a new leader. Others are
// asked only if all of these fail, which bounds the connections in a large cluster.
constexpr std::size_t kLookupNodeCount = 4;
// The timeout doubles after each failure, which accommodates a slow network.
constexpr Duration kMinLookupTimeout = std::chrono::milliseconds(250);
constexpr std::uint32_t kMaxTimeoutDoublingCount = 4;
// A lookup also goes to the next node after this fraction of its timeout.
constexpr int kHedgeDelayDivisor = 8;
// Answers from an older placement are ignored for this long. The limit exists because versions
// restart when etcd is rebuilt.
constexpr Duration kPlacementLifetime = std::chrono::seconds(5);
// Callers choose connection indexes below 2^kGenerationShift.
constexpr int kGenerationShift = 16;
// A node counts as unreachable if it does not answer a lookup within kProbeTimeout.
constexpr Duration kProbeTimeout = std::chrono::seconds(3);
constexpr Duration kProbeInterval = std::chrono::seconds(1);

// Every node accepts raw frames under their usual method.
std::string_view get_forwarding_method_name(std::string_view name) {
  if (name == kOpenSessionMethod.name) {
    return kForwardOpenSessionMethod.name;
  }
  return name == kAppendFrameMethod.name ? kForwardFrameMethod.name : name;
}

}  // namespace

Task<Result<RpcPayload>> CollectorChannel::send_to_leader(const Call& call) {
  // A leader that returns from a partition gets new connections, because the old ones may wait
  // seconds for their next retransmission.
  CallOptions options = call.options;
  options.connection_index += static_cast<std::uint32_t>(generation_) << kGenerationShift;
  if (!relay_address_.empty()) {
    auto response =
        client_.send_request(relay_address_, get_forwarding_method_name(call.method_name),
                             call.traffic_class, call.payload, options);
    update_relay();
    return response;
  }
  return client_.send_request(leader_address_, call.method_name, call.traffic_class, call.payload,
                              options);
}

Task<Result<RpcPayload>> CollectorChannel::send_to_node(const PartNode& node, const Call& call) {
  return client_.send_request(node.rpc_address, call.method_name, call.traffic_class, call.payload,
                              call.options);
}

Task<Status> CollectorChannel::refresh_leader() {
  if (lookup_ && (!lookup_->is_ready() || Clock::now() < lookup_time_ + kMinLookupInterval)) {
    co_return co_await lookup_->wait();
  }
  const Future<Status> lookup = lookup_.emplace();
  lookup_time_ = Clock::now();
  executor_ = co_await asio::this_coro::executor;
  update_relay();
  lookup.set_value(co_await query_next_node());
  co_return lookup.get_value();
}

// The nodes are two pairs of neighbours at opposite sides of the list. They are thus in several
// zones, whether those are ranges of ids or alternate.
const std::string& CollectorChannel::select_lookup_address() {
  const auto get_next_address = [this]() -> const std::string& {
    const std::size_t position = lookup_count_++ % kLookupNodeCount;
    const std::size_t offset = (position / 2) + (position % 2 * (node_addresses_.size() / 2));
    return node_addresses_[(node_index_ + offset) % node_addresses_.size()];
  };
  // The old leader is the node most likely to have failed, but it may be the only one left.
  const std::string& address = get_next_address();
  return address != leader_address_ || failed_lookup_count_ > kLookupNodeCount ? address
                                                                               : get_next_address();
}

Task<CollectorChannel::LookupAnswer> CollectorChannel::send_hedged_lookup(Duration timeout) {
  wire::FindFeedLeaderRequest request;
  request.set_feed(feed_);
  request.set_layout_version(layout_->placement_version);
  const Future<LookupAnswer> answer;
  const auto pending_count = std::make_shared<std::size_t>(0);
  const auto await_response = [](Task<RpcResult<wire::FindFeedLeaderResponse>> call,
                                 std::string address, Future<LookupAnswer> result,
                                 std::shared_ptr<std::size_t> count) -> Task<> {
    auto response = co_await std::move(call);
    if (--*count == 0 || response.ok()) {
      result.set_value({std::move(address), std::move(response)});
    }
  };
  const TimePoint deadline = Clock::now() + timeout;
  std::set<std::string> addresses;
  for (std::size_t count = 0; count < kLookupNodeCount && !answer.is_ready(); ++count) {
    const std::string address = select_lookup_address();
    if (addresses.insert(address).second) {
      ++*pending_count;
      const CallOptions options{.timeout = std::max(deadline - Clock::now(), timeout / 2)};
      spawn_task(executor_,
                 await_response(client_.call(address, kFindFeedLeaderMethod, request, options),
                                address, answer, pending_count));
      co_await answer.wait_for(timeout / kHedgeDelayDivisor);
    }
  }
  co_return co_await answer.wait();
}

void CollectorChannel::update_node_addresses() {
  node_addresses_ = configured_addresses_;
  for (const std::string& address : address_cache_->get_addresses()) {
    if (std::ranges::find(configured_addresses_, address) == configured_addresses_.end()) {
      node_addresses_.push_back(address);
    }
  }
}

void CollectorChannel::update_relay() {
  if (leader_address_.empty() || Clock::now() < probe_time_ + kProbeInterval ||
      (leader_probe_ && !leader_probe_->is_ready()) ||
      (relay_probe_ && !relay_probe_->is_ready())) {
    return;
  }
  const auto has_succeeded = [](const std::optional<Probe>& probe) {
    return probe && probe->get_value().ok();
  };
  // Lookups stop while calls succeed, so an unread result may be outdated.
  const bool is_recent = Clock::now() < probe_time_ + 2 * kProbeTimeout;
  if (has_succeeded(leader_probe_)) {
    relay_address_.clear();
  } else if (leader_probe_ && is_recent && !has_succeeded(relay_probe_) &&
             !responder_address_.empty()) {
    relay_address_ = responder_address_;
    ++generation_;
  }
  responder_address_.clear();
  probe_time_ = Clock::now();
  leader_probe_ = start_probe(leader_address_);
  relay_probe_ = relay_address_.empty() ? std::nullopt : std::optional(start_probe(relay_address_));
}

CollectorChannel::Probe CollectorChannel::start_probe(const std::string& address) {
  wire::FindFeedLeaderRequest request;
  request.set_feed(feed_);
  request.set_layout_version(layout_->placement_version);
  return start_task(
      executor_, client_.call(address, kFindFeedLeaderMethod, request, {.timeout = kProbeTimeout}));
}

void CollectorChannel::abandon_excluded_nodes(const PartLayout& previous) {
  for (const PartNode& node : layout_->nodes) {
    const auto old_node = std::ranges::find(previous.nodes, node.id, &PartNode::id);
    if (node.weight == 0 && old_node != previous.nodes.end() && old_node->weight > 0) {
      client_.disconnect(old_node->rpc_address,
                         make_error(ErrorCode::kUnavailable, "node={} accepts no parts", node.id));
    }
  }
}

Task<Status> CollectorChannel::query_next_node() {
  if (failed_lookup_count_ >= kLookupNodeCount && failed_lookup_count_ % kLookupNodeCount == 0) {
    node_index_ += kLookupNodeCount / 2;
  }
  const auto [address, result] = co_await send_hedged_lookup(
      kMinLookupTimeout * (1 << std::min(failed_lookup_count_++, kMaxTimeoutDoublingCount)));
  TRAFMAT_CO_ASSIGN(const auto response, result);
  failed_lookup_count_ = 0;
  if (address != leader_address_) {
    responder_address_ = address;
  }
  if (response.message.placement_version() < layout_->placement_version &&
      Clock::now() < placement_time_ + kPlacementLifetime) {
    co_return Status{};
  }
  if (response.message.has_layout()) {
    TRAFMAT_CO_ASSIGN(PartLayoutPtr layout, PartLayout::parse(response.message.layout()));
    abandon_excluded_nodes(*std::exchange(layout_, std::move(layout)));
    const auto& addresses = response.message.node_addresses();
    address_cache_->set_addresses({addresses.begin(), addresses.end()});
    update_node_addresses();
  }
  placement_time_ = Clock::now();
  if (response.message.rpc_address() != leader_address_) {
    leader_address_ = response.message.rpc_address();
    relay_address_.clear();
    leader_probe_.reset();
    relay_probe_.reset();
    ++generation_;
  }
  co_return Status{};
}

}  // namespace trafmat
