#include "query/select/cut_quality.h"

#include <gmock/gmock.h>

#include <boost/json/value.hpp>

#include "query/answer_json.h"
#include "query/query_wire.h"

namespace trafmat {
namespace {

Window make_window(FeedId feed, FeedTotals end_totals, OffsetRange valid = {100, 200}) {
  return {
      .feed = feed, .valid = valid, .preceding_loss = {5, 1, 250'000}, .end_totals = end_totals};
}

TEST(CutQualityTest, OnlyWindowsWithPacketsDecideTheCommonRate) {
  const Window sampled = make_window(0, {.sampling_rate = 512, .sampling_begin = 100});
  const Window changed = make_window(1, {.sampling_rate = 512, .sampling_begin = 101});
  const Window empty = make_window(2, {}, {100, 100});
  const Window unrecorded{.feed = 3, .valid = {100, 200}};
  EXPECT_EQ(find_common_sampling_rate(std::array{empty, sampled}), 512u);
  EXPECT_EQ(find_common_sampling_rate(std::array{changed}), std::nullopt);
  EXPECT_EQ(find_common_sampling_rate(std::array{unrecorded}), 1u);
  EXPECT_THAT(check_common_sampling_rate(std::array{sampled, unrecorded}).error().message,
              testing::HasSubstr("1:1 in feeds=3; 1:512 in feeds=0"));
}

TEST(CutQualityTest, SkippedAndLostSamplesAreNotAddedToPackets) {
  const Window unsampled = {
      .feed = 0, .valid = {100, 200}, .sequences = {100, 200}, .end_totals = FeedTotals{}};
  Window sampled = make_window(1, {{12, 1, 250'000}, 1000}, {100, 100});
  sampled.sequences = {100, 600};
  sampled.end_totals->skipped = SkippedCounts{{0, 500}};
  boost::json::object output;
  append_cut_json({.windows = {unsampled, sampled}}, output);
  EXPECT_EQ(output.at("skipped_by_reason"), nullptr);
  EXPECT_EQ(output.at("lost_packets"), nullptr);
  EXPECT_EQ(output.at("sampling_rate"), 1);
}

// Below the retention floor, a stored summary is the only source of a window's fields.
TEST(CutQualityTest, StoredSummaryKeepsLossSamplingAndTheirAbsence) {
  const CutSummary summary{.windows = {make_window(0, {{12, 3, 1'750'000}, 512, 7}),
                                       {.feed = 1, .valid = {100, 200}},
                                       {.feed = 2,
                                        .valid = {100, 200},
                                        .end_totals = FeedTotals{.has_unobserved_time = false}}}};
  const CutSummaryPtr stored = from_wire(to_wire(summary));
  EXPECT_EQ(*stored, summary);

  boost::json::object output;
  append_cut_json({.windows = stored->windows}, output);
  const boost::json::array& windows = output["windows"].as_array();
  EXPECT_EQ(windows[0].at("lost_packets"), 7);
  EXPECT_EQ(windows[0].at("unknown_losses"), 2);
  EXPECT_EQ(windows[0].at("sampling_rate"), 512);
  EXPECT_FALSE(windows[1].as_object().contains("lost_packets"));
  EXPECT_EQ(windows[0].at("unobserved_seconds"), 1.5);
  EXPECT_EQ(output.at("unobserved_seconds"), 1.5);
  EXPECT_EQ(windows[2].at("lost_packets"), 0);
  EXPECT_FALSE(windows[2].as_object().contains("unobserved_seconds"));
}

TEST(CutQualityTest, SkippedPacketsOfEarlierReleasesAreOmittedOrOfUnknownReason) {
  const auto make_skipping_window = [](FeedId feed, SkippedCounts preceding,
                                       std::optional<SkippedCounts> end) {
    return Window{.feed = feed,
                  .valid = {100, 200},
                  .sequences = {110, 217},
                  .end_totals = FeedTotals{.skipped = end},
                  .preceding_skipped = preceding};
  };
  const CutSummary summary{
      .windows = {make_skipping_window(0, {}, std::nullopt),
                  make_skipping_window(1, {}, {{{6, 11}}}),
                  make_skipping_window(2, {{4, 6}}, {{{6, 11}}}),
                  {.feed = 3, .end_totals = FeedTotals{.skipped = SkippedCounts{}}}}};
  EXPECT_EQ(*from_wire(to_wire(summary)), summary);

  boost::json::object output;
  append_cut_json({.windows = {summary.windows[0]}}, output);
  EXPECT_FALSE(output.contains("skipped_by_reason"));
  append_cut_json({.windows = summary.windows}, output);
  const boost::json::array& windows = output["windows"].as_array();
  EXPECT_FALSE(windows[0].as_object().contains("skipped_by_reason"));
  EXPECT_EQ(windows[1].at("skipped_by_reason"), (boost::json::object{{"unknown", 7}}));
  EXPECT_EQ(windows[2].at("skipped_by_reason"), (boost::json::object{{"not_ip", 2}, {"ipv6", 5}}));
  EXPECT_EQ(output.at("skipped_by_reason"),
            (boost::json::object{{"not_ip", 2}, {"ipv6", 5}, {"unknown", 14}}));
}

}  // namespace
}  // namespace trafmat
