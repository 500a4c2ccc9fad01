#include <gmock/gmock.h>

#include <array>
#include <random>
#include <thread>

#include "feed_protocol/raw_frame.h"
#include "unit/ingest/ingest_cluster.h"

namespace trafmat {
namespace {

using PendingOutcome = Future<Result<BatchOutcome>>;

struct RawBatchTest : IngestCluster {
  // Returns "appended N", "duplicate N" or "REFUSAL N" with next_sequence N, or an error's name.
  std::string await_outcome(const PendingOutcome& pending) {
    const Result<BatchOutcome> outcome = context.runtime.run_blocking(pending.wait());
    if (!outcome.ok()) {
      return std::string(get_error_name(outcome.error().code));
    }
    const std::optional<Error>& refusal = outcome->refusal;
    const std::string_view acknowledgement = outcome->duplicate ? "duplicate" : "appended";
    return fmt::format("{} {}", refusal ? get_error_name(refusal->code) : acknowledgement,
                       outcome->next_sequence);
  }

  // Retries as a client does.
  std::string send_batch(NodeId node, OffsetRange sequences, std::uint64_t seed = 1) {
    while (true) {
      const PendingOutcome pending =
          make_pipeline(node)->submit_batch(0, sequences.begin, make_batch(sequences, seed));
      std::string outcome = await_outcome(pending);
      if (pending.get_value().ok() || !is_retryable(pending.get_value().error().code)) {
        return outcome;
      }
    }
  }
};

TEST_F(RawBatchTest, DecisionsAreTheSameAfterLeaderCrash) {
  ASSERT_EQ(send_batch(0, {0, 100}), "appended 100");
  ASSERT_EQ(send_batch(1, {100, 200'000}), "appended 200000");
  const auto expect_decisions = [&](NodeId node) {
    EXPECT_EQ(send_batch(node, {0, 100}), "duplicate 200000");
    EXPECT_EQ(send_batch(node, {100, 200'000}), "duplicate 200000");
    EXPECT_EQ(send_batch(node, {0, 100}, 2), "conflict 200000");
    EXPECT_EQ(send_batch(node, {50, 100}), "overlap 200000");
    EXPECT_EQ(send_batch(node, {199'999, 200'001}), "overlap 200000");
    EXPECT_EQ(send_batch(node, {200'001, 200'002}), "gap 200000");
  };
  const NodeId leader = find_leader();
  expect_decisions(leader);
  cluster.stop_node(leader);
  expect_decisions((leader + 1) % 3);
  expect_log_contents(200'000);
}

TEST_F(RawBatchTest, RetryOfAForwardingNodeIsNoDuplicate) {
  const SharedBytes batch = make_batch({0, 100});
  const SharedBytes frame = FrameBuilder(key).build_frame({}, std::array{as_header_span(batch)});
  const NodeId first_leader = find_leader();
  TestNode& node = cluster.get_node((first_leader + 1) % 3);
  const auto is_appended = [&](std::uint64_t append_id) {
    wire::AppendFrameRequest request;
    request.set_append_id(append_id);
    while (true) {
      const auto response = node.run_blocking(
          node.view.call(find_leader(), kAppendFrameMethod, request, {.attachments = {frame}}));
      if (response.ok() || !is_retryable(response.error().code)) {
        return response.value().message.appended();
      }
    }
  };
  ASSERT_TRUE(is_appended(7));
  cluster.stop_node(first_leader);
  EXPECT_TRUE(is_appended(7));
  EXPECT_FALSE(is_appended(8));
  ASSERT_OK(node.run_blocking(node.view.retire_feed(0)));
  TestNode& leader = cluster.get_node(find_leader());
  ASSERT_OK(leader.run_blocking(leader.view.refresh_placement()));
  EXPECT_TRUE(is_appended(7));
  EXPECT_FALSE(is_appended(8));
  expect_log_contents(100);
}

TEST_F(RawBatchTest, RefusalVoidsTheRestOfThePipeline) {
  ASSERT_EQ(send_batch(0, {0, 10}), "appended 10");
  // Without a quorum, the first batch cannot be refused before the second is submitted.
  cluster.stop_node(1);
  cluster.stop_node(2);
  const auto pipeline = make_pipeline(0);
  const PendingOutcome conflicting = pipeline->submit_batch(0, 0, make_batch({0, 10}, 2));
  const PendingOutcome successor = pipeline->submit_batch(0, 10, make_batch({10, 20}, 2));
  cluster.start_node(1);
  cluster.start_node(2);

  const std::string outcome = await_outcome(conflicting);
  EXPECT_THAT(outcome, testing::AnyOf("conflict 10", "unavailable", "not_leader"));
  EXPECT_EQ(await_outcome(successor), outcome);
  expect_log_contents(10);
  EXPECT_EQ(send_batch(0, {10, 20}), "appended 20");
}

TEST_F(RawBatchTest, RefusalVoidsPipelinedBatchesThatArriveLater) {
  ASSERT_EQ(send_batch(0, {0, 10}), "appended 10");
  const auto pipeline = make_pipeline(0);
  const auto send_pipelined = [&](OffsetRange sequences, std::uint64_t seed) {
    return await_outcome(pipeline->submit_batch(0, sequences.begin, make_batch(sequences, seed)));
  };
  EXPECT_EQ(send_pipelined({0, 10}, 2), "conflict 10");
  EXPECT_EQ(send_pipelined({10, 20}, 2), "conflict 10");
  EXPECT_EQ(send_pipelined({20, 30}, 2), "conflict 10");
  EXPECT_EQ(send_pipelined({10, 20}, 1), "conflict 10");
  EXPECT_EQ(send_batch(0, {10, 20}), "appended 20");
  expect_log_contents(20);
}

// Each batch fills a block, so its frame is built while the previous one commits.
TEST_F(RawBatchTest, FramesBuiltAheadAreAppendedUnlessAnotherClientCommitsFirst) {
  constexpr std::uint64_t kBatchSize = 1'100'000;
  const auto get_range = [](std::uint64_t index) {
    return OffsetRange{index * kBatchSize, (index + 1) * kBatchSize};
  };
  const auto pipeline = make_pipeline(0);
  ASSERT_EQ(await_outcome(pipeline->submit_batch(0, 0, make_batch(get_range(0)))),
            "appended 1100000");
  ASSERT_EQ(send_batch(1, get_range(1)), "appended 2200000");
  const std::array batches{make_batch(get_range(1)), make_batch(get_range(2)),
                           make_batch(get_range(3))};
  std::vector<PendingOutcome> outcomes;
  outcomes.reserve(batches.size());
  for (const SharedBytes& batch : batches) {
    outcomes.push_back(pipeline->submit_batch(0, (outcomes.size() + 1) * kBatchSize, batch));
  }
  EXPECT_EQ(await_outcome(outcomes[0]), "duplicate 2200000");
  EXPECT_EQ(await_outcome(outcomes[1]), "appended 3300000");
  EXPECT_EQ(await_outcome(outcomes[2]), "appended 4400000");
  expect_log_contents(4 * kBatchSize);
}

TEST_F(RawBatchTest, InvalidRequestsLeaveTheFeedUnchanged) {
  const auto pipeline = make_pipeline(0);
  const SharedBytes batch = make_batch({0, 2});
  EXPECT_EQ(await_outcome(pipeline->submit_batch(7, 0, batch)), "not_found");
  EXPECT_EQ(await_outcome(pipeline->submit_batch(0, 0, {})), "invalid_argument");
  EXPECT_EQ(await_outcome(pipeline->submit_batch(0, 0, batch)), "invalid_argument");  // Voided.
  EXPECT_EQ(await_outcome(make_pipeline(0)->submit_batch(0, 0, batch.slice(0, 17))),
            "invalid_argument");
  TestNode& leader = cluster.get_node(find_leader());
  ASSERT_OK(leader.run_blocking(leader.view.retire_feed(0)));
  EXPECT_EQ(send_batch(0, {0, 2}), "not_found");
  expect_log_contents(0);
}

TEST_F(RawBatchTest, FirstFrameOfAnAddedFeedIsNotEarlierThanItsStartTime) {
  feed_start_time = get_unix_micros() + 3'600'000'000;  // The leader's clock is an hour behind.
  TestNode& node = cluster.get_node(0);
  ASSERT_OK(node.run_blocking(node.view.add_feed(1)));
  ASSERT_TRUE(wait_until([&] {
    return await_outcome(make_pipeline(0)->submit_batch(1, 0, make_batch({0, 10})))
        .ends_with(" 10");
  }));
  Result<LogTail> tail;
  ASSERT_TRUE(wait_until([&] { return (tail = read_tail(1)).ok(); }));
  EXPECT_GE(tail->time, feed_start_time);
}

TEST_F(RawBatchTest, MissingCreditIsReportedAsOverload) {
  has_credit = false;
  EXPECT_EQ(await_outcome(make_pipeline(0)->submit_batch(0, 0, make_batch({0, 5}))), "overloaded");
  has_credit = true;
  EXPECT_EQ(send_batch(0, {0, 5}), "appended 5");
}

TEST_F(RawBatchTest, BatchThatIsHeldBackAtTheRetirementNeverCommits) {
  ASSERT_EQ(send_batch(0, {0, 5}), "appended 5");
  const NodeId leader = find_leader();
  const auto pipeline = make_pipeline(leader);
  has_credit = false;
  const int request_count = credit_request_count;
  const PendingOutcome held = pipeline->submit_batch(0, 5, make_batch({5, 10}));
  ASSERT_TRUE(wait_until([&] { return credit_request_count > request_count; }));
  TestNode& node = cluster.get_node(leader);
  ASSERT_OK(node.run_blocking(node.view.retire_feed(0)));
  EXPECT_EQ(send_batch(leader, {5, 10}), "not_found");
  has_credit = true;
  EXPECT_THAT(await_outcome(held), testing::AnyOf("not_found", "overloaded"));
  EXPECT_EQ(send_batch(leader, {0, 5}), "duplicate 5");
  expect_log_contents(5);
}

TEST_F(RawBatchTest, ConcurrentClientsAppendEachBatchOnce) {
  constexpr std::size_t kBatchCount = 300;
  constexpr std::uint64_t kBatchSize = 1000;
  std::array<std::atomic<int>, kBatchCount> append_counts{};
  const auto send_all_batches = [&](unsigned client) {
    std::mt19937 random(client);
    const auto pipeline = make_pipeline(client % 3);
    for (std::size_t next = 0; next < kBatchCount;) {
      std::vector<PendingOutcome> window(
          std::min<std::size_t>(1 + (random() % 8), kBatchCount - next));
      for (std::uint64_t sequence = next * kBatchSize; PendingOutcome & pending : window) {
        pending =
            pipeline->submit_batch(0, sequence, make_batch({sequence, sequence + kBatchSize}));
        sequence += kBatchSize;
      }
      await_outcome(window.back());
      for (const PendingOutcome& pending : window) {
        const Result<BatchOutcome>& outcome = pending.get_value();
        if (!outcome.ok()) {
          break;
        }
        ASSERT_FALSE(outcome->refusal) << await_outcome(pending);
        append_counts[next++] += outcome->duplicate ? 0 : 1;
        ASSERT_GE(outcome->next_sequence, next * kBatchSize);
      }
    }
  };
  std::vector<std::jthread> clients(6);
  for (unsigned index = 0; index < clients.size(); ++index) {
    clients[index] = std::jthread(send_all_batches, index);
  }
  clients.clear();

  EXPECT_TRUE(std::ranges::all_of(append_counts, [](int count) { return count <= 1; }));
  expect_log_contents(kBatchCount * kBatchSize);
}

}  // namespace
}  // namespace trafmat
