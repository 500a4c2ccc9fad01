#include "storage/log/leader/takeover.h"

#include <gtest/gtest.h>

#include <string_view>

namespace trafmat {
namespace {

// One letter per member: (o)riginal, (r)estarted, (c)orrupt after a restart, (e)mpty disk,
// partly (t)ransferred, or '-' for no response.
bool is_complete(std::string_view members, std::size_t quorum_size = 2,
                 bool has_timed_out = false) {
  OpenSegment segment{.quorum = {std::min(quorum_size, members.size())}};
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
  return is_fence_complete(segment, responses, has_timed_out);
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

TEST(IncarnationRuleTest, QuorumOfThreeOutlastsTwoMembers) {
  for (const std::string_view members : {"o--", "oo--", "ooo--", "rree", "rrrec"}) {
    EXPECT_TRUE(is_complete(members, 3)) << members;
  }
  for (const std::string_view members : {"r--", "or--", "oor--", "oeee", "rre--", "ree-"}) {
    EXPECT_FALSE(is_complete(members, 3, /*has_timed_out=*/true)) << members;
  }
}

TEST(IncarnationRuleTest, OnlyAQuorumOfThreeSparesASilentMemberAfterRestarts) {
  for (const std::string_view members : {"rr-", "rrr-", "rre-", "rrrr-"}) {
    EXPECT_FALSE(is_complete(members, 3)) << members;
    EXPECT_TRUE(is_complete(members, 3, /*has_timed_out=*/true)) << members;
  }
  EXPECT_FALSE(is_complete("rr-", 2, /*has_timed_out=*/true));
}

}  // namespace
}  // namespace trafmat
