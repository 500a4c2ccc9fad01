#include "rpc/address.h"

#include <gmock/gmock.h>

#include "rpc/listener.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

TEST(AddressTest, FormattingInvertsParsing) {
  for (const char* address : {"127.0.0.1:0", "node-1.example:65535", "[::1]:7000"}) {
    EXPECT_EQ(format_host_port(*parse_host_port(address)), address);
  }
}

TEST(AddressTest, MalformedAddressesAreRefused) {
  for (const char* address : {"", "host", ":1", "host:", "host:65536", "::1:7", "http://host:1"}) {
    EXPECT_FALSE(parse_host_port(address).ok()) << address;
  }
}

TEST(AddressTest, OnlyLoopbackHostsAreLoopback) {
  for (const char* host : {"localhost", "127.8.0.1", "::1"}) {
    EXPECT_TRUE(HostPort{host}.is_loopback()) << host;
  }
  for (const char* host : {"0.0.0.0", "::", "192.0.2.1", "localhost.example"}) {
    EXPECT_FALSE(HostPort{host}.is_loopback()) << host;
  }
}

TEST(ListenerTest, UsedPortIsReported) {
  Runtime runtime(1);
  Listener first(runtime);
  Listener second(runtime);
  ASSERT_OK(first.listen("127.0.0.1:0", /*has_tls=*/false));
  EXPECT_THAT(second.listen(first.get_address(), /*has_tls=*/false).error().message,
              testing::HasSubstr("already in use"));
}

TEST(ListenerTest, AddressOtherThanLoopbackRequiresTls) {
  Runtime runtime(1);
  EXPECT_THAT(Listener(runtime).listen("0.0.0.0:0", /*has_tls=*/false).error().message,
              testing::HasSubstr("requires TLS"));
}

}  // namespace
}  // namespace trafmat
