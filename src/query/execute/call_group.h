#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "common/future.h"
#include "control/cluster_view.h"

namespace trafmat {

// Of the replication class, so that a server reads the connection on the loop of its shards.
inline constexpr std::uint32_t kEvaluationConnectionIndex = 3;  // Above those of tile_protocol.h.

// Returns the delay before a shard that has been held for `wait_time` probes its coordinator again.
// It grows, because the probes of evaluations that wait for a rebuild would take its CPU time.
[[nodiscard]] constexpr Duration get_probe_delay(Duration wait_time) {
  return std::clamp<Duration>(wait_time / 2, std::chrono::seconds(1), std::chrono::seconds(10));
}

// Asks `node` whether `coordinator` still coordinates `evaluation_id`. Returns an error if either
// does not respond promptly.
Task<Result<bool>> probe_evaluation(ClusterView& cluster, NodeId node, NodeId coordinator,
                                    std::uint64_t evaluation_id);

struct CallGroupOptions {
  // A call may run until then while its node answers probes; otherwise it fails with kUnavailable.
  TimePoint deadline;
  // These two are empty, or have one entry per node.
  std::vector<Attachments> attachments;
  std::span<const NodeId> relays;
  std::uint32_t connection_index = kEvaluationConnectionIndex;
  // If set, the caller can repeat without a silent node the work that it began at this time. The
  // calls then fail once a node has been silent for as long as that work had taken.
  std::optional<TimePoint> restart_time;
  std::vector<NodeId> awaited_nodes;  // Further nodes for which the called ones wait.
  Future<Status> interruption;        // The calls fail once this has an error.
};

// Tracks concurrent calls, one per node, that must all succeed. Confined to one executor.
class CallGroup : public std::enable_shared_from_this<CallGroup> {
 public:
  // Sends make_request(i) to nodes[i] and returns the responses in that order. Returns the first
  // error without waiting for the other calls.
  template <typename Request, typename Response, typename RequestFactory>
  static Task<Result<std::vector<RpcResponse<Response>>>> call_nodes(
      ClusterView& cluster, std::span<const NodeId> nodes,
      const RpcMethod<Request, Response>& method, RequestFactory make_request,
      CallGroupOptions options) {
    options.attachments.resize(nodes.size());
    const Executor executor = co_await asio::this_coro::executor;
    const auto group = std::make_shared<CallGroup>(cluster, nodes, options.relays);
    const auto responses = std::make_shared<std::vector<RpcResponse<Response>>>(nodes.size());
    TRAFMAT_CO_TRY(group->check_nodes_are_up());
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      spawn_task(executor,
                 await_response(group, nodes[index], {responses, &(*responses)[index]},
                                cluster.call(nodes[index], method, make_request(index),
                                             {.timeout = options.deadline - Clock::now(),
                                              .attachments = std::move(options.attachments[index]),
                                              .connection_index = options.connection_index,
                                              .relay = group->get_relay(nodes[index])})));
    }
    TRAFMAT_CO_TRY(co_await group->wait_for_calls(options));
    co_return std::move(*responses);
  }

  CallGroup(ClusterView& cluster, std::span<const NodeId> nodes, std::span<const NodeId> relays);

 private:
  template <typename Response>
  static Task<> await_response(std::shared_ptr<CallGroup> group, NodeId node,
                               std::shared_ptr<RpcResponse<Response>> output,
                               Task<RpcResult<Response>> call) {
    RpcResult<Response> response = co_await std::move(call);
    if (response.ok()) {
      *output = std::move(*response);
      group->record_success(node);
    } else {
      group->record_failure(node, response.error());
    }
  }

  [[nodiscard]] NodeId get_relay(NodeId node) const;
  Status check_nodes_are_up() const;
  void record_success(NodeId node);
  void record_failure(NodeId node, const Error& error);
  Task<Status> wait_for_calls(const CallGroupOptions& options);
  Status check_silence(NodeId node, std::optional<TimePoint> restart_time);

  ClusterView& cluster_;
  std::multiset<NodeId> pending_nodes_;
  std::map<NodeId, NodeId> relays_;  // By node.
  Future<Status> outcome_;
};

}  // namespace trafmat
