// CPU time of the rankings of rollups per stored link, for the tiles of one node in six.
#include <benchmark/benchmark.h>

#include "block/frame/frame_builder.h"
#include "common/cut.h"
#include "matrix/key_range.h"
#include "matrix/layer_sum.h"
#include "matrix/packed_builder.h"
#include "matrix/tile_split.h"
#include "query/rollup/address_counter.h"
#include "workload/traffic_generator.h"

namespace trafmat {
namespace {

LayerPtr generate_layer(const TrafficGenerator& generator, OffsetRange sequences) {
  static const CryptoPan crypto_pan(AnonymizationKey{{1}});
  std::array<TileSet, 1> tiles;
  for (std::size_t tile = 0; tile < kTileCount / 6; ++tile) {
    tiles[0].set(tile);
  }
  std::vector<PacketHeader> headers(get_window_size(20));
  std::vector<LayerPtr> blocks;
  for (std::uint64_t first = sequences.begin; first < sequences.end; first += headers.size()) {
    generator.generate_headers(first, headers);
    blocks.push_back(TileSplitter(tiles).split_layer(*aggregate_headers(headers, &crypto_pan))[0]);
  }
  return pack_layer(sum_layers(blocks));
}

// The argument is the level of a job's link count.
void measure_counting(benchmark::State& state, TrafficProfile profile,
                      const std::vector<int>& levels) {
  std::vector<LayerPtr> layers;
  for (std::uint64_t begin = 0; const int level : levels) {
    layers.push_back(
        generate_layer(TrafficGenerator(1, 0, profile), {begin, begin + get_window_size(level)}));
    begin += get_window_size(level);
  }
  for ([[maybe_unused]] auto iteration : state) {
    for (const KeyRange range : partition_key_space(layers, std::size_t{1} << state.range(0))) {
      benchmark::DoNotOptimize(count_addresses(slice_key_range(layers, range).value(), 1, {}));
    }
  }
  state.counters["links"] = static_cast<double>(count_stored_links(layers));
  state.counters["per_link"] =
      benchmark::Counter(state.counters["links"], benchmark::Counter::kIsIterationInvariantRate |
                                                      benchmark::Counter::kInvert);
}

// The layers of 5 s at about 12 million packets/s.
BENCHMARK_CAPTURE(measure_counting, backbone, TrafficProfile::kBackbone,
                  {20, 20, 22, 22, 22, 25, 22, 22, 22, 20})
    ->DenseRange(18, 20);
BENCHMARK_CAPTURE(measure_counting, scan, TrafficProfile::kScan, {22, 22, 22, 22})
    ->DenseRange(18, 20);

}  // namespace
}  // namespace trafmat
