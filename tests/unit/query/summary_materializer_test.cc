#include "query/publish/summary_materializer.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

constexpr std::uint64_t kWindowSize = get_window_size(kMinStoredLevel);

// Fails the first window of kMinStoredLevel with kDataLoss. Returns that level's next cut, once the
// feed has sealed `window_count` windows.
Cut get_cut_after_data_loss(std::uint64_t window_count) {
  Frontier frontier{.feeds = {{.feed = 0, .sealed_end = kWindowSize}}};
  SummaryMaterializer materializer(frontier);
  EXPECT_EQ(materializer.take_actions(frontier, TimePoint()).evaluations.size(), 1U);
  materializer.complete_evaluation({kMinStoredLevel, 0}, Error{ErrorCode::kDataLoss, "lost"},
                                   TimePoint());
  frontier.feeds.front().sealed_end = window_count * kWindowSize;
  return materializer.take_actions(frontier, TimePoint() + std::chrono::minutes(1))
      .evaluations.at(0)
      .cut;
}

TEST(SummaryMaterializerTest, EvaluationIsRepeatedAfterDataLoss) {
  EXPECT_EQ(get_cut_after_data_loss(2), (Cut{{0, {0, kWindowSize}}}));
}

TEST(SummaryMaterializerTest, LostWindowIsSkippedBeforeItsSuccessorCanExpire) {
  EXPECT_EQ(get_cut_after_data_loss(6), (Cut{{0, {kWindowSize, 2 * kWindowSize}}}));
}

TEST(SummaryMaterializerTest, LostWindowOfARetiredFeedIsSkippedWhenAnotherFeedAdvances) {
  Frontier frontier{.feeds = {{.feed = 0, .sealed_end = kWindowSize}}};
  SummaryMaterializer materializer(frontier);
  ASSERT_EQ(materializer.take_actions(frontier, TimePoint()).evaluations.size(), 1U);
  materializer.complete_evaluation({kMinStoredLevel, 0}, Error{ErrorCode::kDataLoss, "lost"},
                                   TimePoint());
  frontier.feeds.front().final_offset = kWindowSize;
  frontier.feeds.push_back({.feed = 1, .sealed_end = 6 * kWindowSize});
  frontier.feeds.back().join_offset = kWindowSize;
  EXPECT_EQ(materializer.take_actions(frontier, TimePoint() + std::chrono::minutes(1))
                .evaluations.at(0)
                .cut,
            (Cut{{1, {kWindowSize, 2 * kWindowSize}}}));
}

TEST(SummaryMaterializerTest, WindowIsSkippedOnlyAfterItsFeedWasFarAheadForTheHorizon) {
  Frontier frontier{.feeds = {{.feed = 0}, {.feed = 1}}};
  SummaryMaterializer materializer(frontier);
  frontier.feeds[0].sealed_end = kWindowSize;
  frontier.feeds[1].sealed_end = 100 * kWindowSize;
  EXPECT_EQ(materializer.take_actions(frontier, TimePoint()).evaluations.size(), 1U);
  EXPECT_TRUE(materializer.take_actions(frontier, TimePoint() + kLiveHorizon / 2)
                  .overtaken_windows.empty());

  frontier.feeds[0].sealed_end = 2 * kWindowSize;
  const ArchiveActions actions =
      materializer.take_actions(frontier, TimePoint() + 2 * kLiveHorizon);
  EXPECT_EQ(actions.overtaken_windows, (std::vector<MergedWindowId>{{kMinStoredLevel, 0}}));
  EXPECT_TRUE(actions.evaluations.empty());
}

TEST(SummaryMaterializerTest, SummaryWaitsForThoseOfEarlierWindows) {
  Frontier frontier{.feeds = {{.feed = 0}}};
  SummaryMaterializer materializer(frontier);
  frontier.feeds[0].sealed_end = 2 * kWindowSize;
  ASSERT_EQ(materializer.take_actions(frontier, TimePoint()).evaluations.size(), 3U);
  const auto summary = std::make_shared<const CutSummary>();
  std::vector<CutSummaryPtr> stored;

  materializer.complete_evaluation({kMinStoredLevel, 1}, summary, TimePoint());
  materializer.write_summaries(frontier, stored);
  EXPECT_TRUE(stored.empty());
  EXPECT_EQ(frontier.archived_window_counts[0], 0U);

  materializer.complete_evaluation({kMinStoredLevel, 0}, summary, TimePoint());
  materializer.write_summaries(frontier, stored);
  EXPECT_EQ(frontier.archived_window_counts[0], 2U);
}

}  // namespace
}  // namespace trafmat
