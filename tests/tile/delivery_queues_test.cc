#include "tile/delivery_queues.h"

#include <gtest/gtest.h>

#include "common/future.h"
#include "support/test_cluster.h"
#include "support/test_utilities.h"
#include "tile/tile_protocol.h"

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
        queues(node.context, config, executor, node.view, shedder) {
    node.server.register_handler(kTileDeliveryMethod, executor,
                                 [this](const RpcRequest<wire::TileDeliveryRequest>& request) {
                                   calls.push_back({request.message});
                                   return calls.back().response.wait();
                                 });
  }

  // The queue's limit is 1 MiB.
  const TileConfig config{.delivery_memory_fraction = 1.0 / 1024,
                          .owner_response_timeout = std::chrono::hours(1)};
  const Executor executor;
  LoadShedder shedder{0};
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

  void enqueue_window(std::uint64_t valid_end) {
    call_on_loop([&] {
      owner_.queues.enqueue_delivery(
          0, {0, valid_end, tile_bitmap_, ByteBuffer(kWindowBytes).share(), Clock::now()});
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
  const std::shared_ptr<const std::string> tile_bitmap_ = std::make_shared<std::string>("tiles");
};

TEST_F(DeliveryQueuesTest, SlowOwnerWithholdsCreditOnlyUntilItsResponseTimeout) {
  enqueue_window(1);
  const ScriptedOwner::Call first = take_call();
  for (const std::uint64_t valid_end : {2, 3, 4}) {
    enqueue_window(valid_end);
  }
  EXPECT_EQ(get_backlog_bytes(), 4 * kWindowBytes);
  EXPECT_EQ(get_backlog_bytes(owner_.config.owner_response_timeout), 0U);

  first.response.set_value(wire::TileDeliveryResponse());
  EXPECT_EQ(take_call().request.windows_size(), 3);
  EXPECT_EQ(get_backlog_bytes(), 3 * kWindowBytes);
}

TEST_F(DeliveryQueuesTest, FailedDeliveriesBecomeOneAnnouncementAndWithholdNoCredit) {
  enqueue_window(1);
  const ScriptedOwner::Call first = take_call();
  enqueue_window(2);
  first.response.set_value(make_error(ErrorCode::kUnavailable, "injected failure"));

  const wire::TileDeliveryRequest retry = take_call().request;
  ASSERT_EQ(retry.windows_size(), 1);
  EXPECT_EQ(retry.windows(0).valid_end(), 2U);
  EXPECT_FALSE(retry.windows(0).has_layer());
  enqueue_window(3);
  EXPECT_EQ(get_backlog_bytes(), 0U);
}

TEST_F(DeliveryQueuesTest, QueueOfARebuildingOwnerStaysBounded) {
  enqueue_window(1);
  const ScriptedOwner::Call first = take_call();
  enqueue_window(2);
  wire::TileDeliveryResponse rebuilding;
  rebuilding.set_is_rebuilding(true);
  first.response.set_value(rebuilding);

  const ScriptedOwner::Call second = take_call();
  enqueue_window(3);
  enqueue_window(4);
  EXPECT_EQ(get_backlog_bytes(), 0U);
  second.response.set_value(rebuilding);
  const wire::TileDeliveryRequest third = take_call().request;
  ASSERT_EQ(third.windows_size(), 1);
  EXPECT_EQ(third.windows(0).valid_end(), 4U);
  EXPECT_FALSE(third.windows(0).has_layer());
}

}  // namespace
}  // namespace trafmat
