#include <gmock/gmock.h>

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

}  // namespace
}  // namespace trafmat
