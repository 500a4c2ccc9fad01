#include "storage/parts/part_locator.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "protocol/conversions.h"
#include "storage/parts/part_wire.h"

namespace trafmat {
namespace {

constexpr Duration kNodeTimeout = std::chrono::seconds(5);
constexpr Duration kRoundLifetime = std::chrono::seconds(15);
// The rounds of one window cause at most 100 requests per second, at the leader and from it.
constexpr Duration kRoundIntervalPerNode = std::chrono::milliseconds(10);

Duration get_round_interval(const Placement& placement) {
  return kRoundIntervalPerNode * std::ssize(placement.nodes);
}

}  // namespace

PartLocator::PartLocator(ClusterView& cluster, const Executor& executor)
    : cluster_(cluster), executor_(executor) {
  cluster.get_rpc_server().register_handler(
      kFindPartHoldersMethod, executor,
      [this](RpcRequest<wire::FindPartHoldersRequest> request) -> Task<RpcResult<Listing>> {
        const FeedRange window{request.message.feed(), from_wire(request.message.valid())};
        const Future<Listing> listing =
            co_await share_round(leader_rounds_, &PartLocator::ask_nodes, window, Clock::now());
        co_return listing.get_value();
      });
}

Task<PartLocator::Holders> PartLocator::find_holders(PartId id, TimePoint min_time) {
  const FeedRange window{id.feed, get_window_range(kMaxLevel, id.valid_begin >> kMaxLevel)};
  const Future<Listing> listing =
      co_await share_round(reader_rounds_, &PartLocator::ask_leader, window, min_time);
  Holders holders{.complete_placement_version = listing.get_value().complete_placement_version()};
  for (const Listing::Copy& copy : listing.get_value().copies()) {
    if (from_wire(copy.id()) == id) {
      holders.nodes.push_back(copy.node());
    }
  }
  co_return holders;
}

Task<Future<PartLocator::Listing>> PartLocator::share_round(Rounds& rounds, Lookup lookup,
                                                            FeedRange window, TimePoint min_time) {
  while (true) {
    const TimePoint now = Clock::now();
    std::erase_if(
        rounds, [&](const auto& entry) { return now - entry.second.start_time > kRoundLifetime; });
    const auto entry = rounds.find(window);
    if (entry != rounds.end() && entry->second.start_time >= min_time) {
      const Future<Listing> listing = entry->second.listing;
      co_await listing.wait_until(TimePoint::max());
      co_return listing;
    }
    const TimePoint due_time =
        entry == rounds.end()
            ? now
            : entry->second.start_time + get_round_interval(*cluster_.get_placement());
    if (due_time > now) {
      co_await sleep_for(due_time - now);
    } else {
      rounds[window] = {now, start_task(executor_, (this->*lookup)(window))};
    }
  }
}

Task<PartLocator::Listing> PartLocator::ask_leader(FeedRange window) {
  wire::FindPartHoldersRequest request;
  request.set_feed(window.feed);
  *request.mutable_valid() = to_wire(window.range);
  const PlacementPtr placement = cluster_.get_placement();
  auto response = co_await cluster_.call(
      placement->get_log_leader(window.feed), kFindPartHoldersMethod, request,
      {.timeout = get_round_interval(*placement) + (2 * kNodeTimeout)});
  co_return response ? std::move(response->message) : Listing();
}

Task<PartLocator::Listing> PartLocator::ask_nodes(FeedRange window) {
  wire::LocatePartsRequest request;
  request.set_feed(window.feed);
  *request.mutable_valid() = to_wire(window.range);
  const PlacementPtr placement = cluster_.get_placement();
  // After a recovery, even a node without an incarnation can have parts.
  std::vector<Task<RpcResult<wire::LocatePartsResponse>>> calls;
  calls.reserve(placement->nodes.size());
  for (const NodeInfo& node : placement->nodes) {
    calls.push_back(cluster_.call(node.id, kLocatePartsMethod, request, {.timeout = kNodeTimeout}));
  }
  const auto responses = co_await gather_results(std::move(calls));
  Listing listing;
  listing.set_complete_placement_version(placement->version);
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (!responses[index]) {
      listing.clear_complete_placement_version();
      continue;
    }
    for (const wire::PartId& part : responses[index]->message.parts()) {
      Listing::Copy& copy = *listing.add_copies();
      *copy.mutable_id() = part;
      copy.set_node(placement->nodes[index].id);
    }
  }
  co_return listing;
}

}  // namespace trafmat
