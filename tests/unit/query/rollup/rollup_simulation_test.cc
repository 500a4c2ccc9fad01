// Writes rollups to a log in memory, with crashes, clock steps, late rankings and retention, and
// compares reports with the sums of the intervals.
#include <random>

#include "common/runtime.h"
#include "query/rollup/report.h"
#include "query/rollup/rollup_writer.h"
#include "unit/query/rollup/ranking_reference.h"

namespace trafmat {
namespace {

constexpr UnixMicros kInterval = 5'000'000;
constexpr UnixMicros kHour = 60 * kMicrosPerMinute;
constexpr FeedId kFeedCount = 3;

struct Interval {
  UnixMicros time = 0;
  std::map<FeedId, ExactTotals> feeds;  // Both axes have these addresses, which are /16 prefixes.
  bool is_ranked = false;
};

class RollupSimulation {
 public:
  explicit RollupSimulation(std::uint32_t seed) : random_(seed) { restart_writer(); }
  ~RollupSimulation() {
    workers_.stop();
    runtime_.stop();
  }

  void step_clock(UnixMicros offset) { time_ += offset; }

  void run_step() {
    // The clock mostly advances by one interval, and sometimes by up to a month in either
    // direction.
    const std::array<UnixMicros, 6> jumps = {40, 40, 2000, 2000, 30'000, 600'000};
    time_ += kInterval;
    if (random_() % 4 == 0) {
      const UnixMicros count = draw_time(jumps[random_() % jumps.size()]);
      time_ += (random_() % 8 == 0 ? -count : count) * kInterval;
    }
    remaining_record_count_ = random_() % 10 == 0 ? random_() % 4 : SIZE_MAX;
    Interval& earlier = intervals_[random_() % intervals_.size()];
    const bool is_late = !earlier.is_ranked && !earlier.feeds.empty();
    Interval interval = is_late ? earlier : draw_interval();
    interval.is_ranked = is_late || random_() % 20 != 0;
    rollup_times_.emplace_back(records_.size(), interval.time);
    RollupState next = writer_->get_state();
    next.begin_time = next.begin_time == 0 ? time_ : next.begin_time;
    next.next_time = time_ + kInterval;
    if (!runtime_.run_blocking(writer_->commit_rollup(make_rollup(interval, is_late), next))) {
      return restart_writer();
    }
    (is_late ? earlier : intervals_.emplace_back()) = interval;
    if (!runtime_.run_blocking(writer_->merge_roots(floor_))) {
      restart_writer();
    }
  }

  void expire_all_records() { floor_ = records_.size() - 1; }
  void expire_records() { floor_ += random_() % (records_.size() - floor_); }

  void check_random_report() {
    const auto draw_bound = [&] {
      const UnixMicros time = intervals_[1 + (random_() % (intervals_.size() - 1))].time;
      return time + ((draw_time(3) - 1) * kInterval);
    };
    const auto [from, to] = std::minmax({draw_bound(), draw_bound()});
    ReportRequest request{.time = {from, to}, .prefix_length = kRollupPrefixLengths[random_() % 4]};
    request.step = to - from < 12 * kHour ? (1 + draw_time(100)) * kInterval : 0;
    if (random_() % 2 == 0) {
      request.feeds = random_() % 2 == 0 ? std::vector<FeedId>{1} : std::vector<FeedId>{0, 2};
    }
    const RollupView view{decode_rollup_state(records_.back().checkpoint).value(), floor_};
    Result<RollupReport> result =
        runtime_.run_blocking(read_report(reader_, view, request, kInterval));
    if (result && floor_ != 0 && !result->current.lost_periods.empty()) {
      // Earlier times may lack packets only if a rollup that ends no earlier has expired.
      EXPECT_LE(result->current.lost_periods.back().to, get_expired_end());
      request.time.from = result->current.lost_periods.back().to;
      result = runtime_.run_blocking(read_report(reader_, view, request, kInterval));
    }
    ASSERT_TRUE(result) << result.error().message;
    const PeriodReport& report = result->current;
    EXPECT_TRUE(report.lost_periods.empty());
    if (floor_ == 0) {
      EXPECT_LE(std::abs(report.time.from - from), kInterval);
      EXPECT_LE(std::abs(report.time.to - to), kInterval);
    }
    check_report(request, report);
    if (report.step_times.size() > 1) {
      const auto peaks = runtime_.run_blocking(
          read_prefix_peaks(reader_, view, report.step_times, 16, Weight::kPackets));
      ASSERT_TRUE(peaks) << peaks.error().message;
      check_peaks(report.step_times, *peaks);
    }
  }

  // No expired rollup may hide the times that the recorder has yet to reach.
  void check_recorded_begin() {
    remaining_record_count_ = SIZE_MAX;
    ASSERT_TRUE(runtime_.run_blocking(writer_->merge_roots(floor_)));
    const RollupView view{get_state(), floor_};
    const Result<RollupReport> result = runtime_.run_blocking(
        read_report(reader_, view, {.time = {0, view.state.next_time}}, kInterval));
    ASSERT_TRUE(result) << result.error().message;
    EXPECT_LE(result->current.time.from, view.state.next_time);
  }

  [[nodiscard]] const RollupState& get_state() const { return writer_->get_state(); }

 private:
  [[nodiscard]] UnixMicros get_expired_end() const {
    UnixMicros end = 0;
    for (const auto& [first_sequence, time] : rollup_times_) {
      end = std::max(end, first_sequence < floor_ ? time + kInterval : 0);
    }
    return end;
  }

  UnixMicros draw_time(UnixMicros end) { return static_cast<UnixMicros>(random_() % end); }

  Interval draw_interval() {
    Interval interval{.time = time_};
    for (std::uint32_t count = 1 + (random_() % 300); count > 0; --count) {
      const std::uint32_t rank = 1 + (random_() >> (18 + (random_() % 14)));
      interval.feeds[random_() % kFeedCount][rank << 16] += 1 + (1000 / rank);
    }
    return interval;
  }

  static Rollup make_rollup(const Interval& interval, bool is_late) {
    Rollup rollup{.head = {.link = {.time = {interval.time, interval.time + kInterval}}}};
    RollupHead& head = rollup.head;
    (interval.is_ranked ? head.peaks.peaks.cut_count : head.peaks.peaks.skipped_cut_count) = 1;
    head.peaks.late_cut_count = is_late ? 1 : 0;
    head.traffic.series = {{interval.time, 0}};
    for (const auto& [feed, totals] : interval.feeds) {
      const std::uint64_t packets = sum_values(totals);
      const std::uint64_t counted = is_late ? 0 : packets;
      head.feeds[feed].totals = {counted, counted, interval.is_ranked ? packets : 0};
      head.traffic.series[0].packets += counted;
      RollupTraffic& traffic = rollup.feed_traffic[feed] = {.series = {{interval.time, counted}}};
      for (std::size_t index = 0; index < kRankingsPerWeight && interval.is_ranked; ++index) {
        head.traffic.rankings[index] += traffic.rankings[index] = make_exact_ranking(totals);
      }
    }
    for (const BoundedValue& entry : head.traffic.rankings[0].entries) {
      PrefixPeak& prefix =
          head.peaks.prefixes[get_ranking_index(kDestinationAxis, 16, Weight::kPackets) -
                              kFirstPrefixRanking];
      prefix.peak.raise_to({entry.value, 1, entry.address, head.link.time});
      prefix.upper_bound = prefix.peak.value;
    }
    rollup.truncate_rankings();
    return rollup;
  }

  static std::uint64_t sum_values(const ExactTotals& totals) {
    std::uint64_t sum = 0;
    for (const auto [address, value] : totals) {
      sum += value;
    }
    return sum;
  }

  void check_report(const ReportRequest& request, const PeriodReport& report) const {
    ExactTotals totals;
    std::map<FeedId, std::uint64_t> feed_packets;
    std::vector<SeriesPoint> steps(report.steps.size());
    std::uint64_t unranked_packets = 0;
    const UnixMicros first_period = (report.time.from + kRatePeriodMicros - 1) / kRatePeriodMicros;
    std::vector<std::uint64_t> periods(
        std::max<UnixMicros>((report.time.to / kRatePeriodMicros) - first_period, 0));
    for (const Interval& interval : intervals_) {
      for (const auto& [feed, addresses] : interval.feeds) {
        if (interval.time < report.time.from || interval.time >= report.time.to ||
            (request.feeds && std::ranges::count(*request.feeds, feed) == 0)) {
          continue;
        }
        for (const auto [address, value] : addresses) {
          totals[address] += value;
        }
        const std::uint64_t packets = sum_values(addresses);
        feed_packets[feed] += packets;
        unranked_packets += interval.is_ranked ? 0 : packets;
        steps[find_step(report.step_times, interval.time)].packets += packets;
        if (const std::size_t index = (interval.time / kRatePeriodMicros) - first_period;
            index < periods.size()) {
          periods[index] += packets;
        }
      }
    }
    EXPECT_EQ(report.steps, steps);
    EXPECT_EQ(report.totals.valid_packets, sum_values(totals));
    EXPECT_EQ(report.totals.get_unranked_packets(), unranked_packets);
    for (const auto& [feed, entry] : report.feeds) {
      EXPECT_EQ(entry.valid_packets, feed_packets[feed]);
    }
    std::ranges::sort(periods);
    EXPECT_EQ(report.p95_period_packets,
              periods.empty() ? std::nullopt
                              : std::optional(periods[(((periods.size() * 95) + 99) / 100) - 1]));
    for (const BoundedRanking& ranking : report.rankings) {
      expect_bounds(ranking, totals, 3);
    }
  }

  void check_peaks(const std::vector<UnixMicros>& times, const StepPeaks& peaks) const {
    std::vector<std::uint64_t> maxima(times.size() - 1);
    std::vector<std::uint64_t> skipped_counts(times.size() - 1);
    for (const Interval& interval : intervals_) {
      if (interval.time < times.front() || interval.time >= times.back()) {
        continue;
      }
      const std::size_t step = find_step(times, interval.time);
      skipped_counts[step] += interval.is_ranked ? 0 : 1;
      ExactTotals totals;
      for (const auto& [feed, addresses] : interval.feeds) {
        for (const auto [address, value] : addresses) {
          maxima[step] = std::max(maxima[step], interval.is_ranked ? totals[address] += value : 0);
        }
      }
    }
    for (std::size_t step = 0; step < maxima.size(); ++step) {
      ASSERT_EQ(peaks.steps[step].values[4].value, maxima[step]) << kPeakMetrics[4].name;
      ASSERT_EQ(peaks.steps[step].skipped_cut_count, skipped_counts[step]);
    }
  }

  static std::size_t find_step(const std::vector<UnixMicros>& times, UnixMicros time) {
    return std::ranges::upper_bound(times, time) - times.begin() - 1;
  }

  void restart_writer() {
    writer_.emplace(decode_rollup_state(records_.empty() ? "" : records_.back().checkpoint).value(),
                    records_.size(), reader_, memory_,
                    std::bind_front(&RollupSimulation::append_records, this));
  }

  Task<Status> append_records(std::uint64_t sequence, std::vector<RollupWriter::Record> records) {
    EXPECT_EQ(sequence, records_.size());
    for (RollupWriter::Record& record : records) {
      if (remaining_record_count_-- == 0) {
        co_return make_error(ErrorCode::kNotLeader, "the epoch has ended");
      }
      records_.push_back(std::move(record));
    }
    co_return Status{};
  }

  Task<Result<SharedBytes>> read_payload(std::uint64_t sequence) {
    if (sequence < floor_) {
      co_return make_error(ErrorCode::kExpired, "sequence={} has expired", sequence);
    }
    co_return SharedBytes::from_string(records_.at(sequence).payload);
  }

  std::mt19937 random_;
  Runtime runtime_{1};
  WorkerPool workers_{1, "worker"};
  RollupReader reader_{std::bind_front(&RollupSimulation::read_payload, this), workers_,
                       Priority::kQuery};
  MemoryBudget memory_{std::size_t{1} << 30};
  std::optional<RollupWriter> writer_;
  std::vector<RollupWriter::Record> records_;
  std::vector<std::pair<std::uint64_t, UnixMicros>> rollup_times_;  // By first record.
  std::uint64_t floor_ = 0;
  std::size_t remaining_record_count_ = SIZE_MAX;  // Before the next crash.
  UnixMicros time_ = 500'000 * kHour;
  std::vector<Interval> intervals_ = std::vector<Interval>(1);  // The first has no packets.
};

TEST(RollupSimulationTest, EveryReportCountsEachIntervalOnceAndBoundsEveryAddress) {
  bool has_directory = false;
  for (std::uint32_t seed = 0; seed < 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RollupSimulation simulation(seed);
    for (int step = 1; step <= 300 && !HasFailure(); ++step) {
      simulation.run_step();
      if (seed % 2 == 1 && step % 100 == 50) {
        simulation.expire_records();
      }
      if (step % 5 == 0) {
        simulation.check_random_report();
      }
    }
    simulation.check_recorded_begin();
    EXPECT_LT(simulation.get_state().roots.size(), 60U);
    has_directory |= std::ranges::count(simulation.get_state().roots, RollupTier::kDirectory,
                                        &RollupLink::tier) != 0;
  }
  EXPECT_TRUE(has_directory);
}

TEST(RollupSimulationTest, ExpiredRollupsOfAClockThatWasAheadHideNoLaterOnes) {
  for (std::uint32_t seed = 0; seed < 8 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RollupSimulation simulation(seed);
    const auto run_steps = [&](UnixMicros clock_step) {
      simulation.step_clock(clock_step);
      for (int step = 0; step < 10; ++step) {
        simulation.run_step();
      }
    };
    run_steps(0);
    run_steps(10'000 * kHour);
    if (seed % 2 == 0) {  // Before the clock is corrected.
      simulation.expire_all_records();
      run_steps(0);
    }
    run_steps(-10'000 * kHour);
    simulation.expire_all_records();
    run_steps(0);
    simulation.check_recorded_begin();
    simulation.check_random_report();
  }
}

}  // namespace
}  // namespace trafmat
