#include "query/history/interval_cutter.h"

#include <gtest/gtest.h>

#include "support/test_utilities.h"
#include "unit/query/query_cluster.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

// Retention has deleted a part of feed 0's frames of 20 minutes ago. The feed also has 100 packets
// of 10 minutes ago, and 7 of 5 minutes ago.
class IntervalCutterTest : public testing::Test {
 protected:
  struct Totals {
    std::uint64_t packet_count = 0;
    std::size_t expired_interval_count = 0;
  };

  void SetUp() override {
    ASSERT_TRUE(wait_until([&] {
      cluster_.append_packets(0, get_window_size(kMaxLevel), get_past_time(20));
      const Result<FrameBoundary> boundary = cluster_.nodes.get_node(0).run_blocking(
          find_frame_boundary(cluster_.get_logs(0), 0, get_tail(), get_past_time(30)));
      return !boundary && boundary.error().code == ErrorCode::kExpired;
    }));
    cluster_.append_packets(0, 100, get_past_time(10));
    cluster_.append_packets(0, 7, get_past_time(5));
  }

  [[nodiscard]] UnixMicros get_past_time(int minutes) const {
    return now_ - (minutes * 1min / 1us);
  }

  LogTail get_tail() { return cluster_.wait_for_writer(0)->get_tail(); }

  // Starts 30 minutes ago, as after a backward clock step, with a cursor at `valid_end`.
  Totals cut_intervals(std::uint64_t valid_end) {
    TestNode& node = cluster_.nodes.get_node(0);
    IntervalCutter cutter(1min, get_past_time(30), {{0, {.valid_end = valid_end}}},
                          IntervalStore::kRollups, node.view, cluster_.get_logs(0));
    Totals totals;
    while (cutter.get_next_time() < get_past_time(3)) {
      if (const auto interval = node.run_blocking(cutter.cut_next_interval())) {
        totals.expired_interval_count += interval->has_expired_packets ? 1 : 0;
        for (const Window& window : interval->cut.windows) {
          totals.packet_count += window.valid.end - window.valid.begin;
        }
      }
    }
    return totals;
  }

  UnixMicros now_ = get_unix_micros();
  QueryCluster cluster_{
      {.node_count = 1,
       .log = {.feed_retention = {.max_bytes = 1}, .retention_delay = 0s, .segment_bytes = 1}}};
};

TEST_F(IntervalCutterTest, ExpiredTimesDoNotRepeatCountedPackets) {
  const Totals totals = cut_intervals(get_tail().valid_end - 7);
  EXPECT_EQ(totals.packet_count, 7U);
  EXPECT_EQ(totals.expired_interval_count, 0U);
}

TEST_F(IntervalCutterTest, ExpiredTimesDoNotResetACursorAtTheTail) {
  const Totals totals = cut_intervals(get_tail().valid_end);
  EXPECT_EQ(totals.packet_count, 0U);
  EXPECT_EQ(totals.expired_interval_count, 0U);
}

TEST_F(IntervalCutterTest, ExpiredCursorIsReportedAndLaterPacketsAreCounted) {
  const Totals totals = cut_intervals(0);
  EXPECT_EQ(totals.packet_count, 107U);
  EXPECT_GT(totals.expired_interval_count, 0U);
}

// The feed has been unreachable for 15 minutes, and the next interval began 2 minutes ago.
TEST_F(IntervalCutterTest, FramesOfAPendingFeedKeepTheirTimes) {
  TestNode& node = cluster_.nodes.get_node(0);
  const auto align_time = [&](int minutes) {
    return get_past_time(minutes) / (1min / 1us) * (1min / 1us);
  };
  const PeakCursors cursors{
      {0, {.valid_end = get_tail().valid_end - 107, .pending_time = align_time(15)}}};
  using Entry = std::pair<UnixMicros, std::uint64_t>;
  const auto list_intervals = [&](IntervalStore store) {
    IntervalCutter cutter(1min, get_past_time(2), cursors, store, node.view, cluster_.get_logs(0));
    std::vector<Entry> entries;
    while (cutter.get_delay() == Duration::zero()) {
      if (const auto interval = node.run_blocking(cutter.cut_next_interval())) {
        entries.emplace_back(interval->cut.get_frame_times().from,
                             interval->cut.windows.at(0).valid.size());
      }
    }
    EXPECT_FALSE(cutter.get_cursors().at(0).pending_time);
    return entries;
  };
  EXPECT_EQ(list_intervals(IntervalStore::kRollups),
            (std::vector<Entry>{{align_time(10), 100}, {align_time(5), 7}}));
  EXPECT_EQ(list_intervals(IntervalStore::kPeaks), (std::vector<Entry>{{align_time(10), 107}}));
}

}  // namespace
}  // namespace trafmat
