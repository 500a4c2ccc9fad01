#include "storage/parts/part_locator.h"

#include <algorithm>

#include "protocol/conversions.h"
#include "storage/parts/part_wire.h"

namespace trafmat {
namespace {

// An outdated round only causes a reconstruction, or a retry that starts a new round.
constexpr Duration kRoundLifetime = std::chrono::seconds(15);

FeedRange get_located_window(PartId id) {
  return {id.feed, get_window_range(kMaxLevel, id.valid_begin >> kMaxLevel)};
}

}  // namespace

Task<PartLocator::Holders> PartLocator::find_holders(PartId id, TimePoint min_time,
                                                     Duration max_delay) {
  const Executor executor = co_await asio::this_coro::executor;
  const TimePoint now = Clock::now();
  std::erase_if(rounds_,
                [&](const auto& entry) { return now - entry.second->start_time > kRoundLifetime; });
  const FeedRange window = get_located_window(id);
  std::shared_ptr<Round> round = rounds_[window];
  if (!round || round->start_time < min_time) {
    round = rounds_[window] = std::make_shared<Round>();
    const PlacementPtr placement = cluster_.get_placement();
    const std::vector<NodeId> nodes = placement->get_up_nodes();
    // After a recovery, even a node without an incarnation can have parts.
    round->unanswered_count = placement->nodes.size();
    round->start_time = now;
    round->pending_count = nodes.size();
    for (const NodeId node : nodes) {
      spawn_task(executor, ask_node(round, node, window));
    }
  }
  const TimePoint deadline = round->start_time + max_delay;
  while (!round->holders.contains(id) && round->pending_count > 0 && Clock::now() < deadline) {
    co_await round->changed.wait_until(deadline);
  }
  const auto holders = round->holders.find(id);
  Holders result{.has_all_answers = round->unanswered_count == 0};
  if (holders != round->holders.end()) {
    result.nodes = holders->second;
  }
  co_return result;
}

Task<> PartLocator::ask_node(std::shared_ptr<Round> round, NodeId node, FeedRange window) {
  wire::LocatePartsRequest request;
  request.set_feed(window.feed);
  *request.mutable_valid() = to_wire(window.range);
  const auto response = co_await cluster_.call(node, kLocatePartsMethod, request);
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
