#include "query/select/open_cut_batcher.h"

#include <algorithm>

#include "query/query_wire.h"

namespace trafmat {
namespace {

// The summary of an older batch is no answer.
Duration get_max_batch_timeout(const QueryConfig& config) {
  return std::max(config.open_batch_timeout, config.recheck_threshold);
}

}  // namespace

OpenCutBatcher::OpenCutBatcher(Executor executor, const QueryConfig& config, ClusterView& cluster,
                               SelectorResolver& resolver, SummaryProvider& summaries,
                               Listener on_cut_ahead)
    : executor_(std::move(executor)),
      config_(config),
      cluster_(cluster),
      resolver_(resolver),
      summaries_(summaries),
      on_cut_ahead_(std::move(on_cut_ahead)) {
  cluster.get_rpc_server().register_handler(
      kJoinOpenBatchMethod, executor_,
      [this](RpcRequest<wire::JoinOpenBatchRequest> request)
          -> Task<RpcResult<wire::JoinOpenBatchResponse>> {
        const int level = request.message.level();
        if (level < kMinLevel || level > kMaxLevel) {
          co_return make_error(ErrorCode::kInvalidArgument, "level={} is out of range", level);
        }
        TRAFMAT_CO_ASSIGN(CutSummaryRequest decoded, from_wire(request.message.request()));
        if (request.message.is_ahead_of_publisher()) {
          on_cut_ahead_(level);
        }
        wire::JoinOpenBatchResponse response;
        if (const FrontierPtr frontier = co_await wait_for_batch(level, std::move(decoded.cut))) {
          *response.mutable_frontier() = to_wire(*frontier);
        }
        co_return response;
      });
}

Task<Selection> OpenCutBatcher::join_batch(Selection selection, QueryOptions options) {
  const CutSummaryRequest request = selection.make_summary_request(options);
  if (!selection.is_batched(options) || summaries_.has_cached_summary(request)) {
    co_return selection;
  }
  wire::JoinOpenBatchRequest message;
  message.set_level(selection.selector.level);
  message.set_is_ahead_of_publisher(selection.is_ahead_of_publisher);
  *message.mutable_request() = to_wire(request);
  const NodeId publisher = cluster_.get_placement()->publisher;
  const auto response = co_await cluster_.call(publisher, kJoinOpenBatchMethod, message,
                                               {.timeout = get_max_batch_timeout(config_) * 5 / 4});
  selection.has_joined_batch = response.ok();
  if (response && response->message.has_frontier()) {
    selection.frontier = from_wire(response->message.frontier());
    selection.cut = select_cut(selection.selector, *selection.frontier);
    selection.is_ahead_of_publisher = true;
  }
  co_return selection;
}

Task<FrontierPtr> OpenCutBatcher::wait_for_batch(int level, Cut cut) {
  LevelState& state = levels_.at(level);
  if (!state.running_cut && state.failed_cut == cut) {
    co_return nullptr;
  }
  if (!state.running_cut) {
    state.running_cut = cut;
    spawn_task(bind_work_context(executor_, WorkContext::create({})), run_batches(level, cut));
    co_return nullptr;
  }
  if (state.running_cut == cut) {
    co_return nullptr;
  }
  if (!state.next_frontier) {
    state.next_frontier.emplace();
  }
  co_return co_await state.next_frontier->wait();
}

Task<> OpenCutBatcher::run_batches(int level, Cut cut) {
  LevelState& state = levels_.at(level);
  Selector selector;
  selector.kind = Selector::Kind::kOpen;
  selector.level = level;
  while (true) {
    // The queries join this evaluation, and only they keep it running after the timeout.
    const WorkContextPtr context = WorkContext::create({});
    const CutSummaryRequest request{.cut = cut, .requester = Requester::kPublisher};
    const auto evaluation =
        start_task(bind_work_context(executor_, context), summaries_.get_summary(request));
    // A batch that waits for a failed node must not delay the next. But batches that lack
    // processors would slow each other until all expire, so the timeout follows their duration.
    const TimePoint start_time = Clock::now();
    if (co_await evaluation.wait_for(std::clamp(2 * state.last_duration, config_.open_batch_timeout,
                                                get_max_batch_timeout(config_))) &&
        !evaluation.get_value()) {
      state.failed_cut = cut;
    }
    state.last_duration = Clock::now() - start_time;
    context->cancel();
    const auto next_frontier = std::exchange(state.next_frontier, std::nullopt);
    if (!next_frontier) {
      state.running_cut.reset();
      co_return;
    }
    const Result<Selection> selection = co_await resolver_.resolve_selector(selector);
    if (selection) {
      cut = selection->cut;
      state.running_cut = cut;
    }
    next_frontier->set_value(selection ? selection->frontier : nullptr);
  }
}

}  // namespace trafmat
