#pragma once

#include <deque>
#include <memory>

#include "query/history/interval_cutter.h"
#include "query/rollup/interval_evaluator.h"
#include "query/rollup/rollup_writer.h"

namespace trafmat {

struct RecorderServices {
  ServiceContext& context;
  ClusterView& cluster;
  LogService& logs;
  SummaryProvider& summaries;
  RankingScanner& scanner;
};

// Returns a reader of kRollupLog.
[[nodiscard]] RollupReader make_rollup_reader(LogService& logs, WorkerPool& workers,
                                              Priority priority);

// Writes the rollup of each interval during one epoch of kRollupLog. An interval's totals are
// always stored at once. Its peaks and rankings follow in a second rollup if they fail or would
// delay the next interval. Use it from the executor of services.summaries.
class RollupRecorder {
 public:
  // `state` is that of the tail of `log`.
  RollupRecorder(const RecorderServices& services, Duration interval,
                 std::shared_ptr<LogWriter> log, RollupState state);

  // Returns when the epoch has ended.
  Task<> record_intervals();

  // Every interval before this time is committed or empty.
  [[nodiscard]] UnixMicros get_recorded_end() const { return recorded_end_; }
  // Those of the committed state, advanced by the empty intervals since.
  [[nodiscard]] const PeakCursors& get_recorded_cursors() const { return recorded_cursors_; }

 private:
  using Gauges = std::array<std::uint64_t, kPrefixPeakCount>;

  struct LateEvaluation {
    std::uint64_t sequence = 0;
    Future<Result<Rollup>> result;
  };

  Task<> watch_last_roots();
  Task<> watch_addresses(const Rollup& rollup);
  Task<Status> run_step();
  // Returns the times of the stored intervals that overlap `period`, and all of it after an error.
  Task<std::vector<TimeRange>> list_recorded_times(TimeRange period);
  // After a backward step of the clock, moves the cutter past the stored intervals that it would
  // repeat. Returns false if they are too many.
  Task<bool> skip_recorded_intervals();
  // `is_repeated` tells that a clock has had its time before.
  Task<Status> record_interval(CutInterval interval, bool is_repeated);
  // See add_stored_peaks.
  Task<Status> add_earlier_peaks(Rollup& rollup);
  Task<Status> spill_deferred_queue();
  Task<Status> refill_deferred_queue();
  Task<Status> advance_late_evaluation();
  Task<Result<Rollup>> evaluate_deferred_cut(std::uint64_t sequence);
  Task<Status> append_records(std::uint64_t first_sequence,
                              std::vector<RollupWriter::Record> records);
  // Returns the state to commit next. `peaks` are those that it adds.
  [[nodiscard]] RollupState prepare_state(const RollupPeaks& peaks = {});

  Duration interval_;
  const ClusterView& cluster_;
  LogService& logs_;
  WorkerPool& workers_;
  MemoryBudget& memory_;
  std::shared_ptr<LogWriter> log_;
  RollupReader reader_;
  RollupWriter writer_;
  IntervalCutter cutter_;
  IntervalEvaluator evaluator_;
  AddressWatch watch_;
  MemoryReservation reservation_;  // For watch_ and the rankings of evaluator_.
  UnixMicros recorded_end_;
  PeakCursors recorded_cursors_;
  std::deque<std::pair<TimePoint, Gauges>> recent_gauges_;  // Oldest first.
  std::optional<LateEvaluation> late_evaluation_;
  TimePoint next_late_time_ = TimePoint::min();
  TimePoint loss_deadline_ = TimePoint::max();  // Set while late evaluations fail with kDataLoss.
};

}  // namespace trafmat
