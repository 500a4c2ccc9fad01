#include "workload/rate_search.h"

#include "support/test_utilities.h"

namespace trafmat {
namespace {

TEST(RateSearchTest, EndsWithinFivePercentBelowTheLimit) {
  for (const double limit : {20.0, 100.0, 101.0, 777.0}) {
    const Result<double> result =
        find_highest_valid_rate(100, [&](double rate) { return rate <= limit; });
    ASSERT_OK(result);
    EXPECT_LE(*result, limit);
    EXPECT_GT(*result * 1.05, limit);
  }
}

TEST(RateSearchTest, FailsWithoutAValidRate) {
  EXPECT_EQ(find_highest_valid_rate(100, [](double) { return false; }).error().code,
            ErrorCode::kOverloaded);
}

TEST(RateSearchTest, ReturnsTheErrorOfATrial) {
  EXPECT_EQ(
      find_highest_valid_rate(100, [](double) { return Error{ErrorCode::kDiskFull}; }).error().code,
      ErrorCode::kDiskFull);
}

}  // namespace
}  // namespace trafmat
