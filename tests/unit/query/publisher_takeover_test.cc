#include <gtest/gtest.h>

#include "query/publish/publisher_state.h"

namespace trafmat {
namespace {

constexpr UnixMicros kStartTime = 1'800'000'000'000'000;

// A publisher that continues from `frontier`, with feed 0 and the added feed 1.
PublisherState take_over(const Frontier& frontier) {
  static const PublisherConfig kConfig;
  PublisherState state(kConfig, std::make_shared<const Frontier>(frontier),
                       {TimePoint() + std::chrono::hours(1), kStartTime}, /*is_migrated=*/false);
  state.set_feeds({{.id = 0}, {.id = 1, .is_initial = false}});
  return state;
}

TEST(PublisherTakeoverTest, FeedThatOnlyLostRecordsListedMayHaveEarlierFrames) {
  PublisherState state = take_over({.version = 5, .time = 1, .feeds = {{.feed = 0}}});
  const FrontierPtr frontier = state.take_actions().record.value().frontier;
  EXPECT_TRUE(frontier->find_feed(1)->may_have_frame_in({100, 200}));
}

TEST(PublisherTakeoverTest, FeedAddedDuringAFailoverHasNoFrameInASealedRange) {
  PublisherState state = take_over({.version = 5, .time = 200, .feeds = {{.feed = 0}}});
  const FrontierPtr frontier = state.take_actions().record.value().frontier;
  EXPECT_FALSE(frontier->find_feed(1)->may_have_frame_in({100, 200}));
  EXPECT_TRUE(frontier->find_feed(1)->may_have_frame_in({201, 202}));
}

TEST(PublisherTakeoverTest, SuccessorEvaluatesTheCutOfARetirementInTheLastRecord) {
  constexpr std::uint64_t kSize = get_window_size(kMinStoredLevel);
  const FeedFrontier retired{
      .feed = 1, .sealed_end = kSize, .is_retired = true, .retirement_time = 200};
  PublisherState state =
      take_over({.version = 5, .time = 200, .feeds = {{.feed = 0, .sealed_end = kSize}, retired}});
  const PublisherActions actions = state.take_actions();
  ASSERT_EQ(actions.rounds.size(), 1U);
  EXPECT_EQ(actions.rounds[0].cuts.at(0), (Cut{{0, {0, kSize}}}));
}

TEST(PublisherTakeoverTest, RollbackOfAnAddedFeedBeginsAtItsAddition) {
  const FeedFrontier added{.feed = 1, .min_frame_time = 700, .watermark = {10, 10, 900, 1}};
  PublisherState state = take_over({.version = 5, .time = 1000, .feeds = {{.feed = 0}, added}});
  ASSERT_FALSE(state.take_actions().record.has_value());
  state.complete_poll(0, PolledTail());
  state.complete_poll(1, PolledTail{.epoch = 2, .rollback_end = FeedWatermark()});
  const FrontierPtr frontier = state.take_actions().record.value().frontier;
  EXPECT_EQ(frontier->rollbacks.at(0).time.from, 700);
}

}  // namespace
}  // namespace trafmat
