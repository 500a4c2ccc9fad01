#include "storage/log/leader/takeover.h"

#include <gtest/gtest.h>

#include <string_view>

namespace trafmat {
namespace {

// One letter per member: (o)riginal, (r)estarted, (c)orrupt after a restart, (e)mpty disk,
// partly (t)ransferred, or '-' for no response.
bool is_complete(std::string_view members) {
  OpenSegment segment;
  FenceResponses responses;
  for (NodeId node = 0; node < members.size(); ++node) {
    const char state = members[node];
    segment.members.push_back({.node = node});
    if (state == 'e') {
      responses[node] = std::nullopt;
    } else if (state != '-') {
      responses[node] = CopyState{.is_original = state == 'o',
                                  .is_corrupt = state == 'c',
                                  .header = {.restored_end = state == 't' ? 1U : 0U}};
    }
  }
  return is_fence_complete(segment, responses);
}

TEST(IncarnationRuleTest, OriginalCopyInEveryWriteQuorumSuffices) {
  for (const std::string_view members : {"oo-", "ooe", "o-", "o"}) {
    EXPECT_TRUE(is_complete(members)) << members;
  }
}

TEST(IncarnationRuleTest, RestartedMemberCountsOnlyIfAllMembersAnswer) {
  for (const std::string_view members : {"or-", "rr-", "oe-", "o--", "r-", "-"}) {
    EXPECT_FALSE(is_complete(members)) << members;
  }
  for (const std::string_view members : {"orr", "rrr", "rre", "rrc", "ore", "re", "r"}) {
    EXPECT_TRUE(is_complete(members)) << members;
  }
}

TEST(IncarnationRuleTest, WriteQuorumWithoutIntactCopyNeedsOperator) {
  for (const std::string_view members : {"oee", "ree", "rcc", "rce", "ee", "e", "c"}) {
    EXPECT_FALSE(is_complete(members)) << members;
  }
}

TEST(IncarnationRuleTest, PartlyRestoredCopyDoesNotCount) {
  for (const std::string_view members : {"ote", "rtc", "te"}) {
    EXPECT_FALSE(is_complete(members)) << members;
  }
  for (const std::string_view members : {"rrt", "rt"}) {
    EXPECT_TRUE(is_complete(members)) << members;
  }
}

}  // namespace
}  // namespace trafmat
