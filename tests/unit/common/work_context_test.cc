#include "common/work_context.h"

#include <gmock/gmock.h>

#include "common/fair_semaphore.h"
#include "common/service_context.h"
#include "common/single_flight.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;
using Permit = FairSemaphore::Permit;

WorkContextPtr make_analyst_context(PrincipalId principal) {
  return WorkContext::create({.priority = Priority::kQuery, .principal = principal});
}

Task<PrincipalId> get_principal_later() {
  co_await sleep_for(1ms);
  co_return get_work_attributes().principal;
}

Task<Status> wait_for_release(Future<bool> release) {
  co_await release.wait_unless_cancelled();
  co_return check_not_cancelled();
}

class WorkContextTest : public testing::Test {
 protected:
  ~WorkContextTest() override { services_.stop(); }

  template <typename T>
  Future<T> start_in_context(const WorkContextPtr& context, Task<T> task) {
    return start_task(bind_work_context(executor_, context), std::move(task));
  }

  template <typename T>
  T take_result(const Future<T>& future) {
    services_.runtime.run_blocking(future.wait_until(TimePoint::max()));
    return std::move(future.get_value());
  }

  void flush_event_loop() {
    services_.runtime.run_blocking(call_on(executor_, [] { return true; }));
  }

  Future<Result<Permit>> request_permit(PrincipalId principal, std::uint64_t weight,
                                        Duration timeout = 1h) {
    return start_in_context(make_analyst_context(principal),
                            semaphore_.acquire_permit(weight, timeout));
  }

  ServiceContext services_{2, 2, 1000};
  Executor executor_ = services_.runtime.get_next_executor();
  SingleFlight<int, Status> flights_;
  FairSemaphore semaphore_{"slots", 16};
};

TEST_F(WorkContextTest, ContextFollowsEverythingThatACoroutineAwaits) {
  const auto list_principals = [this]() -> Task<std::vector<PrincipalId>> {
    std::vector<Task<PrincipalId>> tasks;
    tasks.push_back(get_principal_later());
    tasks.push_back(run_on(services_.runtime.get_control_executor(), get_principal_later()));
    tasks.push_back(
        services_.workers.run(Priority::kQuery, [] { return get_work_attributes().principal; }));
    co_return co_await gather_results(std::move(tasks));
  };
  EXPECT_THAT(take_result(start_in_context(make_analyst_context(7), list_principals())),
              testing::ElementsAre(7, 7, 7));
}

TEST_F(WorkContextTest, ContextLeaksIntoNoOtherTask) {
  const auto get_principal = []() -> Task<PrincipalId> {
    co_return get_work_attributes().principal;
  };
  const auto start_detached = [&]() -> Task<PrincipalId> {
    co_return co_await start_task(executor_, get_principal()).wait();
  };
  EXPECT_EQ(take_result(start_in_context(make_analyst_context(7), start_detached())),
            kSharedPrincipal);
  const auto call_with_context = [&]() -> Task<PrincipalId> {
    EXPECT_EQ(co_await run_in_context(make_analyst_context(8), get_principal_later()), 8);
    co_return get_work_attributes().principal;
  };
  EXPECT_EQ(take_result(start_task(executor_, call_with_context())), kSharedPrincipal);
}

TEST_F(WorkContextTest, SharedWorkInheritsItsMostUrgentWaiter) {
  const WorkContextPtr shared = WorkContext::create_shared(nullptr);
  const WorkContextPtr nested = WorkContext::create_shared(shared);
  ASSERT_TRUE(shared->add_waiter(make_analyst_context(7)));
  ASSERT_TRUE(shared->add_waiter(make_analyst_context(8)));
  EXPECT_EQ(nested->get_attributes(), WorkAttributes(Priority::kQuery, 7));
}

TEST_F(WorkContextTest, SharedWorkIsCancelledWithItsLastWaiter) {
  const Future<bool> release;
  const std::array waiters = {make_analyst_context(1), make_analyst_context(2)};
  const auto first = start_in_context(waiters[0], flights_.run_task(0, wait_for_release(release)));
  const auto second = start_in_context(waiters[1], flights_.run_task(0, wait_for_release(release)));
  flush_event_loop();
  waiters[0]->cancel();
  EXPECT_FALSE(services_.runtime.run_blocking(second.wait_for(20ms)));

  waiters[1]->cancel();
  const auto third = start_task(executor_, flights_.run_task(0, wait_for_release(release)));
  EXPECT_EQ(take_result(first).error().code, ErrorCode::kTimeout);
  EXPECT_EQ(take_result(second).error().code, ErrorCode::kTimeout);
  release.set_value(true);
  EXPECT_OK(take_result(third));
}

TEST_F(WorkContextTest, DeadlineEndsAWait) {
  const WorkContextPtr context = WorkContext::create({.deadline = Clock::now() + 5ms});
  EXPECT_EQ(take_result(start_in_context(context, wait_for_release({}))).error().code,
            ErrorCode::kTimeout);
}

TEST_F(WorkContextTest, AnalystsReserveAtMostHalfOfTheMemory) {
  const auto reserve_bytes = [this](const WorkContextPtr& context) {
    return take_result(start_in_context(context, services_.memory.reserve(300, 1ms)));
  };
  Result<MemoryReservation> first = reserve_bytes(make_analyst_context(1));
  ASSERT_OK(first);
  EXPECT_EQ(reserve_bytes(make_analyst_context(2)).error().code, ErrorCode::kOverloaded);
  EXPECT_OK(reserve_bytes(nullptr));
  first->shrink_to(200);
  EXPECT_OK(reserve_bytes(make_analyst_context(2)));
}

TEST_F(WorkContextTest, OnePrincipalFillsOnlyHalfOfASemaphore) {
  std::vector<Permit> permits;
  while (Result<Permit> permit = take_result(request_permit(1, 1, 0ms))) {
    permits.push_back(std::move(*permit));
  }
  EXPECT_EQ(permits.size(), 7);
  EXPECT_OK(take_result(request_permit(2, 4)));

  const auto waiting = request_permit(1, 1);
  flush_event_loop();
  EXPECT_EQ(semaphore_.get_waiter_count(), 1);
  permits.pop_back();
  EXPECT_OK(take_result(waiting));
}

TEST_F(WorkContextTest, PermitsOfOthersDoNotCountAgainstAPrincipalsHalf) {
  FairSemaphore bytes("bytes", 100'000);
  const auto acquire_bytes = [&](PrincipalId principal, std::uint64_t weight) {
    return take_result(
        start_in_context(make_analyst_context(principal), bytes.acquire_permit(weight, 0ms)));
  };
  std::vector<Permit> permits;
  while (Result<Permit> permit = acquire_bytes(permits.size() + 1, 12'000)) {
    permits.push_back(std::move(*permit));
  }
  ASSERT_EQ(permits.size(), 7);
  // Principal 1 also holds a large permit.
  for (const PrincipalId principal : {100, 1, 100, 1, 100, 1}) {
    Result<Permit> permit = acquire_bytes(principal, 16);
    ASSERT_OK(permit);
    permits.push_back(std::move(*permit));
  }
}

TEST_F(WorkContextTest, LargePermitsLeaveRoomForSmallOnes) {
  std::vector<Permit> permits;
  while (Result<Permit> permit = take_result(request_permit(permits.size() + 1, 4, 0ms))) {
    permits.push_back(std::move(*permit));
  }
  EXPECT_EQ(permits.size(), 3);
  EXPECT_OK(take_result(request_permit(9, 1)));
}

TEST_F(WorkContextTest, FreedWeightGoesToThePrincipalWithLeastUsage) {
  ASSERT_OK(take_result(request_permit(2, 1)));
  Permit full = take_result(request_permit(1, 16)).value();
  const auto frequent = request_permit(2, 16);
  const auto occasional = request_permit(3, 16);
  flush_event_loop();
  full = {};
  Result<Permit> permit = take_result(occasional);
  EXPECT_EQ(semaphore_.get_waiter_count(), 1);
  permit->set_weight(1);
  EXPECT_OK(take_result(frequent));
}

TEST_F(WorkContextTest, NewRequestOvertakesOnesThatHaveWaitedLongerThanItsUsage) {
  const TimePoint start_time = Clock::now();
  ASSERT_OK(take_result(request_permit(3, 1)));
  const Duration usage = Clock::now() - start_time;
  Permit full = take_result(request_permit(1, 16)).value();
  const auto never_served = request_permit(2, 16);
  flush_event_loop();
  services_.runtime.run_blocking(sleep_for(usage));
  const auto occasional = request_permit(3, 16);
  flush_event_loop();
  full = {};
  EXPECT_EQ(semaphore_.get_waiter_count(), 1);
  EXPECT_OK(take_result(occasional));
}

TEST_F(WorkContextTest, SemaphoreShedsWaitersFromATimeoutUntilItsQueueIsEmpty) {
  Permit full = take_result(request_permit(1, 16)).value();
  const Future<Result<Permit>> earlier = request_permit(2, 1);
  EXPECT_EQ(take_result(request_permit(3, 1, FairSemaphore::kSheddingTimeout + 50ms)).error().code,
            ErrorCode::kOverloaded);
  EXPECT_EQ(take_result(earlier).error().code, ErrorCode::kOverloaded);
  EXPECT_EQ(take_result(request_permit(4, 1)).error().code, ErrorCode::kOverloaded);

  full = {};
  full = take_result(request_permit(5, 16)).value();
  const Future<Result<Permit>> later = request_permit(6, 1);
  EXPECT_FALSE(
      services_.runtime.run_blocking(later.wait_for(FairSemaphore::kSheddingTimeout + 50ms)));
  full = {};
  EXPECT_OK(take_result(later));
}

TEST_F(WorkContextTest, SemaphoreRefusesExcessWaitersAndDropsCancelledOnes) {
  const Permit full = take_result(request_permit(1, 16)).value();
  const WorkContextPtr context = make_analyst_context(2);
  Future<Result<Permit>> last;
  for (std::size_t index = 0; index < FairSemaphore::kMaxWaitersPerPrincipal; ++index) {
    last = start_in_context(context, semaphore_.acquire_permit(1, 1h));
  }
  EXPECT_EQ(take_result(request_permit(2, 1)).error().code, ErrorCode::kOverloaded);
  context->cancel();
  EXPECT_EQ(take_result(last).error().code, ErrorCode::kTimeout);
  EXPECT_TRUE(wait_until([&] { return semaphore_.get_waiter_count() == 0; }));
}

TEST_F(WorkContextTest, LargestEvaluationLeavesItsPrincipalASlotOnNodesOfEverySize) {
  for (std::size_t budget_mebibytes = 100; budget_mebibytes <= 1000; budget_mebibytes += 20) {
    EvaluationAdmission admission(budget_mebibytes << 20);
    const auto admit_evaluation = [&](std::uint64_t cost_packets) {
      return take_result(
          start_in_context(make_analyst_context(1), admission.admit_evaluation(cost_packets)));
    };
    const Result<Permit> large_permit = admit_evaluation(std::uint64_t{64} << 27);
    ASSERT_TRUE(large_permit.ok());
    const Result<Permit> small_permit = admit_evaluation(1 << 17);
    ASSERT_TRUE(small_permit.ok()) << "budget_mebibytes=" << budget_mebibytes;
    EXPECT_EQ(admission.get_running_count(), 2);
  }
}

}  // namespace
}  // namespace trafmat
