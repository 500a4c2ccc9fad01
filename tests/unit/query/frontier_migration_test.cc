#include "query/publish/frontier_migration.h"

#include <gtest/gtest.h>

#include "support/test_utilities.h"
#include "unit/query/query_cluster.h"

namespace trafmat {
namespace {

TEST(FrontierMigrationTest, AddedFeedBeginsAtItsAdditionOrItsEarlierFirstFrame) {
  QueryCluster cluster({.node_count = 1});
  const UnixMicros early_time = get_unix_micros();
  for (const FeedId feed : {1, 2, 3}) {
    cluster.add_feed(feed);
  }
  cluster.append_packets(2, 5);
  cluster.append_packets(3, 5, early_time);

  // The migration overwrites the fields that format version 1 lacks.
  TestNode& node = cluster.nodes.get_node(0);
  LogService& logs = cluster.get_logs(0);
  PublisherLogReader reader(logs, node.context.memory, 0);
  const FrontierPtr last =
      node.run_blocking(
              reader.read_last_frontier(cluster.wait_for_writer(kPublisherLog)->get_tail()))
          .value();
  const FrontierPtr migrated =
      node.run_blocking(migrate_frontier(reader, logs, last, false)).value();
  EXPECT_EQ(migrated->find_feed(0)->min_frame_time, 0);
  for (const FeedId feed : {1, 2}) {
    EXPECT_EQ(migrated->find_feed(feed)->min_frame_time, last->find_feed(feed)->addition_time);
  }
  EXPECT_EQ(migrated->find_feed(3)->min_frame_time, early_time);
}

TEST(FrontierMigrationTest, AddedFeedWithoutAReadableRecordHasUnknownMembership) {
  QueryCluster cluster({.node_count = 1});
  cluster.add_feed(1);
  TestNode& node = cluster.nodes.get_node(0);
  LogService& logs = cluster.get_logs(0);
  PublisherLogReader reader(logs, node.context.memory, 0);
  const std::vector<FeedInfo> feeds = {{.id = 0}, {.id = 1, .is_initial = false}};
  for (const FeedInfo& feed : feeds) {
    cluster.append_packets(feed.id, 5);
  }

  const FrontierPtr rebuilt =
      node.run_blocking(rebuild_lost_frontier(reader, logs, {.sequence_end = 1}, feeds)).value();

  EXPECT_EQ(rebuilt->find_feed(0)->join_offset, 0U);
  EXPECT_EQ(rebuilt->find_feed(0)->unknown_membership_end, 0U);
  EXPECT_EQ(rebuilt->find_feed(1)->unknown_membership_end, kUndecidedOffset);
}

TEST(FrontierMigrationTest, RebuiltFrontierKeepsTheFeedsOfItsPredecessorAndHasTheirTails) {
  QueryCluster cluster({.node_count = 1});
  cluster.add_feed(1);
  cluster.append_packets(1, get_window_size(kMinLevel) + 5);
  TestNode& node = cluster.nodes.get_node(0);
  LogService& logs = cluster.get_logs(0);
  PublisherLogReader reader(logs, node.context.memory, 0);
  LogTail tail = cluster.wait_for_writer(kPublisherLog)->get_tail();
  const FrontierPtr readable = node.run_blocking(reader.read_last_frontier(tail)).value();
  ++tail.sequence_end;

  const FrontierPtr rebuilt =
      node.run_blocking(rebuild_lost_frontier(reader, logs, tail, node.view.get_placement()->feeds))
          .value();

  EXPECT_EQ(rebuilt->version, tail.sequence_end);
  const FeedFrontier& entry = *rebuilt->find_feed(1);
  EXPECT_EQ(entry.first_version, readable->find_feed(1)->first_version);
  EXPECT_EQ(entry.join_offset, readable->find_feed(1)->join_offset);
  EXPECT_EQ(entry.sealed_end, get_window_size(kMinLevel));
  EXPECT_EQ(entry.open.valid_end, get_window_size(kMinLevel) + 5);
}

}  // namespace
}  // namespace trafmat
