#include <atomic>
#include <random>
#include <thread>

#include "layers/reading/part_scanner.h"
#include "unit/layers/tile_expectations.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kNodeCount = 6;
constexpr std::uint64_t kFrameSize = kSplitWindow + 5000;
constexpr const char* kSentBytes = "tile_sent_bytes_total";

class SplitFramesTest : public testing::Test {
 protected:
  SplitFramesTest() { cluster_.set_layout(cluster_.get_current_layout()); }

  TileCluster cluster_{{.node_count = kNodeCount}};
};

TEST_F(SplitFramesTest, OwnersAnswerEveryRangeFromTheirOwnParts) {
  constexpr std::uint64_t kValidEnd = 5 * kFrameSize;
  cluster_.commit_packets(0, kValidEnd, kFrameSize);
  wait_for_owners(cluster_, 5 * kSplitWindow);
  std::mt19937 random(1);
  for (int trial = 0; trial < 8; ++trial) {
    const auto draw_offset = [&] { return std::min(random() % 44 * kSmallestWindow, kValidEnd); };
    const auto [begin, end] = std::minmax({draw_offset(), draw_offset()});
    expect_exact_on_owners(cluster_, {{0, {begin, end}}});
  }
  EXPECT_EQ(cluster_.sum_counters(kScannedPackets), 0);
}

TEST_F(SplitFramesTest, TailOfARecentFrameIsNotDecodedAgain) {
  cluster_.commit_packets(0, 3 * kFrameSize, kFrameSize);
  wait_for_owners(cluster_, 3 * kSplitWindow);
  expect_exact_on_owners(cluster_, {{0, {0, 3 * kFrameSize}}});
  expect_exact_on_owners(cluster_, {{0, {2 * kSplitWindow, 2 * kFrameSize}}});
  EXPECT_EQ(cluster_.sum_counters("tile_decoded_part_bytes_total"), 0);
}

TEST_F(SplitFramesTest, InputsOfTheNewestMergeAreNotDecodedAgain) {
  cluster_.commit_packets(0, 4 * kFrameSize, kFrameSize);
  wait_for_merges(cluster_, {{0, {0, kMergedWindow}}}, 1);
  expect_exact_on_owners(cluster_, {{0, get_window_range(kSplitLevel, 3)}});
  EXPECT_EQ(cluster_.sum_counters("tile_decoded_part_bytes_total"), 0);
}

TEST_F(SplitFramesTest, AnyNodeSuppliesTheTilesOfOthers) {
  cluster_.commit_packets(0, 2 * kFrameSize, kFrameSize);
  TileSet tiles;
  for (std::size_t tile = 0; tile < kTileCount; tile += 5) {
    tiles.set(tile);
  }
  const Cut cut = {{0, {kSmallestWindow, 2 * kFrameSize}}};
  for (const TileSet& selected : {tiles, tiles | cluster_.get_placement().get_owned_tiles(1)}) {
    const auto layers = cluster_.acquire_layers(1, cut, selected);
    ASSERT_OK(layers);
    EXPECT_EQ(compute_fingerprint(*layers), cluster_.compute_expected(cut, selected));
  }
}

TEST_F(SplitFramesTest, WindowsOfSplitAndWholeFramesAreAssembledWithoutTheLog) {
  cluster_.set_log_readable(false);
  const PartLayoutPtr layout = cluster_.get_current_layout();
  std::mt19937 random(2);
  for (std::uint64_t valid_end = 0; valid_end < 3 * kSplitWindow;) {
    cluster_.set_layout(random() % 2 == 0 ? layout : nullptr);
    valid_end = std::min(valid_end + 1 + (random() % 500000), 3 * kSplitWindow);
    cluster_.commit_packets(0, valid_end);
  }
  wait_for_owners(cluster_, 3 * kSplitWindow);
  expect_exact_on_owners(cluster_, {{0, {0, 3 * kSplitWindow}}});

  cluster_.set_log_readable(true);
  expect_exact_on_owners(cluster_, {{0, {kSmallestWindow, 20 * kSmallestWindow}}});
}

TEST_F(SplitFramesTest, HoldersForwardThePartsOfAnOutdatedLayout) {
  cluster_.set_log_readable(false);
  Placement outdated = cluster_.get_placement();
  for (std::size_t tile = 0; tile < kTileCount; tile += 3) {
    outdated.tile_owners[tile] = tile / 3 % 4;
  }
  cluster_.set_layout(
      PartLayout::parse(make_part_layout(std::make_shared<Placement>(outdated), 0)).value());
  cluster_.commit_packets(0, 2 * kFrameSize, kFrameSize);
  wait_for_owners(cluster_, 2 * kSplitWindow);
  expect_exact_on_owners(cluster_, {{0, {0, 2 * kSplitWindow}}});
  EXPECT_GT(cluster_.sum_counters(kSentBytes), 0);
}

TEST_F(SplitFramesTest, TilesOfTwoLostNodesAreRebuiltFromParity) {
  cluster_.commit_packets(0, 3 * kFrameSize, kFrameSize);
  wait_for_owners(cluster_, 3 * kSplitWindow);
  const NodeId leader = cluster_.get_placement().get_log_leader(0);
  // These two hold data parts of one group.
  cluster_.stop_node(leader);
  cluster_.stop_node((leader + 2) % kNodeCount);
  // The layout still names them, so their parts are written elsewhere.
  cluster_.commit_packets(0, 5 * kFrameSize, kFrameSize);
  wait_for_owners(cluster_, 5 * kSplitWindow);
  expect_exact_on_owners(cluster_, {{0, {0, 5 * kFrameSize}}});
  expect_exact_on_owners(cluster_, {{0, get_window_range(kMinLevel, 9)}});
}

TEST_F(SplitFramesTest, EachPartIsScannedOnceForAllThatNeedItsTiles) {
  constexpr std::uint64_t kValidEnd = 3 * kSplitWindow;
  cluster_.commit_packets(0, kValidEnd, kFrameSize);
  wait_for_owners(cluster_, kValidEnd);
  const Cut cut = {{0, {0, kValidEnd}}};
  // Each node asks for some tiles of every other node's parts.
  for (NodeId node = 0; node < kNodeCount; ++node) {
    TileSet tiles;
    for (std::size_t tile = node; tile < kTileCount; tile += 61) {
      tiles.set(tile);
    }
    const auto layers = cluster_.acquire_layers(node, cut, tiles);
    ASSERT_OK(layers);
    EXPECT_EQ(compute_fingerprint(*layers), cluster_.compute_expected(cut, tiles));
  }
  EXPECT_EQ(cluster_.sum_counters(kScannedPackets), kValidEnd);
}

TEST_F(SplitFramesTest, RestartedOwnerReloadsFromItsDisk) {
  cluster_.commit_packets(0, 3 * kFrameSize, kFrameSize);
  const NodeId node = (cluster_.get_placement().get_log_leader(0) + 1) % kNodeCount;
  const TileSet tiles = cluster_.get_placement().get_owned_tiles(node);
  cluster_.stop_node(node);
  cluster_.start_node(node);
  wait_for_owners(cluster_, 3 * kSplitWindow);

  const double scanned_packet_count = cluster_.sum_counters(kScannedPackets);
  const Cut cut = {{0, {kSmallestWindow, 3 * kFrameSize}}};
  const auto layers = cluster_.acquire_layers(node, cut, tiles);
  ASSERT_OK(layers);
  EXPECT_EQ(compute_fingerprint(*layers), cluster_.compute_expected(cut, tiles));
  EXPECT_EQ(cluster_.sum_counters(kScannedPackets), scanned_packet_count);
}

TEST_F(SplitFramesTest, PlannedMoveScansOnlyTheWindowThatSpansIt) {
  cluster_.set_log_readable(false);
  cluster_.commit_packets(0, 2 * kSplitWindow, kSplitWindow);
  wait_for_owners(cluster_, 2 * kSplitWindow);
  const NodeId node = (cluster_.get_placement().get_log_leader(0) + 1) % kNodeCount;
  cluster_.drain_node(node, [&] { cluster_.commit_packets(0, 3 * kSplitWindow + 5, kFrameSize); });
  expect_exact_on_owners(cluster_, {{0, {0, 3 * kSplitWindow}}});

  cluster_.set_log_readable(true);
  cluster_.set_layout(cluster_.get_current_layout());
  cluster_.commit_packets(0, 5 * kSplitWindow, kFrameSize);
  wait_for_owners(cluster_, 5 * kSplitWindow);
  expect_exact_on_owners(cluster_, {{0, {0, kMergedWindow}}});
  expect_exact_on_owners(cluster_, {{0, get_window_range(kSplitLevel, 4)}});
  EXPECT_LE(cluster_.sum_counters(kScannedPackets), kSplitWindow);
}

TEST(SplitFramesConcurrencyTest, QueriesOfSeveralThreadsStayExactDuringDeliveriesAndAFailure) {
  constexpr FeedId kFeedCount = 3;
  TileCluster cluster(
      {.node_count = kNodeCount, .profiles = std::vector(kFeedCount, TrafficProfile::kBackbone)});
  cluster.set_layout(cluster.get_current_layout());
  Cut cut;
  for (FeedId feed = 0; feed < kFeedCount; ++feed) {
    cluster.commit_packets(feed, 2 * kFrameSize, kFrameSize);
    cut.push_back({feed, {feed * kSmallestWindow, 2 * kSplitWindow}});
  }
  std::atomic<bool> is_finished = false;
  std::vector<std::jthread> threads;
  for (const NodeId node : {0, 0, 1}) {
    const TileSet tiles = cluster.get_placement().get_owned_tiles(node);
    threads.emplace_back([&, node, tiles, expected = cluster.compute_expected(cut, tiles),
                          &runtime = cluster.get_context(node).runtime,
                          &service = cluster.get_service(node)] {
      do {
        const auto layers =
            runtime.run_blocking(service.acquire_layers(cut, tiles, Priority::kQuery));
        ASSERT_OK(layers);
        ASSERT_EQ(compute_fingerprint(*layers), expected) << "node=" << node;
      } while (!is_finished);
    });
  }
  for (FeedId feed = 0; feed < kFeedCount; ++feed) {
    cluster.commit_packets(feed, 4 * kFrameSize, kFrameSize);
  }
  cluster.stop_node(kNodeCount - 1);
  wait_for_owners(cluster, kFeedCount * kMergedWindow);
  is_finished = true;
  threads.clear();
  expect_exact_on_owners(cluster, cut);
}

TEST(SplitFramesMemoryTest, OwnersDropOpenWindowsAndReadThemFromTheirParts) {
  constexpr FeedId kFeedCount = 16;
  constexpr std::size_t kMemoryLimit = std::size_t{32} << 20;
  TileCluster cluster({.node_count = 5,
                       .profiles = std::vector(kFeedCount, TrafficProfile::kScan),
                       .memory_limit_bytes = kMemoryLimit});
  cluster.set_layout(cluster.get_current_layout());
  cluster.set_log_readable(false);
  for (FeedId feed = 0; feed < kFeedCount; ++feed) {
    cluster.commit_packets(feed, 7 * kSmallestWindow, 4 * kSmallestWindow);
  }
  for (NodeId node = 0; node < 5; ++node) {
    TileService& service = cluster.get_service(node);
    MemoryBudget& memory = cluster.get_context(node).memory;
    ASSERT_TRUE(wait_until([&] {
      return service.get_status().delivery_lag == Duration::zero() &&
             memory.try_reserve(kMemoryLimit * 3 / 4).has_value();
    }));
  }

  for (FeedId feed = 0; feed < kFeedCount; ++feed) {
    cluster.commit_packets(feed, kSplitWindow);
  }
  // No query causes these reads.
  EXPECT_TRUE(wait_until([&] {
    return cluster.sum_counters("tile_received_links_total") > 0.8 * kFeedCount * kSplitWindow;
  }));
  expect_exact_on_owners(cluster, {{0, {0, kSplitWindow}}, {kFeedCount - 1, {0, kSplitWindow}}});
}

TEST(PartScannerTest, FewTilesOfLargePartsAreDecodedInBoundedSeries) {
  std::vector<PartReader::ManifestPtr> manifests;
  for (std::uint64_t index = 0; index < 8; ++index) {
    Manifest manifest;
    manifest.valid = get_window_range(kSplitLevel, index);
    manifest.parts.emplace_back().tiles = get_all_tiles() >> kTileCount / 2;
    manifests.push_back(std::make_shared<const Manifest>(std::move(manifest)));
  }
  const auto series =
      PartScanner::list_series(manifests, {0, {0, 8 * kSplitWindow}, 0b1}, kSplitWindow);
  ASSERT_EQ(series.size(), 4U);
  for (std::uint64_t index = 0; index < series.size(); ++index) {
    EXPECT_EQ(series[index].key.range, get_window_range(kSplitLevel + 1, index));
  }
}

}  // namespace
}  // namespace trafmat
