#include "query/query_service.h"

#include <algorithm>
#include <atomic>
#include <boost/json/serialize.hpp>
#include <variant>

#include "query/answer_json.h"
#include "query/execute/evaluator.h"
#include "query/execute/shard_group.h"
#include "query/history/follow.h"
#include "query/history/history.h"
#include "query/history/window_list.h"
#include "query/jobs/range_jobs.h"
#include "query/publish/publisher.h"
#include "query/publish/traffic_metrics.h"
#include "query/rollup/report_json.h"
#include "query/rollup/rollup_service.h"
#include "query/select/cut_quality.h"
#include "query/select/rollback_check.h"
#include "query/select/selected_summary.h"
#include "query/select/selector_resolver.h"
#include "query/select/time_range.h"
#include "query/select/window_lookup.h"
#include "query/summary/summary_provider.h"
#include "query/volume/volume_evaluator.h"

namespace trafmat {
namespace {

constexpr std::size_t kFrontierCacheBytes = std::size_t{2} << 20;
// The HTTP server's estimate for a query covers a cut of this many feeds.
constexpr std::size_t kMaxUngrantedWindowCount = 64;
// Two polls of the peers' clocks.
constexpr Duration kClockAgreementTimeout = std::chrono::milliseconds(500);

struct Answer {
  ResolvedCut cut;
  CutSummaryPtr summary;
};

std::string serialize_answer(const Answer& answer, const QueryOptions& options) {
  boost::json::object output;
  append_answer_json(answer.cut, answer.summary->summary, options, output);
  return boost::json::serialize(output);
}

using CutSelector = std::variant<Selector, TimeRangeSelector>;

Result<CutSelector> parse_cut_selector(const Parameters& parameters, UnixMicros now) {
  CutSelector selector;
  if (!parameters.contains("level") && !has_time_range(parameters)) {
    return make_error(ErrorCode::kInvalidArgument, "parameter level or from is required");
  }
  if (has_time_range(parameters)) {
    TRAFMAT_ASSIGN(selector, parse_time_range_selector(parameters, now));
  } else {
    TRAFMAT_ASSIGN(selector, parse_selector(parameters, now));
  }
  return selector;
}

bool has_time_parameter(const Parameters& parameters) {
  return parameters.contains("at") || has_time_range(parameters);
}

// Retention or a loss can overtake a frontier that lags, but the next one omits the lost windows.
// The error is final only if every selected window is lost.
Task<Error> convert_expiry(LogService& logs, PlacementPtr placement, Selector selector,
                           Error error) {
  const bool is_open = selector.kind == Selector::Kind::kOpen;
  if ((!is_open && selector.kind != Selector::Kind::kNow) || error.code != ErrorCode::kExpired) {
    co_return error;
  }
  std::vector<FeedId> feeds = selector.feeds.value_or(std::vector<FeedId>());
  for (const FeedInfo& feed : placement->feeds) {
    if (!selector.feeds && !feed.is_retired) {
      feeds.push_back(feed.id);
    }
  }
  const std::vector<Result<LogTail>> tails =
      co_await logs.get_tails(feeds, Consistency::kCommitted);
  const std::uint64_t distance = is_open ? 0 : get_window_size(selector.level);
  bool is_final = false;
  for (const Result<LogTail>& tail : tails) {
    if (tail && tail->valid_end < distance) {
      continue;
    }
    const std::uint64_t begin =
        tail ? align_to_window(tail->valid_end - distance, selector.level) : 0;
    is_final = tail && !intersect_ranges({begin, is_open ? tail->valid_end : begin + distance},
                                         make_polled_tail(*tail).lost)
                            .empty();
    if (!is_final) {
      break;
    }
  }
  error.code = is_final ? ErrorCode::kExpired : ErrorCode::kUnavailable;
  co_return error;
}

}  // namespace

// Confined to `executor`.
class QueryService::State {
 public:
  State(ServiceContext& service_context, const QueryConfig& query_config, ClusterView& cluster,
        LogService& log_service, Evaluator& evaluator, RangeJobs* jobs, LayerSource* layers)
      : context(service_context),
        cluster_view(cluster),
        logs(log_service),
        job_evaluator(evaluator),
        range_jobs(jobs),
        config(query_config),
        executor(context.runtime.get_query_executor()),
        response_memory(context.memory, config.response_fraction),
        publisher_log(logs, context.memory, kFrontierCacheBytes),
        frontiers(executor, cluster, publisher_log,
                  [this](FrontierPtr previous, FrontierPtr current) {
                    spawn_task(executor, summaries.prefetch_stored_summaries(std::move(previous),
                                                                             std::move(current)));
                  }),
        resolver(config, cluster, logs, frontiers, publisher_log),
        time_ranges(config.frontier_timeout, context, cluster, logs, resolver),
        summaries(context, executor, config, cluster, logs, evaluator, publisher_log),
        rollups(context, executor, config, cluster, logs, summaries, layers),
        history(context.evaluations, response_memory, resolver, time_ranges, publisher_log,
                summaries, rollups),
        follower(context.evaluations, response_memory, logs, frontiers, resolver, summaries),
        publisher(context, executor, config.publisher, cluster, logs, publisher_log, summaries,
                  frontiers),
        live_batcher(executor, config, cluster, resolver, summaries,
                     [this](int level) { publisher.report_cut_ahead(level); }) {}

  // Returns the time from which a request's relative times count. A node that has just started
  // first waits for its peers, because its own clock may be the wrong one.
  Task<Result<UnixMicros>> get_request_time(bool has_time) {
    const auto must_wait = [this] {
      return !cluster_view.has_clock_agreement() && Clock::now() < agreement_deadline.load();
    };
    if (has_time && cluster_view.get_placement()->feature_version > kFirstFeatureVersion &&
        must_wait()) {
      TRAFMAT_CO_TRY(co_await run_on(executor, resolver.confirm_view({})));
      // Two different clocks never agree, so only the first requests wait.
      TimePoint unset = TimePoint::max();
      agreement_deadline.compare_exchange_strong(unset, Clock::now() + kClockAgreementTimeout);
      while (must_wait()) {
        co_await sleep_for(std::chrono::milliseconds(10));
      }
    }
    co_return cluster_view.get_cluster_time();
  }

  Task<Result<Answer>> find_answer(Selector selector, QueryOptions options,
                                   JobProgressPtr /*progress*/) {
    const Result<SelectedSummary> selected = co_await get_selected_summary(
        config, resolver, summaries, live_batcher, selector, std::move(options));
    if (!selected) {
      co_return co_await convert_expiry(logs, cluster_view.get_placement(), selector,
                                        selected.error());
    }
    const auto& [selection, summary] = *selected;
    co_return Answer{selection.make_resolved_cut(summary->windows), summary};
  }

  Task<Result<Answer>> find_answer(TimeRangeSelector selector, QueryOptions options,
                                   JobProgressPtr progress) {
    Answer answer;
    TRAFMAT_CO_ASSIGN(answer.cut, co_await time_ranges.resolve_range(std::move(selector)));
    if (range_jobs != nullptr && range_jobs->needs_job(answer.cut)) {
      TRAFMAT_CO_TRY(validate_query_options(options));
      TRAFMAT_CO_TRY(co_await check_accepted_losses(logs, answer.cut.get_cut()));
      TRAFMAT_CO_ASSIGN(
          Summary summary,
          co_await range_jobs->run_job(answer.cut, progress,
                                       evaluate_all_metrics(job_evaluator, answer.cut.get_cut(),
                                                            options, Priority::kBackgroundQuery)));
      answer.summary =
          std::make_shared<const CutSummary>(CutSummary{.summary = std::move(summary)});
      co_return answer;
    }
    CutSummaryRequest request{answer.cut.get_cut(), std::move(options)};
    TRAFMAT_CO_ASSIGN(answer.summary, co_await summaries.get_summary(std::move(request)));
    co_return answer;
  }

  Task<Result<ResolvedCut>> resolve_cut(Selector selector) {
    TRAFMAT_CO_ASSIGN(const Selection selection, co_await resolver.resolve_selector(selector));
    Result<std::vector<Window>> windows = co_await look_up_windows(logs, selection.cut);
    if (!windows) {
      co_return co_await convert_expiry(logs, cluster_view.get_placement(), selector,
                                        windows.error());
    }
    co_return selection.make_resolved_cut(std::move(*windows));
  }

  Task<Result<ResolvedCut>> resolve_cut(TimeRangeSelector selector) {
    return time_ranges.resolve_range(std::move(selector));
  }

  ServiceContext& context;
  ClusterView& cluster_view;
  LogService& logs;
  Evaluator& job_evaluator;
  RangeJobs* range_jobs;
  QueryConfig config;
  Executor executor;
  ResponseMemory response_memory;
  PublisherLogReader publisher_log;
  FrontierClient frontiers;
  SelectorResolver resolver;
  TimeRangeResolver time_ranges;
  SummaryProvider summaries;
  RollupService rollups;
  HistoryReader history;
  WindowFollower follower;
  Publisher publisher;
  LiveCutBatcher live_batcher;
  std::atomic<TimePoint> agreement_deadline = TimePoint::max();
};

QueryService::QueryService(ServiceContext& context, QueryConfig config, ClusterView& cluster,
                           LogService& logs, Evaluator& evaluator, RangeJobs* range_jobs,
                           LayerSource* layers)
    : state_(
          std::make_unique<State>(context, config, cluster, logs, evaluator, range_jobs, layers)) {}

QueryService::~QueryService() = default;

Task<Result<SharedBytes>> QueryService::answer_query(Parameters parameters,
                                                     JobProgressPtr progress) {
  TRAFMAT_CO_TRY(check_parameter_names(
      parameters,
      {"level", "index", "at", "from", "to", "sequence_end", "feeds", "top", "metrics", "weight",
       "group", "sources", "destinations", "exclude_sources", "exclude_destinations"}));
  TRAFMAT_CO_ASSIGN(const UnixMicros now,
                    co_await state_->get_request_time(has_time_parameter(parameters)));
  TRAFMAT_CO_ASSIGN(const CutSelector selector, parse_cut_selector(parameters, now));
  TRAFMAT_CO_ASSIGN(const QueryOptions options, parse_query_options(parameters));
  const auto find_answer = [&](const auto& value) {
    return state_->find_answer(value, options, progress);
  };
  TRAFMAT_CO_ASSIGN(const Answer answer,
                    co_await run_on(state_->executor, std::visit(find_answer, selector)));
  ResponseMemory::Grant grant;
  if (const std::size_t count = answer.cut.windows.size(); count > kMaxUngrantedWindowCount) {
    TRAFMAT_CO_ASSIGN(
        grant, co_await state_->response_memory.acquire_grant(estimate_answer_bytes(count, 0)));
  }
  const auto serialize_body = [&] {
    return std::move(grant).finish_building(serialize_answer(answer, options));
  };
  if (options.top_count <= kStoredTopCount) {
    co_return serialize_body();
  }
  co_return co_await state_->context.workers.run(Priority::kQuery, serialize_body);
}

Task<Result<SharedBytes>> QueryService::answer_history(Parameters parameters) {
  TRAFMAT_CO_ASSIGN(const UnixMicros now, co_await state_->get_request_time(/*has_time=*/true));
  TRAFMAT_CO_ASSIGN(const HistoryRequest request, parse_history_request(parameters, now));
  TRAFMAT_CO_ASSIGN(History history,
                    co_await run_on(state_->executor, state_->history.read_history(request)));
  co_return co_await state_->context.workers.run(Priority::kQuery, [&] {
    return std::move(history.grant).finish_building(serialize_history(request, history));
  });
}

Task<Result<SharedBytes>> QueryService::answer_report(Parameters parameters) {
  const UnixMicros interval = state_->rollups.get_interval();
  TRAFMAT_CO_ASSIGN(const UnixMicros now, co_await state_->get_request_time(/*has_time=*/true));
  TRAFMAT_CO_ASSIGN(const ReportRequest request, parse_report_request(parameters, now, interval));
  const Selector selector{.feeds = request.feeds};
  TRAFMAT_CO_TRY(co_await run_on(state_->executor, state_->resolver.check_feeds_exist(selector)));
  TRAFMAT_CO_ASSIGN(const RollupReport report,
                    co_await run_on(state_->executor, state_->rollups.get_report(request)));
  co_return co_await state_->context.workers.run(Priority::kQuery, [&] {
    return SharedBytes::from_string(serialize_report(request, report, interval));
  });
}

Task<Result<SharedBytes>> QueryService::follow_windows(Parameters parameters) {
  TRAFMAT_CO_ASSIGN(const UnixMicros now,
                    co_await state_->get_request_time(has_time_parameter(parameters)));
  TRAFMAT_CO_ASSIGN(const FollowRequest request, parse_follow_request(parameters, now));
  TRAFMAT_CO_ASSIGN(FollowedWindows followed,
                    co_await run_on(state_->executor, state_->follower.follow_windows(request)));
  co_return co_await state_->context.workers.run(Priority::kQuery, [&] {
    return std::move(followed.grant).finish_building(serialize_followed_windows(request, followed));
  });
}

Task<Result<SharedBytes>> QueryService::list_windows(Parameters parameters) {
  TRAFMAT_CO_ASSIGN(const UnixMicros now,
                    co_await state_->get_request_time(has_time_parameter(parameters)));
  TRAFMAT_CO_ASSIGN(const WindowListRequest request, parse_window_list_request(parameters, now));
  TRAFMAT_CO_ASSIGN(
      const std::vector<FeedWindows> feeds,
      co_await run_on(state_->executor, collect_windows(request, state_->resolver, state_->logs,
                                                        state_->context.evaluations)));
  co_return co_await state_->context.workers.run(Priority::kQuery, [&] {
    return SharedBytes::from_string(serialize_window_list(request.selector.level, feeds));
  });
}

bool QueryService::has_response_waiters() const { return state_->response_memory.has_waiters(); }

Task<Result<ResolvedCut>> QueryService::resolve_cut(Parameters parameters,
                                                    bool allows_mixed_rates) {
  TRAFMAT_CO_ASSIGN(const UnixMicros now,
                    co_await state_->get_request_time(has_time_parameter(parameters)));
  TRAFMAT_CO_ASSIGN(const CutSelector selector, parse_cut_selector(parameters, now));
  const auto resolve_selector = [this](const auto& value) { return state_->resolve_cut(value); };
  TRAFMAT_CO_ASSIGN(ResolvedCut cut,
                    co_await run_on(state_->executor, std::visit(resolve_selector, selector)));
  // The callers read the packets, so a stored summary cannot answer them.
  TRAFMAT_CO_TRY(co_await check_accepted_losses(state_->logs, cut.get_cut()));
  if (!allows_mixed_rates) {
    TRAFMAT_CO_TRY(check_common_sampling_rate(cut.windows));
  }
  co_return cut;
}

Task<Status> QueryService::check_time_range(ResolvedCut cut) {
  return run_on(state_->executor, state_->time_ranges.check_range(std::move(cut)));
}

Task<Status> QueryService::settle_current_time() {
  TRAFMAT_CO_ASSIGN(const FrontierView view,
                    co_await run_on(state_->executor, state_->resolver.confirm_view({})));
  TRAFMAT_CO_TRY(co_await run_on(state_->executor, state_->resolver.settle_time(view.time)));
  co_return Status{};
}

Task<Status> QueryService::wait_for_feed_change(FeedId feed) {
  TRAFMAT_CO_TRY(
      co_await run_on(state_->executor, state_->resolver.wait_for_feed_change(feed, true)));
  co_return Status{};
}

Task<Result<UnixMicros>> QueryService::get_feed_start_time(FeedId feed) {
  TRAFMAT_CO_ASSIGN(
      const FeedFrontier entry,
      co_await run_on(state_->executor, state_->resolver.wait_for_feed_change(feed, false)));
  co_return entry.min_frame_time;
}

Task<QueryStatus> QueryService::get_status() {
  return call_on(state_->executor, [this] {
    QueryStatus status = state_->summaries.get_status();
    status.is_publisher = state_->publisher.is_active();
    return status;
  });
}

Task<> QueryService::export_metrics(Metrics& metrics) {
  const auto export_rollup_metrics = [&]() -> Task<bool> {
    co_await run_on(state_->executor, state_->rollups.export_metrics(metrics));
    co_return true;
  };
  // Both wait for the same node.
  const auto rollups = start_task(co_await asio::this_coro::executor, export_rollup_metrics());
  co_await run_on(state_->executor, export_traffic_metrics(state_->frontiers, metrics));
  co_await rollups.wait();
}

}  // namespace trafmat
