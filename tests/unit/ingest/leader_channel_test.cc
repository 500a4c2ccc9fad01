#include "feed_protocol/leader_channel.h"

#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include "common/runtime.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using google::protobuf::UInt32Value;

// Each lookup finds a new leader. The first leader never responds.
class FailoverChannel final : public LeaderChannel {
 public:
  std::uint64_t lookup_count = 0;
  std::vector<std::uint64_t> lookup_counts_at_send;

 private:
  static Task<Result<RpcPayload>> respond_after(Duration delay) {
    co_await sleep_for(delay);
    co_return serialize_payload(UInt32Value(), {});
  }

  Task<Result<RpcPayload>> send_to_leader(const Call& /*call*/) override {
    lookup_counts_at_send.push_back(lookup_count);
    return respond_after(std::chrono::hours(lookup_count == 1 ? 1 : 0));
  }

  PartLayoutPtr get_part_layout() const override { return std::make_shared<const PartLayout>(); }
  Task<Result<RpcPayload>> send_to_node(const PartNode&, const Call&) override { std::abort(); }

  Task<Status> refresh_leader() override {
    ++lookup_count;
    co_return Status{};
  }

  [[nodiscard]] std::uint64_t get_leader_generation() const override { return lookup_count; }
};

TEST(LeaderChannelTest, CallIsResentToANewLeaderWithoutAnotherLookup) {
  FailoverChannel channel;
  Runtime runtime(1);
  constexpr RpcMethod<UInt32Value, UInt32Value> kMethod{"test.method"};
  ASSERT_OK(runtime.run_blocking(channel.call(kMethod, {}, {}, [](const Error&) { return true; })));
  EXPECT_EQ(channel.lookup_counts_at_send.at(1), 2U);
}

// A call succeeds only if its timeout covers a transfer of 100 ms.
class SlowChannel final : public LeaderChannel {
  static Task<Result<RpcPayload>> transfer_within(Duration timeout) {
    if (timeout < std::chrono::milliseconds(100)) {
      co_await sleep_for(timeout);
      co_return make_error(ErrorCode::kTimeout, "no response");
    }
    co_return serialize_payload(UInt32Value(), {});
  }

  Task<Result<RpcPayload>> send_to_leader(const Call& call) override {
    return transfer_within(call.options.timeout);
  }
  PartLayoutPtr get_part_layout() const override { return std::make_shared<const PartLayout>(); }
  Task<Result<RpcPayload>> send_to_node(const PartNode&, const Call&) override { std::abort(); }
  Task<Status> refresh_leader() override { co_return Status{}; }
  [[nodiscard]] std::uint64_t get_leader_generation() const override { return 1; }
};

TEST(LeaderChannelTest, TimeoutGrowsUntilItCoversTheTransfer) {
  SlowChannel channel;
  Runtime runtime(1);
  constexpr RpcMethod<UInt32Value, UInt32Value> kMethod{"test.method"};
  const CallOptions options{.timeout = std::chrono::milliseconds(1),
                            .attachments = {SharedBytes::from_string(std::string(1000, 'x'))}};
  int retry_count = 0;
  EXPECT_OK(runtime.run_blocking(
      channel.call(kMethod, {}, options, [&](const Error&) { return ++retry_count < 10; })));
}

}  // namespace
}  // namespace trafmat
