#include "query/execute/deferral.h"

#include <gtest/gtest.h>

#include <array>
#include <atomic>

#include "common/service_context.h"

namespace trafmat {
namespace {

void expect_each_job_runs_once(Deferral& deferral) {
  ServiceContext context(1, 4, std::size_t{64} << 20);
  std::array<std::atomic<int>, 100> run_counts{};
  context.runtime.run_blocking(
      deferral.run_jobs({context.workers, context.memory, Priority::kBackgroundQuery},
                        run_counts.size(), [&](std::size_t index) { ++run_counts.at(index); }));
  for (const std::atomic<int>& run_count : run_counts) {
    EXPECT_EQ(run_count, 1);
  }
}

TEST(DeferralTest, IntermittentConditionSkipsAndRepeatsNoJob) {
  std::atomic<int> call_count = 0;
  Deferral deferral;
  deferral.set_condition([&] { return ++call_count % 3 == 0; });
  expect_each_job_runs_once(deferral);
}

TEST(DeferralTest, PermanentConditionDefersOnlyForMaxTotalTime) {
  constexpr Duration kMaxTotalTime = std::chrono::milliseconds(50);
  Deferral deferral(kMaxTotalTime);
  deferral.set_condition([] { return true; });
  const TimePoint start_time = Clock::now();
  expect_each_job_runs_once(deferral);
  EXPECT_GE(Clock::now() - start_time, kMaxTotalTime);
}

}  // namespace
}  // namespace trafmat
