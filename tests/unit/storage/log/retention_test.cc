#include "storage/log/maintenance/retention.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kWindow = get_window_size(kMaxLevel);
constexpr std::uint64_t kValidEnd = 15 * kWindow;

// Ten segments of 100 bytes, 10 sequence numbers, 1.5 windows and 1 ms each.
class RetentionTest : public testing::Test {
 protected:
  RetentionTest() {
    for (std::uint64_t index = 0; index < 10; ++index) {
      segments_.push_back(
          {.extent = {.sequences = {10 * index, 10 * (index + 1)},
                      .valid = {index * kValidEnd / 10, (index + 1) * kValidEnd / 10},
                      .last_time = static_cast<UnixMicros>(1000 * (index + 1)),
                      .byte_count = 100}});
    }
  }

  [[nodiscard]] RetentionInput make_input(RetentionLimits limits) const {
    return {segments_, 1000, limits, 10'000};
  }

  std::deque<StoredSegment> segments_;
};

TEST_F(RetentionTest, NothingExpiresWithoutExceededLimit) {
  for (const RetentionLimits limits : {RetentionLimits{}, RetentionLimits{1000, 9ms}}) {
    EXPECT_EQ(compute_feed_floor(make_input(limits), kValidEnd), RetentionFloor{});
    EXPECT_EQ(compute_publisher_floor(make_input(limits)), RetentionFloor{});
  }
}

TEST_F(RetentionTest, SizeLimitIsMet) {
  EXPECT_EQ(compute_feed_floor(make_input({.max_bytes = 850}), kValidEnd),
            (RetentionFloor{4 * kWindow, 20}));
  EXPECT_EQ(compute_publisher_floor(make_input({.max_bytes = 850})), (RetentionFloor{0, 20}));
}

TEST_F(RetentionTest, LoweredSizeLimitKeepsTheLastPacketsOfALargerSegment) {
  for (const std::uint64_t part_bytes : {0, 500, 990}) {
    segments_ = {{.extent = {.sequences = {0, 10},
                             .valid = {0, 100 * kWindow},
                             .byte_count = 1000 - part_bytes,
                             .part_bytes = part_bytes}}};

    EXPECT_EQ(compute_feed_floor(make_input({.max_bytes = 500}), 101 * kWindow),
              (RetentionFloor{51 * kWindow, 0}));
  }
}

TEST_F(RetentionTest, NewestClosedSegmentIsKeptBelowTheFloor) {
  EXPECT_EQ(compute_feed_floor(make_input({.max_bytes = 1}), 2 * kValidEnd),
            (RetentionFloor{16 * kWindow, 90}));
}

TEST_F(RetentionTest, AgeLimitKeepsNewerPacketsAndTheOneBelowTheFloor) {
  EXPECT_EQ(compute_feed_floor(make_input({.max_age = 7ms}), kValidEnd),
            (RetentionFloor{3 * kWindow, 10}));
}

TEST_F(RetentionTest, AgeLimitKeepsTheFrontierThatAppliedAtTheLimit) {
  // At 2,500 us, the newest frontier can be that of 2,000 us, in the second segment.
  EXPECT_EQ(compute_publisher_floor({segments_, 1000, {.max_age = 7ms}, 9500}),
            (RetentionFloor{0, 10}));
}

TEST_F(RetentionTest, NewestSealedWindowAndLastSegmentNeverExpire) {
  const RetentionInput input = make_input({.max_bytes = 1});

  EXPECT_EQ(compute_feed_floor(input, kValidEnd + 5), (RetentionFloor{14 * kWindow, 90}));
  EXPECT_EQ(compute_feed_floor(input, kWindow - 1), RetentionFloor{});
  EXPECT_EQ(compute_publisher_floor(input), (RetentionFloor{0, 90}));
}

}  // namespace
}  // namespace trafmat
