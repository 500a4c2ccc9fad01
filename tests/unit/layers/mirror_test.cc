#include <gmock/gmock.h>

#include "control/placement/standby_assignment.h"
#include "layers/standby/mirror_store.h"
#include "unit/layers/tile_expectations.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kFrameSize = kSplitWindow + 5000;
constexpr const char* kDecodedBytes = "tile_mirror_decoded_bytes_total";
constexpr const char* kFetchedParts = "tile_mirror_fetched_parts_total";
constexpr const char* kSentBytes = "tile_mirror_sent_bytes_total";

class MirrorTest : public testing::Test {
 protected:
  MirrorTest() { cluster_.set_layout(cluster_.get_current_layout()); }

  // Returns once every mirror has the parts and the commits.
  void commit_frames(std::uint64_t valid_end) {
    const double received_bytes = cluster_.sum_counters(kSentBytes);
    cluster_.commit_packets(0, valid_end, kFrameSize);
    wait_for_owners(cluster_, align_to_window(valid_end, kSplitLevel));
    ASSERT_GT(cluster_.sum_counters(kSentBytes), received_bytes);
    cluster_.set_log_readable(false);
    const Cut last_window = {{0, {align_to_window(valid_end, kSplitLevel), valid_end}}};
    for (const auto& [owner, tiles] : cluster_.get_placement().get_tiles_by_owner()) {
      ASSERT_TRUE(wait_until(
          [&] { return cluster_.acquire_layers(get_mirror(owner), last_window, tiles).ok(); }));
    }
  }

  [[nodiscard]] NodeId get_mirror(NodeId owner) const {
    return choose_mirrors(cluster_.get_placement()).at(owner);
  }

  [[nodiscard]] NodeId get_follower() const {
    return (cluster_.get_placement().get_log_leader(0) + 1) % cluster_.get_placement().nodes.size();
  }

  void expect_exact(NodeId node, const Cut& cut, const TileSet& tiles) {
    const Result<std::vector<LayerPtr>> layers = cluster_.acquire_layers(node, cut, tiles);
    ASSERT_OK(layers);
    EXPECT_EQ(compute_fingerprint(*layers), cluster_.compute_expected(cut, tiles));
  }

  TileCluster cluster_{
      {.node_count = 5, .standby_level = kMinLevel, .max_standby_age = std::chrono::hours(1)}};
};

TEST_F(MirrorTest, SubstitutesAnswerEveryLevelWithoutTheLog) {
  constexpr std::uint64_t kValidEnd = 3 * kFrameSize;
  commit_frames(kValidEnd);
  const Placement& placement = cluster_.get_placement();
  const NodeId owner = get_follower();
  const TileSet tiles = placement.get_owned_tiles(owner);
  const Cut cut = {{0, {kSmallestWindow, kValidEnd}}};
  EXPECT_TRUE(cluster_.get_service(owner).is_mirrored(cut));
  expect_exact(get_mirror(owner), {{0, get_window_range(kMinLevel, 9)}}, tiles);
  expect_exact(get_mirror(owner), cut, tiles);
  // The standbys share the mirror's sums.
  const double decoded_bytes = cluster_.sum_counters(kDecodedBytes);
  for (const auto& [standby, standby_tiles] : placement.split_by_standby(tiles)) {
    expect_exact(standby, cut, standby_tiles);
  }
  EXPECT_EQ(cluster_.sum_counters(kDecodedBytes), decoded_bytes);
  // After a failure, the mirror evaluates the lost tiles together with its own.
  expect_exact(get_mirror(owner), cut, tiles | placement.get_owned_tiles(get_mirror(owner)));
  EXPECT_EQ(cluster_.sum_counters(kScannedPackets), 0);
}

TEST_F(MirrorTest, PromotionReadsNeitherTheLogNorParity) {
  commit_frames(5 * kFrameSize);
  const NodeId owner = get_follower();
  const NodeId mirror = get_mirror(owner);
  const std::size_t tile = list_tiles(cluster_.get_placement().get_owned_tiles(owner)).front();
  cluster_.stop_node(owner);
  wait_for_owners(cluster_, 5 * kSplitWindow);
  expect_exact_on_owners(cluster_, {{0, {0, 5 * kFrameSize}}});
  EXPECT_EQ(cluster_.sum_counters(kScannedPackets), 0);
  EXPECT_EQ(cluster_.sum_counters(kFetchedParts), 0);
  const PlacementPtr holders =
      cluster_.get_service(mirror).find_previous_owners({{0, {0, kSplitWindow}}});
  ASSERT_NE(holders, nullptr);
  EXPECT_EQ(holders->tile_owners[tile], mirror);
}

TEST_F(MirrorTest, MirrorReadsThePartsThatItHasMissed) {
  commit_frames(kFrameSize);
  cluster_.set_log_readable(true);
  // These parts have the tiles of several owners, so no node mirrors them.
  Placement outdated = cluster_.get_placement();
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    outdated.tile_owners[tile] = tile / 64 % outdated.nodes.size();
  }
  cluster_.set_layout(
      PartLayout::parse(make_part_layout(std::make_shared<Placement>(outdated), 0)).value());
  cluster_.commit_packets(0, 2 * kFrameSize, kFrameSize);
  const NodeId owner = get_follower();
  expect_exact(get_mirror(owner), {{0, {0, 2 * kFrameSize}}},
               cluster_.get_placement().get_owned_tiles(owner));
  EXPECT_GT(cluster_.sum_counters(kFetchedParts), 0);
}

TEST_F(MirrorTest, RollbackInvalidatesTheMirroredParts) {
  commit_frames(kFrameSize);
  const NodeId owner = get_follower();
  const TileSet tiles = cluster_.get_placement().get_owned_tiles(owner);
  const Cut cut = {{0, {0, kSplitWindow}}};
  expect_exact(get_mirror(owner), cut, tiles);
  const std::uint64_t lost_fingerprint = cluster_.compute_expected(cut, tiles);

  cluster_.discard_feed(0);
  cluster_.commit_packets(0, 2 * kFrameSize, kFrameSize);
  wait_for_owners(cluster_, 2 * kSplitWindow);
  cluster_.set_log_readable(true);
  ASSERT_NE(cluster_.compute_expected(cut, tiles), lost_fingerprint);
  expect_exact(get_mirror(owner), cut, tiles);
}

TEST(MirrorStoreTest, OldestFramesGoAtTheLimitAndWhenTheBudgetIsShort) {
  constexpr std::size_t kLimitBytes = std::size_t{16} << 10;
  MemoryBudget budget(4 * kLimitBytes);
  MirrorStore store(budget, kLimitBytes);
  for (std::uint64_t offset = 0; offset < 100; ++offset) {
    store.record_commit({.valid = {offset, offset + 1}, .checksums = {1}});
  }
  EXPECT_EQ(budget.get_used_bytes(), kLimitBytes);
  EXPECT_FALSE(store.has_earlier_frame(0, 50));
  EXPECT_TRUE(store.has_earlier_frame(0, 90));
  EXPECT_TRUE(budget.try_reserve(4 * kLimitBytes));
  EXPECT_EQ(store.get_memory_bytes(), 0U);
}

TEST(MirrorAssignmentTest, EachNodeMirrorsOneNodeOfAnotherZone) {
  Placement placement{.feature_version = 5};
  for (NodeId id = 0; id < 12; ++id) {
    placement.nodes.push_back({.id = id,
                               .rpc_address = fmt::format("host-{}:1", id),
                               .is_up = true,
                               .zone = fmt::format("zone-{}", id / 4)});
  }
  std::map<NodeId, NodeId> mirrors = choose_mirrors(placement);
  std::set<NodeId> distinct_mirrors;
  for (const auto& [owner, mirror] : mirrors) {
    EXPECT_NE(owner / 4, mirror / 4);
    distinct_mirrors.insert(mirror);
  }
  EXPECT_EQ(distinct_mirrors.size(), 12U);

  const NodeId failed_node = mirrors.at(0);
  placement.find_node(failed_node)->is_up = false;
  mirrors[0] = mirrors.at(failed_node);
  EXPECT_EQ(choose_mirrors(placement), mirrors);

  placement.feature_version = 4;
  EXPECT_THAT(choose_mirrors(placement), testing::IsEmpty());
}

}  // namespace
}  // namespace trafmat
