#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>
#include <openssl/ssl.h>

#include <atomic>
#include <boost/asio/write.hpp>
#include <future>
#include <random>
#include <thread>

#include "common/future.h"
#include "common/port_range.h"
#include "rpc/channel.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "rpc/wire_format.h"
#include "server/deployment/certificate_authority.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Number = google::protobuf::UInt32Value;
using Method = RpcMethod<Number, Number>;

constexpr Method kEchoMethod{"test.echo", TrafficClass::kBulk};
constexpr Method kCountMethod{"test.count", TrafficClass::kBulk};
constexpr Method kBlockMethod{"test.block", TrafficClass::kBulk};
constexpr Method kWaitMethod{"test.wait", TrafficClass::kBulk};
constexpr Method kOversizeMethod{"test.oversize", TrafficClass::kMembership};
constexpr Method kWriteFeedMethod{"test.write_feed", TrafficClass::kControl,
                                  RpcAccess::kNodesAndCollectors};
constexpr Method kHoldFrameMethod{"test.hold_frame", TrafficClass::kBulk,
                                  RpcAccess::kNodesAndCollectors};
constexpr Duration kTimeout = 2min;
constexpr std::uint64_t kClusterId = 77;

Number make_number(std::uint32_t value) {
  Number number;
  number.set_value(value);
  return number;
}

SharedBytes make_random_bytes(std::size_t size, std::mt19937& random) {
  ByteBuffer buffer(size);
  std::ranges::generate(buffer.span(), std::ref(random));
  return std::move(buffer).share();
}

struct TestServer {
  explicit TestServer(RpcServerConfig config) : server(context, std::move(config)) {
    using Response = Task<RpcResult<Number>>;
    server.register_handler(kEchoMethod, [](auto request) -> Response {
      co_return RpcResponse(request.message, request.attachments);
    });
    server.register_handler(kCountMethod, context.runtime.get_next_executor(),
                            [this](auto) -> Response { co_return make_number(request_count++); });
    for (const Method& method : {kBlockMethod, kHoldFrameMethod}) {
      server.register_handler(method, [this](auto request) -> Response {
        ++request_count;
        co_await release.wait();
        co_return request.message;
      });
    }
    server.register_handler(kWaitMethod, [this](auto request) -> Response {
      handler_context.set_value(get_work_context());
      co_await release.wait_unless_cancelled();
      TRAFMAT_CO_TRY(check_not_cancelled());
      co_return request.message;
    });
    server.register_handler(kOversizeMethod, [](auto request) -> Response {
      co_return RpcResponse(request.message, Attachments(kMaxRpcAttachmentCount + 1));
    });
    server.register_handler(kWriteFeedMethod, [](auto request) -> Response {
      if (!request.caller->can_write_feed(request.message.value())) {
        co_return Error{ErrorCode::kPermissionDenied, "wrong feed"};
      }
      co_return request.message;
    });
    server.set_cluster_id(kClusterId);
    TRAFMAT_CHECK(server.listen().ok());
    server.start();
  }
  ~TestServer() { context.stop(); }

  ServiceContext context{2, 1, 1 << 20};
  RpcServer server;
  std::atomic<std::uint32_t> request_count = 0;
  Future<bool> release;
  Future<WorkContextPtr> handler_context;
};

class RpcFixture : public testing::Test {
 protected:
  explicit RpcFixture(bool has_tls) {
    server_config_.listen_address = address_;
    server_config_.authenticate_collector = [this](auto token) -> Result<std::vector<FeedId>> {
      if (token != "secret" || is_token_revoked_) {
        return Error{ErrorCode::kUnauthenticated, "unknown token"};
      }
      return std::vector<FeedId>{3};
    };
    if (has_tls) {
      server_config_.tls = create_tls_files("cluster", "127.0.0.1");
      client_config_.tls = create_tls_context(server_config_.tls).value();
    }
    restart_server();
    recreate_client();
  }

  TlsFiles create_tls_files(const std::string& authority, const std::string& host) const {
    const std::filesystem::path path = directory_.get_path() / authority;
    TRAFMAT_CHECK(issue_certificate(path, {host}, path / host).ok());
    return get_tls_files(path / host);
  }

  void restart_server() { server_.emplace(server_config_); }
  void recreate_client() { client_.emplace(runtime_, client_config_); }

  Task<RpcResult<Number>> start_call(const Method& method, std::uint32_t value = 0,
                                     Attachments attachments = {}) {
    return client_->call(address_, method, make_number(value), {kTimeout, std::move(attachments)});
  }

  RpcResult<Number> execute_call(const Method& method, std::uint32_t value = 0,
                                 Attachments attachments = {}) {
    return runtime_.run_blocking(start_call(method, value, std::move(attachments)));
  }

  std::atomic<bool> is_token_revoked_ = false;
  const TemporaryDirectory directory_;
  const PortRange ports_ = reserve_port_range(1).value();
  const std::string address_ = fmt::format("127.0.0.1:{}", ports_.first_port);
  RpcServerConfig server_config_;
  RpcClientConfig client_config_{.connect_timeout = kTimeout};
  std::optional<TestServer> server_;
  Runtime runtime_{2};
  std::optional<RpcClient> client_;
};

class RpcTest : public testing::WithParamInterface<bool>, public RpcFixture {
 protected:
  RpcTest() : RpcFixture(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Transports, RpcTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Tls" : "Tcp"; });

TEST_P(RpcTest, PipelinedAttachmentsOfAllSizesArriveIntactAndAligned) {
  std::mt19937 random(1);
  std::vector<Attachments> sent(60);
  std::vector<Task<RpcResult<Number>>> calls;
  for (std::uint32_t index = 0; index < sent.size(); ++index) {
    const bool has_many = index % 10 == 0;
    sent[index].resize(has_many ? 700 : random() % 4);
    for (SharedBytes& attachment : sent[index]) {
      const std::size_t size_limit = std::size_t{1} << (random() % (has_many ? 8 : 24));
      attachment = make_random_bytes(random() % size_limit, random);
    }
    calls.push_back(start_call(kEchoMethod, index, sent[index]));
  }

  const auto responses = runtime_.run_blocking(gather_results(std::move(calls)));
  for (std::uint32_t index = 0; index < sent.size(); ++index) {
    ASSERT_OK(responses[index]);
    EXPECT_EQ(responses[index]->message.value(), index);
    EXPECT_TRUE(std::ranges::equal(responses[index]->attachments, sent[index], std::ranges::equal,
                                   &SharedBytes::span, &SharedBytes::span));
    for (const SharedBytes& attachment : responses[index]->attachments) {
      EXPECT_TRUE(attachment.size() < kPageSize ||
                  reinterpret_cast<std::uintptr_t>(attachment.data()) % kPageSize == 0);
    }
  }
}

TEST_P(RpcTest, HandlersStartInCallOrder) {
  std::vector<Task<RpcResult<Number>>> calls(2000);
  std::ranges::generate(calls, [&] { return start_call(kCountMethod); });
  const auto responses = runtime_.run_blocking(gather_results(std::move(calls)));
  for (std::uint32_t index = 0; index < responses.size(); ++index) {
    ASSERT_EQ(responses[index]->message.value(), index);
  }
  EXPECT_EQ(client_->get_connection_count(), 1U);
}

TEST_P(RpcTest, HandlerFollowsTheWorkContextOfItsCaller) {
  const WorkContextPtr context =
      WorkContext::create({.principal = 7, .deadline = Clock::now() + 1h});
  auto call = (WorkScope(context), start_call(kWaitMethod));
  const WorkContextPtr remote = runtime_.run_blocking(server_->handler_context.wait());
  EXPECT_EQ(remote->get_attributes().principal, 7U);
  EXPECT_EQ(remote->get_attributes().priority, Priority::kBackgroundQuery);
  EXPECT_LT(remote->get_attributes().deadline, Clock::now() + 1h);

  context->merge_attributes({.priority = Priority::kQuery, .principal = 8});
  EXPECT_TRUE(
      wait_until([&] { return remote->get_attributes() == WorkAttributes(Priority::kQuery, 8); }));
  context->cancel();
  EXPECT_THAT(runtime_.run_blocking(std::move(call)).error().message, HasSubstr("cancelled"));
}

TEST_P(RpcTest, TimeoutCancelsAReadButNotItsCaller) {
  ASSERT_OK(execute_call(kEchoMethod));
  const WorkContextPtr context = WorkContext::create({Priority::kQuery});
  auto call = (WorkScope(context), client_->call(address_, kWaitMethod, make_number(0), {10ms}));
  EXPECT_EQ(runtime_.run_blocking(std::move(call)).error().code, ErrorCode::kTimeout);
  const WorkContextPtr remote = runtime_.run_blocking(server_->handler_context.wait());
  EXPECT_TRUE(wait_until([&] { return remote->is_cancelled(); }));
  EXPECT_FALSE(context->is_cancelled());
}

TEST_P(RpcTest, LostConnectionCancelsItsReads) {
  auto call = (WorkScope(WorkContext::create({Priority::kQuery})), start_call(kWaitMethod));
  const WorkContextPtr remote = runtime_.run_blocking(server_->handler_context.wait());
  client_->disconnect(address_, {});
  EXPECT_TRUE(wait_until([&] { return remote->is_cancelled(); }));
}

TEST_P(RpcTest, InterleavedFragmentsOfManyPrincipalsArriveIntact) {
  std::mt19937 random(2);
  std::vector<Attachments> sent(40);
  std::vector<Task<RpcResult<Number>>> calls;
  for (Attachments& attachments : sent) {
    attachments = {make_random_bytes(random() % (1 << 20), random),
                   {},
                   make_random_bytes(random() % (1 << 19), random),
                   {}};
  }
  for (std::uint32_t index = 0; index < sent.size(); ++index) {
    const WorkScope scope(WorkContext::create({Priority::kQuery, index % 10}));
    calls.push_back(start_call(kEchoMethod, index, sent[index]));
  }
  const auto responses = runtime_.run_blocking(gather_results(std::move(calls)));
  for (std::uint32_t index = 0; index < sent.size(); ++index) {
    ASSERT_OK(responses[index]);
    EXPECT_TRUE(std::ranges::equal(responses[index]->attachments, sent[index], std::ranges::equal,
                                   &SharedBytes::span, &SharedBytes::span));
  }
}

TEST_P(RpcTest, SmallCallOvertakesTheBulkDataOfAnotherPrincipal) {
  Runtime runtime(1);
  RpcClient client(runtime, client_config_);
  const SharedBytes megabyte = SharedBytes::from_string(std::string(1 << 20, 'x'));
  const auto start_calls = [&]() -> Task<std::vector<RpcResult<Number>>> {
    std::vector<Task<RpcResult<Number>>> calls;
    for (const std::size_t size : {16, 0}) {
      const WorkScope scope(WorkContext::create({Priority::kQuery, 1 + calls.size()}));
      calls.push_back(
          client.call(address_, kCountMethod, {}, {kTimeout, Attachments(size, megabyte)}));
    }
    co_return co_await gather_results(std::move(calls));
  };
  // On the connection's own loop, both calls are queued before the first write.
  const auto responses = runtime.run_blocking(start_calls());
  EXPECT_EQ(responses[0]->message.value(), 1U);
  EXPECT_EQ(responses[1]->message.value(), 0U);
}

TEST_P(RpcTest, TimedOutCallDoesNotDisturbLaterOnes) {
  const auto response =
      runtime_.run_blocking(client_->call(address_, kBlockMethod, make_number(1), {50ms}));
  EXPECT_EQ(response.error().code, ErrorCode::kTimeout);
  server_->release.set_value(true);
  EXPECT_EQ(execute_call(kBlockMethod, 2)->message.value(), 2U);
}

TEST_P(RpcTest, ServerCrashFailsPendingCallsAndTheClientReconnects) {
  const Future<std::string> failed_address;
  client_config_.on_connection_failure = [=](const auto& address) {
    failed_address.set_value(address);
  };
  recreate_client();
  auto pending = start_call(kBlockMethod);
  ASSERT_TRUE(wait_until([&] { return server_->request_count == 1; }));

  server_.reset();
  EXPECT_EQ(runtime_.run_blocking(std::move(pending)).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(runtime_.run_blocking(failed_address.wait()), address_);
  EXPECT_THAT(execute_call(kEchoMethod).error().message, HasSubstr("refused"));
  restart_server();
  EXPECT_OK(execute_call(kEchoMethod));
}

TEST_P(RpcTest, DisconnectFailsOnlyEarlierCalls) {
  auto earlier = start_call(kBlockMethod);
  client_->disconnect(address_, {ErrorCode::kUnavailable, "marked down"});
  EXPECT_OK(execute_call(kEchoMethod));
  EXPECT_EQ(runtime_.run_blocking(std::move(earlier)).error().message, "marked down");
}

TEST_P(RpcTest, DisconnectLeavesTheKeptTrafficClass) {
  auto call = start_call(kBlockMethod);
  client_->disconnect(address_, {ErrorCode::kUnavailable, "overloaded"}, TrafficClass::kBulk);
  server_->release.set_value(true);
  EXPECT_OK(runtime_.run_blocking(std::move(call)));
}

TEST_P(RpcTest, ServerWithBlockedWorkersAcceptsConnections) {
  std::promise<void> resume;
  server_->context.workers.post(Priority::kIngest,
                                [resumed = resume.get_future().share()] { resumed.wait(); });
  EXPECT_OK(execute_call(kEchoMethod));
}

TEST_P(RpcTest, FullQueuesPushBackWithoutBlockingOtherTrafficClasses) {
  server_config_.max_connection_requests = 3;
  client_config_.max_unsent_bytes = 4 << 20;
  restart_server();
  recreate_client();
  const SharedBytes attachment = SharedBytes::from_string(std::string(1 << 20, 'x'));
  std::vector<Task<RpcResult<Number>>> calls(300);
  std::ranges::generate(calls, [&] { return start_call(kBlockMethod, 0, {attachment}); });
  ASSERT_TRUE(wait_until([&] {
    calls.push_back(start_call(kBlockMethod, 0, {attachment}));
    auto call = client_->call(address_, kEchoMethod, {}, {10ms, {attachment}});
    return runtime_.run_blocking(std::move(call)).error().code == ErrorCode::kOverloaded &&
           server_->request_count >= 3;
  }));

  EXPECT_OK(execute_call(kWriteFeedMethod));
  EXPECT_EQ(server_->request_count, 3U);
  server_->release.set_value(true);
  const auto responses = runtime_.run_blocking(gather_results(std::move(calls)));
  EXPECT_EQ(std::ranges::count_if(responses, &RpcResult<Number>::ok), server_->request_count);
  EXPECT_OK(execute_call(kEchoMethod));
}

TEST_P(RpcTest, TimedOutRequestsLeaveTheQueueOfAStalledPeer) {
  server_config_.max_connection_requests = 1;
  restart_server();
  auto blocked = start_call(kBlockMethod);
  ASSERT_TRUE(wait_until([&] { return server_->request_count == 1; }));
  const SharedBytes bytes = SharedBytes::from_string(std::string(1 << 20, 'x'));
  auto partly_sent = start_call(kBlockMethod, 0, Attachments(64, bytes));

  const auto owner = std::make_shared<SharedBytes>(bytes);
  for (int attempt = 0; attempt < 3; ++attempt) {
    auto call =
        client_->call(address_, kBlockMethod, {}, {10ms, {SharedBytes(owner, bytes.span())}});
    EXPECT_EQ(runtime_.run_blocking(std::move(call)).error().code, ErrorCode::kTimeout);
  }
  EXPECT_EQ(owner.use_count(), 1);

  server_->release.set_value(true);
  EXPECT_OK(runtime_.run_blocking(std::move(partly_sent)));
  EXPECT_OK(execute_call(kBlockMethod));
  EXPECT_EQ(server_->request_count, 3U);
}

TEST_P(RpcTest, LargeRequestOfANodeIsChargedUntilItsResponse) {
  constexpr std::size_t kByteCount = 500'000;
  auto call = start_call(kBlockMethod, 0, {SharedBytes::from_string(std::string(kByteCount, 'x'))});
  ASSERT_TRUE(wait_until([&] { return server_->request_count == 1; }));
  EXPECT_GE(server_->context.memory.get_used_bytes(), kByteCount);
  server_->release.set_value(true);
  EXPECT_OK(runtime_.run_blocking(std::move(call)));
  EXPECT_EQ(server_->context.memory.get_used_bytes(), 0U);
}

TEST_P(RpcTest, LargestRequestOfANodeWaitsLongerCloseToTheMemoryLimit) {
  MemoryBudget& memory = server_->context.memory;
  memory.set_critical_bytes(memory.get_limit_bytes() + 100'000);
  const MemoryReservation job = memory.force_reserve(memory.get_limit_bytes());
  const TimePoint start_time = Clock::now();
  EXPECT_OK(execute_call(kEchoMethod, 0, {SharedBytes::from_string(std::string(200'000, 'x'))}));
  EXPECT_GE(Clock::now() - start_time, std::chrono::seconds(2));
}

TEST_P(RpcTest, IngestRequestsOfAllConnectionsShareOneMemoryLimit) {
  const SharedBytes frame = SharedBytes::from_string(std::string(100'000, 'x'));
  std::vector<Future<RpcResult<Number>>> calls;
  calls.reserve(8);
  for (std::uint32_t index = 0; index < 8; ++index) {
    calls.push_back(
        start_task(runtime_.get_next_executor(),
                   client_->call(address_, kHoldFrameMethod, {}, {kTimeout, {frame}, index})));
  }
  const auto count_refusals = [&] {
    return std::ranges::count_if(calls, [](const auto& call) {
      return call.is_ready() && call.get_value().error().code == ErrorCode::kOverloaded;
    });
  };
  ASSERT_TRUE(wait_until([&] { return count_refusals() + server_->request_count == 8; }));
  EXPECT_LE(server_->request_count, 2U);  // A quarter of the budget of 1 MiB.

  // A refused body is skipped, so its connection stays usable.
  server_->release.set_value(true);
  for (std::uint32_t index = 0; index < 8; ++index) {
    EXPECT_OK(runtime_.run_blocking(
        client_->call(address_, kHoldFrameMethod, {}, {kTimeout, {frame}, index})));
  }
}

TEST_P(RpcTest, MembershipCallsDoNotNeedTheGeneralLoops) {
  std::promise<void> resume;
  const std::shared_future<void> resumed = resume.get_future();
  for (int loop = 0; loop < 2; ++loop) {
    asio::post(server_->context.runtime.get_next_executor(), [resumed] { resumed.wait(); });
  }
  EXPECT_OK(execute_call({kEchoMethod.name, TrafficClass::kMembership}));
  resume.set_value();
}

TEST_P(RpcTest, OversizedPayloadsAndUnknownMethodsAreRefused) {
  const Attachments oversized(257, ByteBuffer(1 << 20).share());
  EXPECT_EQ(execute_call(kEchoMethod, 0, oversized).error().code, ErrorCode::kTooLarge);
  EXPECT_EQ(execute_call(kOversizeMethod).error().code, ErrorCode::kTooLarge);
  EXPECT_THAT(execute_call({"test.unknown"}).error().message, HasSubstr("has no handler"));
  EXPECT_OK(execute_call(kEchoMethod));
}

TEST_P(RpcTest, MalformedMessageIsAnInvalidArgument) {
  const auto response = runtime_.run_blocking(
      client_->send_request(address_, kEchoMethod.name, TrafficClass::kBulk,
                            {SharedBytes::from_string("\xFF"), {}}, {kTimeout}));
  EXPECT_EQ(response.error().code, ErrorCode::kInvalidArgument);
}

TEST_P(RpcTest, ClientOfAnotherClusterIsRefused) {
  client_config_.cluster_id = kClusterId + 1;
  recreate_client();
  EXPECT_THAT(execute_call(kEchoMethod).error().message, HasSubstr("cluster_id"));
}

TEST_P(RpcTest, CollectorIsLimitedToItsMethodsAndFeeds) {
  client_config_.tls = create_tls_context({.ca_file = server_config_.tls.ca_file}).value();
  client_config_.token = "secret";
  recreate_client();
  EXPECT_OK(execute_call(kWriteFeedMethod, 3));
  EXPECT_EQ(execute_call(kWriteFeedMethod, 4).error().message, "wrong feed");
  EXPECT_EQ(execute_call(kEchoMethod).error().code, ErrorCode::kPermissionDenied);

  client_config_.token = "incorrect";
  recreate_client();
  EXPECT_EQ(execute_call(kWriteFeedMethod, 3).error().code, ErrorCode::kUnauthenticated);
}

TEST_P(RpcTest, RevokedTokenEndsAnOpenConnection) {
  client_config_.token = "secret";
  recreate_client();
  ASSERT_OK(execute_call(kWriteFeedMethod, 3));

  is_token_revoked_ = true;
  EXPECT_EQ(execute_call(kWriteFeedMethod, 3).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(execute_call(kWriteFeedMethod, 3).error().code, ErrorCode::kUnauthenticated);
}

class RpcTlsTest : public RpcFixture {
 protected:
  RpcTlsTest() : RpcFixture(/*has_tls=*/true) {}

  Error get_call_error(const TlsFiles& client_files) {
    client_config_.tls = create_tls_context(client_files).value();
    recreate_client();
    const auto response = execute_call(kCountMethod);
    EXPECT_EQ(server_->request_count, 0U);
    return response.error();
  }
};

TEST_F(RpcTlsTest, ClientNeedsACertificateOfTheClusterAuthority) {
  EXPECT_EQ(get_call_error({.ca_file = server_config_.tls.ca_file}).code,
            ErrorCode::kUnauthenticated);
  TlsFiles foreign = create_tls_files("foreign", "127.0.0.1");
  foreign.ca_file = server_config_.tls.ca_file;
  EXPECT_THAT(get_call_error(foreign).message, HasSubstr("handshake"));
  EXPECT_THAT(get_call_error({}).message, HasSubstr("handshake"));
}

TEST_F(RpcTlsTest, ServerNeedsACertificateOfTheClusterAuthorityForItsHost) {
  EXPECT_THAT(get_call_error(create_tls_files("foreign", "127.0.0.1")).message,
              HasSubstr("invalid certificate"));
  server_config_.tls = create_tls_files("cluster", "other.invalid");
  restart_server();
  EXPECT_THAT(get_call_error(server_config_.tls).message, HasSubstr("mismatch"));
}

TEST_F(RpcTlsTest, ExpiredCertificateOfAServerIsRetryable) {
  client_config_.tls = create_tls_context(server_config_.tls).value();
  X509_VERIFY_PARAM_set_time(
      SSL_CTX_get0_param(client_config_.tls.get()),
      std::time(nullptr) + std::chrono::seconds(std::chrono::years(11)).count());
  recreate_client();
  const Error error = execute_call(kCountMethod).error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_THAT(error.message, HasSubstr("certificate has expired"));
}

TEST_F(RpcTlsTest, MissingOrMismatchedFilesAreNamed) {
  TlsFiles files = server_config_.tls;
  files.private_key_file = create_tls_files("foreign", "127.0.0.1").private_key_file;
  EXPECT_THAT(create_tls_context(files).error().message, HasSubstr("private_key_file="));
  files.ca_file = directory_.get_path() / "absent.pem";
  EXPECT_THAT(create_tls_context(files).error().message, HasSubstr("ca_file="));
}

class RpcWireTest : public RpcFixture {
 protected:
  RpcWireTest() : RpcFixture(/*has_tls=*/false) {}

  // Sends the bytes of `values`. Returns the envelopes received until the server disconnects.
  template <typename... Values>
  Task<std::vector<Envelope>> exchange_bytes(Values... values) {
    const auto channel =
        std::make_shared<Channel>(*co_await Stream::connect(address_, nullptr, kTimeout));
    co_await asio::async_write(channel->get_stream(),
                               std::array{asio::buffer(&values, sizeof(values))...},
                               asio::use_awaitable);
    std::vector<Envelope> envelopes;
    while (auto envelope = co_await channel->receive_envelope()) {
      envelopes.push_back(std::move(*envelope));
    }
    co_return envelopes;
  }
};

TEST_F(RpcWireTest, InvalidHelloIsRefusedWithItsReason) {
  const std::vector<std::pair<RpcHello, std::string>> cases = {
      {{.magic = {'G', 'E', 'T', ' '}}, "RPC protocol"},
      {{.max_feature_version = 2}, "max_feature_version=2 is below the server's [4, "},
      {{.max_feature_version = 1}, "version=1"},
      {{.token_bytes = 2000}, "token_bytes=2000"}};
  for (const auto& [hello, expected_text] : cases) {
    EXPECT_THAT(runtime_.run_blocking(exchange_bytes(hello)).at(0).payload.error().message,
                HasSubstr(expected_text));
  }
}

TEST_F(RpcWireTest, NodeOfAnotherReleaseGetsARetryableRefusal) {
  const auto envelopes = runtime_.run_blocking(
      exchange_bytes(RpcHello{.max_feature_version = 1, .cluster_id = kClusterId}));
  EXPECT_EQ(envelopes.at(0).payload.error().code, ErrorCode::kUnavailable);
}

TEST_F(RpcWireTest, ReplyStatesTheLowerOfTheClustersAndTheClientsFeatureVersion) {
  server_->server.set_feature_version(6);
  for (const auto& [client_version, expected_version] : {std::pair(5, 5), {6, 6}, {99, 6}}) {
    const RpcHello hello{.max_feature_version = static_cast<std::uint8_t>(client_version)};
    // The oversized envelope makes the server disconnect.
    const auto envelopes =
        runtime_.run_blocking(exchange_bytes(hello, EnvelopeHeader{.message_bytes = UINT32_MAX}));
    EXPECT_THAT(envelopes.at(0).payload->message.span(), testing::ElementsAre(expected_version));
  }
}

TEST_F(RpcWireTest, InvalidFragmentsCloseOnlyTheirConnection) {
  const auto begin_body = [](std::uint64_t call_id) {
    return EnvelopeHeader{.call_id = call_id, .flags = kIsFragmented, .message_bytes = 2};
  };
  const auto count_envelopes = [&](auto... headers) {
    return runtime_.run_blocking(exchange_bytes(RpcHello(), headers...)).size();
  };
  const EnvelopeHeader fragment{.call_id = 1, .flags = kIsFragment, .message_bytes = 3};
  EXPECT_LE(count_envelopes(fragment), 1U);
  EXPECT_LE(count_envelopes(begin_body(1), fragment), 1U);
  EXPECT_LE(count_envelopes(begin_body(1), begin_body(1)), 1U);
  EXPECT_LE(
      count_envelopes(begin_body(1), begin_body(2), begin_body(3), begin_body(4), begin_body(5)),
      1U);
  EXPECT_OK(execute_call(kEchoMethod));
}

TEST_F(RpcWireTest, OversizedEnvelopeClosesOnlyItsConnection) {
  for (const EnvelopeHeader header :
       {EnvelopeHeader{.message_bytes = UINT32_MAX}, EnvelopeHeader{.attachment_count = UINT32_MAX},
        EnvelopeHeader{.attachment_count = 1}}) {
    EXPECT_LE(runtime_.run_blocking(exchange_bytes(RpcHello(), header, UINT32_MAX)).size(), 1U);
  }
  EXPECT_OK(execute_call(kEchoMethod));
}

TEST(RpcServerTest, LocalRequestsSucceedWhileHandlersAreRegistered) {
  ServiceContext context{2, 1, 1 << 20};
  RpcServer server(context, {});
  const auto echo_request = [](auto request) -> Task<RpcResult<Number>> {
    co_return request.message;
  };
  server.register_handler(kEchoMethod, echo_request);
  std::atomic<bool> has_response = false;
  std::atomic<int> error_count = 0;
  {
    const std::jthread caller([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const auto promise = std::make_shared<std::promise<bool>>();
        std::future<bool> is_ok = promise->get_future();
        server.dispatch_local_request(
            compute_method_id(kEchoMethod.name), {},
            [promise](const Result<RpcPayload>& response) { promise->set_value(response.ok()); });
        error_count += is_ok.get() ? 0 : 1;
        has_response = true;
        has_response.notify_one();
      }
    });
    has_response.wait(false);
    for (int index = 0; index < 5000; ++index) {
      const std::string name = fmt::format("test.method_{}", index);
      server.register_handler(Method{name}, echo_request);
    }
  }
  context.stop();
  EXPECT_EQ(error_count, 0);
}

}  // namespace
}  // namespace trafmat
