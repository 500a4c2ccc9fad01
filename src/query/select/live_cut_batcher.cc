#include "query/select/live_cut_batcher.h"

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>

#include "query/query_wire.h"

namespace trafmat {
namespace {

using Kind = Selector::Kind;

// By wire::JoinOpenBatchRequest::selector.
constexpr std::array kBatchedKinds = {Kind::kOpen, Kind::kNow, Kind::kLatest};

bool is_large(const Cut& cut) {
  return count_packets(cut) > EvaluationAdmission::kLargeCostPackets;
}

// Returns the lowest level whose open cut is `cut`, an open cut of `level`.
int find_lowest_level(const Cut& cut, int level) {
  while (level > kMinLevel && std::ranges::all_of(cut, [level](const FeedRange& entry) {
           return entry.range.size() < get_window_size(level - 1);
         })) {
    --level;
  }
  return level;
}

}  // namespace

LiveCutBatcher::LiveCutBatcher(Executor executor, const QueryConfig& config, ClusterView& cluster,
                               SelectorResolver& resolver, SummaryProvider& summaries,
                               Listener on_cut_ahead)
    : executor_(std::move(executor)),
      config_(config),
      cluster_(cluster),
      resolver_(resolver),
      summaries_(summaries),
      on_cut_ahead_(std::move(on_cut_ahead)),
      disclosures_(executor_, cluster.get_rpc_server()) {
  cluster.get_rpc_server().register_handler(
      kJoinOpenBatchMethod, executor_,
      [this](RpcRequest<wire::JoinOpenBatchRequest> request)
          -> Task<RpcResult<wire::JoinOpenBatchResponse>> {
        const wire::JoinOpenBatchRequest& message = request.message;
        if (message.level() < kMinLevel || message.level() > kMaxLevel ||
            message.selector() >= kBatchedKinds.size()) {
          co_return make_error(ErrorCode::kInvalidArgument, "level={} or selector={} is invalid",
                               message.level(), message.selector());
        }
        TRAFMAT_CO_ASSIGN(CutSummaryRequest decoded, from_wire(message.request()));
        if (message.is_ahead_of_publisher()) {
          on_cut_ahead_(message.level());
        }
        Selector selector;
        selector.kind = kBatchedKinds[message.selector()];
        selector.level = selector.kind == Kind::kOpen
                             ? find_lowest_level(decoded.cut, message.level())
                             : message.level();
        wire::JoinOpenBatchResponse response;
        if (const FrontierPtr frontier = co_await wait_for_batch(selector, std::move(decoded))) {
          *response.mutable_frontier() = to_wire(*frontier);
        }
        co_return response;
      });
}

Task<Selection> LiveCutBatcher::join_batch(Selection selection, QueryOptions options) {
  const CutSummaryRequest request = selection.make_summary_request(options);
  const PlacementPtr placement = cluster_.get_placement();
  const Kind kind = selection.selector.kind;
  // The publisher's pace limits the sealed cuts, so only large ones can overlap for long.
  if (!selection.is_shared(options) || summaries_.has_cached_summary(request) ||
      (kind != Kind::kOpen &&
       (!is_large(request.cut) || placement->feature_version < kLiveBatchFeatureVersion))) {
    co_return selection;
  }
  wire::JoinOpenBatchRequest message;
  message.set_level(selection.selector.level);
  message.set_selector(std::ranges::find(kBatchedKinds, kind) - kBatchedKinds.begin());
  message.set_is_ahead_of_publisher(selection.is_ahead_of_publisher);
  *message.mutable_request() = to_wire(request);
  const auto response = co_await cluster_.call_while_responsive(
      placement->publisher, kJoinOpenBatchMethod, message, {.timeout = config_.frontier_timeout});
  selection.has_joined_batch = response.ok();
  if (response && response->message.has_frontier()) {
    selection.frontier = from_wire(response->message.frontier());
    selection.cut = select_cut(selection.selector, *selection.frontier);
    selection.is_ahead_of_publisher = kind == Kind::kOpen;
  }
  co_return selection;
}

Task<FrontierPtr> LiveCutBatcher::wait_for_batch(Selector selector, CutSummaryRequest request) {
  Batches& batches = get_batches(selector);
  request.options = {.top_count = kStoredTopCount};
  if (batches.running_cut == request.cut || summaries_.has_cached_summary(request) ||
      (!batches.has_task && batches.failed_cut == request.cut)) {
    co_return nullptr;
  }
  if (!std::exchange(batches.has_task, true)) {
    batches.running_cut = request.cut;
    spawn_task(bind_work_context(executor_, WorkContext::create({})),
               run_batches(selector, std::move(request)));
    co_return nullptr;
  }
  const Future<FrontierPtr> frontier =
      batches.next_frontier ? *batches.next_frontier : batches.next_frontier.emplace();
  ++batches.waiter_count;
  const bool has_started = co_await frontier.wait_unless_cancelled();
  --batches.waiter_count;
  co_return has_started ? frontier.get_value() : nullptr;
}

Task<> LiveCutBatcher::run_batches(Selector selector, CutSummaryRequest request) {
  Batches& batches = get_batches(selector);
  co_await asio::post(co_await asio::this_coro::executor, asio::use_awaitable);
  co_await evaluate_batch(selector, std::move(request));
  while (const auto frontier = std::exchange(batches.next_frontier, std::nullopt)) {
    if (batches.waiter_count == 0) {
      break;
    }
    const Result<Selection> selection = co_await resolver_.resolve_selector(selector);
    frontier->set_value(selection ? selection->frontier : nullptr);
    if (selection) {
      batches.running_cut = selection->cut;
      co_await evaluate_batch(selector,
                              selection->make_summary_request({.top_count = kStoredTopCount}));
    }
  }
  batches.has_task = false;
}

Task<> LiveCutBatcher::evaluate_batch(const Selector& selector, CutSummaryRequest request) {
  // The queries join this evaluation, and only they keep it running after the timeout.
  const WorkContextPtr context = WorkContext::create({});
  request.requester = Requester::kAllAnalysts;
  const auto evaluation =
      start_task(bind_work_context(executor_, context), summaries_.get_summary(request));
  const std::shared_ptr<void> tracking =
      selector.kind == Kind::kOpen ? disclosures_.track_evaluation() : nullptr;
  // A slow small cut waits for a failed node, which the next one may not need.
  const bool has_ended = co_await evaluation.wait_for(
      is_large(request.cut) ? std::max(config_.small_batch_timeout, config_.recheck_threshold)
                            : config_.small_batch_timeout);
  context->cancel();
  Batches& batches = get_batches(selector);
  batches.running_cut.reset();
  if (has_ended && !evaluation.get_value()) {
    batches.failed_cut = std::move(request.cut);
  }
}

}  // namespace trafmat
