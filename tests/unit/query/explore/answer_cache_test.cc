#include "query/explore/answer_cache.h"

#include "common/runtime.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

class AnswerCacheTest : public testing::Test {
 protected:
  Task<Result<SharedBytes>> compute_answer(Result<SharedBytes> outcome) {
    ++computation_count_;
    co_await sleep_for(std::chrono::milliseconds(10));
    co_return outcome;
  }

  Task<Result<SharedBytes>> request_answer(FeedId feed, Result<SharedBytes> outcome) {
    return cache_.get_answer({{{feed, {0, 1}}}, "question"}, compute_answer(std::move(outcome)));
  }

  MemoryBudget memory_{SIZE_MAX};
  AnswerCache cache_{memory_, 1 << 20};
  int computation_count_ = 0;
  Runtime runtime_{1};
};

TEST_F(AnswerCacheTest, ConcurrentAndLaterRequestsShareOneComputationPerCut) {
  std::vector<Task<Result<SharedBytes>>> requests;
  requests.push_back(request_answer(0, SharedBytes::from_string("a")));
  requests.push_back(request_answer(0, SharedBytes::from_string("bb")));
  requests.push_back(request_answer(1, SharedBytes::from_string("ccc")));
  const auto answers = runtime_.run_blocking(gather_results(std::move(requests)));
  EXPECT_EQ(answers[1]->size(), 1);
  EXPECT_EQ(answers[2]->size(), 3);
  EXPECT_EQ(runtime_.run_blocking(request_answer(0, Error()))->size(), 1);
  EXPECT_EQ(computation_count_, 2);
}

TEST_F(AnswerCacheTest, ErrorsAreNotCached) {
  EXPECT_FALSE(runtime_.run_blocking(request_answer(0, Error())).ok());
  EXPECT_OK(runtime_.run_blocking(request_answer(0, SharedBytes::from_string("a"))));
}

// Cancels the only request once its computation has run for a while, and returns the outcome.
Result<SharedBytes> cancel_running_request(Duration long_task_time) {
  Runtime runtime(1);
  MemoryBudget memory(SIZE_MAX);
  AnswerCache cache(memory, 1 << 20, long_task_time);
  const WorkContextPtr request = WorkContext::create({.priority = Priority::kQuery});
  const auto compute_answer = [&]() -> Task<Result<SharedBytes>> {
    for (int step = 0; step < 3; ++step) {
      co_await sleep_for(std::chrono::milliseconds(10));
    }
    request->cancel();
    TRAFMAT_CO_TRY(check_not_cancelled());
    co_return SharedBytes::from_string("a");
  };
  return runtime.run_blocking(run_in_context(request, cache.get_answer({}, compute_answer())));
}

TEST_F(AnswerCacheTest, LongComputationStopsIfNoRetryArrives) {
  Runtime runtime(1);
  MemoryBudget memory(SIZE_MAX);
  AnswerCache cache(memory, 1 << 20, Duration::zero(), std::chrono::milliseconds(20));
  const WorkContextPtr request = WorkContext::create({.priority = Priority::kQuery});
  const auto compute_answer = [&]() -> Task<Result<SharedBytes>> {
    for (int step = 0; step < 3000; ++step) {
      co_await sleep_for(std::chrono::milliseconds(10));
      if (step == 5) {
        EXPECT_OK(check_not_cancelled());
        request->cancel();
      }
      TRAFMAT_CO_TRY(check_not_cancelled());
    }
    co_return SharedBytes::from_string("a");
  };
  EXPECT_FALSE(
      runtime.run_blocking(run_in_context(request, cache.get_answer({}, compute_answer()))).ok());
}

TEST_F(AnswerCacheTest, OnlyALongComputationOutlastsItsRequest) {
  EXPECT_OK(cancel_running_request(std::chrono::milliseconds(1)));
  EXPECT_FALSE(cancel_running_request(std::chrono::hours(1)).ok());
}

}  // namespace
}  // namespace trafmat
