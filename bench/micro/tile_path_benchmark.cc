// The stages between a committed frame and an owner's layers, on one core. Arguments are a
// TrafficProfile and, where present, a part or layer count.
#include <benchmark/benchmark.h>

#include <map>
#include <vector>

#include "block/codec/layer_codec.h"
#include "block/frame/frame_builder.h"
#include "layers/reading/frame_sum.h"
#include "layers/tile_config.h"
#include "matrix/key_range.h"
#include "matrix/layer_sum.h"
#include "matrix/packed_builder.h"
#include "matrix/tile_split.h"
#include "workload/traffic_generator.h"

namespace trafmat {
namespace {

// Together the windows exceed the processor's caches.
constexpr std::size_t kWindowCount = 32;
constexpr std::size_t kOwnerCount = 6;

struct Window {
  OffsetRange range;
  SharedBytes frame;
  LayerPtr layer;
  LayerPtr owned;  // One owner's part.
  SharedBytes encoded;
  LayerPtr packed;
};

std::vector<TileSet> divide_tiles(std::size_t part_count) {
  std::vector<TileSet> parts(part_count);
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    parts[tile % part_count].set(tile);
  }
  return parts;
}

const std::vector<Window>& get_windows(const benchmark::State& state) {
  static const FrameBuilder builder{AnonymizationKey{}};
  static std::map<std::int64_t, std::vector<Window>> windows_by_profile;
  std::vector<Window>& windows = windows_by_profile[state.range(0)];
  const TrafficGenerator generator(1, 0, static_cast<TrafficProfile>(state.range(0)));
  while (windows.size() < kWindowCount) {
    Window window{get_window_range(kSplitLevel, windows.size())};
    const FeedPosition position{generator.find_sequence_end(window.range.begin),
                                window.range.begin};
    std::vector<PacketHeader> headers(generator.find_sequence_end(window.range.end) -
                                      position.sequence);
    generator.generate_headers(position.sequence, headers);
    const HeaderSpan batch = headers;
    window.frame = builder.build_frame(position, {&batch, 1});
    window.layer = *sum_frames({&window.frame, 1}, window.range);
    window.owned = filter_layer(window.layer, divide_tiles(kOwnerCount).front());
    window.encoded = encode_layer(*window.owned);
    window.packed = pack_layer(window.owned);
    windows.push_back(window);
  }
  return windows;
}

// `process` takes a window's index and returns the number of links that it read.
template <typename Process>
void time_per_link(benchmark::State& state, Process process) {
  std::size_t link_count = 0;
  std::size_t index = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    link_count += process(index++ % kWindowCount);
  }
  state.counters["time_per_link"] = {static_cast<double>(link_count),
                                     benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}

void report_bytes_per_link(benchmark::State& state, std::size_t byte_count, const Window& window) {
  state.counters["bytes_per_link"] =
      static_cast<double>(byte_count) / static_cast<double>(window.owned->get_link_count());
}

void decode_window(benchmark::State& state) {
  const auto& windows = get_windows(state);
  time_per_link(state, [&](std::size_t index) {
    return (*sum_frames({&windows[index].frame, 1}, windows[index].range))->get_link_count();
  });
}

void split_window(benchmark::State& state) {
  const auto& windows = get_windows(state);
  const TileSplitter splitter(divide_tiles(state.range(1)));
  time_per_link(state, [&](std::size_t index) {
    return count_stored_links(splitter.split_layer(*windows[index].layer));
  });
}

void filter_window(benchmark::State& state) {
  const auto& windows = get_windows(state);
  const TileSet tiles = divide_tiles(state.range(1)).front();
  time_per_link(state, [&](std::size_t index) {
    benchmark::DoNotOptimize(filter_layer(windows[index].layer, tiles));
    return windows[index].layer->get_link_count();
  });
}

void decode_window_tiles(benchmark::State& state) {
  const auto& windows = get_windows(state);
  const TileSet tiles = divide_tiles(state.range(1)).front();
  time_per_link(state, [&](std::size_t index) {
    benchmark::DoNotOptimize(sum_frames({&windows[index].frame, 1}, windows[index].range, tiles));
    return windows[index].layer->get_link_count();
  });
}

void encode_part(benchmark::State& state) {
  const auto& windows = get_windows(state);
  time_per_link(state, [&](std::size_t index) {
    benchmark::DoNotOptimize(encode_layer(*windows[index].owned));
    return windows[index].owned->get_link_count();
  });
  report_bytes_per_link(state, windows[0].encoded.size(), windows[0]);
}

void decode_part(benchmark::State& state) {
  const auto& windows = get_windows(state);
  time_per_link(state, [&](std::size_t index) {
    return (*decode_layer(windows[index].encoded.span()))->get_link_count();
  });
}

void sum_parts(benchmark::State& state) {
  const auto& windows = get_windows(state);
  std::vector<LayerPtr> layers(state.range(1));
  time_per_link(state, [&](std::size_t index) {
    for (std::size_t offset = 0; offset < layers.size(); ++offset) {
      layers[offset] = windows[(index * layers.size() + offset) % kWindowCount].owned;
    }
    benchmark::DoNotOptimize(sum_layers(layers));
    return count_stored_links(layers);
  });
}

void pack_part(benchmark::State& state) {
  const auto& windows = get_windows(state);
  time_per_link(
      state, [&](std::size_t index) { return pack_layer(windows[index].owned)->get_link_count(); });
  report_bytes_per_link(state, windows[0].packed->get_memory_bytes(), windows[0]);
}

void unpack_part(benchmark::State& state) {
  const auto& windows = get_windows(state);
  time_per_link(state, [&](std::size_t index) {
    return count_stored_links(*load_key_range({&windows[index].packed, 1}, {}));
  });
}

const std::vector<std::int64_t> kProfiles = {static_cast<int>(TrafficProfile::kBackbone),
                                             static_cast<int>(TrafficProfile::kScan)};

BENCHMARK(decode_window)->ArgsProduct({kProfiles});
BENCHMARK(split_window)->ArgsProduct({kProfiles, {kOwnerCount, 16, 30, 64, 400}});
BENCHMARK(filter_window)->ArgsProduct({kProfiles, {kOwnerCount, 400}});
BENCHMARK(decode_window_tiles)->ArgsProduct({kProfiles, {6, 30}});
BENCHMARK(encode_part)->ArgsProduct({kProfiles});
BENCHMARK(decode_part)->ArgsProduct({kProfiles});
BENCHMARK(sum_parts)->ArgsProduct({kProfiles, {2, 4, 8, 16}});
BENCHMARK(pack_part)->ArgsProduct({kProfiles});
BENCHMARK(unpack_part)->ArgsProduct({kProfiles});

}  // namespace
}  // namespace trafmat
