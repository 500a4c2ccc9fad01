#include "query/rollup/rollup_recorder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/retry.h"
#include "query/history/peak_writer.h"
#include "query/rollup/report.h"
#include "storage/log/metadata/metadata.h"

namespace trafmat {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kDataLossTimeout = std::chrono::seconds(30);  // A read error can pass.
// Every record repeats the queue of deferred intervals, so it keeps only about this many.
constexpr std::size_t kMaxDeferredCount = 256;
constexpr std::size_t kRefillDeferredCount = 16;
constexpr UnixMicros kMaxAbsorbedMicros =
    IntervalCutter::kMaxAbsorbedStep / std::chrono::microseconds(1);
constexpr FeatureVersion kSpilledQueueFeatureVersion = 5;

// An empty log begins a little in the past, because feeds accept packets before it has a writer.
UnixMicros get_start_time(const RollupState& state, UnixMicros now) {
  return state.begin_time != 0 ? state.next_time : now - kMicrosPerMinute;
}

// Continues a period that has ended shortly before `time`, so that one step of the clock takes few
// of the entries.
void extend_lost_periods(TimeRange time, std::vector<TimeRange>& periods) {
  for (const TimeRange period : periods) {
    if (period.to <= time.from && time.from <= period.to + kMaxAbsorbedMicros) {
      time.from = period.from;
    }
  }
  add_time_range(time, kMaxLostPeriodCount, periods);
}

// Returns kExpired if a truncation has discarded packets of `windows`, whose offsets may now denote
// other packets. A log that has the last frame of a window has all of it.
Task<Status> check_windows_intact(LogService& logs, const std::vector<Window>& windows) {
  std::vector<LogId> feeds(windows.size());
  std::ranges::transform(windows, feeds.begin(), &Window::feed);
  const std::vector<Result<LogTail>> tails =
      co_await logs.get_tails(feeds, Consistency::kConfirmed);
  for (std::size_t index = 0; index < windows.size(); ++index) {
    const Window& window = windows[index];
    if (!tails[index]) {
      co_return tails[index].error();
    }
    if (tails[index]->truncations.empty() && tails[index]->lost_periods.empty()) {
      continue;
    }
    Result<RecordMetadata> last = RecordMetadata();
    if (const std::uint64_t end = window.sequences.end; end <= tails[index]->sequence_end) {
      last = co_await logs.read_metadata(window.feed, make_sequence_query(end - 1));
    }
    if (!last) {
      co_return last.error();
    }
    if ((last->time != window.time_end && get_frame_time(*last) != window.time_end) ||
        last->valid.end != window.valid.end) {
      co_return make_error(ErrorCode::kExpired,
                           "a forced takeover or a recovery has discarded packets of feed={}",
                           window.feed);
    }
  }
  co_return Status{};
}

}  // namespace

RollupReader make_rollup_reader(LogService& logs, WorkerPool& workers, Priority priority) {
  const auto read_payload = [](LogService& source,
                               std::uint64_t sequence) -> Task<Result<SharedBytes>> {
    TRAFMAT_CO_ASSIGN(const std::vector<LogRecord> records,
                      co_await source.read_by_sequence(kRollupLog, {sequence, sequence + 1}, 1));
    co_return records.at(0).payload;
  };
  return {std::bind_front(read_payload, std::ref(logs)), workers, priority};
}

RollupRecorder::RollupRecorder(const RecorderServices& services, Duration interval,
                               std::shared_ptr<LogWriter> log, RollupState state)
    : interval_(interval),
      cluster_(services.cluster),
      logs_(services.logs),
      workers_(services.context.workers),
      memory_(services.context.memory),
      log_(std::move(log)),
      reader_(make_rollup_reader(services.logs, workers_, Priority::kBackgroundQuery)),
      writer_(state, log_->get_tail().sequence_end, reader_, memory_,
              std::bind_front(&RollupRecorder::append_records, this)),
      cutter_(interval, get_start_time(state, services.cluster.get_cluster_time()), state.cursors,
              IntervalStore::kRollups, services.cluster, services.logs),
      evaluator_(2 * interval, services.logs, services.summaries, services.scanner),
      recorded_end_(cutter_.get_next_time()),
      recorded_cursors_(state.cursors),
      recent_gauges_{{Clock::now(), state.gauges}} {}

Task<> RollupRecorder::record_intervals() {
  co_await watch_last_roots();
  Status status;
  if (writer_.get_state().begin_time == 0) {
    RollupState first = prepare_state();
    // A rollup of earlier packets moves it back.
    const UnixMicros now = cluster_.get_cluster_time();
    first.begin_time = now - (now % (interval_ / std::chrono::microseconds(1)));
    status = co_await writer_.commit_state(std::move(first));
  }
  while (status && !log_->get_loss().is_ready()) {
    status = co_await run_step();
  }
  if (late_evaluation_) {
    co_await late_evaluation_->result.wait_until(TimePoint::max());
  }
}

// The newest hour and minute stand for the predecessor's long-run sum.
Task<> RollupRecorder::watch_last_roots() {
  const std::vector<RollupLink>& roots = writer_.get_state().roots;
  for (const RollupTier tier : {RollupTier::kHour, RollupTier::kMinute, RollupTier::kInterval}) {
    const auto root = std::ranges::find(roots.rbegin(), roots.rend(), tier, &RollupLink::tier);
    if (root == roots.rend()) {
      continue;
    }
    if (const Result<Rollup> rollup = co_await reader_.read_rollup(root->sequence)) {
      co_await watch_addresses(*rollup);
    }
  }
}

Task<> RollupRecorder::watch_addresses(const Rollup& rollup) {
  WatchedAddresses watched =
      co_await reader_.run_on_worker([&] { return watch_.add_interval(rollup); });
  // The next interval and its second scan hold two further copies.
  reservation_ = {};
  reservation_ = memory_.force_reserve(watch_.count_memory_bytes() +
                                       (3 * watched.recent.count_memory_bytes()) +
                                       (2 * watched.persistent.count_memory_bytes()));
  evaluator_.watch_addresses(std::move(watched));
}

Task<Status> RollupRecorder::run_step() {
  if (cutter_.get_delay() > Duration::zero()) {
    TRAFMAT_CO_TRY(co_await refill_deferred_queue());
    co_return co_await advance_late_evaluation();
  }
  const bool is_next_recorded = !co_await skip_recorded_intervals();
  const UnixMicros next_time = cutter_.get_next_time();
  if (std::optional<CutInterval> interval = co_await cutter_.cut_next_interval()) {
    const bool is_repeated = is_next_recorded && interval->cut.time.from == next_time;
    TRAFMAT_CO_TRY(co_await record_interval(std::move(*interval), is_repeated));
    TRAFMAT_CO_TRY(co_await spill_deferred_queue());
  }
  // An idle cluster writes no records.
  const RollupState& stored = writer_.get_state();
  if (RollupState next = prepare_state();
      next.gauges != stored.gauges || next.lost_periods != stored.lost_periods) {
    TRAFMAT_CO_TRY(co_await writer_.commit_state(std::move(next)));
  }
  recorded_end_ = cutter_.get_next_time();
  recorded_cursors_ = cutter_.get_cursors();
  co_return co_await writer_.merge_roots(log_->get_tail().sequence_floor);
}

Task<std::vector<TimeRange>> RollupRecorder::list_recorded_times(TimeRange period) {
  if (std::ranges::none_of(writer_.get_state().roots, [&](const RollupLink& root) {
        return is_overlapping(root.time, period);
      })) {
    co_return std::vector<TimeRange>();
  }
  const RollupView view{writer_.get_state(), log_->get_tail().sequence_floor};
  Result<std::vector<TimeRange>> times = co_await list_stored_intervals(reader_, view, period);
  co_return times ? std::move(*times) : std::vector{period};
}

Task<bool> RollupRecorder::skip_recorded_intervals() {
  const UnixMicros from = cutter_.get_next_time();
  if ((co_await list_recorded_times({from, from + 1})).empty()) {
    co_return true;
  }
  UnixMicros end = from;
  for (const TimeRange time : co_await list_recorded_times({from, from + kMaxAbsorbedMicros + 1})) {
    end = time.from <= end ? std::max(end, time.to) : end;
  }
  co_return cutter_.skip_intervals(end);
}

Task<Status> RollupRecorder::record_interval(CutInterval interval, bool is_repeated) {
  const IntervalCut& cut = interval.cut;
  Result<Rollup> rollup = make_error(ErrorCode::kOverloaded, "ingest has overtaken the recorder");
  if (!cut.windows.empty() && !interval.is_overtaken) {
    rollup = co_await evaluator_.rank_interval(cut);
  }
  if (rollup && cut.time.to <= recorded_end_) {
    if (const Status status = co_await add_earlier_peaks(*rollup); !status) {
      rollup = status.error();
    }
  }
  if (rollup) {
    co_await watch_addresses(*rollup);
  } else if (!cut.windows.empty()) {
    spdlog::info("deferred the rankings of the interval from={}: {}", format_time(cut.time.from),
                 rollup.error().message);
    rollup = Rollup{.head = {.link = {.time = cut.time},
                             .peaks = {.peaks = {.skipped_cut_count = 1}},
                             .deferred_cut = cut}};
  }
  Status totals;
  if (rollup) {
    totals = co_await retry_with_backoff(
        interval_, [&] { return evaluator_.add_totals(cut, *rollup); },
        [&](const Error&, Duration) { return !log_->get_loss().is_ready(); });
  }
  RollupState next = prepare_state(rollup ? rollup->head.peaks : RollupPeaks());
  if (is_repeated && !cut.windows.empty()) {
    extend_lost_periods(cut.time, next.lost_periods);
  }
  for (const TimeRange time : interval.shifted_times) {
    next.record_shift({cut.time, time});
  }
  if (interval.has_expired_packets || !totals) {
    add_time_range({cut.earliest_time, cut.time.to}, kMaxLostPeriodCount, next.lost_periods);
  }
  if (rollup && totals) {
    co_return co_await writer_.commit_rollup(std::move(*rollup), std::move(next));
  }
  co_return co_await writer_.commit_state(std::move(next));
}

Task<Status> RollupRecorder::add_earlier_peaks(Rollup& rollup) {
  const RollupView view{writer_.get_state(), log_->get_tail().sequence_floor};
  co_return co_await add_stored_peaks(reader_, view, rollup.head);
}

Task<Status> RollupRecorder::spill_deferred_queue() {
  if (writer_.get_state().deferred_sequences.size() < kMaxDeferredCount ||
      cluster_.get_placement()->feature_version < kSpilledQueueFeatureVersion) {
    co_return Status{};
  }
  RollupState next = writer_.get_state();
  next.spilled_deferred.sequence = writer_.get_sequence_end() - 1;
  next.spilled_deferred.count += std::exchange(next.deferred_sequences, {}).size();
  co_return co_await writer_.commit_state(std::move(next));
}

Task<Status> RollupRecorder::refill_deferred_queue() {
  RollupState next = writer_.get_state();
  const SpilledQueue spilled = std::exchange(next.spilled_deferred, {});
  if (spilled.count == 0 || next.deferred_sequences.size() > kRefillDeferredCount) {
    co_return Status{};
  }
  const Result<RecordMetadata> record =
      co_await logs_.read_metadata(kRollupLog, make_sequence_query(spilled.sequence));
  const Result<RollupState> earlier =
      record ? decode_rollup_state(record->checkpoint) : record.error();
  if (earlier) {
    std::ranges::copy(earlier->deferred_sequences, std::back_inserter(next.deferred_sequences));
    next.spilled_deferred = earlier->spilled_deferred;
  } else if (is_retryable_or_data_loss(earlier.error().code)) {
    co_return Status{};
  } else {
    spdlog::warn("abandoned the rankings of {} intervals: {}", spilled.count,
                 earlier.error().message);
  }
  co_return co_await writer_.commit_state(std::move(next));
}

// Returns by the time that the next interval is due.
Task<Status> RollupRecorder::advance_late_evaluation() {
  const TimePoint deadline = Clock::now() + std::min(cutter_.get_delay(), interval_);
  const std::vector<std::uint64_t>& queue = writer_.get_state().deferred_sequences;
  if (!late_evaluation_ && !queue.empty() && Clock::now() >= next_late_time_) {
    // With the recorder's principal, it would take the share of the next interval.
    const Executor executor =
        bind_work_context(co_await asio::this_coro::executor,
                          WorkContext::create({.principal = get_analyst_principal("/deferred")}));
    late_evaluation_ = {queue.front(), start_task(executor, evaluate_deferred_cut(queue.front()))};
  }
  if (!late_evaluation_) {
    co_await log_->get_loss().wait_until(deadline);
    co_return Status{};
  }
  if (!co_await late_evaluation_->result.wait_until(deadline)) {
    co_return Status{};
  }
  const auto [sequence, future] = *std::exchange(late_evaluation_, std::nullopt);
  Result<Rollup>& rollup = future.get_value();
  if (std::ranges::count(queue, sequence) == 0) {
    co_return Status{};
  }
  if (const Status status = rollup ? co_await add_earlier_peaks(*rollup) : Status{}; !status) {
    rollup = status.error();
  }
  RollupState next = prepare_state(rollup ? rollup->head.peaks : RollupPeaks());
  std::erase(next.deferred_sequences, sequence);
  if (rollup) {
    loss_deadline_ = TimePoint::max();
    rollup->head.peaks.late_cut_count = 1;
    co_return co_await writer_.commit_rollup(std::move(*rollup), std::move(next));
  }
  const ErrorCode code = rollup.error().code;
  if (code == ErrorCode::kDataLoss) {
    loss_deadline_ = std::min(loss_deadline_, Clock::now() + kDataLossTimeout);
  }
  if (is_retryable(code) || (code == ErrorCode::kDataLoss && Clock::now() < loss_deadline_)) {
    next.deferred_sequences.push_back(sequence);
    next_late_time_ = Clock::now() + interval_;
  } else {
    spdlog::warn("abandoned the rankings of an interval: {}", rollup.error().message);
  }
  co_return next == writer_.get_state() ? Status{} : co_await writer_.commit_state(std::move(next));
}

Task<Result<Rollup>> RollupRecorder::evaluate_deferred_cut(std::uint64_t sequence) {
  TRAFMAT_CO_ASSIGN(RollupHead head, co_await reader_.read_head(sequence));
  if (!head.deferred_cut) {
    co_return make_error(ErrorCode::kInternal, "the rollup at sequence={} has no cut", sequence);
  }
  TRAFMAT_CO_TRY(co_await check_windows_intact(logs_, head.deferred_cut->windows));
  TRAFMAT_CO_ASSIGN(Rollup rollup, co_await evaluator_.rank_interval(*head.deferred_cut));
  TRAFMAT_CO_TRY(co_await check_windows_intact(logs_, head.deferred_cut->windows));
  co_return rollup;
}

Task<Status> RollupRecorder::append_records(std::uint64_t first_sequence,
                                            std::vector<RollupWriter::Record> records) {
  const UnixMicros time = std::max(log_->get_tail().time, cluster_.get_cluster_time());
  Result<Future<Status>> commit = Future<Status>();
  for (std::uint64_t sequence = first_sequence; RollupWriter::Record & entry : records) {
    const LogRecord record{{.sequences = {sequence, sequence + 1},
                            .time = time,
                            .checkpoint = std::move(entry.checkpoint)},
                           SharedBytes::from_string(std::move(entry.payload))};
    while (!(commit = log_->append(record))) {
      if (co_await log_->get_loss().wait_for(kRetryDelay)) {
        co_return commit.error();
      }
    }
    ++sequence;
  }
  co_return co_await commit->wait();
}

RollupState RollupRecorder::prepare_state(const RollupPeaks& peaks) {
  RollupState next = writer_.get_state();
  next.next_time = cutter_.get_next_time();
  next.cursors = cutter_.get_cursors();
  for (const TimeRange period : cutter_.get_lost_periods()) {
    add_time_range(period, kMaxLostPeriodCount, next.lost_periods);
  }
  const TimePoint now = Clock::now();
  std::erase_if(recent_gauges_,
                [&](const auto& entry) { return entry.first + PeakWriter::kGaugePeriod <= now; });
  std::ranges::transform(peaks.prefixes, next.gauges.begin(), [](const PrefixPeak& entry) {
    return entry.peak.get_represented_value();
  });
  if (next.gauges != Gauges{}) {
    recent_gauges_.emplace_back(now, next.gauges);
  }
  for (const auto& [time, gauges] : recent_gauges_) {
    std::ranges::transform(next.gauges, gauges, next.gauges.begin(), std::ranges::max);
  }
  return next;
}

}  // namespace trafmat
