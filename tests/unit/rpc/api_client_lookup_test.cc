#include <gmock/gmock.h>

#include <thread>

#include "client/api_client.h"
#include "support/blocked_lookup.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

TEST(ApiClientLookupTest, TimeoutStartsTheLookupsOfAllNodes) {
  const BlockedLookup lookup;
  ClusterFile cluster;
  std::string address = lookup.get_host() + ":1";
  for (int node = 0; node < 5; ++node) {
    cluster.nodes.emplace_back().http_address = address;
    address.insert(0, "0");  // Another host name with the generation of `lookup`.
  }
  const auto client = ApiClient::create(cluster, "", /*retry_timeout=*/0s);
  ASSERT_OK(client);

  EXPECT_FALSE((*client)->send_request({.path = "/v1/status"}).ok());

  const TimePoint deadline = Clock::now() + 30s;
  while (BlockedLookup::get_started_count() < cluster.nodes.size() && Clock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(BlockedLookup::get_started_count(), cluster.nodes.size());
}

}  // namespace
}  // namespace trafmat
