#include "query/summary/evaluation_throttle.h"

#include <gmock/gmock.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <thread>

#include "common/future.h"
#include "support/test_cluster.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

TEST(LoopPressureTest, PausesAndRareDelaysGiveNoWeight) {
  LoopPressure pressure;
  for (int sample = 0; sample < 1000; ++sample) {
    pressure.record_delay(sample % 20 < 5 ? Duration(10s) : Duration(1ms));
    ASSERT_EQ(pressure.get_weight(), 0U);
  }
}

TEST(LoopPressureTest, WeightReachesItsLimitAndEndsWithinThreeSecondsEach) {
  LoopPressure pressure;
  for (int sample = 0; sample < 30; ++sample) {
    pressure.record_delay(50ms);
  }
  EXPECT_EQ(pressure.get_weight(), LoopPressure::kMaxWeight);
  for (int sample = 0; sample < 30; ++sample) {
    pressure.record_delay(1ms);
  }
  EXPECT_EQ(pressure.get_weight(), 0U);
}

constexpr WorkAttributes kAwaitedByAll{.priority = Priority::kQuery};

class EvaluationThrottleTest : public testing::Test {
 protected:
  using Lease = EvaluationThrottle::Lease;

  // Keeps the query loop of `node` late while is_saturated_.
  void saturate_loop(NodeId node) {
    Runtime& runtime = cluster_.get_node(node).context.runtime;
    spawn_task(runtime.get_query_executor(), [this]() -> Task<> {
      while (is_saturated_) {
        std::this_thread::sleep_for(70ms);
        co_await asio::post(co_await asio::this_coro::executor, asio::use_awaitable);
      }
    });
    ASSERT_TRUE(wait_until([&] { return get_weight(node) == LoopPressure::kMaxWeight; }));
  }

  // Keeps a query waiting for a worker of `node` while is_saturated_.
  void saturate_workers(NodeId node) {
    WorkerPool& workers = cluster_.get_node(node).context.workers;
    for (std::size_t index = 0; index <= workers.get_thread_count(); ++index) {
      workers.post(Priority::kQuery, [this] {
        while (is_saturated_) {
          std::this_thread::sleep_for(10ms);
        }
      });
    }
  }

  // Starts three evaluations on coordinator_, of different analysts, that never end.
  void start_slow_evaluations(bool is_small) {
    TestNode& node = cluster_.get_node(coordinator_);
    for (const char* name : {"first", "second", "third"}) {
      const Executor executor =
          bind_work_context(node.context.runtime.get_query_executor(),
                            WorkContext::create({.principal = get_analyst_principal(name)}));
      const auto lease = start_task(executor, get_throttle(coordinator_).acquire_lease(is_small));
      ASSERT_TRUE(wait_until([&] { return lease.is_ready(); }));
      ASSERT_TRUE(lease.get_value().ok());
    }
  }

  void TearDown() override { is_saturated_ = false; }

  double get_weight(NodeId node) {
    Metrics& metrics = cluster_.get_node(node).context.metrics;
    return metrics.get_gauge("evaluation_throttle_weight", "").Value();
  }

  EvaluationThrottle& get_throttle(NodeId node) {
    return cluster_.get_node(node).get_services<EvaluationThrottle>();
  }

  std::vector<Result<Lease>> acquire_leases(NodeId node, std::size_t count,
                                            WorkAttributes work = {}) {
    std::vector<Task<Result<Lease>>> tasks;
    std::generate_n(std::back_inserter(tasks), count,
                    [&] { return get_throttle(node).acquire_lease(); });
    TestNode& test_node = cluster_.get_node(node);
    return test_node.run_blocking(
        run_on(test_node.context.runtime.get_query_executor(),
               run_in_context(WorkContext::create(work), gather_results(std::move(tasks)))));
  }

  static std::size_t count_successes(const std::vector<Result<Lease>>& leases) {
    return std::ranges::count_if(leases, &Result<Lease>::ok);
  }

  std::atomic<bool> is_saturated_ = true;
  TestCluster cluster_{{.node_count = 4, .create_services = [](TestNode& node) {
                          return std::make_shared<EvaluationThrottle>(
                              node.context, node.context.runtime.get_query_executor(), node.view);
                        }}};
  const NodeId publisher_ = cluster_.wait_until_converged()->publisher;
  const NodeId coordinator_ = (publisher_ + 1) % 4;
};

TEST_F(EvaluationThrottleTest, SaturatedNodeStartsFewEvaluationsUntilItsLoopRecovers) {
  saturate_loop(coordinator_);
  const std::vector<Result<Lease>> leases = acquire_leases(coordinator_, 40);
  EXPECT_THAT(count_successes(leases), testing::AllOf(testing::Ge(1), testing::Le(5)));
  for (const Result<Lease>& lease : leases) {
    if (lease) {
      TestNode& node = cluster_.get_node(coordinator_);
      node.run_blocking(call_on(node.context.runtime.get_query_executor(), [&] {
        get_throttle(coordinator_).release_lease(*lease);
        return true;
      }));
    } else {
      EXPECT_EQ(lease.error().code, ErrorCode::kOverloaded);
    }
  }
  EXPECT_EQ(count_successes(acquire_leases(coordinator_, 1)), 1U);

  is_saturated_ = false;
  EXPECT_TRUE(wait_until([&] { return count_successes(acquire_leases(coordinator_, 40)) == 40; }));
}

TEST_F(EvaluationThrottleTest, IdleCoordinatorWithSlowEvaluationsIsLimitedByThreeSaturatedNodes) {
  ASSERT_EQ(count_successes(acquire_leases(coordinator_, 1)), 1U);
  for (const NodeId offset : {1, 2, 3}) {
    saturate_loop((coordinator_ + offset) % 4);
  }
  EXPECT_TRUE(wait_until([&] { return count_successes(acquire_leases(coordinator_, 40)) <= 5; }));
}

TEST_F(EvaluationThrottleTest, BacklogLimitsWhatFewAwaitOnceAnyNodeHasLateWorkers) {
  const WorkAttributes analyst{.priority = Priority::kQuery,
                               .principal = get_analyst_principal("fourth")};
  start_slow_evaluations(/*is_small=*/true);
  ASSERT_TRUE(wait_until([&] { return get_weight(coordinator_) == LoopPressure::kMaxWeight; }));
  EXPECT_TRUE(
      wait_until([&] { return count_successes(acquire_leases(coordinator_, 40, analyst)) == 40; }));
  saturate_workers((coordinator_ + 1) % 4);
  EXPECT_TRUE(
      wait_until([&] { return count_successes(acquire_leases(coordinator_, 40, analyst)) <= 5; }));
  EXPECT_TRUE(wait_until([&] { return count_successes(acquire_leases(coordinator_, 40)) <= 5; }));
  EXPECT_TRUE(wait_until(
      [&] { return count_successes(acquire_leases(coordinator_, 40, kAwaitedByAll)) == 40; }));
}

TEST_F(EvaluationThrottleTest, OneSlowEvaluationThatAllAwaitIsABacklog) {
  ASSERT_EQ(count_successes(acquire_leases(coordinator_, 1, kAwaitedByAll)), 1U);
  EXPECT_TRUE(wait_until([&] { return get_weight(coordinator_) == LoopPressure::kMaxWeight; }));
}

TEST_F(EvaluationThrottleTest, CostlyEvaluationsOnLateWorkersLimitNoOthers) {
  start_slow_evaluations(/*is_small=*/false);
  saturate_workers(coordinator_);
  std::this_thread::sleep_for(3s);  // A weight would reach its limit meanwhile.
  const WorkAttributes analyst{.priority = Priority::kQuery,
                               .principal = get_analyst_principal("fourth")};
  EXPECT_TRUE(
      wait_until([&] { return count_successes(acquire_leases(coordinator_, 40, analyst)) == 40; }));
}

TEST_F(EvaluationThrottleTest, EvaluationsStartWithoutLeasesWhileThePublisherIsUnreachable) {
  saturate_loop(coordinator_);
  cluster_.stop_etcd();
  cluster_.stop_node(publisher_);
  EXPECT_EQ(count_successes(acquire_leases(coordinator_, 40)), 40U);
}

}  // namespace
}  // namespace trafmat
