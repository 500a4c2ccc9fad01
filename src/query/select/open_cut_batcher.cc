#include "query/select/open_cut_batcher.h"

#include <algorithm>
#include <boost/asio/post.hpp>

#include "query/query_wire.h"

namespace trafmat {
namespace {

// Other work can delay a cheap batch, so one long batch does not show that a level is costly.
constexpr int kMaxLongBatchCount = 3;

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
        TRAFMAT_CO_ASSIGN(const FrontierPtr frontier,
                          co_await wait_for_batch(level, std::move(decoded.cut)));
        if (frontier) {
          *response.mutable_frontier() = to_wire(*frontier);
        }
        co_return response;
      });
}

Task<Result<Selection>> OpenCutBatcher::join_batch(Selection selection, QueryOptions options) {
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
  if (!response && response.error().code == ErrorCode::kOverloaded) {
    co_return response.error();
  }
  selection.has_joined_batch = response.ok();
  if (response && response->message.has_frontier()) {
    selection.frontier = from_wire(response->message.frontier());
    selection.cut = select_cut(selection.selector, *selection.frontier);
    selection.is_ahead_of_publisher = true;
  }
  co_return selection;
}

Task<Result<FrontierPtr>> OpenCutBatcher::wait_for_batch(int level, Cut cut) {
  LevelState& state = levels_.at(level);
  if (state.running_cut == cut || (!state.has_task && state.failed_cut == cut)) {
    co_return nullptr;
  }
  if (!std::exchange(state.has_task, true)) {
    spawn_task(bind_work_context(executor_, WorkContext::create({})), run_batches(level));
    if (!needs_turn(state) || (can_start_batch() && waiting_levels_.empty())) {
      state.running_cut = cut;
      take_turn(state);
      co_return nullptr;
    }
  }
  const Future<FrontierPtr> frontier =
      state.next_frontier ? *state.next_frontier : state.next_frontier.emplace();
  ++state.waiter_count;
  const bool has_started = co_await frontier.wait_for(get_max_batch_timeout(config_) * 9 / 8);
  --state.waiter_count;
  if (!has_started) {
    co_return make_error(ErrorCode::kOverloaded,
                         "level={} waits for other open windows, because the nodes lack processors",
                         level);
  }
  co_return frontier.get_value();
}

bool OpenCutBatcher::needs_turn(const LevelState& state) {
  return state.long_batch_count == kMaxLongBatchCount;
}

void OpenCutBatcher::take_turn(LevelState& state) {
  state.has_turn = needs_turn(state);
  running_count_ += state.has_turn ? 1 : 0;
}

Task<> OpenCutBatcher::run_batches(int level) {
  LevelState& state = levels_.at(level);
  co_await asio::post(co_await asio::this_coro::executor, asio::use_awaitable);
  while (state.running_cut || state.next_frontier) {
    if (!state.running_cut) {
      co_await start_next_batch(level);
    }
    if (state.running_cut) {
      co_await evaluate_batch(state);
      state.running_cut.reset();
    }
    running_count_ -= std::exchange(state.has_turn, false) ? 1 : 0;
    turn_changed_.notify_all();
  }
  state.has_task = false;
}

Task<> OpenCutBatcher::start_next_batch(int level) {
  LevelState& state = levels_.at(level);
  if (needs_turn(state)) {
    waiting_levels_.push_back(level);
    while (!can_start_batch() || waiting_levels_.front() != level) {
      co_await turn_changed_.wait_until(TimePoint::max());
    }
    waiting_levels_.pop_front();
    take_turn(state);
    turn_changed_.notify_all();
  }
  const Future<FrontierPtr> frontier = *std::exchange(state.next_frontier, std::nullopt);
  if (state.waiter_count == 0) {
    co_return;
  }
  Selector selector;
  selector.kind = Selector::Kind::kOpen;
  selector.level = level;
  const Result<Selection> selection = co_await resolver_.resolve_selector(selector);
  if (selection) {
    state.running_cut = selection->cut;
  }
  frontier.set_value(selection ? selection->frontier : nullptr);
}

Task<> OpenCutBatcher::evaluate_batch(LevelState& state) {
  // The queries join this evaluation, and only they keep it running after the timeout.
  const WorkContextPtr context = WorkContext::create({});
  const CutSummaryRequest request{.cut = *state.running_cut, .requester = Requester::kPublisher};
  const auto evaluation =
      start_task(bind_work_context(executor_, context), summaries_.get_summary(request));
  // A batch that waits for a failed node must not delay the next. But batches that lack
  // processors would slow each other until all expire, so the timeout follows their duration.
  const Duration max_timeout = get_max_batch_timeout(config_);
  const Duration timeout =
      is_serial_ ? max_timeout
                 : std::clamp(2 * state.last_duration, config_.open_batch_timeout, max_timeout);
  state.last_start_time = Clock::now();
  const bool has_ended = co_await evaluation.wait_for(timeout);
  if (has_ended && !evaluation.get_value()) {
    state.failed_cut = request.cut;
  }
  context->cancel();
  const TimePoint now = Clock::now();
  state.last_duration = now - state.last_start_time;
  state.long_batch_count = state.last_duration > max_timeout / 20
                               ? std::min(state.long_batch_count + 1, kMaxLongBatchCount)
                               : 0;
  Duration total_duration{};
  for (const LevelState& other : levels_) {
    total_duration +=
        now < other.last_start_time + (4 * max_timeout) ? other.last_duration : Duration();
  }
  is_serial_ =
      is_serial_ ? 2 * total_duration > max_timeout : !has_ended && 4 * timeout > 3 * max_timeout;
}

}  // namespace trafmat
