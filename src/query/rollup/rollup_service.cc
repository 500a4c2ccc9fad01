#include "query/rollup/rollup_service.h"

#include <spdlog/spdlog.h>

#include "common/retry.h"
#include "storage/log/loss_lookup.h"

namespace trafmat {
namespace {

constexpr RpcMethod<wire::GetRollupStateRequest, wire::GetRollupStateResponse> kGetStateMethod{
    "rollup.get_state"};

constexpr Duration kScrapeTimeout = std::chrono::seconds(1);
// A report costs about as much as a scan of this many packets.
constexpr std::uint64_t kCostPackets = std::uint64_t{1} << 24;

Task<Result<SharedBytes>> read_payload(LogService& logs, std::uint64_t sequence) {
  const auto records = co_await logs.read_by_sequence(kRollupLog, {sequence, sequence + 1}, 1);
  if (!records) {
    co_return co_await convert_accepted_loss(logs, kRollupLog, sequence, records.error());
  }
  co_return records->at(0).payload;
}

}  // namespace

RollupService::RollupService(ServiceContext& context, Executor executor, const QueryConfig& config,
                             ClusterView& cluster, LogService& logs, SummaryProvider& summaries,
                             LayerSource* layers)
    : context_(context),
      interval_(config.publisher.peak_interval),
      timeout_(config.frontier_timeout),
      cluster_(cluster),
      logs_(logs),
      summaries_(summaries),
      reader_(std::bind_front(read_payload, std::ref(logs)), context.workers, Priority::kQuery) {
  cluster.get_rpc_server().register_handler(kGetStateMethod, executor,
                                            [this](const auto&) { return confirm_state(); });
  if (layers == nullptr) {
    return;
  }
  scanner_.emplace(context, cluster, *layers);
  logs.add_writer_listener([this, executor](std::shared_ptr<LogWriter> log) {
    if (log->get_log() == kRollupLog) {
      const auto work = WorkContext::create({.principal = get_analyst_principal("/rollups")});
      spawn_task(bind_work_context(executor, work), run_epoch(std::move(log)));
    }
  });
}

Task<> RollupService::run_epoch(std::shared_ptr<LogWriter> log) {
  Result<RollupState> state = decode_rollup_state(log->get_tail().checkpoint);
  if (!state) {
    spdlog::error("cannot record rollups: {}", state.error().message);
    co_return;
  }
  RollupRecorder recorder({context_, cluster_, logs_, summaries_, *scanner_}, interval_, log,
                          std::move(*state));
  recorder_ = {log->get_epoch(), &recorder};
  co_await recorder.record_intervals();
  if (recorder_.second == &recorder) {
    recorder_ = {};
  }
}

Task<RpcResult<wire::GetRollupStateResponse>> RollupService::confirm_state() {
  const std::shared_ptr<LogWriter> log = logs_.find_writer(kRollupLog);
  if (log == nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "node={} does not lead the rollups' log",
                         cluster_.get_node_id());
  }
  TRAFMAT_CO_TRY(co_await log->confirm_leadership());
  const LogTail tail = log->get_tail();
  TRAFMAT_CO_ASSIGN(RollupState state, decode_rollup_state(tail.checkpoint));
  if (const auto [epoch, recorder] = recorder_; recorder != nullptr && epoch == log->get_epoch()) {
    if (recorder->get_recorded_end() > state.next_time) {
      state.next_time = recorder->get_recorded_end();
      state.cursors = recorder->get_recorded_cursors();
    }
  }
  if (state.begin_time == 0) {
    co_return make_error(ErrorCode::kUnavailable, "the first rollup record has not committed yet");
  }
  wire::GetRollupStateResponse response;
  response.set_state(encode_rollup_state(state));
  response.set_sequence_floor(tail.sequence_floor);
  co_return response;
}

Task<Result<RollupView>> RollupService::fetch_view(Duration timeout) {
  const NodeId leader = cluster_.get_placement()->get_log_leader(kRollupLog);
  if (leader == kNoNode) {
    co_return make_error(ErrorCode::kUnavailable, "the rollups' log has no leader yet");
  }
  const auto response = co_await cluster_.call(leader, kGetStateMethod, {}, {.timeout = timeout});
  if (!response) {
    co_return make_error(ErrorCode::kUnavailable, "cannot read the rollups from node={}: {}",
                         leader, response.error().message);
  }
  TRAFMAT_CO_ASSIGN(RollupState state, decode_rollup_state(response->message.state()));
  co_return RollupView{std::move(state), response->message.sequence_floor()};
}

template <typename T, typename Function>
Task<Result<T>> RollupService::read_with_view(Function read) {
  TRAFMAT_CO_ASSIGN(const FairSemaphore::Permit permit,
                    co_await context_.evaluations.admit_evaluation(kCostPackets));
  co_return co_await retry_attempt(timeout_, [&](TimePoint) -> Task<Result<T>> {
    TRAFMAT_CO_ASSIGN(const RollupView view, co_await fetch_view(timeout_));
    Result<T> result = co_await read(view);
    if (result || result.error().code != ErrorCode::kExpired) {
      co_return result;
    }
    TRAFMAT_CO_ASSIGN(const RollupView later, co_await fetch_view(timeout_));
    if (later.sequence_floor != view.sequence_floor) {
      co_return make_error(ErrorCode::kUnavailable, "retention has advanced during the read: {}",
                           result.error().message);
    }
    co_return result;
  });
}

Task<Result<RollupReport>> RollupService::get_report(ReportRequest request) {
  co_return co_await read_with_view<RollupReport>(
      [&](const RollupView& view) { return read_report(reader_, view, request, get_interval()); });
}

Task<Result<StepPeaks>> RollupService::get_prefix_peaks(std::vector<UnixMicros> times,
                                                        std::uint32_t prefix_length,
                                                        Weight weight) {
  co_return co_await read_with_view<StepPeaks>([&](const RollupView& view) {
    return read_prefix_peaks(reader_, view, times, prefix_length, weight);
  });
}

Task<> RollupService::export_metrics(Metrics& metrics) {
  const Result<RollupView> view = co_await fetch_view(kScrapeTimeout);
  if (!view) {
    co_return;
  }
  const RollupState& state = view->state;
  for (std::size_t index = kFirstPrefixRanking; index < kRankingCount; ++index) {
    const char* const side = get_ranking_axis(index) == kSourceAxis ? "source" : "destination";
    const char* const unit = get_ranking_weight(index) == Weight::kBytes ? "bytes" : "packets";
    metrics
        .get_gauge(
            fmt::format("traffic_max_{}_prefix_{}", side, unit),
            fmt::format(
                "The most {} of one {} prefix in an interval that was stored in the last minute.",
                unit, side),
            {{"prefix_length", std::to_string(get_ranking_prefix_length(index))}})
        .Set(static_cast<double>(state.gauges[index - kFirstPrefixRanking]));
  }
  metrics.get_gauge("rollup_lag_seconds", "The age of the end of the newest rollup.")
      .Set(static_cast<double>(
               std::max<UnixMicros>(cluster_.get_cluster_time() - state.next_time, 0)) /
           1e6);
  metrics.get_gauge("rollup_deferred_intervals", "Intervals that await their peaks and rankings.")
      .Set(static_cast<double>(state.deferred_sequences.size() + state.spilled_deferred.count));
}

}  // namespace trafmat
