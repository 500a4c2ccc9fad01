#include "layers/reading/scan_reader.h"

#include <gtest/gtest.h>

#include "layers/reading/frame_sum.h"
#include "support/test_utilities.h"
#include "unit/layers/layer_fingerprint.h"
#include "unit/layers/tile_cluster.h"

namespace trafmat {
namespace {

Task<Result<std::uint64_t>> read_fingerprint(ScanReader& reader, Cut ranges) {
  std::vector<LayerPtr> layers;
  for (const auto& [feed, range] : ranges) {
    TRAFMAT_CO_ASSIGN(const ScanInput input, co_await reader.read_input(feed, range));
    for (const FrameRun& run : input.runs) {
      TRAFMAT_CO_ASSIGN(layers.emplace_back(), sum_frames(run.frames, run.range));
    }
  }
  co_return compute_fingerprint(layers);
}

TEST(ScanReaderTest, AdjacentScansReadTheirCommonFrameOnce) {
  constexpr std::uint64_t kValidEnd = 3 * get_window_size(kSplitLevel);
  constexpr std::size_t kFrameCount = 10;
  TileCluster cluster({});
  cluster.commit_packets(0, kValidEnd, kValidEnd / kFrameCount + 1);

  ScanReader reader(cluster.get_log(0));
  Cut ranges;
  for (const std::uint64_t index : {2, 0, 1}) {
    ranges.push_back({0, get_window_range(kSplitLevel, index)});
  }
  const Result<std::uint64_t> fingerprint =
      cluster.get_context(0).runtime.run_blocking(reader.run_scan(
          ranges[0], reader.run_scan(
                         ranges[1], reader.run_scan(ranges[2], read_fingerprint(reader, ranges)))));
  ASSERT_OK(fingerprint);
  EXPECT_EQ(*fingerprint, cluster.compute_expected(ranges));
  EXPECT_EQ(cluster.get_read_record_count(), kFrameCount);

  // Queued scans do not hold a frame that exceeds their limit.
  ScanReader limited(cluster.get_log(0), kDefaultReadBytes, ScanReader::kMaxManifestBytes, 1000);
  EXPECT_OK(cluster.get_context(0).runtime.run_blocking(
      limited.run_scan(ranges[2], read_fingerprint(limited, ranges))));
  EXPECT_EQ(cluster.get_read_record_count(), (2 * kFrameCount) + 2);
}

TEST(ScanReaderTest, InputOfManySmallSplitFramesIsBounded) {
  TileCluster cluster({.node_count = 6});
  const auto layout = std::make_shared<PartLayout>(*cluster.get_current_layout());
  layout->min_split_bytes = 0;
  cluster.set_layout(layout);
  constexpr std::uint64_t kFrameSize = 50;
  cluster.commit_packets(0, 20 * kFrameSize, kFrameSize);

  // The limit is three manifests of 6 data parts in 2 groups.
  ScanReader reader(cluster.get_log(0), kDefaultReadBytes,
                    std::size_t{3} * 10 * sizeof(ManifestEntry));
  const ScanInput input = cluster.get_context(0)
                              .runtime.run_blocking(reader.read_input(0, {0, 20 * kFrameSize}))
                              .value();
  EXPECT_EQ(input.manifests.size(), 3U);
  EXPECT_EQ(input.valid_end, 3 * kFrameSize);
}

}  // namespace
}  // namespace trafmat
