#include <gmock/gmock.h>

#include <numeric>
#include <thread>

#include "common/future.h"
#include "common/service_context.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kLimitBytes = 1000;
constexpr JobTimeouts kNoWait{0s, 0s};
constexpr JobTimeouts kLongBlocking{0s, 1h};

class MemoryBudgetTest : public testing::Test {
 protected:
  using Job = Future<MemoryReservation>;

  // Returns a reservation that shrinks when `pool` is reclaimed.
  const MemoryReservation& fill_pool(MemoryPool pool, std::size_t byte_count) {
    const auto cache = std::make_shared<MemoryReservation>(memory_.force_reserve(byte_count, pool));
    caches_.push_back(cache);
    memory_.add_reclaimer(
        [cache = cache.get()](std::size_t count) {
          cache->shrink_to(cache->size() - std::min(count, cache->size()));
        },
        pool);
    return *cache;
  }

  Job start_job(std::size_t byte_count, JobKind kind, JobTimeouts timeouts) {
    return start_task(executor_, memory_.reserve_for_job(byte_count, kind, timeouts));
  }

  static MemoryReservation wait_for_job(const Job& job) {
    TRAFMAT_CHECK(wait_until([&] { return job.is_ready(); }));
    return std::move(job.get_value());
  }

  void expect_waiting(const Job& job, std::size_t waiting_bytes) const {
    EXPECT_TRUE(wait_until([&] { return memory_.get_waiting_bytes() == waiting_bytes; }));
    std::this_thread::sleep_for(100ms);
    EXPECT_FALSE(job.is_ready());
  }

  ServiceContext context_{2, 1, kLimitBytes};
  MemoryBudget& memory_ = context_.memory;
  const Executor executor_ = context_.runtime.get_next_executor();
  std::vector<std::shared_ptr<MemoryReservation>> caches_;
};

TEST(MemoryPoolTest, MinimumsAddUpToTheBudget) {
  const auto add_share = [](double sum, const MemoryPoolInfo& pool) {
    return sum + pool.min_share;
  };
  EXPECT_DOUBLE_EQ(std::accumulate(kMemoryPools.begin(), kMemoryPools.end(), 0.0, add_share), 1);
}

TEST_F(MemoryBudgetTest, PoolsYieldInOrderWhatTheyBorrowedAndThenTheirMinimums) {
  const MemoryReservation& layers = fill_pool(MemoryPool::kLayers, 600);
  const MemoryReservation& scans = fill_pool(MemoryPool::kScans, 400);

  const MemoryReservation first = memory_.force_reserve(420);
  EXPECT_EQ(scans.size(), 80U);
  EXPECT_EQ(layers.size(), 500U);

  const MemoryReservation second = memory_.force_reserve(470);
  EXPECT_EQ(scans.size(), 30U);
  EXPECT_EQ(layers.size(), 80U);
  EXPECT_EQ(memory_.get_pool_bytes(MemoryPool::kScans), 30U);
  EXPECT_EQ(memory_.get_pool_bytes(MemoryPool::kWork), 890U);
}

TEST_F(MemoryBudgetTest, OptionalWorkTakesNoMinimumAndReclaimsNothingIfItCannotFit) {
  const MemoryReservation& scans = fill_pool(MemoryPool::kScans, 400);
  const MemoryReservation work = memory_.force_reserve(500);
  EXPECT_FALSE(memory_.try_borrow(501));
  EXPECT_EQ(scans.size(), 400U);
  EXPECT_FALSE(memory_.try_borrow(450));
  EXPECT_EQ(scans.size(), 80U);
  EXPECT_TRUE(memory_.try_reserve(450));
}

TEST_F(MemoryBudgetTest, NoTimeoutEndsTheWaitForAComputingJob) {
  for (const JobKind kind : {JobKind::kCompute, JobKind::kRead, JobKind::kTransfer}) {
    MemoryReservation running = wait_for_job(start_job(800, JobKind::kCompute, kNoWait));
    const Job job = start_job(800, kind, kNoWait);
    expect_waiting(job, 800);
    running = {};
    EXPECT_EQ(wait_for_job(job).size(), 800U);
  }
  EXPECT_EQ(memory_.get_used_bytes(), 0U);
}

TEST_F(MemoryBudgetTest, TransferOvertakesTheQueueAndAwaitsNoRead) {
  MemoryReservation read = wait_for_job(start_job(800, JobKind::kRead, kLongBlocking));
  const Job queued = start_job(700, JobKind::kCompute, kLongBlocking);
  expect_waiting(queued, 700);
  MemoryReservation transfer = wait_for_job(start_job(600, JobKind::kTransfer, kLongBlocking));

  read = {};
  expect_waiting(queued, 700);
  transfer = {};
  EXPECT_EQ(wait_for_job(queued).size(), 700U);
}

TEST_F(MemoryBudgetTest, NoJobAwaitsABuffer) {
  const MemoryReservation buffer = wait_for_job(start_job(800, JobKind::kBuffer, kLongBlocking));
  EXPECT_EQ(wait_for_job(start_job(800, JobKind::kCompute, kLongBlocking)).size(), 800U);
}

TEST_F(MemoryBudgetTest, SmallReadsRunOneAtATimeBeyondTheBudgetButDelayNoSmallIngestJob) {
  const MemoryReservation work = memory_.force_reserve(2 * kLimitBytes);
  MemoryReservation running = wait_for_job(start_job(20, JobKind::kRead, {1h, 1h}));
  const Job next = start_job(20, JobKind::kRead, {1h, 1h});
  expect_waiting(next, 20);
  EXPECT_EQ(wait_for_job(start_job(20, JobKind::kCompute, {1h, 1h})).size(), 20U);
  running = {};
  EXPECT_EQ(wait_for_job(next).size(), 20U);
}

TEST_F(MemoryBudgetTest, SmallReadOvertakesALargeOneThatWaitsForMemory) {
  MemoryReservation work = memory_.force_reserve(kLimitBytes);
  const Job large = start_job(500, JobKind::kRead, {1h, 1h});
  expect_waiting(large, 500);
  EXPECT_EQ(wait_for_job(start_job(20, JobKind::kRead, {1h, 1h})).size(), 20U);
  work = {};
  EXPECT_EQ(wait_for_job(large).size(), 500U);
}

TEST_F(MemoryBudgetTest, JobsStartInTheOrderOfTheirRequests) {
  MemoryReservation running = wait_for_job(start_job(700, JobKind::kCompute, kNoWait));
  const Job first = start_job(900, JobKind::kCompute, kNoWait);
  const Job second = start_job(300, JobKind::kCompute, kNoWait);  // It would fit.
  expect_waiting(second, 900);

  running = {};
  running = wait_for_job(first);
  expect_waiting(second, 300);
  running = {};
  EXPECT_EQ(wait_for_job(second).size(), 300U);
}

}  // namespace
}  // namespace trafmat
