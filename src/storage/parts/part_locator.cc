#include "storage/parts/part_locator.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "protocol/conversions.h"
#include "storage/parts/part_wire.h"

namespace trafmat {
namespace {

constexpr Duration kRoundTimeout = std::chrono::seconds(5);
constexpr Duration kRoundLifetime = std::chrono::seconds(15);
// The rounds of one window cause at most 200 requests per second.
constexpr Duration kRoundIntervalPerNode = std::chrono::milliseconds(5);

Duration get_round_interval(const Placement& placement) {
  return kRoundIntervalPerNode * std::ssize(placement.nodes);
}

FeedRange get_located_window(PartId id) {
  return {id.feed, get_window_range(kMaxLevel, id.valid_begin >> kMaxLevel)};
}

}  // namespace

PartLocator::PartLocator(ClusterView& cluster, const Executor& executor)
    : cluster_(cluster), executor_(executor) {
  cluster.get_rpc_server().register_handler(
      kFindPartHoldersMethod, executor, [this](RpcRequest<wire::FindPartHoldersRequest> request) {
        return serve_request(std::move(request.message));
      });
}

Task<wire::FindPartHoldersResponse> PartLocator::find_holders(PartId id, TimePoint min_time) {
  wire::FindPartHoldersRequest request;
  *request.mutable_id() = to_wire(id);
  request.set_max_age_microseconds((Clock::now() - min_time) / std::chrono::microseconds(1));
  const PlacementPtr placement = cluster_.get_placement();
  auto response =
      co_await cluster_.call(placement->get_log_leader(id.feed), kFindPartHoldersMethod, request,
                             {.timeout = get_round_interval(*placement) + (2 * kRoundTimeout)});
  co_return response ? std::move(response->message) : wire::FindPartHoldersResponse();
}

Task<RpcResult<wire::FindPartHoldersResponse>> PartLocator::serve_request(
    wire::FindPartHoldersRequest request) {
  const PartId id = from_wire(request.id());
  const std::chrono::microseconds max_age(std::min<std::uint64_t>(
      request.max_age_microseconds(), kRoundLifetime / std::chrono::microseconds(1)));
  const std::shared_ptr<Round> round =
      co_await join_round(get_located_window(id), Clock::now() - max_age);
  while (!round->holders.contains(id) && round->pending_count > 0) {
    co_await round->changed.wait();
  }
  wire::FindPartHoldersResponse response;
  if (const auto holders = round->holders.find(id); holders != round->holders.end()) {
    response.mutable_nodes()->Add(holders->second.begin(), holders->second.end());
  }
  if (round->unanswered_count == 0) {
    response.set_complete_placement_version(round->placement_version);
  }
  co_return response;
}

Task<std::shared_ptr<PartLocator::Round>> PartLocator::join_round(FeedRange window,
                                                                  TimePoint min_time) {
  for (auto entry = rounds_.find(window); entry != rounds_.end(); entry = rounds_.find(window)) {
    if (entry->second->start_time >= min_time) {
      co_return entry->second;
    }
    const Duration delay =
        entry->second->start_time + get_round_interval(*cluster_.get_placement()) - Clock::now();
    if (delay <= Duration::zero()) {
      break;
    }
    co_await sleep_for(delay);
  }
  const TimePoint now = Clock::now();
  std::erase_if(rounds_,
                [&](const auto& entry) { return now - entry.second->start_time > kRoundLifetime; });
  const auto round = rounds_[window] = std::make_shared<Round>();
  const PlacementPtr placement = cluster_.get_placement();
  const std::vector<NodeId> nodes = placement->get_up_nodes();
  round->start_time = now;
  round->placement_version = placement->version;
  round->pending_count = nodes.size();
  // After a recovery, even a node without an incarnation can have parts.
  round->unanswered_count = placement->nodes.size();
  for (const NodeId node : nodes) {
    spawn_task(executor_, ask_node(round, node, window));
  }
  co_return round;
}

Task<> PartLocator::ask_node(std::shared_ptr<Round> round, NodeId node, FeedRange window) {
  wire::LocatePartsRequest request;
  request.set_feed(window.feed);
  *request.mutable_valid() = to_wire(window.range);
  const auto response =
      co_await cluster_.call(node, kLocatePartsMethod, request, {.timeout = kRoundTimeout});
  if (response) {
    --round->unanswered_count;
    for (const wire::PartId& part : response->message.parts()) {
      round->holders[from_wire(part)].push_back(node);
    }
  }
  if (--round->pending_count == 0 || (response && response->message.parts_size() > 0)) {
    round->changed.notify_all();
  }
}

}  // namespace trafmat
