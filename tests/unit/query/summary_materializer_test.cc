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
  EXPECT_EQ(materializer.start_evaluations(frontier, TimePoint()).size(), 1U);
  materializer.complete_evaluation(kMinStoredLevel, Error{ErrorCode::kDataLoss, "lost"},
                                   TimePoint());
  frontier.feeds.front().sealed_end = window_count * kWindowSize;
  return materializer.start_evaluations(frontier, TimePoint() + std::chrono::minutes(1)).at(0).cut;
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
  ASSERT_EQ(materializer.start_evaluations(frontier, TimePoint()).size(), 1U);
  materializer.complete_evaluation(kMinStoredLevel, Error{ErrorCode::kDataLoss, "lost"},
                                   TimePoint());
  frontier.feeds.front().final_offset = kWindowSize;
  frontier.feeds.push_back({.feed = 1, .sealed_end = 6 * kWindowSize});
  frontier.feeds.back().join_offset = kWindowSize;
  EXPECT_EQ(
      materializer.start_evaluations(frontier, TimePoint() + std::chrono::minutes(1)).at(0).cut,
      (Cut{{1, {kWindowSize, 2 * kWindowSize}}}));
}

}  // namespace
}  // namespace trafmat
