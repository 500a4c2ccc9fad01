#include "server/status/status_warnings.h"

#include <gmock/gmock.h>

namespace trafmat {
namespace {

namespace json = boost::json;

// For one node with 1,000 available bytes on host tm0, and one etcd member.
json::array list_warnings(const char* etcd_address, std::uint64_t database_bytes) {
  const json::object node{{"id", 0}, {"http_address", "tm0:7500"}, {"disk_available_bytes", 1000}};
  const json::object member{
      {"etcd_address", etcd_address}, {"problem", nullptr}, {"database_bytes", database_bytes}};
  json::object status;
  status["feeds"].emplace_array();
  status["publisher"].emplace_object()["degraded_segments"] = 0;
  status["nodes"].emplace_array().push_back(node);
  status["etcd"].emplace_array().push_back(member);
  append_status_warnings(status);
  return status.at("warnings").as_array();
}

TEST(StatusWarningsTest, HostOfAnEtcdMemberNeedsSpaceForTwiceItsDatabase) {
  EXPECT_TRUE(list_warnings("tm0:7400", 500).empty());
  EXPECT_TRUE(list_warnings("tm1:7400", 501).empty());
  const json::array warnings = list_warnings("tm0:7400", 501);
  ASSERT_EQ(warnings.size(), 1);
  EXPECT_THAT(warnings[0].as_string().c_str(), testing::HasSubstr("raise disk_reserve"));
}

}  // namespace
}  // namespace trafmat
