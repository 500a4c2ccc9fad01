// Time of a report over a year of rollups of 64 feeds, in a replicated log on three nodes. Every
// ranking, also by bytes, is as long as a stored one can be.
#include <benchmark/benchmark.h>

#include <random>
#include <ranges>

#include "common/parameters.h"
#include "query/rollup/rollup_recorder.h"
#include "unit/query/query_cluster.h"

namespace trafmat {
namespace {

constexpr FeedId kFeedCount = 64;
constexpr UnixMicros kInterval = 5'000'000;
constexpr UnixMicros kDay = 1440 * kMicrosPerMinute;
constexpr std::uint64_t kMeanLength = 800;
constexpr std::uint64_t kPacketsPerSecond = 31'250'000;

class RecordedYear {
 public:
  RecordedYear() {
    const UnixMicros now = get_unix_micros();
    end_ = now - (now % kInterval);
    for (UnixMicros day = (end_ / kDay) - 366; day <= end_ / kDay; ++day) {
      write_period(RollupTier::kDay, day * kDay);
    }
  }

  [[nodiscard]] std::string make_target(int day_count, const std::string& options) const {
    return fmt::format("report?from={}&to={}{}", format_time(end_ - (day_count * kDay)),
                       format_time(end_), options);
  }

  // What a day of intervals adds to the log, with its parents.
  [[nodiscard]] double get_daily_bytes() const {
    return (17'280 * tier_bytes_[0]) + (1440 * tier_bytes_[1]) + (24 * tier_bytes_[2]) +
           tier_bytes_[3];
  }

  QueryCluster cluster{{.node_count = 3, .feed_count = kFeedCount}};

 private:
  static UnixMicros get_period(RollupTier tier) {
    return std::max(get_tier_period(tier), kInterval);
  }

  // Only a period that a report divides gets children.
  void write_period(RollupTier tier, UnixMicros from) {
    const UnixMicros to = from + get_period(tier);
    if (std::ranges::any_of(std::array{0, 1, 2, 30, 365}, [&](int day_count) {
          return from < end_ - (day_count * kDay) && end_ - (day_count * kDay) < to;
        })) {
      const auto child_tier = static_cast<RollupTier>(static_cast<int>(tier) - 1);
      for (UnixMicros time = from; time < std::min(to, end_); time += get_period(child_tier)) {
        write_period(child_tier, time);
      }
      return;
    }
    Rollup rollup{.head = {.link = {tier, {from, to}}, .traffic = make_traffic(tier, from, 0)}};
    for (FeedId feed = 0; feed < kFeedCount; ++feed) {
      const std::uint64_t packets = kPacketsPerSecond * (to - from) / 1'000'000;
      rollup.head.feeds[feed].totals = {
          packets, packets, packets, packets, packets * kMeanLength, packets * kMeanLength,
          {},      1,       1};
      rollup.feed_traffic[feed] = make_traffic(tier, from, feed + 1);
    }
    rollup.truncate_rankings();
    RollupState next = writer_.get_state();
    next.begin_time = next.begin_time == 0 ? from : next.begin_time;
    next.next_time = to;
    appended_bytes_ = 0;
    TRAFMAT_CHECK(runtime_.run_blocking(writer_.commit_rollup(std::move(rollup), next)).ok());
    tier_bytes_.at(static_cast<int>(tier)) = appended_bytes_;
    TRAFMAT_CHECK(runtime_.run_blocking(writer_.merge_roots(0)).ok());
  }

  RollupTraffic make_traffic(RollupTier tier, UnixMicros from, std::uint32_t selection) {
    const UnixMicros resolution = tier == RollupTier::kDay ? kRatePeriodMicros : kInterval;
    RollupTraffic traffic;
    for (UnixMicros time = from; time < from + get_period(tier); time += resolution) {
      const std::uint64_t packets = kPacketsPerSecond * resolution / 1'000'000;
      traffic.series.push_back({time, packets, packets * kMeanLength});
    }
    for (std::size_t index = 0; BoundedRanking & ranking : traffic.rankings) {
      const std::uint64_t total = kPacketsPerSecond * (get_period(tier) / 1'000'000) *
                                  (get_ranking_weight(index++) == Weight::kBytes ? kMeanLength : 1);
      std::map<std::uint32_t, BoundedValue> entries;
      for (std::uint32_t rank = 1; rank <= (selection == 0 ? 300 : 60); ++rank) {
        // The lower ranks change from one rollup to the next.
        const std::uint32_t address =
            hash_address(rank < 20 ? (selection * 1000) + rank : random_()) & 0xFFFF0000;
        entries[address] = {address, total / 8 / rank, rank < 20 ? 0 : total / 5000};
      }
      std::ranges::copy(entries | std::views::values, std::back_inserter(ranking.entries));
    }
    return traffic;
  }

  Task<Status> append_records(std::uint64_t sequence, std::vector<RollupWriter::Record> records) {
    Future<Status> commit;
    for (RollupWriter::Record& record : records) {
      appended_bytes_ += static_cast<double>(record.payload.size() + record.checkpoint.size());
      commit =
          log_->append({{.sequences = {sequence, sequence + 1}, .checkpoint = record.checkpoint},
                        SharedBytes::from_string(std::move(record.payload))})
              .value();
      ++sequence;
    }
    co_return co_await commit.wait();
  }

  std::mt19937 random_{1};
  Runtime runtime_{1};
  WorkerPool workers_{1, "writer"};
  std::shared_ptr<LogWriter> log_ = cluster.wait_for_writer(kRollupLog);
  RollupReader reader_ = make_rollup_reader(cluster.get_logs(0), workers_, Priority::kQuery);
  MemoryBudget memory_{std::size_t{1} << 30};
  RollupWriter writer_{
      {}, 0, reader_, memory_, std::bind_front(&RecordedYear::append_records, this)};
  UnixMicros end_ = 0;
  double appended_bytes_ = 0;
  std::array<double, 4> tier_bytes_ = {};
};

void measure_report(benchmark::State& state, int day_count, const std::string& options) {
  static RecordedYear year;
  for ([[maybe_unused]] auto iteration : state) {
    state.counters["body_bytes"] = static_cast<double>(
        year.cluster.retry_request(year.make_target(day_count, options)).value().size());
  }
  state.counters["stored_bytes_per_day"] = year.get_daily_bytes();
}

[[maybe_unused]] const bool kIsRegistered = [] {
  for (const auto& [day_count, options] :
       std::vector<std::pair<int, std::string>>{{1, ""},
                                                {1, "&step=10s"},
                                                {1, "&compare=-1d&top=100"},
                                                {1, "&feeds=0-31"},
                                                {30, "&step=1h"},
                                                {365, ""},
                                                {365, "&step=1h&group=24"},
                                                {365, "&feeds=7&weight=bytes"},
                                                {365, "&feeds=0-31"}}) {
    benchmark::RegisterBenchmark(fmt::format("report/{}d{}", day_count, options).c_str(),
                                 &measure_report, day_count, options)
        ->UseRealTime()
        ->Unit(benchmark::kMillisecond);
  }
  return true;
}();

}  // namespace
}  // namespace trafmat
