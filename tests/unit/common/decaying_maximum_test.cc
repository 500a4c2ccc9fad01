#include "common/decaying_maximum.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

TEST(DecayingMaximumTest, RisesAtOnceAndFallsAtItsRate) {
  DecayingMaximum maximum(/*decay_per_second=*/10);
  EXPECT_EQ(maximum.add_sample(50, TimePoint(1s)), 50U);
  EXPECT_EQ(maximum.add_sample(0, TimePoint(3s)), 30U);
  EXPECT_EQ(maximum.add_sample(40, TimePoint(4s)), 40U);
  EXPECT_EQ(maximum.add_sample(0, TimePoint(1h)), 0U);
}

}  // namespace
}  // namespace trafmat
