#include "query/history/peak_writer.h"

#include <gtest/gtest.h>

#include "query/query_wire.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

PeakSpan make_span(UnixMicros from, std::uint64_t packet_count) {
  const TimeRange time{from, from + 5};
  return {.time = time, .peaks = make_peaks({}, {.valid_packets = packet_count}, {.time = time})};
}

RecordedInterval make_deferred_interval(UnixMicros from) {
  const TimeRange time{from, from + 5};
  return {.span = {.time = time, .peaks = {.skipped_cut_count = 1}},
          .deferred = IntervalCut{time, from - 5, 3, {{.feed = 2, .valid = {10, 20}}}}};
}

class PeakWriterTest : public testing::Test {
 protected:
  // Returns whether a record was needed. If so, it becomes `record_`, through its stored form.
  bool write_record(Duration elapsed) {
    Frontier next = *record_.frontier;
    ++next.version;
    PublisherRecord record;
    if (!writer_.write_peaks(TimePoint() + elapsed, next, record)) {
      return false;
    }
    record.frontier = std::make_shared<const Frontier>(next);
    record_ = *decode_publisher_record(encode_publisher_record(record), true);
    return true;
  }

  [[nodiscard]] std::uint64_t get_packet_gauge() const {
    return record_.frontier->gauges.values[0];
  }

  PublisherRecord record_{.frontier = std::make_shared<const Frontier>()};
  PeakWriter writer_{{}, TimePoint()};
};

TEST_F(PeakWriterTest, PeakIsInTheGaugesForAMinuteWhateverItsTime) {
  EXPECT_FALSE(write_record(0s));
  writer_.add_interval({.span = make_span(1'000'000'000, 9)});
  ASSERT_TRUE(write_record(10s));
  writer_.add_interval({.span = make_span(5, 4)});
  ASSERT_TRUE(write_record(30s));

  EXPECT_FALSE(write_record(69s));
  EXPECT_EQ(get_packet_gauge(), 9U);
  EXPECT_TRUE(write_record(70s));
  EXPECT_EQ(get_packet_gauge(), 4U);
  EXPECT_TRUE(write_record(90s));
  EXPECT_EQ(get_packet_gauge(), 0U);
  EXPECT_FALSE(write_record(1h));
}

TEST_F(PeakWriterTest, SuccessorKeepsTheGaugesForAMinute) {
  writer_.add_interval({.span = make_span(0, 9)});
  ASSERT_TRUE(write_record(0s));
  writer_ = PeakWriter(record_.frontier->gauges, TimePoint() + 1h);

  EXPECT_FALSE(write_record(1h + 59s));
  EXPECT_EQ(get_packet_gauge(), 9U);
  EXPECT_TRUE(write_record(1h + 60s));
  EXPECT_EQ(get_packet_gauge(), 0U);
}

TEST_F(PeakWriterTest, DeferredIntervalIsRequeuedAbandonedOrStoredLate) {
  writer_.add_interval(make_deferred_interval(10));
  writer_.add_interval(make_deferred_interval(15));
  ASSERT_TRUE(write_record(0s));
  const IntervalCut first = *make_deferred_interval(10).deferred;
  EXPECT_EQ(record_.deferred_intervals.at(0), first);
  EXPECT_EQ(record_.frontier->deferred_intervals, (OffsetRange{0, 2}));
  EXPECT_EQ(record_.frontier->gauges, TrafficGauges());

  writer_.add_outcome({.queue_begin = 1, .requeued = first});
  ASSERT_TRUE(write_record(100s));
  EXPECT_EQ(record_.deferred_intervals, std::vector{first});
  EXPECT_EQ(record_.frontier->deferred_intervals, (OffsetRange{1, 3}));

  writer_.add_outcome({.queue_begin = 2});
  ASSERT_TRUE(write_record(200s));
  EXPECT_EQ(record_.frontier->gauges, TrafficGauges{.abandoned_interval_count = 1});

  writer_.add_outcome({.queue_begin = 3, .span = make_span(10, 7)});
  ASSERT_TRUE(write_record(300s));
  EXPECT_TRUE(record_.frontier->deferred_intervals.empty());
  EXPECT_EQ(record_.late_index, PeakIndex{make_span(10, 7)});
  EXPECT_EQ(record_.frontier->late_index_version, record_.frontier->version);
  EXPECT_EQ(record_.frontier->gauges, TrafficGauges{.values = {7}});
}

}  // namespace
}  // namespace trafmat
