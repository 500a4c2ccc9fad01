#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/future.h"
#include "control/cluster_view.h"

namespace trafmat {

struct HedgeOptions {
  Duration check_interval = kPeerCheckInterval;  // Each check may ping the nodes that are awaited.
  // For work that one node does once for many callers, which must then agree on that node.
  bool trusts_suspected_nodes = false;
};

// Makes an idempotent call that each of the non-empty `nodes` can answer, in that order of
// preference among equally healthy ones. `make_call(node)` returns a Task<Result<T>> that does not
// refer to the caller's frame.
//
// The next node is asked if every asked one has returned an error for which `is_retried` holds, or
// is not healthy for `service`. Unless those have failed, that takes a token of the service's
// budget. Returns the first value or other error, or else the last error, and cancels the other
// calls.
template <typename T>
Task<Result<T>> call_with_hedges(ClusterView& cluster, PeerService service,
                                 std::vector<NodeId> nodes,
                                 std::function<Task<Result<T>>(NodeId)> make_call,
                                 bool (*is_retried)(ErrorCode) = is_retryable,
                                 HedgeOptions options = {}) {
  struct Call {
    WorkContextPtr context;
    bool has_token = false;
    std::optional<Result<T>> result;
  };
  struct State {
    std::vector<Call> calls;  // For the first of `nodes`.
    Notifier changed;
  };
  const Executor executor = co_await asio::this_coro::executor;
  RetryBudget& budget = cluster.get_peer_health().get_budget(service);
  const auto check_node = [&](NodeId node) {
    const PeerState state = cluster.check_peer(node, service);
    return options.trusts_suspected_nodes && state == PeerState::kSuspected ? PeerState::kHealthy
                                                                            : state;
  };
  std::multimap<PeerState, NodeId> nodes_by_state;  // Equal states keep their order.
  for (const NodeId node : nodes) {
    // Most calls end before the first check, so a healthy node is not probed until then.
    const bool is_healthy =
        cluster.get_peer_health().get_state(node, service, Clock::now()) == PeerState::kHealthy;
    nodes_by_state.emplace(is_healthy ? PeerState::kHealthy : check_node(node), node);
  }
  std::ranges::transform(nodes_by_state, nodes.begin(),
                         [](const auto& entry) { return entry.second; });
  const auto state = std::make_shared<State>();
  const auto start_call = [&](bool has_token) {
    const std::size_t index = state->calls.size();
    state->calls.push_back({WorkContext::create_shared(get_work_context()), has_token});
    spawn_task(bind_work_context(executor, state->calls.back().context),
               [state, index, make_call, node = nodes[index]]() -> Task<> {
                 Result<T> result = co_await make_call(node);
                 state->calls[index].result = std::move(result);
                 state->changed.notify_all();
               });
  };
  start_call(/*has_token=*/false);
  if (nodes_by_state.begin()->first == PeerState::kHealthy) {
    co_await state->changed.wait_for_change(0, Clock::now() + options.check_interval);
  }
  while (true) {
    const std::uint64_t version = state->changed.get_version();
    Call* outcome = nullptr;
    bool has_pending_call = false;
    PeerState best_state = PeerState::kFailed;
    for (std::size_t index = 0; index < state->calls.size(); ++index) {
      Call& call = state->calls[index];
      if (!call.result) {
        has_pending_call = true;
        best_state = std::min(best_state, check_node(nodes[index]));
      } else if (call.result->ok() || !is_retried(call.result->error().code)) {
        outcome = &call;
      }
    }
    const bool can_continue = state->calls.size() < nodes.size() && check_not_cancelled().ok();
    if (outcome == nullptr && !has_pending_call && !can_continue) {
      outcome = &state->calls.back();
    }
    if (outcome != nullptr) {
      for (const Call& call : state->calls) {
        if (!call.result) {
          call.context->cancel();
        }
      }
      if (outcome->result->ok()) {
        outcome->has_token ? budget.refund() : budget.record_success();
      }
      co_return std::move(*outcome->result);
    }
    if (can_continue && best_state != PeerState::kHealthy &&
        budget.try_spend_unless(best_state == PeerState::kFailed)) {
      start_call(/*has_token=*/best_state != PeerState::kFailed);
    } else {
      co_await state->changed.wait_for_change(version, Clock::now() + options.check_interval);
    }
  }
}

}  // namespace trafmat
