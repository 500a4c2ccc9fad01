#pragma once

#include <gtest/gtest.h>

#include "support/test_utilities.h"
#include "unit/layers/layer_fingerprint.h"
#include "unit/layers/tile_cluster.h"

namespace trafmat {

inline constexpr std::uint64_t kSmallestWindow = get_window_size(kMinLevel);
inline constexpr std::uint64_t kSplitWindow = get_window_size(kSplitLevel);
inline constexpr std::uint64_t kMergedWindow = get_window_size(22);
inline constexpr const char* kScannedPackets = "tile_scanned_packets_total";
inline constexpr const char* kScanRequests = R"(rpc_requests_total{method="tile.scan"})";

inline void expect_exact_on_owners(TileCluster& cluster, const Cut& cut) {
  const Result<std::uint64_t> fingerprint = cluster.read_from_owners(cut);
  ASSERT_OK(fingerprint);
  EXPECT_EQ(*fingerprint, cluster.compute_expected(cut));
}

// Returns the layers of all owners once each covers `cut` with `layer_count` of them.
inline std::vector<LayerPtr> wait_for_merges(TileCluster& cluster, const Cut& cut,
                                             std::size_t layer_count) {
  std::vector<LayerPtr> all_layers;
  for (const auto& owner : cluster.get_placement().get_tiles_by_owner()) {
    std::vector<LayerPtr> layers;
    EXPECT_TRUE(wait_until([&] {
      layers = *cluster.acquire_layers(owner.first, cut, owner.second);
      return layers.size() == layer_count;
    }));
    all_layers.insert(all_layers.end(), layers.begin(), layers.end());
  }
  return all_layers;
}

// Waits, without reading any layer, until the owners hold `packet_count` packets of their tiles.
inline void wait_for_owners(TileCluster& cluster, std::uint64_t packet_count) {
  for (const NodeId node : cluster.get_placement().get_eligible_nodes()) {
    const std::size_t tile_count = cluster.get_placement().get_owned_tiles(node).count();
    ASSERT_TRUE(wait_until([&] {
      const TileStatus status = cluster.get_service(node).get_status();
      return status.owned_tile_count == tile_count &&
             status.announced_packet_count == packet_count && !status.is_rebuilding;
    }));
  }
}

}  // namespace trafmat
