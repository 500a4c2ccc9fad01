#include "common/weighted_semaphore.h"

#include <gmock/gmock.h>

#include <atomic>
#include <vector>

#include "common/service_context.h"
#include "common/single_flight.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

class WeightedSemaphoreTest : public testing::Test {
 protected:
  ~WeightedSemaphoreTest() override { services_.stop(); }

  Task<Status> record_start(int id) {
    started_ids_.push_back(id);
    co_await release_.wait();
    co_return Status{};
  }

  // Returns once the task is running or queued.
  Future<Status> start_background_task(int id, const WorkContextPtr& context) {
    const Future<Status> result =
        start_task(bind_work_context(executor_, context),
                   semaphore_.run_task(1, record_start(id), Priority::kBackgroundQuery));
    services_.runtime.run_blocking(call_on(executor_, [] { return true; }));
    return result;
  }

  template <typename T>
  T take_result(const Future<T>& future) {
    return services_.runtime.run_blocking(future.wait());
  }

  ServiceContext services_{4, 1, 1000};
  const Executor executor_ = services_.runtime.get_next_executor();
  WeightedSemaphore semaphore_{1};
  Future<bool> release_;
  std::vector<int> started_ids_;
};

TEST_F(WeightedSemaphoreTest, CancelledTaskLeavesTheQueueWithoutRunning) {
  const WorkContextPtr context = WorkContext::create({});
  start_background_task(0, nullptr);
  const Future<Status> cancelled = start_background_task(1, context);
  const Future<Status> last = start_background_task(2, nullptr);
  ASSERT_EQ(semaphore_.get_waiter_count(), 2);
  context->cancel();
  EXPECT_EQ(take_result(cancelled).error().code, ErrorCode::kTimeout);
  EXPECT_EQ(semaphore_.get_waiter_count(), 1);
  release_.set_value(true);
  EXPECT_TRUE(take_result(last).ok());
  EXPECT_THAT(started_ids_, testing::ElementsAre(0, 2));
}

TEST_F(WeightedSemaphoreTest, QueuedTaskGetsThePriorityOfAQueryThatJoinsIt) {
  const WorkContextPtr context = WorkContext::create_shared(nullptr);
  start_background_task(0, nullptr);
  const Future<Status> background = start_background_task(1, nullptr);
  start_background_task(2, context);
  ASSERT_TRUE(context->add_waiter(WorkContext::create({Priority::kQuery, 7})));
  release_.set_value(true);
  EXPECT_TRUE(take_result(background).ok());
  EXPECT_THAT(started_ids_, testing::ElementsAre(0, 2, 1));
}

TEST_F(WeightedSemaphoreTest, TasksOfSeveralLoopsNeverExceedTheCapacity) {
  std::atomic<int> running_count = 0;
  SingleFlight<int, Status> flights;
  const auto count_task = [&]() -> Task<Status> {
    EXPECT_EQ(++running_count, 1);
    co_await services_.workers.run(Priority::kQuery, [] {});
    --running_count;
    co_return Status{};
  };
  std::vector<Future<Status>> results;
  for (int index = 0; index < 2000; ++index) {
    const WorkContextPtr context = WorkContext::create({});
    results.push_back(
        start_task(bind_work_context(services_.runtime.get_next_executor(), context),
                   flights.run_task(index / 2, semaphore_.run_task(1, count_task()))));
    if (index % 3 == 0) {
      context->cancel();
    }
  }
  for (std::size_t index = 0; index < results.size(); ++index) {
    EXPECT_TRUE(take_result(results[index]).ok() || index % 3 == 0) << index;
  }
  EXPECT_EQ(semaphore_.get_waiter_count(), 0);
}

}  // namespace
}  // namespace trafmat
