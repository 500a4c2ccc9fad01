#include "query/execute/shard_scatter.h"

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "common/future.h"
#include "layers/catalog/layer_catalog.h"

namespace trafmat {
namespace {

// A tile is requested from its shard's node and from at most this many substitutes.
constexpr std::size_t kMaxSubstituteCount = 2;
// A delay that more than one shard in this many shares, as in an overload, makes none late.
constexpr std::size_t kShardsPerLateShard = 4;
// The shards of a node that was late are hedged at once for this long, or until it is timely.
constexpr Duration kSuspicionPeriod = std::chrono::seconds(5);

// A hedge takes one further token for this many scans, which is not refunded.
constexpr std::size_t kScansPerToken = 16;
// A pending call is awaited for about as long as the scans of its hedge would take.
constexpr Duration kDelayPerScan = std::chrono::milliseconds(2);
constexpr Duration kMaxScanDelay = std::chrono::seconds(2);

// Whether another node could succeed. kOverloaded is not such an error: a retry adds load.
bool is_node_specific(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kDiskFull ||
         code == ErrorCode::kIoError || code == ErrorCode::kCorrupt;
}

// Measures calls that started together, so that each can be compared with the others.
struct SiblingTimer {
  void record_progress(std::size_t pending_count, std::size_t call_count) {
    if (!reference_time && pending_count < call_count &&
        pending_count <= std::max<std::size_t>(call_count / kShardsPerLateShard, 1)) {
      reference_time = Clock::now() - start_time;
    }
  }

  TimePoint start_time = Clock::now();
  std::optional<Duration> reference_time;  // Until all calls but those that can be late answered.
};

// A call, and the calls to substitutes that together replace it.
struct CallTree {
  // Returns whether this call, or every substitute, has a response.
  [[nodiscard]] bool is_answered() const {
    return has_response() ||
           (!substitutes.empty() && std::ranges::all_of(substitutes, &CallTree::is_answered));
  }

  [[nodiscard]] bool has_response() const { return result && result->ok(); }

  // Returns null while an answer is possible. Call it after Scatter::update_calls.
  [[nodiscard]] const Error* find_final_error() const {
    if (!result || result->ok()) {
      return nullptr;
    }
    for (const auto& substitute : substitutes) {
      if (const Error* const error = substitute->find_final_error()) {
        return result->error().code == ErrorCode::kUnavailable ? error : &result->error();
      }
    }
    return substitutes.empty() ? &result->error() : nullptr;
  }

  void cancel_substitutes() const {
    for (const auto& substitute : substitutes) {
      substitute->context->cancel();
      substitute->cancel_substitutes();
    }
  }

  ShardCall call;
  TimePoint start_time = Clock::now();
  WorkContextPtr context = WorkContext::create_shared(get_work_context());
  std::optional<Result<RpcPayload>> result;
  std::vector<std::shared_ptr<CallTree>> substitutes;
  SiblingTimer substitute_timer;
  bool has_token = false;  // Of the budget, for the substitutes.
  bool is_late = false;
};

using CallTreePtr = std::shared_ptr<CallTree>;

Task<> await_response(CallTreePtr tree, Task<Result<RpcPayload>> response,
                      std::shared_ptr<Notifier> changed) {
  Result<RpcPayload> result = co_await std::move(response);
  if (result.ok()) {
    tree->cancel_substitutes();
    tree->result = std::move(result);
  } else if (!tree->result) {
    tree->result =
        make_error(result.error().code, "node {}: {}", tree->call.node, result.error().message);
  }
  changed->notify_all();
}

class Scatter {
 public:
  Scatter(ClusterView& cluster, const Cut& cut, Executor executor, ShardSender send_call,
          HedgeConfig config, Priority priority)
      : cluster_(cluster),
        cut_(cut),
        executor_(std::move(executor)),
        send_call_(std::move(send_call)),
        config_(config),
        priority_(priority) {}

  Task<Result<std::vector<RpcPayload>>> run_calls(const ShardAssignment& assignment) {
    for (std::size_t index = 0; index < assignment.nodes.size(); ++index) {
      shards_.push_back(start_call({assignment.nodes[index], assignment.tiles[index], index}));
    }
    for (TimePoint check_time = timer_.start_time;;) {
      const std::uint64_t version = changed_->get_version();
      const bool checks_peers = Clock::now() >= check_time;
      if (std::ranges::all_of(shards_, &CallTree::is_answered)) {
        break;
      }
      update_calls(shards_, timer_, checks_peers);
      for (const CallTreePtr& shard : shards_) {
        if (const Error* const error = shard->find_final_error()) {
          co_return cancel_calls(*error);
        }
      }
      if (checks_peers) {
        check_time = Clock::now() + kPeerCheckInterval;
        sends_probes_ = true;
      }
      co_await changed_->wait_for_change(version, check_time);
    }
    std::vector<RpcPayload> responses;
    for (const CallTreePtr& shard : shards_) {
      take_responses(*shard, responses);
    }
    co_return responses;
  }

 private:
  CallTreePtr start_call(const ShardCall& call) {
    auto tree = std::make_shared<CallTree>(CallTree{call});
    // Requests must not accumulate for a paused node that cannot be marked down.
    if (get_state(call.node) != PeerState::kFailed || !fail_if_unreachable(*tree)) {
      const WorkScope scope(tree->context);
      spawn_task(executor_, await_response(tree, send_call_(call), changed_));
    }
    return tree;
  }

  // Most shards answer before the first check, so a healthy node is not probed until then.
  PeerState get_state(NodeId node) {
    const PeerState state = health_.get_state(node, PeerService::kShard, Clock::now());
    return sends_probes_ || state != PeerState::kHealthy
               ? cluster_.check_peer(node, PeerService::kShard)
               : state;
  }

  bool fail_if_unreachable(CallTree& tree) {
    const Duration silence = health_.get_statistics(tree.call.node).silence;
    if (silence >= kMaxPeerSilence) {
      tree.result = make_error(ErrorCode::kUnavailable, "node {} has been silent for {:.1f} s",
                               tree.call.node, to_seconds(silence));
    }
    return tree.result.has_value();
  }

  void update_calls(const std::vector<CallTreePtr>& siblings, SiblingTimer& timer,
                    bool checks_peers) {
    timer.record_progress(siblings.size() - std::ranges::count_if(siblings, &CallTree::is_answered),
                          siblings.size());
    for (const CallTreePtr& tree : siblings) {
      if (!tree->is_answered()) {
        update_call(*tree, timer, checks_peers);
      }
    }
  }

  void update_call(CallTree& tree, const SiblingTimer& timer, bool checks_peers) {
    if (!tree.result && checks_peers) {
      tree.is_late = is_late(timer);
      check_pending_call(tree);
    }
    if (tree.result && tree.substitutes.empty() && is_node_specific(tree.result->error().code)) {
      start_substitutes(
          tree, cluster_.check_peer(tree.call.node, PeerService::kShard) == PeerState::kFailed);
    }
    update_calls(tree.substitutes, tree.substitute_timer, checks_peers);
  }

  void check_pending_call(CallTree& tree) {
    const NodeId node = tree.call.node;
    const PeerState state = get_state(node);
    if (state == PeerState::kFailed) {
      cluster_.report_unresponsive(node);
      fail_if_unreachable(tree);
    }
    // A slow standby is still faster than a node that lacks the layers.
    const bool is_suspected =
        state != PeerState::kHealthy &&
        (tree.call.shard_index ||
         health_.get_connection_state(node, Clock::now()) != PeerState::kHealthy);
    if (tree.substitutes.empty() && (tree.is_late || is_suspected)) {
      start_substitutes(tree, state == PeerState::kFailed);
    }
  }

  [[nodiscard]] bool is_late(const SiblingTimer& timer) const {
    const bool is_background =
        std::min(priority_, get_work_attributes().priority) == Priority::kBackgroundQuery;
    return timer.reference_time &&
           Clock::now() - timer.start_time - (config_.delay_factor * *timer.reference_time) >=
               (is_background ? config_.background_delay : config_.delay) &&
           health_.allows_read_hedges();
  }

  void start_substitutes(CallTree& tree, bool has_failed) {
    if (tree.call.replaced_nodes.size() == kMaxSubstituteCount || !check_not_cancelled()) {
      return;
    }
    std::vector<NodeId> asked_nodes = tree.call.replaced_nodes;
    asked_nodes.push_back(tree.call.node);
    std::map<NodeId, TileSet> substitutes = choose_substitutes(
        *cluster_.get_placement(), tree.call.tiles, asked_nodes,
        [this](NodeId node) { return health_.get_state(node, PeerService::kShard, Clock::now()); });
    if (substitutes.empty()) {
      return;
    }
    if (prefers_single_substitute(cut_, tree.call.tiles)) {
      substitutes = {{choose_single_substitute(substitutes), tree.call.tiles}};
    }
    // Even a sealed window may need a scan: a late owner is also late with its pushes.
    const std::size_t scan_count = cut_.size() * substitutes.size();
    const Duration waited_time =
        std::max(Clock::now() - tree.start_time, health_.get_statistics(tree.call.node).silence);
    const std::size_t token_count = 1 + (scan_count / kScansPerToken);
    if ((!tree.result &&
         waited_time < std::min<Duration>(kDelayPerScan * scan_count, kMaxScanDelay)) ||
        !budget_.try_spend_unless(has_failed, static_cast<double>(token_count))) {
      return;
    }
    tree.has_token = !has_failed;
    tree.substitute_timer = {};
    for (const auto& [node, tiles] : substitutes) {
      tree.substitutes.push_back(start_call({node, tiles, std::nullopt, asked_nodes}));
    }
  }

  // Depends on the coordinator, so that the small cuts of a failed owner reach all its standbys.
  [[nodiscard]] NodeId choose_single_substitute(const std::map<NodeId, TileSet>& nodes) const {
    return std::next(nodes.begin(), cluster_.get_node_id() % std::ssize(nodes))->first;
  }

  void take_responses(CallTree& tree, std::vector<RpcPayload>& responses) {
    const NodeId node = tree.call.node;
    if (tree.has_response()) {
      budget_.record_success();
      if (!tree.substitutes.empty() && !tree.is_late) {
        health_.restore_peer(node, PeerService::kShard);
      }
      responses.push_back(std::move(**tree.result));
      return;
    }
    tree.context->cancel();
    if (tree.has_token) {
      budget_.refund();
    }
    // A standby can be late only because it lacks layers.
    if (tree.is_late && tree.call.shard_index) {
      health_.avoid_peer(node, PeerService::kShard, Clock::now() + kSuspicionPeriod);
    }
    // A response of `node` that still arrives must not cancel the chosen substitutes.
    for (const CallTreePtr& substitute : std::exchange(tree.substitutes, {})) {
      take_responses(*substitute, responses);
    }
  }

  Error cancel_calls(Error error) {
    for (const CallTreePtr& shard : shards_) {
      shard->context->cancel();
      shard->cancel_substitutes();
    }
    return error;
  }

  ClusterView& cluster_;
  PeerHealth& health_ = cluster_.get_peer_health();
  RetryBudget& budget_ = health_.get_budget(PeerService::kShard);
  const Cut& cut_;
  const Executor executor_;
  const ShardSender send_call_;
  const HedgeConfig config_;
  const Priority priority_;
  SiblingTimer timer_;
  const std::shared_ptr<Notifier> changed_ = std::make_shared<Notifier>();
  std::vector<CallTreePtr> shards_;
  bool sends_probes_ = false;
};

}  // namespace

Task<Result<std::vector<RpcPayload>>> scatter_shards(ClusterView& cluster, const Cut& cut,
                                                     const ShardAssignment& assignment,
                                                     ShardSender send_call, HedgeConfig config,
                                                     Priority priority) {
  Scatter scatter(cluster, cut, co_await asio::this_coro::executor, std::move(send_call), config,
                  priority);
  co_return co_await scatter.run_calls(assignment);
}

}  // namespace trafmat
