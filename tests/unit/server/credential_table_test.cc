#include "server/credential_table.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

// etcd's limit for a request, less 64 ETags and the keys.
constexpr std::size_t kMaxTableBytes = (std::size_t{1536} - 8) << 10;

std::vector<FeedId> list_feeds(FeedId stride) {
  std::vector<FeedId> feeds;
  for (FeedId feed = 0; feed < kMaxFeedCount; feed += stride) {
    feeds.push_back(feed);
  }
  return feeds;
}

Principal make_longest_principal(std::size_t index, const std::vector<FeedId>& feeds) {
  return {.name = fmt::format("{:064}", index),
          .roles = {kRoles.begin(), kRoles.end()},
          .feeds = feeds};
}

// Returns a table with the most revoked tokens, and as many credentials for `feeds` as it accepts.
CredentialTable fill_table(const std::vector<FeedId>& feeds) {
  CredentialTable table;
  for (std::size_t index = 0; index <= CredentialTable::kMaxRevokedTokenCount; ++index) {
    EXPECT_TRUE(table.add_credential({.name = "revoked", .feeds = {0}}, generate_token()));
    EXPECT_TRUE(table.remove_credential("revoked"));
  }
  for (std::size_t index = 0;; ++index) {
    const Status status =
        table.add_credential(make_longest_principal(index, feeds), generate_token());
    if (!status) {
      EXPECT_EQ(status.error().code, ErrorCode::kTooLarge);
      return table;
    }
  }
}

TEST(CredentialTableTest, MaximumCountOfCredentialsForAllFeedsFitsInEtcd) {
  const CredentialTable table = fill_table(list_feeds(1));
  EXPECT_EQ(table.list_principals().size(), CredentialTable::kMaxCredentialCount);
  EXPECT_LT(table.serialize().size(), kMaxTableBytes);
  EXPECT_EQ(CredentialTable::parse(table.serialize())->list_principals()[0].feeds, list_feeds(1));
}

TEST(CredentialTableTest, LongestFeedListsAreRefusedBeforeTheyExceedEtcdsLimit) {
  CredentialTable table = fill_table(list_feeds(2));
  const std::vector<NodeId> nodes = list_feeds(2);
  table.header.voters.sets.assign(100, {nodes.begin(), nodes.end()});

  EXPECT_GT(table.list_principals().size(), 450U);
  EXPECT_LT(table.serialize().size(), kMaxTableBytes);
  const Result<CredentialTable> parsed = CredentialTable::parse(table.serialize());
  EXPECT_EQ(parsed->header, table.header);
  EXPECT_EQ(parsed->list_principals()[0].feeds, list_feeds(2));
}

}  // namespace
}  // namespace trafmat
