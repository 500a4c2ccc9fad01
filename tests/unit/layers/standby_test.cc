#include <latch>

#include "unit/layers/tile_expectations.h"

namespace trafmat {
namespace {

constexpr const char* kCopiedLinks = "tile_copied_links_total";
constexpr const char* kPushedBytes = "tile_standby_sent_bytes_total";
constexpr Duration kNever = std::chrono::hours(1);

// Level 22 takes the place of 25, so that little traffic seals a pushed layer.
TileCluster::Options make_options(std::uint32_t node_count) {
  return {.node_count = node_count,
          .standby_level = 22,
          .max_standby_age = kNever,
          .max_push_delay = kNever};
}

void wait_until_current(TileCluster& cluster) {
  for (const NodeId node : cluster.get_placement().get_eligible_nodes()) {
    ASSERT_TRUE(wait_until([&] {
      const TileStatus status = cluster.get_service(node).get_status();
      return status.is_standby_current && !status.is_rebuilding;
    }));
  }
}

// Waits, without reading the log, until each standby holds `cut` for the tiles of each owner.
void expect_exact_on_standbys(TileCluster& cluster, const Cut& cut) {
  const Placement& placement = cluster.get_placement();
  std::uint64_t fingerprint = 0;
  for (const auto& [owner, owned_tiles] : placement.get_tiles_by_owner()) {
    for (const auto& [standby, tiles] : placement.split_by_standby(owned_tiles)) {
      Result<std::vector<LayerPtr>> layers;
      ASSERT_TRUE(
          wait_until([&] { return (layers = cluster.acquire_layers(standby, cut, tiles)).ok(); }));
      fingerprint += compute_fingerprint(*layers);
    }
  }
  EXPECT_EQ(fingerprint, cluster.compute_expected(cut));
}

NodeId get_follower(const TileCluster& cluster, std::uint32_t distance = 1) {
  return (cluster.get_placement().get_log_leader(0) + distance) %
         cluster.get_placement().nodes.size();
}

TEST(StandbyTest, PushedLayersAndAScannedTailAreExact) {
  TileCluster cluster(make_options(4));
  wait_until_current(cluster);
  cluster.set_log_readable(false);
  constexpr std::uint64_t kValidEnd = kMergedWindow + kSplitWindow + 77;
  cluster.commit_packets(0, kValidEnd);
  expect_exact_on_standbys(cluster, {{0, {0, kMergedWindow}}});
  EXPECT_EQ(cluster.sum_counters(kCopiedLinks), 0);

  cluster.set_log_readable(true);
  expect_exact_on_standbys(cluster, {{0, {0, kValidEnd}}});
  // Once for each owner's tiles.
  EXPECT_LE(cluster.sum_counters(kScannedPackets), 4 * (kValidEnd - kMergedWindow));
}

TEST(StandbyTest, PromotionScansOnlyTheTailAlsoAfterASecondFailure) {
  TileCluster cluster(make_options(5));
  wait_until_current(cluster);
  cluster.set_log_readable(false);
  const Cut cut = {{0, {0, 2 * kMergedWindow + kSplitWindow}}};
  cluster.commit_packets(0, count_packets(cut));
  expect_exact_on_standbys(cluster, {{0, {0, 2 * kMergedWindow}}});

  cluster.set_log_readable(true);
  cluster.stop_node(get_follower(cluster));
  wait_for_owners(cluster, count_packets(cut));
  EXPECT_EQ(cluster.sum_counters(kScannedPackets), kSplitWindow);

  // The new standbys have fetched the tail too.
  wait_until_current(cluster);
  cluster.set_log_readable(false);
  cluster.stop_node(get_follower(cluster, 2));
  expect_exact_on_owners(cluster, cut);
}

TEST(StandbyTest, RollingRestartNeverReadsTheLog) {
  TileCluster cluster(make_options(4));
  wait_until_current(cluster);
  cluster.set_log_readable(false);
  const Cut cut = {{0, {0, kMergedWindow}}};
  cluster.commit_packets(0, kMergedWindow);
  expect_exact_on_standbys(cluster, cut);
  for (NodeId node = 0; node < 4; ++node) {
    cluster.stop_node(node);
    expect_exact_on_owners(cluster, cut);
    cluster.start_node(node);
    wait_for_owners(cluster, kMergedWindow);
    wait_until_current(cluster);
  }
  expect_exact_on_owners(cluster, cut);
}

TEST(StandbyTest, SlowFeedIsPushedByAge) {
  TileCluster::Options options = make_options(3);
  options.standby_level = 25;
  options.max_standby_age = std::chrono::milliseconds(100);
  TileCluster cluster(options);
  wait_until_current(cluster);
  cluster.set_log_readable(false);
  for (const std::uint64_t valid_end : {kSplitWindow, kMergedWindow + kSplitWindow}) {
    cluster.commit_packets(0, valid_end);
    expect_exact_on_standbys(cluster, {{0, {0, valid_end}}});
  }
  EXPECT_EQ(cluster.sum_counters(kCopiedLinks), 0);
}

TEST(StandbyTest, FlatLayersArePushedBeforeTheirWindowSeals) {
  TileCluster::Options options = make_options(3);
  options.standby_level = 25;
  options.profiles = {TrafficProfile::kBackbone, TrafficProfile::kScan};
  TileCluster cluster(options);
  wait_until_current(cluster);
  cluster.set_log_readable(false);
  cluster.commit_packets(0, kMergedWindow);
  wait_for_merges(cluster, {{0, {0, kMergedWindow}}}, 1);
  EXPECT_EQ(cluster.sum_counters(kPushedBytes), 0);
  cluster.commit_packets(1, kMergedWindow);
  expect_exact_on_standbys(cluster, {{1, {0, kMergedWindow}}});
}

TEST(StandbyTest, LateStandbyIsSkippedAndCatchesUp) {
  TileCluster::Options options = make_options(3);
  options.max_push_delay = std::chrono::seconds(1);
  TileCluster cluster(options);
  wait_until_current(cluster);
  cluster.set_log_readable(false);
  // Background jobs occupy at most half of the threads, so ingest continues.
  const NodeId node = get_follower(cluster);
  WorkerPool& workers = cluster.get_context(node).workers;
  const auto release = std::make_shared<std::latch>(1);
  for (std::size_t index = 0; index < workers.get_thread_count(); ++index) {
    workers.post(Priority::kBackgroundQuery, [release] { release->wait(); });
  }
  std::uint64_t valid_end = 0;
  EXPECT_TRUE(wait_until([&] {
    cluster.commit_packets(0, valid_end += kMergedWindow);
    return cluster.sum_counters("tile_standby_skipped_pushes_total") > 0;
  }));
  wait_for_owners(cluster, valid_end);
  release->count_down();
  expect_exact_on_standbys(cluster, {{0, {0, valid_end}}});
  EXPECT_GT(cluster.get_counter(node, kCopiedLinks), 0);
}

TEST(StandbyTest, RollbackInvalidatesTheLayersOfOwnersAndStandbys) {
  TileCluster cluster(make_options(3));
  wait_until_current(cluster);
  const Cut cut = {{0, {0, kMergedWindow}}};
  const Cut small_cut = {{0, get_window_range(kMinLevel, 3)}};
  cluster.commit_packets(0, kMergedWindow + kSplitWindow);
  expect_exact_on_standbys(cluster, cut);
  expect_exact_on_owners(cluster, small_cut);
  const std::uint64_t lost_fingerprint = cluster.compute_expected(cut);

  cluster.discard_feed(0);
  cluster.commit_packets(0, kMergedWindow);
  wait_for_owners(cluster, kMergedWindow);
  ASSERT_NE(cluster.compute_expected(cut), lost_fingerprint);
  expect_exact_on_owners(cluster, small_cut);
  cluster.set_log_readable(false);
  expect_exact_on_standbys(cluster, cut);
  cluster.stop_node(get_follower(cluster));
  expect_exact_on_owners(cluster, cut);
}

TEST(StandbyTest, RollbackReachesADrainedFormerOwner) {
  TileCluster cluster(make_options(4));
  cluster.commit_packets(0, kSplitWindow);
  wait_for_owners(cluster, kSplitWindow);
  const NodeId node = get_follower(cluster);
  cluster.drain_node(node);
  ASSERT_GT(cluster.get_service(node).get_status().layer_count, 0U);

  cluster.discard_feed(0, /*valid_end=*/1);
  EXPECT_TRUE(wait_until([&] { return cluster.get_service(node).get_status().layer_count == 0; }));
}

TEST(StandbyTest, SmallNodesRefuseStandbyLayersAndStayExact) {
  constexpr std::size_t kMemoryLimit = std::size_t{48} << 20;
  TileCluster::Options options = make_options(3);
  options.profiles = {TrafficProfile::kScan};
  options.memory_limit_bytes = kMemoryLimit;
  options.max_push_delay = Duration::zero();
  TileCluster cluster(options);
  const Cut cut = {{0, {0, 3 * kMergedWindow}}};
  cluster.commit_packets(0, count_packets(cut), kSplitWindow);
  wait_for_owners(cluster, count_packets(cut));
  wait_until_current(cluster);
  cluster.set_log_readable(false);
  expect_exact_on_owners(cluster, cut);
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_TRUE(wait_until(
        [&] { return cluster.get_context(node).memory.get_used_bytes() <= kMemoryLimit; }));
  }
}

TEST(StandbyTest, SecondOwnersMergeTheWindowsThatTheyReceive) {
  TileCluster::Options options = make_options(2);
  options.standby_level = kSplitLevel;
  TileCluster cluster(options);
  wait_until_current(cluster);
  cluster.set_log_readable(false);
  cluster.commit_packets(0, kMergedWindow, kSplitWindow);
  EXPECT_TRUE(wait_until([&] {
    const auto layers = cluster.acquire_layers(1, {{0, {0, kMergedWindow}}},
                                               cluster.get_placement().get_owned_tiles(0));
    return layers.ok() && layers->size() == 1;
  }));
}

}  // namespace
}  // namespace trafmat
