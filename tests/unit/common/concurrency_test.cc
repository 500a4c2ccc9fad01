#include <gmock/gmock.h>

#include <latch>
#include <numeric>
#include <thread>

#include "common/future.h"
#include "common/service_context.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

class ConcurrencyTest : public testing::Test {
 protected:
  ServiceContext context_{2, 4, 1000};
};

Task<int> return_after(Duration delay, int value) {
  co_await sleep_for(delay);
  co_return value;
}

TEST_F(ConcurrencyTest, FutureKeepsFirstValueSetFromAnotherThread) {
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const Future<int> future;
    context_.workers.post(Priority::kQuery, [=] {
      future.set_value(iteration);
      future.set_value(-1);
    });
    ASSERT_EQ(context_.runtime.run_blocking(future.wait()), iteration);
  }
}

TEST_F(ConcurrencyTest, UnsetFutureTimesOut) {
  EXPECT_FALSE(context_.runtime.run_blocking(Future<int>().wait_for(1ms)));
}

TEST_F(ConcurrencyTest, GatherPreservesTaskOrder) {
  std::vector<Task<int>> tasks;
  tasks.push_back(return_after(20ms, 1));
  tasks.push_back(run_on(context_.runtime.get_control_executor(), return_after(0ms, 2)));
  tasks.push_back(context_.workers.run(Priority::kMerge, [] { return 3; }));
  tasks.push_back(call_on(context_.runtime.get_next_executor(), [] { return 4; }));
  EXPECT_THAT(context_.runtime.run_blocking(gather_results(std::move(tasks))),
              testing::ElementsAre(1, 2, 3, 4));
}

TEST_F(ConcurrencyTest, ParallelRunVisitsEachIndexOnce) {
  std::vector<int> visit_counts(5000);
  context_.runtime.run_blocking(context_.workers.run_parallel(
      Priority::kQuery, visit_counts.size(), [&](std::size_t index) { ++visit_counts[index]; }));
  EXPECT_THAT(visit_counts, testing::Each(1));
}

TEST(WorkerPoolTest, JobsStartInPriorityOrder) {
  std::latch all_posted(1);
  std::latch all_finished(3);
  std::vector<Priority> order;
  WorkerPool workers(1);
  std::latch started(1);
  workers.post(Priority::kBackgroundQuery, [&] {
    started.count_down();
    all_posted.wait();
  });
  started.wait();
  for (const Priority priority : {Priority::kQuery, Priority::kMerge, Priority::kIngest}) {
    workers.post(priority, [&, priority] {
      order.push_back(priority);
      all_finished.count_down();
    });
  }
  all_posted.count_down();
  all_finished.wait();
  EXPECT_THAT(order, testing::ElementsAre(Priority::kIngest, Priority::kMerge, Priority::kQuery));
}

TEST(WorkerPoolTest, CpuTimeIncludesARunningJob) {
  constexpr Duration kMinTime = std::chrono::milliseconds(20);
  std::atomic<bool> should_end = false;
  WorkerPool workers(1);
  workers.post(Priority::kBackgroundQuery, [&] {
    while (!should_end) {
    }
  });
  EXPECT_TRUE(wait_until([&] { return workers.get_cpu_time(Priority::kQuery) >= kMinTime; }));
  EXPECT_EQ(workers.get_cpu_time(Priority::kMerge), Duration::zero());
  should_end = true;
}

TEST(WorkerPoolTest, SaturatedIngestDoesNotStarveOtherClasses) {
  std::atomic<int> read_count = 0;
  WorkerPool workers(1);
  std::function<void()> repeat_job = [&] { workers.post(Priority::kIngest, repeat_job); };
  repeat_job();
  repeat_job();
  for (const Priority priority : {Priority::kMerge, Priority::kQuery, Priority::kBackgroundQuery}) {
    workers.post(priority, [&] { ++read_count; });
  }
  EXPECT_TRUE(wait_until([&] { return read_count == 3; }));
  workers.stop();
}

TEST(WorkerPoolTest, SaturatedSealsLeaveQueriesAnEqualShare) {
  constexpr int kJobCount = 400'000;
  std::atomic<int> job_count = 0;
  std::atomic<int> query_count = 0;
  WorkerPool workers(1);
  std::function<void(Priority)> repeat_job = [&](Priority priority) {
    workers.post(priority, [&, priority] {
      query_count += priority == Priority::kQuery ? 1 : 0;
      if (++job_count < kJobCount) {
        repeat_job(priority);
      }
    });
  };
  workers.post(Priority::kIngest, [&] {
    repeat_job(Priority::kMerge);
    repeat_job(Priority::kQuery);
  });
  EXPECT_TRUE(wait_until([&] { return job_count >= kJobCount; }));
  workers.stop();
  EXPECT_GT(query_count, kJobCount / 4);
}

TEST(WorkerPoolTest, QueueingDelayIncludesCallsThatHaveNotStarted) {
  std::latch measured(1);
  WorkerPool workers(1);
  workers.post(Priority::kIngest, [&] { measured.wait(); });
  workers.post(Priority::kMerge, [] {});
  EXPECT_TRUE(wait_until([&] { return workers.get_queueing_delay(Priority::kMerge) > 20ms; }));
  EXPECT_EQ(workers.get_queueing_delay(Priority::kQuery), Duration::zero());
  measured.count_down();
}

TEST(WorkerPoolTest, BackgroundQueriesLeaveHalfOfTheThreadsFree) {
  constexpr int kBackgroundCount = 8;
  std::atomic<int> started_count = 0;
  std::latch query_finished(1);
  std::latch all_finished(kBackgroundCount);
  WorkerPool workers(4);
  for (int index = 0; index < kBackgroundCount; ++index) {
    workers.post(Priority::kBackgroundQuery, [&] {
      ++started_count;
      query_finished.wait();
      all_finished.count_down();
    });
  }
  EXPECT_TRUE(wait_until([&] { return started_count >= 2; }));
  workers.post(Priority::kQuery, [&] {
    EXPECT_EQ(started_count, 2);
    query_finished.count_down();
  });
  all_finished.wait();
}

TEST(WorkerPoolTest, IsSaturatedWhileAllThreadsHaveJobs) {
  std::latch release(1);
  WorkerPool workers(2);
  EXPECT_FALSE(workers.is_saturated());
  for (int index = 0; index < 2; ++index) {
    workers.post(Priority::kQuery, [&] { release.wait(); });
  }
  EXPECT_TRUE(wait_until([&] { return workers.is_saturated(); }));
  release.count_down();
  EXPECT_TRUE(wait_until([&] { return !workers.is_saturated(); }));
}

TEST_F(ConcurrencyTest, StopDestroysCoroutinesSuspendedAcrossLoops) {
  Notifier never_notified;
  std::latch suspended(1);
  const auto wait_forever = [&]() -> Task<> {
    suspended.count_down();
    co_await never_notified.wait();
  };
  spawn_task(context_.runtime.get_next_executor(), [&]() -> Task<> {
    const MemoryReservation reservation = context_.memory.force_reserve(10);
    co_await run_on(context_.runtime.get_control_executor(), wait_forever());
  });
  suspended.wait();
  context_.stop();
  EXPECT_EQ(context_.memory.get_used_bytes(), 0U);
}

TEST(MemoryReclaimerTest, CanBeAddedDuringAReservation) {
  MemoryBudget budget(100);
  int call_count = 0;
  budget.add_reclaimer(
      [&](std::size_t) { budget.add_reclaimer([&call_count](std::size_t) { ++call_count; }); });
  const MemoryReservation reservation = budget.force_reserve(101);
  EXPECT_EQ(call_count, 1);
}

TEST_F(ConcurrencyTest, ReservationReclaimsCacheAndRefusesBeyondLimit) {
  MemoryReservation cache = context_.memory.force_reserve(800);
  context_.memory.add_reclaimer([&](std::size_t byte_count) {
    cache.shrink_to(cache.size() - std::min(byte_count, cache.size()));
  });
  const auto reservation = context_.memory.try_reserve(500);
  EXPECT_TRUE(reservation.has_value());
  EXPECT_EQ(cache.size(), 500U);
  EXPECT_EQ(context_.runtime.run_blocking(context_.memory.reserve(501, 1ms)).error().code,
            ErrorCode::kOverloaded);
}

TEST_F(ConcurrencyTest, OnlyOneLargeJobExceedsTheMemoryBudget) {
  MemoryBudget& memory = context_.memory;
  const auto start_job = [&](std::size_t byte_count, Duration timeout) {
    return start_task(context_.runtime.get_next_executor(),
                      memory.reserve_for_job(byte_count, JobKind::kRead, {timeout, 1h}));
  };
  const auto wait_for_job = [](const Future<MemoryReservation>& job) {
    TRAFMAT_CHECK(wait_until([&] { return job.is_ready(); }));
    return std::move(job.get_value());
  };
  MemoryReservation layers = memory.force_reserve(600);
  MemoryReservation running = wait_for_job(start_job(300, 1h));

  // Despite its timeout, this job waits for the running one, and no other work takes its memory.
  const auto second = start_job(500, 0s);
  ASSERT_TRUE(wait_until([&] { return memory.get_waiting_bytes() == 500; }));
  const auto third = start_job(700, 1h);
  EXPECT_FALSE(memory.try_reserve(50));
  EXPECT_EQ(context_.runtime.run_blocking(memory.reserve_for_job(10, JobKind::kCompute)).size(),
            10U);
  EXPECT_FALSE(second.is_ready());

  running = {};
  running = wait_for_job(second);
  EXPECT_TRUE(
      wait_until([&] { return memory.get_used_bytes() - memory.get_waiting_bytes() == 1100; }));
  EXPECT_FALSE(third.is_ready());
  const MemoryReservation buffers = memory.force_reserve(200);
  running = {};
  ASSERT_TRUE(wait_until([&] { return memory.get_waiting_bytes() == 700; }));
  layers = {};
  EXPECT_EQ(wait_for_job(third).size(), 700U);
}

TEST_F(ConcurrencyTest, LargeJobsDoNotWaitAgainForMemoryThatStayedInUse) {
  MemoryBudget& memory = context_.memory;
  const auto start_job = [&](Duration timeout) {
    return start_task(context_.runtime.get_next_executor(),
                      memory.reserve_for_job(500, JobKind::kRead, {timeout, 1h}));
  };
  const auto finish_job = [](const Future<MemoryReservation>& job) {
    return wait_until([&] { return job.is_ready(); }) &&
           std::exchange(job.get_value(), {}).size() == 500;
  };
  const MemoryReservation layers = memory.force_reserve(1000);
  ASSERT_TRUE(finish_job(start_job(0s)));
  ASSERT_TRUE(finish_job(start_job(1h)));

  MemoryReservation buffers = memory.force_reserve(200);
  const auto waiting_job = start_job(1h);
  EXPECT_TRUE(wait_until([&] { return memory.get_waiting_bytes() == 500; }));
  buffers = {};
  EXPECT_TRUE(finish_job(waiting_job));
}

TEST_F(ConcurrencyTest, TimeoutOfASmallerJobDoesNotSkipTheWaitOfALargerOne) {
  MemoryBudget& memory = context_.memory;
  MemoryReservation layers = memory.force_reserve(1000);
  context_.runtime.run_blocking(memory.reserve_for_job(100, JobKind::kRead, {0s, 1h}));

  const auto job = start_task(context_.runtime.get_next_executor(),
                              memory.reserve_for_job(500, JobKind::kRead, {1h, 1h}));
  ASSERT_TRUE(wait_until([&] { return job.is_ready() || memory.get_waiting_bytes() == 500; }));
  std::this_thread::sleep_for(50ms);
  EXPECT_FALSE(job.is_ready());
  layers = {};
  EXPECT_TRUE(wait_until([&] { return job.is_ready(); }));
}

TEST_F(ConcurrencyTest, JobThatAloneExceedsTheCriticalUseStartsAtItsTimeout) {
  MemoryBudget& memory = context_.memory;
  memory.set_critical_bytes(1200);
  // The second job exceeds the use that the first one's timeout has admitted.
  for (const std::size_t layer_bytes : {0, 1000}) {
    const MemoryReservation layers = memory.force_reserve(layer_bytes);
    const TimePoint timeout_time = Clock::now() + 100ms;
    const auto job = start_task(context_.runtime.get_next_executor(),
                                memory.reserve_for_job(1500, JobKind::kRead, {100ms, 1h}));
    ASSERT_TRUE(wait_until([&] { return job.is_ready(); }));
    EXPECT_GE(Clock::now(), timeout_time);
    EXPECT_EQ(std::exchange(job.get_value(), {}).size(), 1500U);
  }
}

TEST_F(ConcurrencyTest, JobAboveTheCriticalUseWaitsUntilMemoryIsFreed) {
  MemoryBudget& memory = context_.memory;
  memory.set_critical_bytes(1020);
  MemoryReservation layers = memory.force_reserve(1000);
  const auto job = start_task(context_.runtime.get_next_executor(),
                              memory.reserve_for_job(500, JobKind::kRead, {1h, 1h}));
  ASSERT_TRUE(wait_until([&] { return job.is_ready() || memory.get_waiting_bytes() == 500; }));
  EXPECT_FALSE(memory.is_critical());  // The job has allocated nothing.

  layers.shrink_to(521);  // Within the budget's tolerance, but above the critical use.
  std::this_thread::sleep_for(100ms);
  EXPECT_FALSE(job.is_ready());
  layers.shrink_to(520);
  EXPECT_TRUE(wait_until([&] { return job.is_ready(); }));
}

TEST_F(ConcurrencyTest, BlockedLargeJobsDelayOthersOnlyForTheMaximumWaitTime) {
  std::vector<Future<MemoryReservation>> jobs;
  // The first job fits, the second exceeds the limit, and the third finds both running.
  for (int index = 0; index < 3; ++index) {
    jobs.push_back(start_task(context_.runtime.get_next_executor(),
                              context_.memory.reserve_for_job(800, JobKind::kRead, {1h, 50ms})));
    ASSERT_TRUE(wait_until([&] { return jobs.back().is_ready(); }));
  }
  EXPECT_EQ(context_.memory.get_used_bytes(), 2400U);
}

}  // namespace
}  // namespace trafmat
