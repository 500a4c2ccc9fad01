#include "query/execute/shard_scatter.h"

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "common/future.h"
#include "control/placement/standby_assignment.h"
#include "layers/catalog/layer_catalog.h"

namespace trafmat {
namespace {

// A tile is requested from its shard's node and from at most this many substitutes.
constexpr std::size_t kMaxSubstituteCount = 2;
// The shards of a node that was late are hedged at once for this long, or until it is timely.
constexpr Duration kSuspicionPeriod = std::chrono::seconds(5);

// A hedge takes one further token for this many scans, which is not refunded.
constexpr std::size_t kScansPerToken = 16;
// A pending call is awaited for about as long as the scans of its hedge would take.
constexpr Duration kDelayPerScan = std::chrono::milliseconds(2);
constexpr Duration kMaxScanDelay = std::chrono::seconds(2);

// A shard costs one token, and one more for this many packets.
constexpr double kPacketsPerToken = 1 << 26;
// A hedge of a mirrored cut reads no log, so its shards earn this many times as many tokens.
constexpr double kMirroredSuccessFactor = 5;
// At most one shard in this many goes to its substitutes without being called.
constexpr std::size_t kShardsPerSkippedShard = 3;

// Whether another node could succeed. kOverloaded is not such an error: a retry adds load.
bool is_node_specific(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kDiskFull ||
         code == ErrorCode::kIoError || code == ErrorCode::kCorrupt;
}

NodeId find_mirror(const Placement& placement, NodeId node) {
  const std::map<NodeId, NodeId> mirrors = choose_mirrors(placement);
  return mirrors.contains(node) ? mirrors.at(node) : kNoNode;
}

// Measures calls that started together, so that each can be compared with the others.
struct SiblingTimer {
  void record_progress(std::size_t pending_count, std::size_t call_count) {
    if (!reference_time && pending_count < call_count &&
        pending_count <= get_max_late_count(call_count)) {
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
  NodeId owner = call.node;  // The node of the tiles in the ShardAssignment.
  double refund_count = 0;   // The tokens that are returned if the substitutes' answers are used.
  bool is_late = false;
  bool is_skipped = false;  // Only the substitutes were called.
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
    is_mirrored_ = assignment.is_mirrored;
    is_fully_mirrored_ = assignment.is_fully_mirrored;
    std::size_t skippable_count =
        is_mirrored_ ? (assignment.nodes.size() + 1) / kShardsPerSkippedShard : 0;
    for (std::size_t index = 0; index < assignment.nodes.size(); ++index) {
      const ShardCall call{assignment.nodes[index], assignment.tiles[index], index};
      CallTreePtr skipped = skippable_count > 0 ? try_skip_call(call) : nullptr;
      skippable_count -= skipped ? 1 : 0;
      shards_.push_back(skipped ? std::move(skipped) : start_call(call, call.node));
    }
    for (TimePoint check_time = timer_.start_time;;) {
      const std::uint64_t version = changed_->get_version();
      const bool checks_peers = Clock::now() >= check_time;
      // After a pause of this process, the timer can precede responses that have long arrived.
      if (checks_peers && timer_.reference_time) {
        pause_time_ += Clock::now() - check_time;
      }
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
  // The substitutes repeat no work, so they need no token. The node has time to catch up, and
  // delays no round of the exchange.
  CallTreePtr try_skip_call(const ShardCall& call) {
    if (!health_.is_avoided(call.node, PeerService::kShard, Clock::now()) ||
        !has_timely_mirror(cluster_, call.node)) {
      return nullptr;
    }
    auto tree = std::make_shared<CallTree>(CallTree{.call = call, .is_skipped = true});
    tree->result = make_error(ErrorCode::kUnavailable, "node {} was late", call.node);
    for (const auto& [node, tiles] : list_substitutes(*tree, {call.node})) {
      tree->substitutes.push_back(start_call({node, tiles}, call.node));
    }
    return tree->substitutes.empty() ? nullptr : tree;
  }

  CallTreePtr start_call(const ShardCall& call, NodeId owner) {
    auto tree = std::make_shared<CallTree>(CallTree{.call = call, .owner = owner});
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
      tree.is_late = is_mirrored_ ? is_mirrored_call_late(tree) : is_late(timer);
      check_pending_call(tree);
    }
    if (tree.result && tree.substitutes.empty()) {
      const ErrorCode code = tree.result->error().code;
      const bool has_failed =
          cluster_.check_peer(tree.call.node, PeerService::kShard) == PeerState::kFailed;
      // The handshake with a paused node times out.
      if (is_node_specific(code) || (has_failed && code == ErrorCode::kTimeout) ||
          is_rare_refusal(tree)) {
        start_substitutes(tree, has_failed);
      }
    }
    update_calls(tree.substitutes, tree.substitute_timer, checks_peers);
  }

  // Whether the node of `tree` is one of few that are saturated, and has cheap substitutes.
  [[nodiscard]] bool is_rare_refusal(const CallTree& tree) const {
    const auto is_refused = [](const CallTree& call) {
      return call.result && !call.has_response() &&
             call.result->error().code == ErrorCode::kOverloaded;
    };
    const std::size_t refused_count = std::ranges::count_if(
        shards_, [&](const CallTreePtr& shard) { return is_refused(*shard); });
    return is_mirrored_ && is_refused(tree) && refused_count <= get_max_late_count(shards_.size());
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
        ((tree.call.shard_index && !is_mirrored_) ||
         health_.get_connection_state(node, Clock::now()) != PeerState::kHealthy);
    if (tree.substitutes.empty() && (tree.is_late || is_suspected)) {
      start_substitutes(tree, state == PeerState::kFailed);
    }
  }

  [[nodiscard]] bool is_background() const {
    return std::min(priority_, get_work_attributes().priority) == Priority::kBackgroundQuery;
  }

  [[nodiscard]] bool is_late(const SiblingTimer& timer) const {
    return timer.reference_time &&
           Clock::now() - timer.start_time - (config_.delay_factor * *timer.reference_time) >=
               (is_background() ? config_.background_delay : config_.delay) &&
           health_.allows_read_hedges();
  }

  // A cheaper hedge starts twice as early. A substitute also decodes, so it gets the whole time.
  [[nodiscard]] bool is_mirrored_call_late(const CallTree& tree) const {
    if (!timer_.reference_time) {
      return false;
    }
    const Duration tolerance =
        config_.delay + ((config_.delay_factor - 1) * *timer_.reference_time);
    return Clock::now() - tree.start_time - pause_time_ >=
           *timer_.reference_time + (tree.call.shard_index ? tolerance / 2 : tolerance);
  }

  // `asked_nodes` are those that must not get tree.call.tiles.
  [[nodiscard]] std::map<NodeId, TileSet> list_substitutes(
      const CallTree& tree, const std::vector<NodeId>& asked_nodes) const {
    const PlacementPtr placement = cluster_.get_placement();
    const TileSet& tiles = tree.call.tiles;
    const auto get_state = [this](NodeId node) {
      return health_.get_state(node, PeerService::kShard, Clock::now());
    };
    const bool is_single = prefers_single_substitute(cut_, tiles, is_mirrored_);
    const auto is_available = [&](NodeId node) {
      return std::ranges::count(asked_nodes, node) == 0 && placement->is_node_responsive(node) &&
             get_state(node) != PeerState::kFailed;
    };
    const NodeId mirror = is_mirrored_ ? find_mirror(*placement, tree.owner) : kNoNode;
    const bool prefers_mirror =
        is_fully_mirrored_ && is_available(mirror) && has_timely_mirror(cluster_, tree.owner);
    if (is_mirrored_ && (is_single || !tree.call.shard_index)) {
      // Any other node would only read the same ranges from the mirror.
      for (const NodeId node : {prefers_mirror ? mirror : tree.owner, mirror}) {
        if (is_available(node)) {
          return {{node, tiles}};
        }
      }
    }
    std::map<NodeId, TileSet> substitutes;
    for (const auto& [node, part] : choose_substitutes(*placement, tiles, asked_nodes, get_state)) {
      // A node that stalls is late with a tenth of a shard too.
      const bool is_replaced =
          prefers_mirror && health_.is_avoided(node, PeerService::kShard, Clock::now());
      substitutes[is_replaced ? mirror : node] |= part;
    }
    if (is_single && !substitutes.empty()) {
      substitutes = {{choose_single_substitute(substitutes), tiles}};
    }
    return substitutes;
  }

  void start_substitutes(CallTree& tree, bool has_failed) {
    if (tree.call.replaced_nodes.size() == kMaxSubstituteCount || !check_not_cancelled()) {
      return;
    }
    std::vector<NodeId> asked_nodes = tree.call.replaced_nodes;
    asked_nodes.push_back(tree.call.node);
    const std::map<NodeId, TileSet> substitutes = list_substitutes(tree, asked_nodes);
    // Without mirrors, even a sealed window may need a scan: a late owner is late with its pushes.
    const std::size_t scan_count = is_mirrored_ ? 0 : cut_.size() * substitutes.size();
    const Duration waited_time =
        std::max(Clock::now() - tree.start_time, health_.get_statistics(tree.call.node).silence);
    const double cost = compute_shard_cost(cut_, tree.call.tiles);
    const std::size_t scan_token_count = scan_count / kScansPerToken;
    // A silent node may only be as busy as its substitutes, and then still runs its call.
    const bool is_free =
        has_failed && (tree.result || !cluster_.get_placement()->is_node_up(tree.call.node));
    if (substitutes.empty() ||
        (!tree.result &&
         waited_time < std::min<Duration>(kDelayPerScan * scan_count, kMaxScanDelay)) ||
        !budget_.try_spend_unless(is_free, cost + static_cast<double>(scan_token_count))) {
      return;
    }
    tree.refund_count = is_free ? 0 : cost;
    tree.substitute_timer = {};
    for (const auto& [node, tiles] : substitutes) {
      tree.substitutes.push_back(start_call({node, tiles, std::nullopt, asked_nodes}, tree.owner));
    }
  }

  // Depends on the coordinator, so that the small cuts of a failed owner reach all its standbys.
  [[nodiscard]] NodeId choose_single_substitute(const std::map<NodeId, TileSet>& nodes) const {
    return std::next(nodes.begin(), cluster_.get_node_id() % std::ssize(nodes))->first;
  }

  void take_responses(CallTree& tree, std::vector<RpcPayload>& responses) {
    const NodeId node = tree.call.node;
    if (is_mirrored_ && tree.call.shard_index && !tree.is_skipped) {
      health_.record_lateness(node, PeerService::kShard, tree.is_late || !tree.has_response(),
                              Clock::now());
    }
    if (tree.has_response()) {
      budget_.record_success(compute_shard_cost(cut_, tree.call.tiles) *
                             (is_mirrored_ ? kMirroredSuccessFactor : 1));
      if (!is_mirrored_ && !tree.substitutes.empty() && !tree.is_late) {
        health_.restore_peer(node, PeerService::kShard);
      }
      responses.push_back(std::move(**tree.result));
      return;
    }
    tree.context->cancel();
    if (tree.refund_count > 0) {
      budget_.refund(tree.refund_count);
    }
    // A standby can be late only because it lacks layers.
    if (!is_mirrored_ && tree.is_late && tree.call.shard_index) {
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
  Duration pause_time_{};  // By which the checks since timer_.reference_time have been late.
  bool sends_probes_ = false;
  bool is_mirrored_ = false;  // These two are as in ShardAssignment.
  bool is_fully_mirrored_ = false;
};

}  // namespace

double compute_shard_cost(const Cut& cut, const TileSet& tiles) {
  const double tile_share = static_cast<double>(tiles.count()) / kTileCount;
  return 1 + (tile_share * static_cast<double>(count_packets(cut)) / kPacketsPerToken);
}

bool has_timely_mirror(ClusterView& cluster, NodeId node) {
  const NodeId mirror = find_mirror(*cluster.get_placement(), node);
  const PeerHealth& health = cluster.get_peer_health();
  return mirror != kNoNode && !health.is_avoided(mirror, PeerService::kShard, Clock::now()) &&
         health.get_connection_state(mirror, Clock::now()) == PeerState::kHealthy;
}

Task<Result<std::vector<RpcPayload>>> scatter_shards(ClusterView& cluster, const Cut& cut,
                                                     const ShardAssignment& assignment,
                                                     ShardSender send_call, HedgeConfig config,
                                                     Priority priority) {
  Scatter scatter(cluster, cut, co_await asio::this_coro::executor, std::move(send_call), config,
                  priority);
  co_return co_await scatter.run_calls(assignment);
}

}  // namespace trafmat
