#include <atomic>

#include "log/log_fixture.h"

namespace trafmat {
namespace {

using CopyPolicyTest = LogFixture;

TEST_F(CopyPolicyTest, SegmentsGetThreeCopiesEvenIfEveryNodeDeclines) {
  const auto declined_count = std::make_shared<std::atomic<int>>();
  options_.should_decline_copy = [declined_count] { return ++*declined_count > 0; };
  options_.log.segment_bytes = 1;
  start_cluster(8);

  std::uint64_t record_count = 0;
  ASSERT_TRUE(wait_until([&] {
    append_until(++record_count);
    const LogStatus status = get_status();
    return status.segment_count >= 3 && status.members.size() == 3 && *declined_count > 0;
  }));
  expect_records(0, 0, record_count);
}

}  // namespace
}  // namespace trafmat
