#include "query/select/selected_summary.h"

#include <algorithm>
#include <variant>

namespace trafmat {
namespace {

// One query for `now`, `latest` or `open`.
class LiveQuery {
 public:
  LiveQuery(const QueryConfig& config, SelectorResolver& resolver, SummaryProvider& summaries,
            LiveCutBatcher& batcher, QueryOptions options)
      : config_(config),
        resolver_(resolver),
        summaries_(summaries),
        batcher_(batcher),
        options_(std::move(options)) {}

  Task<Result<SelectedSummary>> run_query(Selection selection) {
    const TimePoint start_time = Clock::now();
    while (true) {
      TimePoint current_time = Clock::now();
      Selection joined = co_await batcher_.join_batch(selection, options_);
      if (joined.frontier != selection.frontier) {
        current_time = Clock::now();
      }
      TRAFMAT_CO_ASSIGN(Outcome outcome, co_await await_summary(std::move(joined), current_time));
      if (auto* const selected = std::get_if<SelectedSummary>(&outcome)) {
        co_return std::move(*selected);
      }
      selection = std::get<Selection>(std::move(outcome));
      // An ad hoc cut has no newer summary to expect, and would only take as long again.
      if (!has_cached_summary(selection) &&
          (!selection.is_shared(options_) ||
           Clock::now() >= start_time + config_.small_cut_timeout)) {
        co_return make_error(ErrorCode::kUnavailable,
                             "newer windows were published during an evaluation of {:.1f} s",
                             to_seconds(Clock::now() - start_time));
      }
    }
  }

 private:
  using Outcome = std::variant<SelectedSummary, Selection>;

  [[nodiscard]] bool has_cached_summary(const Selection& selection) const {
    return summaries_.has_cached_summary(selection.make_summary_request(options_));
  }

  // Returns the summary of `selection`, which was current at `current_time`. Returns a later
  // selection instead once that has a cached summary, or `selection` is too old to be an answer.
  Task<Result<Outcome>> await_summary(Selection selection, TimePoint current_time) {
    const Duration max_age =
        config_.recheck_threshold * (selection.selector.kind == Selector::Kind::kOpen ? 2 : 1);
    const WorkContextPtr context = WorkContext::create_shared(get_work_context());
    const Future<Result<CutSummaryPtr>> summary =
        start_task(bind_work_context(co_await asio::this_coro::executor, context),
                   summaries_.get_summary(selection.make_summary_request(options_)));
    for (bool is_superseded = false;;) {
      const Duration remaining_time = current_time + max_age - Clock::now();
      const bool has_ended = co_await summary.wait_unless_cancelled(
          Clock::now() + (remaining_time > Duration::zero()
                              ? std::min(remaining_time, config_.recheck_interval)
                              : config_.recheck_interval));
      TRAFMAT_CO_TRY(check_not_cancelled());
      if (has_ended && !summary.get_value()) {
        // After a timeout, the SummaryProvider keeps the evaluation for a retry of the same cut.
        if (is_superseded) {
          context->cancel();
        }
        co_return summary.get_value().error();
      }
      if (const TimePoint now = Clock::now(); !has_ended || now >= current_time + max_age) {
        Result<Selection> current = co_await resolver_.resolve_selector(selection.selector);
        is_superseded = current && current->cut != selection.cut;
        if (current && !is_superseded) {
          current_time = now;
        } else if (now >= current_time + max_age || (current && has_cached_summary(*current))) {
          context->cancel();
          TRAFMAT_CO_ASSIGN(Selection later, std::move(current));
          co_return Outcome(std::move(later));
        }
      }
      if (has_ended) {
        co_return Outcome(SelectedSummary{std::move(selection), *summary.get_value()});
      }
    }
  }

  const QueryConfig& config_;
  SelectorResolver& resolver_;
  SummaryProvider& summaries_;
  LiveCutBatcher& batcher_;
  QueryOptions options_;
};

}  // namespace

Task<Result<SelectedSummary>> get_selected_summary(const QueryConfig& config,
                                                   SelectorResolver& resolver,
                                                   SummaryProvider& summaries,
                                                   LiveCutBatcher& batcher, Selector selector,
                                                   QueryOptions options) {
  const TimePoint start_time = Clock::now();
  TRAFMAT_CO_ASSIGN(Selection selection, co_await resolver.resolve_undisclosed(selector));
  if (selector.is_live()) {
    LiveQuery query(config, resolver, summaries, batcher, std::move(options));
    co_return co_await query.run_query(std::move(selection));
  }
  TRAFMAT_CO_ASSIGN(CutSummaryPtr summary, co_await summaries.get_summary(
                                               selection.make_summary_request(std::move(options))));
  TRAFMAT_CO_TRY(
      co_await resolver.disclose_selection(selection, start_time + config.disclosure_timeout));
  co_return SelectedSummary{std::move(selection), std::move(summary)};
}

}  // namespace trafmat
