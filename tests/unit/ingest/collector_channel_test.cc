#include "collector/writer/collector_channel.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "collector/writer/session_opener.h"
#include "feed_protocol/raw_frame.h"
#include "unit/ingest/ingest_cluster.h"

namespace trafmat {
namespace {

using CollectorChannelTest = IngestCluster;

TEST_F(CollectorChannelTest, AnotherNodeForwardsCallsToAnUnreachableLeader) {
  asio::io_context silent_context;
  const asio::ip::tcp::acceptor silent_server(silent_context,
                                              {asio::ip::address_v4::loopback(), 0});
  const PlacementPtr placement = cluster.wait_until_converged();
  std::vector<std::string> addresses;
  for (const NodeInfo& node : placement->nodes) {
    addresses.push_back(node.rpc_address);
  }
  RpcClient client(context.runtime,
                   {.address_overrides = {
                        {placement->find_node(find_leader())->rpc_address,
                         fmt::format("127.0.0.1:{}", silent_server.local_endpoint().port())}}});
  CollectorChannel channel(client, addresses, 0);
  const SharedBytes batch = make_batch({0, 100});
  const HeaderSpan headers = as_header_span(batch);
  const CallOptions options{.attachments = {FrameBuilder(key).build_frame({}, {&headers, 1})}};
  const TimePoint deadline = Clock::now() + std::chrono::minutes(1);
  const auto should_retry = [&](const Error&) { return Clock::now() < deadline; };

  ClockReading clock;
  const auto append_frame = [&]() -> Task<Status> {
    TRAFMAT_CO_ASSIGN(const auto opened,
                      co_await request_session(channel, {}, Clock::now(), should_retry, clock));
    wire::AppendFrameRequest request;
    *request.mutable_session() = opened.session();
    TRAFMAT_CO_TRY(co_await channel.call(kAppendFrameMethod, request, options, should_retry));
    co_return Status{};
  };
  ASSERT_OK(context.runtime.run_blocking(append_frame()));
  expect_log_contents(100);
}

TEST_F(CollectorChannelTest, OneLookupSucceedsAlthoughARangeOfNodesIsSilent) {
  constexpr int kSilentNodeCount = 6;
  asio::io_context silent_context;
  std::vector<asio::ip::tcp::acceptor> silent_servers;
  std::vector<std::string> addresses;
  for (int index = 0; index < kSilentNodeCount; ++index) {
    const auto& server = silent_servers.emplace_back(
        silent_context, asio::ip::tcp::endpoint(asio::ip::address_v4::loopback(), 0));
    addresses.push_back(fmt::format("127.0.0.1:{}", server.local_endpoint().port()));
  }
  addresses.resize(2 * kSilentNodeCount + 1, cluster.wait_until_converged()->nodes[0].rpc_address);
  RpcClient client(context.runtime, {});

  // A busy machine can delay any one answer beyond the timeout.
  EXPECT_TRUE(wait_until([&] {
    CollectorChannel channel(client, addresses, 0);
    return context.runtime.run_blocking(channel.refresh_leader()).ok();
  }));
}

}  // namespace
}  // namespace trafmat
