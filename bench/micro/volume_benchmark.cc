// The stages of the volume of `backbone` traffic, on one core. The argument is a part count.
#include <benchmark/benchmark.h>

#include <map>
#include <vector>

#include "block/frame/frame_builder.h"
#include "block/frame/frame_part.h"
#include "block/volume/volume_merge.h"
#include "block/volume/volume_section.h"
#include "common/service_context.h"
#include "matrix/layer_sum.h"
#include "query/volume/volume_ranking.h"
#include "query/volume/volume_shard.h"
#include "workload/traffic_generator.h"

namespace trafmat {
namespace {

constexpr std::size_t kWindowCount = 32;
constexpr std::size_t kWindowSize = std::size_t{1} << kBlockLevel;

const TrafficGenerator kGenerator(1, 0, TrafficProfile::kBackbone);

struct Packets {
  explicit Packets(std::size_t window_index, const TrafficGenerator& generator = kGenerator)
      : position{generator.find_sequence_end(window_index * kWindowSize),
                 window_index * kWindowSize},
        headers(generator.find_sequence_end(position.valid_offset + kWindowSize) -
                position.sequence),
        details(headers.size()) {
    generator.generate_headers(position.sequence, headers);
    generator.generate_details(position.sequence, headers, DetailLevel::kServices, details);
  }

  [[nodiscard]] std::vector<SharedBytes> build_frame(const TileSplitter& splitter,
                                                     bool has_details) const {
    static const FrameBuilder builder{AnonymizationKey{}};
    return builder.build_frame(position, std::array{HeaderSpan(headers)}, &splitter, 0,
                               std::array{has_details ? DetailSpan(details) : DetailSpan()});
  }

  FeedPosition position;
  std::vector<PacketHeader> headers;
  std::vector<PacketDetails> details;
};

TileSplitter make_splitter(std::size_t part_count) {
  std::vector<TileSet> parts(part_count);
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    parts[tile % part_count].set(tile);
  }
  return TileSplitter(parts);
}

LayerPtr merge_layers(std::span<const LayerPtr> layers) {
  return *compact_volume(attach_volume(layers.front(), sum_volumes(layers)));
}

// The data of the owner of the first part.
struct Owner {
  std::vector<SharedBytes> parts;
  std::map<int, std::vector<LayerPtr>> layers_by_level;
};

const Owner& get_owner(const benchmark::State& state) {
  static std::map<std::int64_t, Owner> owners;
  Owner& owner = owners[state.range(0)];
  while (owner.parts.size() < kWindowCount) {
    owner.parts.push_back(
        Packets(owner.parts.size()).build_frame(make_splitter(state.range(0)), true)[1]);
    const PartView part = *PartView::parse(owner.parts.back().span());
    auto& levels = owner.layers_by_level;
    levels[17].push_back(
        decode_part(part, {part.valid.begin, part.valid.begin + (kWindowSize / 8)})->front());
    levels[20].push_back(decode_part(part, part.valid)->front());
    if (levels[20].size() % 4 == 0) {
      levels[22].push_back(merge_layers(std::span(levels[20]).last(4)));
    }
    if (levels[20].size() == kWindowCount) {
      levels[25].push_back(merge_layers(levels[22]));
    }
  }
  return owner;
}

// Each call of `process` handles the share of `window_count` windows that one of `part_count` has.
template <typename Process>
void time_per_packet(benchmark::State& state, std::size_t window_count, std::size_t part_count,
                     Process process) {
  for ([[maybe_unused]] const auto iteration : state) {
    process();
  }
  state.counters["time_per_packet"] = {
      static_cast<double>(window_count * kWindowSize) / static_cast<double>(part_count),
      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

void generate_details(benchmark::State& state) {
  Packets packets(0);
  time_per_packet(state, 1, 1, [&] {
    kGenerator.generate_details(0, packets.headers, DetailLevel::kServices, packets.details);
  });
}
BENCHMARK(generate_details);

// The second argument is 0 for a frame without a volume.
void build_frame(benchmark::State& state) {
  const std::array windows = {Packets(0), Packets(1), Packets(2), Packets(3)};
  const TileSplitter splitter = make_splitter(state.range(0));
  std::size_t byte_count = 0;
  time_per_packet(state, windows.size(), 1, [&] {
    byte_count = 0;
    for (const Packets& packets : windows) {
      for (const SharedBytes& bytes : packets.build_frame(splitter, state.range(1) != 0)) {
        byte_count += bytes.size();
      }
    }
  });
  state.counters["bytes_per_packet"] =
      static_cast<double>(byte_count) / static_cast<double>(windows.size() * kWindowSize);
}
BENCHMARK(build_frame)->ArgsProduct({{6, 28}, {0, 1}});

void validate_volume(benchmark::State& state) {
  const Owner& owner = get_owner(state);
  time_per_packet(state, kWindowCount, state.range(0), [&] {
    for (const SharedBytes& bytes : owner.parts) {
      const PartView part = *PartView::parse(bytes.span());
      TRAFMAT_CHECK(validate_volume_section(part.volume, part.valid, part.tiles).ok());
    }
  });
}
BENCHMARK(validate_volume)->Arg(28);

// The second argument is the level of the inputs.
void merge_volumes(benchmark::State& state) {
  const std::span layers = get_owner(state).layers_by_level.at(static_cast<int>(state.range(1)));
  const std::size_t input_count = state.range(1) == kBlockLevel ? 4 : 8;
  time_per_packet(state, kWindowCount, state.range(0), [&] {
    for (std::size_t index = 0; index < layers.size(); index += input_count) {
      benchmark::DoNotOptimize(merge_layers(layers.subspan(index, input_count)));
    }
  });
}
BENCHMARK(merge_volumes)->ArgsProduct({{6, 28}, {20, 22}});

// The second argument is the level. The time of level 17 is per packet of its frame.
void compute_byte_marginals(benchmark::State& state) {
  const std::span layers = get_owner(state).layers_by_level.at(static_cast<int>(state.range(1)));
  time_per_packet(state, kWindowCount, state.range(0), [&] {
    for (const LayerPtr& layer : layers) {
      VolumeCoverage coverage;
      benchmark::DoNotOptimize(
          compute_marginals(layer->get_volume(), {.weight = Weight::kBytes},
                            std::array{Dimension::kSource, Dimension::kDestination}, &coverage));
    }
  });
}
BENCHMARK(compute_byte_marginals)->ArgsProduct({{6, 28}, {17, 20, 22, 25}});

// A ranking of one window of each of 64 feeds, on 28 shards whose marginals are cached. The
// arguments are the level and the top count.
void rank_merged_window(benchmark::State& state) {
  constexpr std::size_t kFeedCount = 64;
  constexpr std::size_t kShardCount = 28;
  const std::uint64_t window_size = std::uint64_t{1} << state.range(0);
  std::vector<std::vector<LayerPtr>> shards(kShardCount);
  for (std::size_t feed = 0; feed < kFeedCount; ++feed) {
    const std::vector<SharedBytes> outputs =
        Packets(0, TrafficGenerator(1, feed, TrafficProfile::kBackbone))
            .build_frame(make_splitter(kShardCount), true);
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      const PartView part = *PartView::parse(outputs[1 + shard].span());
      shards[shard].push_back(decode_part(part, {0, window_size})->front());
    }
  }
  ServiceContext service{1, 1, std::size_t{8} << 30};
  MarginalCache cache(service.memory, std::size_t{2} << 30);
  const JobContext context{service.workers, service.memory, Priority::kQuery};
  std::size_t request_count = 0;
  std::size_t contender_count = 0;
  using Responses = std::vector<wire::VolumeResponse>;
  const auto call_shards = [&](wire::VolumeRequest request) -> Task<Result<Responses>> {
    ++request_count;
    contender_count = request.lookups().empty() ? 0 : request.lookups(1).keys_size();
    Responses responses;
    for (const std::vector<LayerPtr>& layers : shards) {
      TRAFMAT_CO_ASSIGN(responses.emplace_back(),
                        co_await answer_volume_request(request, layers, cache, context));
    }
    co_return responses;
  };
  const VolumeQuery query = make_byte_query(
      {.top_count = static_cast<std::uint32_t>(state.range(1)), .weight = Weight::kBytes});
  const auto rank_keys = [&] {
    request_count = 0;
    TRAFMAT_CHECK(service.runtime
                      .run_blocking(rank_volume(call_shards, nullptr, query,
                                                kFeedCount * window_size, context))
                      .ok());
  };
  rank_keys();
  for ([[maybe_unused]] const auto iteration : state) {
    rank_keys();
  }
  state.counters["requests"] = static_cast<double>(request_count);
  state.counters["contenders"] = static_cast<double>(contender_count);
  service.stop();
}
BENCHMARK(rank_merged_window)
    ->ArgsProduct({{17, 20}, {100}})
    ->MeasureProcessCPUTime()
    ->Iterations(5)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace trafmat
