#include "feed_protocol/raw_frame_router.h"

#include <gmock/gmock.h>

#include "common/runtime.h"
#include "feed_protocol/frame_appender.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::ElementsAre;

constexpr NodeId kLeader = 1000;

// Records the destination of each call.
class RecordingChannel final : public LeaderChannel {
 public:
  void set_nodes(NodeId node_count, NodeId down_node = kNoNode) {
    PartLayout layout;
    for (NodeId node = 0; node < node_count; ++node) {
      layout.nodes.push_back({.id = node, .weight = node == down_node ? 0U : 1U});
    }
    layout_ = std::make_shared<const PartLayout>(std::move(layout));
  }

  std::vector<NodeId> destinations;
  std::map<NodeId, ErrorCode> errors;  // A node with kTimeout never answers.

 private:
  static Task<Result<RpcPayload>> make_response(std::optional<ErrorCode> error) {
    if (error == ErrorCode::kTimeout) {
      co_await sleep_for(std::chrono::hours(1));
    }
    if (error) {
      co_return Error{*error, "injected"};
    }
    co_return serialize_payload(wire::BatchDecision(), {});
  }

  Task<Result<RpcPayload>> send_to_node(const PartNode& node, const Call& /*call*/) override {
    destinations.push_back(node.id);
    const auto error = errors.find(node.id);
    return make_response(error == errors.end() ? std::nullopt : std::optional(error->second));
  }
  Task<Result<RpcPayload>> send_to_leader(const Call& call) override {
    return send_to_node({.id = kLeader}, call);
  }
  [[nodiscard]] PartLayoutPtr get_part_layout() const override { return layout_; }
  Task<Status> refresh_leader() override { co_return Status{}; }
  [[nodiscard]] std::uint64_t get_leader_generation() const override { return 1; }

  PartLayoutPtr layout_ = std::make_shared<const PartLayout>();
};

class RawFrameRouterTest : public testing::Test {
 protected:
  ~RawFrameRouterTest() override { context_.runtime.stop(); }

  // Returns the destinations of all attempts.
  std::vector<NodeId> append_frames(std::size_t count,
                                    std::size_t byte_count = RawFrameRouter::kMinSpreadBytes) {
    for (; count > 0; --count) {
      OutgoingFrame frame{.attachments = {bytes_.slice(0, byte_count)}};
      frame.request.mutable_raw_position()->set_sequence(sequence_++);
      EXPECT_OK(context_.runtime.run_blocking(
          appender_.append_frame(frame, [](const Error&) { return true; })));
    }
    return std::exchange(channel_->destinations, {});
  }

  ServiceContext context_{1, 1, SIZE_MAX};
  RecordingChannel* channel_ = new RecordingChannel;
  FrameAppender appender_{context_, 0, std::unique_ptr<LeaderChannel>(channel_)};
  SharedBytes bytes_ = ByteBuffer(RawFrameRouter::kMinSpreadBytes).share();
  std::uint64_t sequence_ = 0;
};

TEST_F(RawFrameRouterTest, LargeFramesRotateOverTheNodesThatAcceptParts) {
  EXPECT_THAT(append_frames(1), ElementsAre(kLeader));
  channel_->set_nodes(5, /*down_node=*/2);
  EXPECT_THAT(append_frames(1, 9), ElementsAre(kLeader));
  EXPECT_THAT(append_frames(6), ElementsAre(0, 1, 3, 4, 0, 1));
  EXPECT_THAT(append_frames(2, 9), ElementsAre(1, 1));
}

TEST_F(RawFrameRouterTest, LargeClusterNeedsFewConnections) {
  channel_->set_nodes(400);
  const std::vector<NodeId> nodes = append_frames(100);
  EXPECT_EQ(std::set(nodes.begin(), nodes.end()).size(), 32U);
}

TEST_F(RawFrameRouterTest, SilentBuilderGetsOneFrameWhichTheLeaderThenTakes) {
  channel_->set_nodes(3);
  channel_->errors[1] = ErrorCode::kTimeout;
  EXPECT_THAT(append_frames(6), ElementsAre(0, 1, kLeader, 2, 0, 2, 0));
}

TEST_F(RawFrameRouterTest, LeaderDecidesAFrameThatItsBuilderRefuses) {
  channel_->set_nodes(3);
  channel_->errors = {{0, ErrorCode::kNotFound}, {1, ErrorCode::kOverloaded}};
  EXPECT_THAT(append_frames(3), ElementsAre(0, kLeader, 1, kLeader, 2));
  channel_->errors.clear();
  EXPECT_TRUE(wait_until([&] { return append_frames(1).front() == 0; }));
}

}  // namespace
}  // namespace trafmat
