#include "query/select/selected_summary.h"

#include <deque>

namespace trafmat {
namespace {

// One query for `now`, `latest` or `open`. Its tasks keep it alive.
class LiveQuery : public std::enable_shared_from_this<LiveQuery> {
 public:
  LiveQuery(const QueryConfig& config, SelectorResolver& resolver, SummaryProvider& summaries,
            Executor executor, QueryOptions options)
      : config_(config),
        resolver_(resolver),
        summaries_(summaries),
        executor_(std::move(executor)),
        options_(std::move(options)) {}

  Task<Result<SelectedSummary>> run_query(Selection selection, TimePoint selection_time) {
    start_time_ = selection_time;
    start_attempt(selection, selection_time);
    spawn_task(executor_,
               [self = shared_from_this(), selection] { return self->follow_frontier(selection); });
    if (!co_await result_.wait_unless_cancelled()) {
      result_.set_value(make_error(ErrorCode::kTimeout, "the query was cancelled"));
    }
    // After a timeout, the SummaryProvider keeps the evaluation for a retry.
    const Result<SelectedSummary>& result = result_.get_value();
    cancel_attempts(attempts_.size() - (!result && result.error().code == ErrorCode::kTimeout));
    co_return result;
  }

 private:
  struct Attempt {
    WorkContextPtr context;
    TimePoint expiry_time;  // From then on, its summary is an answer only if its cut is current.
  };

  void start_attempt(const Selection& selection, TimePoint selection_time) {
    const Attempt attempt{WorkContext::create_shared(get_work_context()),
                          selection_time + config_.recheck_threshold};
    attempts_.push_back(attempt);
    spawn_task(bind_work_context(executor_, attempt.context),
               [self = shared_from_this(), selection, attempt] {
                 return self->run_attempt(selection, attempt.expiry_time);
               });
  }

  void cancel_attempts(std::size_t count) {
    for (; count > 0; --count) {
      attempts_.front().context->cancel();
      attempts_.pop_front();
    }
  }

  Task<> run_attempt(Selection selection, TimePoint expiry_time) {
    Result<CutSummaryPtr> summary =
        co_await summaries_.get_summary(selection.make_summary_request(options_));
    if (summary && Clock::now() >= expiry_time) {
      const Result<Selection> current = co_await resolver_.resolve_selector(selection.selector);
      if (!current) {
        summary = current.error();
      } else if (current->cut != selection.cut) {
        co_return;  // follow_frontier() continues or refuses the query.
      }
    }
    if (summary) {
      result_.set_value(SelectedSummary{std::move(selection), std::move(*summary)});
    } else if (check_not_cancelled()) {
      result_.set_value(summary.error());
    }
  }

  Task<> follow_frontier(Selection selection) {
    const bool is_shared =
        selection.make_summary_request(options_).requester == Requester::kAllAnalysts;
    // An ad hoc cut has no newer summary to expect, and must not restart with each frontier.
    const Duration limit = is_shared ? config_.small_cut_timeout : config_.recheck_threshold;
    for (Duration delay = is_shared ? config_.recheck_interval : limit;
         !co_await result_.wait_for(delay); delay = config_.recheck_interval) {
      Result<Selection> current = co_await resolver_.resolve_selector(selection.selector);
      const TimePoint now = Clock::now();
      if (result_.is_ready()) {
        co_return;
      }
      if (now >= start_time_ + limit && (!current || current->cut != selection.cut)) {
        result_.set_value(
            current ? make_error(ErrorCode::kUnavailable,
                                 "newer windows were published during an evaluation of {:.1f} s",
                                 to_seconds(now - start_time_))
                    : current.error());
      } else if (current && current->cut != selection.cut && !current->is_ahead_of_publisher &&
                 (!selection.has_joined_batch ||
                  summaries_.has_cached_summary(current->make_summary_request(options_)))) {
        selection = std::move(*current);
        start_attempt(selection, now);
      }
      while (attempts_.size() > 1 && now >= attempts_.front().expiry_time) {
        cancel_attempts(1);
      }
    }
  }

  const QueryConfig& config_;
  SelectorResolver& resolver_;
  SummaryProvider& summaries_;
  Executor executor_;  // Has the query's work context.
  QueryOptions options_;
  TimePoint start_time_;          // Of the first selection.
  std::deque<Attempt> attempts_;  // Oldest first.
  Future<Result<SelectedSummary>> result_;
};

}  // namespace

Task<Result<SelectedSummary>> get_selected_summary(const QueryConfig& config,
                                                   SelectorResolver& resolver,
                                                   SummaryProvider& summaries,
                                                   OpenCutBatcher& batcher, Selector selector,
                                                   QueryOptions options) {
  TRAFMAT_CO_ASSIGN(Selection selection, co_await resolver.resolve_undisclosed(selector));
  if (selector.is_live()) {
    const auto query = std::make_shared<LiveQuery>(config, resolver, summaries,
                                                   co_await asio::this_coro::executor, options);
    const TimePoint selection_time = Clock::now();
    TRAFMAT_CO_ASSIGN(Selection joined, co_await batcher.join_batch(selection, std::move(options)));
    const bool is_newer = joined.frontier != selection.frontier;
    co_return co_await query->run_query(std::move(joined),
                                        is_newer ? Clock::now() : selection_time);
  }
  TRAFMAT_CO_ASSIGN(CutSummaryPtr summary, co_await summaries.get_summary(
                                               selection.make_summary_request(std::move(options))));
  TRAFMAT_CO_TRY(co_await resolver.disclose_selection(selection));
  co_return SelectedSummary{std::move(selection), std::move(summary)};
}

}  // namespace trafmat
