#include "query/history/peak_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "common/runtime.h"
#include "query/query_wire.h"
#include "support/seeds.h"

namespace trafmat {
namespace {

constexpr UnixMicros kInterval = 5;

// A publisher's log with random peaks and idle periods, and up to 40 intervals per record.
class PeakLog {
 public:
  PeakLog(std::uint64_t seed, std::size_t interval_count) : random(seed) {
    PeakIndex index;
    for (std::uint64_t version = 0; intervals.size() < interval_count; ++version) {
      std::vector<PeakSpan> batch(random() % 50 == 0 ? 1 + (random() % 40) : 1);
      for (PeakSpan& span : batch) {
        intervals.push_back(span = draw_interval());
      }
      index = append_peak_intervals(std::move(index), version, batch);
      const PublisherRecord record{
          .frontier = std::make_shared<const Frontier>(Frontier{.version = version + 1}),
          .peak_index = index};
      records[version + 1] = std::make_shared<const PeakIndex>(
          decode_publisher_record(encode_publisher_record(record), true)->peak_index);
    }
  }

  StepPeaks collect_peaks(const std::vector<UnixMicros>& times) {
    const auto read_index = [this](std::uint64_t version) -> Task<Result<PeakIndexPtr>> {
      ++read_count;
      co_return records.contains(version) ? Result<PeakIndexPtr>(records.at(version))
                                          : Error{ErrorCode::kExpired};
    };
    return *runtime_.run_blocking(collect_step_peaks(read_index, records.rbegin()->first, times));
  }

  [[nodiscard]] Peaks sum_intervals(UnixMicros first_begin, UnixMicros end) const {
    Peaks peaks;
    for (const PeakSpan& span : intervals) {
      if (first_begin <= span.time.from && span.time.from < end) {
        peaks += span.peaks;
      }
    }
    return peaks;
  }

  std::mt19937_64 random;
  UnixMicros end_time = 0;
  std::vector<PeakSpan> intervals;
  std::map<std::uint64_t, PeakIndexPtr> records;
  std::size_t read_count = 0;

 private:
  PeakSpan draw_interval() {
    end_time += kInterval * static_cast<UnixMicros>(random() % 20 == 0 ? 2 + (random() % 100) : 1);
    const TimeRange time{end_time - kInterval, end_time};
    if (random() % 30 == 0) {
      return {.time = time, .peaks = {.skipped_cut_count = 1}};
    }
    const Summary summary{.unique_links = random() % 1000,
                          .top_fan_in = {{static_cast<std::uint32_t>(random()), random() >> 8}}};
    return {.time = time, .peaks = make_peaks({}, summary, {.time = time})};
  }

  Runtime runtime_{1};
};

TEST(PeakIndexTest, EveryStepEqualsTheSumOfItsIntervals) {
  for (const std::uint64_t seed : list_seeds(8)) {
    PeakLog log(seed, std::size_t{3} << (seed % 8 + 4));
    for (int attempt = 0; attempt < 20; ++attempt) {
      std::vector<UnixMicros> times(2 + (log.random() % 30));
      std::ranges::generate(times, [&] { return log.random() % (log.end_time + 50); });
      std::ranges::sort(times);
      const StepPeaks peaks = log.collect_peaks(times);
      EXPECT_EQ(peaks.recorded, (TimeRange{log.intervals.front().time.from, log.end_time}));
      times.front() -= times.front() % kInterval;
      for (std::size_t step = 0; step < peaks.steps.size(); ++step) {
        ASSERT_EQ(peaks.steps[step], log.sum_intervals(times[step], times[step + 1]))
            << "seed=" << seed << " step=" << step;
      }
    }
  }
}

TEST(PeakIndexTest, ADayOfIntervalsHasSmallRecordsAndFewReads) {
  PeakLog log(1, 17'280);
  for (const auto& [version, index] : log.records) {
    ASSERT_LE(index->size(), (4 * kPeakIndexFanOut) + 40);
  }
  std::vector<UnixMicros> times;
  for (int step = 0; step <= 60; ++step) {
    times.push_back(log.end_time * step / 60);
  }
  std::ignore = log.collect_peaks(times);
  EXPECT_LE(log.read_count, 3U * 60);
}

TEST(PeakIndexTest, StepsAreCompleteFromTheStatedTimeAfterRetention) {
  PeakLog log(1, 1000);
  log.records.erase(log.records.begin(), log.records.find(log.records.size() / 2));
  std::vector<UnixMicros> times;
  for (UnixMicros time = 0; time < log.end_time + 100; time += 100) {
    times.push_back(time);
  }
  const StepPeaks peaks = log.collect_peaks(times);
  EXPECT_GT(peaks.recorded->from, log.end_time / 4);
  EXPECT_LT(peaks.recorded->from, log.end_time * 3 / 4);
  for (std::size_t step = 0; step < peaks.steps.size(); ++step) {
    if (times[step] >= peaks.recorded->from) {
      EXPECT_EQ(peaks.steps[step], log.sum_intervals(times[step], times[step + 1]));
    }
  }
}

PeakSpan make_interval(UnixMicros from, std::uint64_t link_count) {
  const TimeRange time{from, from + kInterval};
  return {.time = time, .peaks = make_peaks({}, {.unique_links = link_count}, {.time = time})};
}

TEST(PeakIndexTest, IntervalsAfterAClockCorrectionAreFoundWithTheEarlierOnes) {
  PeakLog log(1, 300);
  const Peaks earlier = log.sum_intervals(0, log.end_time);
  const UnixMicros corrected_time = 20 * kInterval;
  for (int count = 0; count < 40; ++count) {
    const auto [version, index] = *log.records.rbegin();
    log.intervals.push_back(make_interval(corrected_time + (count * kInterval), 5000 + count));
    log.records[version + 1] = std::make_shared<const PeakIndex>(
        append_peak_intervals(*index, version, {log.intervals.back()}));
  }
  const std::vector<UnixMicros> times = {0, 25 * kInterval, 38 * kInterval, log.end_time};
  const StepPeaks peaks = log.collect_peaks(times);
  for (std::size_t step = 0; step < peaks.steps.size(); ++step) {
    EXPECT_EQ(peaks.steps[step], log.sum_intervals(times[step], times[step + 1]));
  }
  EXPECT_EQ(log.collect_peaks({0, log.end_time}).steps[0].cut_count, earlier.cut_count + 40);
}

TEST(PeaksTest, PacketCountsOfDifferentSamplingRatesAreNeverComparedAsEquals) {
  const auto make_window = [](std::uint32_t rate) {
    return Window{.valid = {0, 1}, .end_totals = FeedTotals{.sampling_rate = rate}};
  };
  const std::vector mixed = {make_window(1), make_window(100)};
  Peaks peaks = make_peaks(mixed, {.valid_packets = 1'000'000, .unique_links = 7}, {});
  peaks += make_peaks(std::span(mixed).first(1), {.valid_packets = 500, .unique_links = 1}, {});
  peaks += make_peaks(std::span(mixed).last(1), {.valid_packets = 6, .unique_links = 1}, {});
  EXPECT_EQ(peaks.values[0], (Peak{.value = 6, .sampling_rate = 100}));
  EXPECT_EQ(peaks.values[1], Peak{.value = 7});
}

}  // namespace
}  // namespace trafmat
