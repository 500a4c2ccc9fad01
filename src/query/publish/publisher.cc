#include "query/publish/publisher.h"

#include <spdlog/spdlog.h>

#include <map>

#include "common/random_id.h"
#include "common/retry.h"
#include "query/history/deferred_peaks.h"
#include "query/history/peak_recorder.h"
#include "query/publish/frontier_migration.h"
#include "query/query_wire.h"
#include "query/select/rollback_check.h"

namespace trafmat {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kCommitWaitTimeout = std::chrono::seconds(1);
constexpr Duration kObsoleteRoundTimeout = std::chrono::milliseconds(500);
// The publisher continues without an old record that has been unreadable for this long.
constexpr Duration kLostRecordTimeout = std::chrono::seconds(30);
// The same for its last record, from when every copy is known to be damaged. A read error can pass.
constexpr Duration kDataLossTimeout = std::chrono::seconds(10);
constexpr UnixMicros kUnindexedMicros = 60'000'000;
// By which the time of another node's record may be ahead of this node's clock.
constexpr UnixMicros kMaxClockErrorMicros = 10'000'000;

// Archiving and peaks yield to rebuilds and to the next frontier, which queries are waiting for.
WorkContextPtr create_archive_context() {
  return WorkContext::create({.principal = get_analyst_principal("/archive")});
}

Task<> raise_priority_after(std::weak_ptr<WorkContext> work, Duration timeout) {
  co_await sleep_for(timeout);
  if (const WorkContextPtr context = work.lock()) {
    context->merge_attributes({.priority = Priority::kQuery});
  }
}

// Meanwhile the next round joins the cuts that have not changed, and usually takes effect.
Task<> cancel_obsolete_round(WorkContextPtr context) {
  co_await sleep_for(kObsoleteRoundTimeout);
  context->cancel();
}

// Notes that the publisher's log may have lost records after that of `frontier`.
FrontierPtr mark_truncation(Frontier frontier) {
  frontier.truncation_versions.push_back(frontier.version);
  for (FeedFrontier& entry : frontier.feeds) {
    entry.watermark.is_lower_bound = true;
    if (entry.join_offset == kUndecidedOffset) {
      entry.mark_join_offset_lost();
    }
  }
  return std::make_shared<const Frontier>(std::move(frontier));
}

PublisherTime read_clocks(const ClusterView& cluster) {
  return {Clock::now(), cluster.get_cluster_time()};
}

wire::ConfirmFrontierResponse encode_view(const FrontierView& view, std::uint64_t known_version) {
  wire::ConfirmFrontierResponse response;
  if (view.frontier->version != known_version) {
    *response.mutable_frontier() = to_wire(*view.frontier);
  }
  response.set_time(view.time);
  response.set_overdue_interval_count(view.overdue_interval_count);
  response.set_sealed_lag_ms(std::chrono::ceil<std::chrono::milliseconds>(view.sealed_lag).count());
  response.set_open_lag_ms(std::chrono::ceil<std::chrono::milliseconds>(view.open_lag).count());
  response.set_now_levels(view.demand.now_levels);
  response.set_latest_levels(view.demand.latest_levels);
  response.set_open_levels(view.demand.open_levels);
  response.mutable_stale_sealed_feeds()->Assign(view.stale_sealed_feeds.begin(),
                                                view.stale_sealed_feeds.end());
  response.mutable_stale_open_feeds()->Assign(view.stale_open_feeds.begin(),
                                              view.stale_open_feeds.end());
  return response;
}

}  // namespace

// The state of one epoch. Tasks that outlive the epoch keep it alive.
struct Publisher::Session {
  Session(std::shared_ptr<LogWriter> log_writer, const ClusterView& cluster_view,
          const PublisherConfig& config, FrontierPtr published, bool is_migrated)
      : cluster(cluster_view),
        writer(std::move(log_writer)),
        state(config, std::move(published), read_clocks(cluster), is_migrated,
              generate_random_id()) {}

  [[nodiscard]] bool has_ended() const { return writer->get_loss().is_ready(); }

  PublisherState& get_current_state() {
    state.advance_time(read_clocks(cluster));
    return state;
  }

  // Returns the state for an input, whose actions run_epoch then starts.
  PublisherState& prepare_input() {
    input_received.notify_all();
    return get_current_state();
  }

  const ClusterView& cluster;
  std::shared_ptr<LogWriter> writer;
  PublisherState state;
  TimePoint peak_time = Clock::now();  // When the interval that is being recorded began.
  Notifier input_received;
  Notifier actions_started;
  std::map<FrontierKind, WorkContextPtr> round_contexts;      // Of the last rounds.
  std::map<MergedWindowId, WorkContextPtr> archive_contexts;  // Of the running evaluations.
};

Publisher::Publisher(ServiceContext& context, Executor executor, const PublisherConfig& config,
                     ClusterView& cluster, LogService& logs, PublisherLogReader& publisher_log,
                     SummaryProvider& summaries, const FrontierClient& frontiers)
    : executor_(std::move(executor)),
      config_(config),
      cluster_(cluster),
      logs_(logs),
      publisher_log_(publisher_log),
      summaries_(summaries),
      frontiers_(frontiers),
      round_seconds_(context.metrics.get_latency_histogram(
          "publisher_evaluation_seconds", "Time to evaluate the cuts of a frontier.")),
      commit_seconds_(context.metrics.get_latency_histogram(
          "publisher_commit_seconds", "Time to commit a record of the publisher's log.")) {
  logs.add_writer_listener([this](std::shared_ptr<LogWriter> writer) {
    if (writer->get_log() == kPublisherLog) {
      spawn_task(executor_, run_epoch(std::move(writer)));
    }
  });
  cluster.get_rpc_server().register_handler(
      kConfirmFrontierMethod, executor_,
      [this](RpcRequest<wire::ConfirmFrontierRequest> request)
          -> Task<RpcResult<wire::ConfirmFrontierResponse>> {
        const wire::ConfirmFrontierRequest& message = request.message;
        const SelectorDemand demand{message.now_levels(), message.latest_levels(),
                                    message.open_levels(), message.blocked_levels(),
                                    message.record_time()};
        TRAFMAT_CO_ASSIGN(const FrontierView view, co_await confirm_view(demand));
        co_return encode_view(view, message.known_version());
      });
  cluster.get_rpc_server().register_handler(
      kWaitForPublicationMethod, executor_,
      [this](RpcRequest<wire::WaitForPublicationRequest> request)
          -> Task<RpcResult<wire::WaitForPublicationResponse>> {
        TRAFMAT_CO_TRY(co_await wait_for_publication(request.message.known_version()));
        co_return wire::WaitForPublicationResponse();
      });
}

void Publisher::report_cut_ahead(int level) {
  if (session_) {
    session_->get_current_state().report_cut_ahead(level);
  }
}

Result<Publisher::SessionPtr> Publisher::get_session() const {
  if (!session_) {
    return make_error(ErrorCode::kNotLeader, "node={} is not the publisher",
                      cluster_.get_node_id());
  }
  return session_;
}

Task<Status> Publisher::wait_for_publication(std::uint64_t known_version) {
  TRAFMAT_CO_ASSIGN(const SessionPtr session, get_session());
  const TimePoint deadline = Clock::now() + kPublicationWaitTimeout;
  while (session->get_current_state().get_published_frontier()->version == known_version &&
         co_await session->actions_started.wait_until(deadline)) {
  }
  co_return Status{};
}

Task<Result<FrontierView>> Publisher::confirm_view(SelectorDemand demand) {
  TRAFMAT_CO_ASSIGN(const SessionPtr session, get_session());
  if (session->get_current_state().record_demand(demand)) {
    session->input_received.notify_all();
  }
  const UnixMicros confirmed_time = cluster_.get_cluster_time();
  TRAFMAT_CO_TRY(co_await session->writer->confirm_leadership());

  const TimePoint deadline = Clock::now() + kCommitWaitTimeout;
  do {
    if (std::optional<FrontierView> view = session->get_current_state().get_view()) {
      view->time = std::min(view->time, confirmed_time);
      // An interval is stored within two intervals of its end.
      view->overdue_interval_count = std::max<std::int64_t>(
          ((Clock::now() - session->peak_time) / config_.peak_interval) - 2, 0);
      co_return std::move(*view);
    }
  } while (!session->has_ended() && co_await session->actions_started.wait_until(deadline));
  co_return make_error(ErrorCode::kUnavailable, "the publisher on node={} cannot commit a frontier",
                       cluster_.get_node_id());
}

Task<> Publisher::run_epoch(std::shared_ptr<LogWriter> writer) {
  const SessionPtr session = co_await create_session(writer);
  if (writer->get_loss().is_ready()) {
    co_return;
  }
  const FrontierPtr published = session->state.get_published_frontier();
  spdlog::info("publishing from frontier version={} in epoch={}", published->version,
               writer->get_epoch());
  // The time of a view that was never confirmed is the clock's epoch: the host's start.
  if (const DatedView& last = frontiers_.get_last_dated_view(); last.time != TimePoint()) {
    session->get_current_state().inherit_view(last);
  }
  session_ = session;
  spawn_task(bind_work_context(executor_, create_archive_context()),
             record_peaks(session, published));
  // With the same principal, it would take the share of the recorder.
  spawn_task(bind_work_context(
                 executor_, WorkContext::create({.principal = get_analyst_principal("/deferred")})),
             evaluate_deferred_peaks(session, published));
  std::size_t rollback_count = published->rollbacks.size();
  while (!session->has_ended()) {
    const std::uint64_t input_version = session->input_received.get_version();
    PublisherState& state = session->get_current_state();
    // The nodes may have cached views and stored summaries that lack the new rollback.
    if (const std::size_t count = state.get_published_frontier()->rollbacks.size();
        std::exchange(rollback_count, count) != count) {
      record_rollback();
    }
    state.set_feeds(cluster_.get_placement()->feeds);
    start_actions(session, state.take_actions());
    session->actions_started.notify_all();
    co_await session->input_received.wait_for_change(input_version, state.get_wakeup_time());
  }
  if (session_ == session) {
    session_.reset();
  }
}

// Returns null if the epoch ends first.
Task<Publisher::SessionPtr> Publisher::create_session(std::shared_ptr<LogWriter> writer) {
  const LogTail tail = writer->get_tail();
  cluster_.record_published_time(tail.time);
  const bool is_migrated = tail.checkpoint.empty() && tail.sequence_end != 0;
  const TimePoint deadline = Clock::now() + kLostRecordTimeout;
  TimePoint loss_deadline = TimePoint::max();
  while (!cluster_.is_cluster_time_confirmed()) {
    co_await sleep_for(kRetryDelay / 10);
  }
  for (int attempt = 0; !writer->get_loss().is_ready(); ++attempt) {
    Result<FrontierPtr> frontier = co_await publisher_log_.read_last_frontier(tail);
    if (frontier && is_migrated) {
      frontier =
          co_await migrate_frontier(publisher_log_, logs_, *frontier, Clock::now() >= deadline);
    } else if (!frontier && frontier.error().code == ErrorCode::kDataLoss) {
      loss_deadline = std::min(loss_deadline, Clock::now() + kDataLossTimeout);
      if (Clock::now() >= loss_deadline) {
        frontier = co_await rebuild_lost_frontier(publisher_log_, logs_, tail,
                                                  cluster_.get_placement()->feeds);
      }
    }
    if (frontier) {
      if (!tail.truncations.empty() && tail.truncations.back().sequence_end == tail.sequence_end) {
        frontier = mark_truncation(**frontier);
      }
      const auto session =
          std::make_shared<Session>(writer, cluster_, config_, *frontier, is_migrated);
      // A process that has run since that record would have noticed a rollback of the cluster.
      const UnixMicros start_time = cluster_.get_cluster_time() - ((get_boot_time() - start_time_) /
                                                                   std::chrono::microseconds(1));
      if ((*frontier)->time < start_time + kMaxClockErrorMicros ||
          (*frontier)->was_truncated_after((*frontier)->version)) {
        session->state.report_outage();
      }
      co_return session;
    }
    if (attempt == 0) {
      spdlog::warn("cannot read the last frontier, retrying: {}", frontier.error().message);
    }
    co_await sleep_for(kRetryDelay);
  }
  co_return nullptr;
}

void Publisher::start_actions(const SessionPtr& session, PublisherActions actions) {
  if (actions.record) {
    spawn_task(executor_, append_record(session, std::move(*actions.record)));
  }
  if (actions.poll) {
    // One call per leader, so that an unresponsive leader delays only its own feeds.
    const PlacementPtr placement = cluster_.get_placement();
    std::map<NodeId, std::vector<FeedId>> feeds_by_leader;
    for (const FeedId feed : actions.poll->feeds) {
      feeds_by_leader[placement->get_log_leader(feed)].push_back(feed);
    }
    for (auto& [leader, feeds] : feeds_by_leader) {
      spawn_task(executor_, poll_tails(session, {std::move(feeds), actions.poll->consistency}));
    }
  }
  for (EvaluationRound& round : actions.rounds) {
    // The sealed frontier advances the open one too.
    for (const FrontierKind kind : {round.kind, FrontierKind::kOpen}) {
      if (auto earlier = session->round_contexts.extract(kind)) {
        spawn_task(executor_, cancel_obsolete_round(std::move(earlier.mapped())));
      }
    }
    const WorkContextPtr context = session->round_contexts[round.kind] = WorkContext::create({});
    spawn_task(bind_work_context(executor_, context), evaluate_round(session, std::move(round)));
  }
  for (const MergedWindowId window : actions.archive.overtaken_windows) {
    session->archive_contexts.at(window)->cancel();
  }
  for (ArchiveEvaluation& evaluation : actions.archive.evaluations) {
    const WorkContextPtr context = create_archive_context();
    session->archive_contexts[evaluation.window] = context;
    spawn_task(bind_work_context(executor_, context),
               evaluate_window(session, std::move(evaluation)));
  }
}

Task<> Publisher::poll_tails(SessionPtr session, TailPoll poll) {
  const std::vector<Result<LogTail>> tails = co_await logs_.get_tails(poll.feeds, poll.consistency);
  PublisherState& state = session->prepare_input();
  for (std::size_t index = 0; index < tails.size(); ++index) {
    const FeedId feed = poll.feeds[index];
    const Result<LogTail>& tail = tails[index];
    const FeedWatermark watermark = state.get_watermark(feed);
    if (!tail) {
      state.complete_poll(feed, std::nullopt);
    } else if (tail->epoch == watermark.epoch && tail->sequence_end >= watermark.sequence_end &&
               !watermark.is_lower_bound) {
      state.complete_poll(feed, make_polled_tail(*tail));
    } else {
      spawn_task(executor_, complete_poll_of_new_epoch(session, feed, watermark));
    }
  }
}

Task<> Publisher::complete_poll_of_new_epoch(SessionPtr session, FeedId feed,
                                             FeedWatermark watermark) {
  const std::optional<PolledTail> polled = co_await check_for_rollback(logs_, feed, watermark);
  const bool is_added_feed = watermark == FeedWatermark{.is_lower_bound = true};
  if (polled && polled->rollback_end && !is_added_feed) {
    spdlog::warn("the log of feed={} was cut back to sequence_end={}; the publisher had seen {}",
                 feed, polled->rollback_end->sequence_end, watermark.sequence_end);
  }
  session->prepare_input().complete_poll(feed, polled);
}

Task<> Publisher::evaluate_round(SessionPtr session, EvaluationRound round) {
  const TimePoint start_time = Clock::now();
  std::vector<Task<Result<CutSummaryPtr>>> evaluations;
  evaluations.reserve(round.cuts.size());
  const WorkContextPtr awaited_context = WorkContext::create_shared(get_work_context());
  if (round.background_time > Duration::zero()) {
    spawn_task(executor_, raise_priority_after(awaited_context, round.background_time));
  } else {
    awaited_context->merge_attributes({.priority = Priority::kQuery});
  }
  for (Cut& cut : round.cuts) {
    const bool is_awaited = std::ranges::count(round.awaited_cuts, cut) != 0;
    evaluations.push_back(run_in_context(
        is_awaited ? awaited_context : get_work_context(),
        summaries_.get_summary({.cut = std::move(cut), .requester = Requester::kPublisher})));
  }
  std::vector<CutSummaryPtr> summaries;
  for (const Result<CutSummaryPtr>& result : co_await gather_results(std::move(evaluations))) {
    if (result) {
      summaries.push_back(*result);
    } else {
      spdlog::debug("cannot evaluate a cut of the next frontier: {}", result.error().message);
    }
  }
  round_seconds_.Observe(to_seconds(Clock::now() - start_time));
  session->prepare_input().complete_round(round.kind, round.id, std::move(summaries));
}

Task<> Publisher::evaluate_window(SessionPtr session, ArchiveEvaluation evaluation) {
  const Result<CutSummaryPtr> result = co_await summaries_.get_summary(
      {.cut = std::move(evaluation.cut), .requester = Requester::kPublisher});
  session->archive_contexts.erase(evaluation.window);
  session->prepare_input().complete_archive_evaluation(evaluation.window, result);
}

// Returns an empty record for version 0.
Task<Result<PublisherRecord>> Publisher::read_index_record(SessionPtr session,
                                                           std::uint64_t version) {
  if (version == 0) {
    co_return PublisherRecord();
  }
  const TimePoint deadline = Clock::now() + kLostRecordTimeout;
  co_return co_await retry_with_backoff(
      kCommitWaitTimeout, [&] { return publisher_log_.read_record(version, true); },
      [&](const Error&, Duration) { return !session->has_ended() && Clock::now() < deadline; },
      is_retryable_or_data_loss);
}

Task<> Publisher::record_peaks(SessionPtr session, FrontierPtr published) {
  Result<PublisherRecord> stored =
      co_await read_index_record(session, published->peak_index_version);
  // The index starts anew once retention has deleted it.
  PublisherRecord last = stored ? std::move(*stored) : PublisherRecord();
  UnixMicros start_time = published->version == 0 ? cluster_.get_cluster_time() : published->time;
  if (!stored && is_retryable_or_data_loss(stored.error().code)) {
    spdlog::warn("cannot read the last peaks, continuing without them: {}", stored.error().message);
    start_time = std::min(start_time, cluster_.get_cluster_time());
    last.peak_index = {make_index_link(published->peak_index_version, {0, start_time})};
  } else {
    // Without an index, recent packets may be in no interval.
    start_time =
        last.peak_index.empty() ? start_time - kUnindexedMicros : last.peak_index.back().time.to;
  }
  session->state.get_peak_writer().set_index(PeakIndexKind::kMain, std::move(last.peak_index));
  PeakRecorder recorder(config_.peak_interval, start_time, std::move(last.peak_cursors), cluster_,
                        logs_, summaries_);
  while (!session->has_ended()) {
    session->peak_time = Clock::now() - std::chrono::microseconds(cluster_.get_cluster_time() -
                                                                  recorder.get_next_time());
    recorder.apply_rollbacks(session->state.get_published_frontier()->rollbacks);
    if (std::optional<RecordedInterval> interval = co_await recorder.evaluate_next_interval()) {
      session->prepare_input().get_peak_writer().add_interval(std::move(*interval));
    }
  }
}

Task<> Publisher::evaluate_deferred_peaks(SessionPtr session, FrontierPtr published) {
  Result<PublisherRecord> stored =
      co_await read_index_record(session, published->late_index_version);
  PeakIndex index = stored ? std::move(stored->late_index) : PeakIndex();
  if (!stored && is_retryable_or_data_loss(stored.error().code)) {
    index = {make_index_link(published->late_index_version, {0, published->time})};
  }
  session->state.get_peak_writer().set_index(PeakIndexKind::kLate, std::move(index));
  DeferredPeakEvaluator evaluator(2 * config_.peak_interval, logs_, publisher_log_, summaries_);
  for (std::uint64_t queue_begin = published->deferred_intervals.begin; !session->has_ended();
       co_await sleep_for(kRetryDelay)) {
    published = session->state.get_published_frontier();
    // The newest intervals come first: they are cheaper, and have the current incidents.
    const bool is_recorder_late = Clock::now() - session->peak_time >= 2 * config_.peak_interval;
    if (published->deferred_intervals.empty() ||
        published->deferred_intervals.begin != queue_begin || is_recorder_late) {
      continue;
    }
    if (std::optional<DeferredOutcome> outcome =
            co_await evaluator.evaluate_first_interval(published)) {
      queue_begin = outcome->queue_begin;
      session->prepare_input().get_peak_writer().add_outcome(std::move(*outcome));
    }
  }
}

Task<> Publisher::append_record(SessionPtr session, PublisherRecord record) {
  const TimePoint start_time = Clock::now();
  const LogRecord encoded = encode_publisher_record(record);
  cluster_.record_published_time(encoded.metadata.time);
  Result<Future<Status>> commit = session->writer->append(encoded);
  while (!commit && !session->has_ended()) {
    co_await sleep_for(kRetryDelay);
    commit = session->writer->append(encoded);
  }
  if (commit && co_await commit->wait()) {
    commit_seconds_.Observe(to_seconds(Clock::now() - start_time));
    session->prepare_input().confirm_commit();
  }
}

}  // namespace trafmat
