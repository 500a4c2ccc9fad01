#include "query/history/deferred_peaks.h"

#include <spdlog/spdlog.h>

#include "query/history/peak_evaluation.h"

namespace trafmat {
namespace {

// A read error can pass, so an interval whose records are lost is abandoned only after this long.
constexpr Duration kDataLossTimeout = std::chrono::seconds(30);

}  // namespace

Task<std::optional<DeferredOutcome>> DeferredPeakEvaluator::evaluate_first_interval(
    FrontierPtr published) {
  Result<DeferredOutcome> outcome = co_await read_and_evaluate(*published);
  if (!outcome && outcome.error().code == ErrorCode::kDataLoss) {
    loss_deadline_ = std::min(loss_deadline_, Clock::now() + kDataLossTimeout);
    if (Clock::now() < loss_deadline_) {
      co_return std::nullopt;
    }
  } else if (!outcome && is_retryable(outcome.error().code)) {
    co_return std::nullopt;
  }
  loss_deadline_ = TimePoint::max();
  if (!outcome) {
    spdlog::warn("abandoned the peaks of a skipped interval: {}", outcome.error().message);
    co_return DeferredOutcome{.queue_begin = published->deferred_intervals.begin + 1};
  }
  co_return std::move(*outcome);
}

Task<Result<DeferredOutcome>> DeferredPeakEvaluator::read_and_evaluate(const Frontier& published) {
  const std::uint64_t index = published.deferred_intervals.begin;
  const PublisherLogReader::Predicate has_interval = [index](const Frontier& frontier) {
    return frontier.deferred_intervals.end > index;
  };
  TRAFMAT_CO_ASSIGN(const std::uint64_t version,
                    co_await publisher_log_.find_first_version(published.version, has_interval));
  TRAFMAT_CO_ASSIGN(PublisherRecord record, co_await publisher_log_.read_record(version, true));
  const std::uint64_t first_index =
      record.frontier->deferred_intervals.end - record.deferred_intervals.size();
  if (index < first_index) {  // The summary retention has deleted its record.
    co_return DeferredOutcome{.queue_begin = first_index};
  }
  IntervalCut& cut = record.deferred_intervals.at(index - first_index);
  if (!published.is_cut_intact(make_cut(cut.windows), cut.rollback_version)) {
    co_return make_error(ErrorCode::kExpired,
                         "a forced takeover or a recovery has discarded packets from={}",
                         format_time(cut.time.from));
  }
  const Result<Peaks> peaks =
      co_await evaluate_interval_peaks(logs_, summaries_, cut, retry_timeout_);
  DeferredOutcome outcome{.queue_begin = index + 1};
  if (peaks) {
    outcome.span = {.time = cut.time, .peaks = *peaks};
  } else if (is_retryable(peaks.error().code) && published.deferred_intervals.size() > 1) {
    outcome.requeued = std::move(cut);
  } else {
    co_return peaks.error();
  }
  co_return outcome;
}

}  // namespace trafmat
