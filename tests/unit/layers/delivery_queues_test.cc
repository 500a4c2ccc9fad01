#include "layers/delivery/delivery_queues.h"

#include <gtest/gtest.h>

#include "common/future.h"
#include "layers/tile_protocol.h"
#include "support/test_cluster.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

// An owner that answers each request when the test tells it to.
struct ScriptedOwner {
  struct Call {
    wire::TileDeliveryRequest request;
    Future<RpcResult<wire::TileDeliveryResponse>> response;
  };

  explicit ScriptedOwner(TestNode& node)
      : executor(node.context.runtime.get_next_executor()),
        queues(node.context, config, executor, node.view) {
    node.server.register_handler(kTileDeliveryMethod, executor,
                                 [this](const RpcRequest<wire::TileDeliveryRequest>& request) {
                                   calls.push_back({request.message});
                                   return calls.back().response.wait();
                                 });
  }

  // The queue's limit is 1 MiB.
  const TileConfig config{.delivery_memory_fraction = 1.0 / 1024};
  const Executor executor;
  DeliveryQueues queues;
  std::deque<Call> calls;
};

class DeliveryQueuesTest : public testing::Test {
 protected:
  static constexpr std::size_t kWindowBytes = 400000;

  template <typename Function>
  auto call_on_loop(Function function) {
    return cluster_.get_node(0).run_blocking(call_on(owner_.executor, function));
  }

  void enqueue_window(std::uint64_t valid_end, bool is_from_leader = true) {
    call_on_loop([&] {
      Delivery delivery = make_announcement(0, 0, {valid_end - 1, valid_end});
      delivery.fragment.set_tiles("tiles");
      delivery.encoded_layer = ByteBuffer(kWindowBytes).share();
      if (is_from_leader) {
        delivery.commit_time = Clock::now();
      }
      owner_.queues.enqueue_delivery(std::move(delivery));
    });
  }

  ScriptedOwner::Call take_call() {
    TRAFMAT_CHECK(wait_until([&] { return call_on_loop([&] { return !owner_.calls.empty(); }); }));
    return call_on_loop([&] { return std::exchange(owner_.calls, {}).front(); });
  }

  std::size_t get_backlog_bytes(Duration elapsed = {}) {
    return call_on_loop(
        [&] { return owner_.queues.get_backlog(Clock::now() + elapsed).byte_count; });
  }

  TestCluster cluster_{{.node_count = 1, .create_services = [](TestNode& node) {
                          return std::make_shared<ScriptedOwner>(node);
                        }}};
  ScriptedOwner& owner_ = cluster_.get_node(0).get_services<ScriptedOwner>();
};

TEST_F(DeliveryQueuesTest, BusyOwnerWithholdsCreditUntilItAnswers) {
  enqueue_window(1);
  const ScriptedOwner::Call first = take_call();
  for (const std::uint64_t valid_end : {2, 3, 4}) {
    enqueue_window(valid_end);
  }
  EXPECT_EQ(get_backlog_bytes(), 4 * kWindowBytes);
  EXPECT_EQ(get_backlog_bytes(std::chrono::seconds(4)), 4 * kWindowBytes);

  first.response.set_value(wire::TileDeliveryResponse());
  EXPECT_EQ(take_call().request.fragments_size(), 3);
  EXPECT_EQ(get_backlog_bytes(), 3 * kWindowBytes);
}

TEST_F(DeliveryQueuesTest, FailedDeliveriesBecomeOneAnnouncementAndWithholdNoCredit) {
  enqueue_window(1);
  const ScriptedOwner::Call first = take_call();
  enqueue_window(2);
  first.response.set_value(make_error(ErrorCode::kUnavailable, "injected failure"));

  const wire::TileDeliveryRequest retry = take_call().request;
  ASSERT_EQ(retry.fragments_size(), 1);
  EXPECT_EQ(retry.fragments(0).range().end(), 2U);
  EXPECT_FALSE(retry.fragments(0).has_tiles());
  enqueue_window(3);
  EXPECT_EQ(get_backlog_bytes(), 0U);
}

TEST_F(DeliveryQueuesTest, RebuildingOwnerLosesNoDeliveryAndWithholdsCreditOnlyForItsBytes) {
  const auto has_credit = [&] {
    return call_on_loop([&] {
      return owner_.queues.get_backlog(Clock::now() + std::chrono::seconds(4))
          .has_credit(0, owner_.config.max_delivery_lag, std::size_t{1} << 20);
    });
  };
  enqueue_window(1);
  const ScriptedOwner::Call first = take_call();
  enqueue_window(2);
  EXPECT_FALSE(has_credit());
  wire::TileDeliveryResponse rebuilding;
  rebuilding.set_is_rebuilding(true);
  first.response.set_value(rebuilding);

  const ScriptedOwner::Call second = take_call();
  enqueue_window(3);
  EXPECT_TRUE(has_credit());
  enqueue_window(4);
  EXPECT_FALSE(has_credit());
  second.response.set_value(rebuilding);
  const wire::TileDeliveryRequest third = take_call().request;
  ASSERT_EQ(third.fragments_size(), 2);
  EXPECT_TRUE(third.fragments(0).has_tiles() && third.fragments(1).has_tiles());
  EXPECT_TRUE(has_credit());
}

TEST_F(DeliveryQueuesTest, LateOwnerMayUseTheMemoryOfTheOtherQueues) {
  call_on_loop([&] { owner_.queues.enqueue_delivery(make_announcement(1, 0, {0, 1})); });
  enqueue_window(1, false);
  const ScriptedOwner::Call first = take_call();
  enqueue_window(2, false);
  first.response.set_value(wire::TileDeliveryResponse());
  EXPECT_TRUE(take_call().request.fragments(0).has_tiles());
}

TEST_F(DeliveryQueuesTest, ForwardedFragmentsWithholdNoCreditAndStayBounded) {
  enqueue_window(1, false);
  const ScriptedOwner::Call first = take_call();
  enqueue_window(2, false);
  enqueue_window(3, false);
  EXPECT_EQ(get_backlog_bytes(), 0U);
  first.response.set_value(wire::TileDeliveryResponse());
  const wire::TileDeliveryRequest second = take_call().request;
  ASSERT_EQ(second.fragments_size(), 1);
  EXPECT_EQ(second.fragments(0).range().end(), 3U);
  EXPECT_FALSE(second.fragments(0).has_tiles());
}

TEST(DeliveryBacklogTest, OnlyTheFeedThatCausesABacklogLosesItsCredit) {
  constexpr Duration kMaxLag = std::chrono::seconds(1);
  DeliveryBacklog backlog;
  backlog.add_delivery(0, {}, 900);
  backlog.add_delivery(1, {}, 100);
  backlog.add_delivery(2, kMaxLag, 0);
  EXPECT_TRUE(backlog.has_credit(0, kMaxLag, 1001));
  EXPECT_FALSE(backlog.has_credit(0, kMaxLag, 1000));
  EXPECT_TRUE(backlog.has_credit(1, kMaxLag, 1000));
  EXPECT_FALSE(backlog.has_credit(2, kMaxLag, 1001));
  EXPECT_TRUE(backlog.has_credit(3, kMaxLag, 1000));
}

TEST(DeliveryBacklogTest, ManyFeedsCannotEachAddAWindow) {
  DeliveryBacklog backlog;
  for (FeedId feed = 0; feed < kMaxFeedCount; ++feed) {
    if (backlog.has_credit(feed, std::chrono::seconds(1), 1000)) {
      backlog.add_delivery(feed, {}, 100);
    }
  }
  EXPECT_EQ(backlog.byte_count, 3000);
}

}  // namespace
}  // namespace trafmat
