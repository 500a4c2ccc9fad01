#include <gmock/gmock.h>

#include <atomic>

#include "storage/log/leader/leader_client.h"
#include "support/test_cluster.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using Answers = std::vector<Result<wire::log::LeaderAnswer>>;

constexpr std::uint32_t kNodeCount = 5;
constexpr std::uint32_t kFeedCount = 10;

// Each leader answers with a tail whose valid_end is the log's id, and whose sequence_end is the
// value of sequence_end_ at the arrival of the request.
class LeaderRelayTest : public testing::Test {
 protected:
  explicit LeaderRelayTest(std::uint32_t node_count = kNodeCount, std::uint32_t max_cell_count = 2)
      : cluster_({.node_count = node_count,
                  .feed_count = kFeedCount,
                  .create_services = [this](TestNode& node) { return create_relay(node); },
                  .adjust_config =
                      [=](RpcServerConfig&, ClusterConfig& config) {
                        config.max_cell_count = max_cell_count;
                      }}) {}

  std::shared_ptr<LeaderRelay> create_relay(TestNode& node) {
    node.server.register_handler(
        kLeaderMethod,
        [this, id = node.view.get_node_id()](RpcRequest<wire::log::LeaderRequest> request)
            -> Task<RpcResult<wire::log::LeaderResponse>> {
          if (failing_node_ == id) {
            failing_node_ = kNoNode;
            co_return make_error(ErrorCode::kUnavailable, "the connection is broken");
          }
          wire::log::LeaderResponse response;
          for (const wire::log::LeaderQuery& query : request.message.queries()) {
            auto& tail = *response.add_answers()->mutable_tail();
            tail.set_valid_end(query.log());
            tail.set_sequence_end(sequence_end_);
          }
          ++call_count_;
          while (paused_node_ == id) {
            co_await sleep_for(std::chrono::milliseconds(1));
          }
          co_return response;
        });
    return std::make_shared<LeaderRelay>(node.context.runtime.get_query_executor(), node.view);
  }

  Task<Answers> query_tails(NodeId node, FeedId first_feed = 0, FeedId end_feed = kFeedCount) {
    std::vector<wire::log::LeaderQuery> queries;
    for (FeedId feed = first_feed; feed < end_feed; ++feed) {
      queries.emplace_back(make_leader_query(feed)).set_tail_consistency(0);
    }
    return cluster_.get_node(node).get_services<LeaderRelay>().send_queries(std::move(queries));
  }

  template <typename T>
  Future<T> start_on_node(NodeId node, Task<T> task) {
    return start_task(cluster_.get_node(node).context.runtime.get_query_executor(),
                      std::move(task));
  }

  static void expect_tails(const Answers& answers, std::uint64_t sequence_end) {
    ASSERT_EQ(answers.size(), kFeedCount);
    for (FeedId feed = 0; feed < kFeedCount; ++feed) {
      ASSERT_TRUE(answers[feed].ok()) << answers[feed].error().message;
      EXPECT_EQ(answers[feed]->tail().valid_end(), feed);
      EXPECT_EQ(answers[feed]->tail().sequence_end(), sequence_end);
    }
  }

  std::atomic<std::uint64_t> sequence_end_ = 1;
  std::atomic<std::uint32_t> call_count_ = 0;
  std::atomic<NodeId> paused_node_ = kNoNode;
  std::atomic<NodeId> failing_node_ = kNoNode;  // Fails one call.
  TestCluster cluster_;
  const PlacementPtr placement_ = cluster_.wait_until_converged();
  const NodeId publisher_ = placement_->publisher;
};

TEST_F(LeaderRelayTest, ConcurrentQueriesShareTheCallsToEachLeader) {
  constexpr std::uint32_t kCallerCount = 200;
  std::vector<Task<Answers>> tasks;
  std::generate_n(std::back_inserter(tasks), kCallerCount, [&] { return query_tails(publisher_); });
  const auto results = start_on_node(publisher_, gather_results(std::move(tasks)));
  ASSERT_TRUE(wait_until([&] { return results.is_ready(); }));
  for (const Answers& answers : results.get_value()) {
    expect_tails(answers, 1);
  }
  EXPECT_LE(call_count_, 3 * kNodeCount);
}

class LeaderRelayWithoutCellsTest : public LeaderRelayTest {
 protected:
  LeaderRelayWithoutCellsTest() : LeaderRelayTest(kFeedCount, kFeedCount) {}
};

TEST_F(LeaderRelayWithoutCellsTest, QueriesOfAllNodesShareTheCallsToManyLeaders) {
  ASSERT_FALSE(placement_->has_cells());
  constexpr std::uint32_t kCallerCount = 50;  // Per node.
  // Without sharing, each query calls each of the kFeedCount leaders.
  constexpr std::uint32_t kUnsharedCallCount = kFeedCount * kCallerCount * kFeedCount;
  // So does a query that the relay has not answered within 0.5 s, hence the repetition.
  EXPECT_TRUE(wait_until([&] {
    call_count_ = 0;
    std::vector<Future<std::vector<Answers>>> results;
    for (NodeId node = 0; node < kFeedCount; ++node) {
      std::vector<Task<Answers>> tasks;
      std::generate_n(std::back_inserter(tasks), kCallerCount, [&] { return query_tails(node); });
      results.push_back(start_on_node(node, gather_results(std::move(tasks))));
    }
    for (const auto& result : results) {
      for (const Answers& answers : cluster_.get_node(0).run_blocking(result.wait())) {
        expect_tails(answers, 1);
      }
    }
    return call_count_ < kUnsharedCallCount * 9 / 10;
  }));
}

TEST_F(LeaderRelayTest, QueryNeverGetsTheAnswerOfAnEarlierCall) {
  const NodeId caller = (publisher_ + 1) % kNodeCount;
  paused_node_ = placement_->get_log_leader(0);
  const auto earlier = start_on_node(publisher_, query_tails(publisher_, 0, 1));
  ASSERT_TRUE(wait_until([&] { return call_count_ == 1; }));
  sequence_end_ = 2;
  const auto later = start_on_node(caller, query_tails(caller));
  ASSERT_TRUE(wait_until([&] { return call_count_ > 1; }));
  paused_node_ = kNoNode;
  ASSERT_TRUE(wait_until([&] { return earlier.is_ready() && later.is_ready(); }));
  expect_tails(later.get_value(), 2);
}

TEST_F(LeaderRelayTest, CallerAsksALeaderThatThePublisherCannotReach) {
  const NodeId caller = (publisher_ + 1) % kNodeCount;
  failing_node_ = (publisher_ + 2) % kNodeCount;
  const auto answers = start_on_node(caller, query_tails(caller));
  ASSERT_TRUE(wait_until([&] { return answers.is_ready(); }));
  EXPECT_EQ(failing_node_, kNoNode);
  expect_tails(answers.get_value(), 1);
}

TEST_F(LeaderRelayTest, UnresponsiveLeaderDelaysOnlyItsOwnLogs) {
  paused_node_ = placement_->get_log_leader(0);
  FeedId other_feed = 1;
  while (placement_->get_log_leader(other_feed) == paused_node_) {
    ++other_feed;
  }
  const auto blocked = start_on_node(publisher_, query_tails(publisher_));
  const auto other = start_on_node(publisher_, query_tails(publisher_, other_feed, other_feed + 1));
  ASSERT_TRUE(wait_until([&] { return other.is_ready(); }));
  EXPECT_TRUE(other.get_value().at(0).ok());
  EXPECT_FALSE(blocked.is_ready());
  paused_node_ = kNoNode;
  ASSERT_TRUE(wait_until([&] { return blocked.is_ready(); }));
}

}  // namespace
}  // namespace trafmat
