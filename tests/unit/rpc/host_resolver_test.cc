#include "rpc/host_resolver.h"

#include <gmock/gmock.h>

#include <optional>
#include <thread>

#include "common/future.h"
#include "rpc/listener.h"
#include "rpc/stream.h"
#include "support/blocked_lookup.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

Task<Status> open_connection(std::string address, Duration timeout) {
  const Result<Stream> stream = co_await Stream::connect(std::move(address), nullptr, timeout);
  co_return stream ? Status() : stream.error();
}

TEST(HostResolverTest, BlockedLookupDelaysNoDeadlineOtherHostOrShutdown) {
  const BlockedLookup lookup;
  const std::string blocked_address = lookup.get_host() + ":1";
  Runtime runtime(1);
  Listener listener(runtime);
  ASSERT_OK(listener.listen("localhost:0", /*has_tls=*/false));
  start_task(runtime.get_next_executor(), open_connection(blocked_address, 1h));

  for (int attempt = 0; attempt < 20; ++attempt) {
    const Status status = runtime.run_blocking(open_connection(blocked_address, 1ms));
    ASSERT_FALSE(status.ok());
    ASSERT_EQ(status.error().code, ErrorCode::kTimeout);
  }
  ASSERT_OK(runtime.run_blocking(open_connection(listener.get_address(), 1min)));
  runtime.stop();

  EXPECT_LE(BlockedLookup::get_started_count(), 1);
  EXPECT_EQ(BlockedLookup::get_finished_count(), 0);
}

// Returns the first IP address of `host`, or the error message.
std::string resolve_host(Runtime& runtime, const std::string& host) {
  const auto endpoints = runtime.run_blocking(resolve_address({host, 1}, Clock::now() + 30s));
  return endpoints ? endpoints->front().address().to_string() : endpoints.error().message;
}

TEST(HostResolverTest, LatestAddressIsUsedWhileLookupsBlockOrFail) {
  Runtime runtime(1);
  std::optional<BlockedLookup> lookup(std::in_place);
  const std::string host = lookup->get_host();
  BlockedLookup::set_address("127.0.0.2");
  EXPECT_EQ(resolve_host(runtime, host), "127.0.0.2");

  BlockedLookup::set_address("127.0.0.3");
  const TimePoint deadline = Clock::now() + 30s;
  while (resolve_host(runtime, host) != "127.0.0.3") {
    ASSERT_LT(Clock::now(), deadline);
  }

  BlockedLookup::set_address(nullptr);
  EXPECT_EQ(resolve_host(runtime, host), "127.0.0.3");
  EXPECT_EQ(BlockedLookup::get_finished_count(), 0);

  lookup.reset();
  for (const TimePoint end_time = Clock::now() + 100ms; Clock::now() < end_time;) {
    ASSERT_EQ(resolve_host(runtime, host), "127.0.0.3");
  }
}

TEST(HostResolverTest, PrefetchStartsOneLookup) {
  const BlockedLookup lookup;

  for (int call = 0; call < 3; ++call) {
    prefetch_address(lookup.get_host() + ":1");
  }

  const TimePoint deadline = Clock::now() + 30s;
  while (BlockedLookup::get_started_count() == 0 && Clock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(BlockedLookup::get_started_count(), 1);
}

}  // namespace
}  // namespace trafmat
