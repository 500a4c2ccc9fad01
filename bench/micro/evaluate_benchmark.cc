// CPU time of an evaluation per stored link. The cases named `exchange` have all shards of 32
// nodes, and the others have the tiles of one node in six.
#include <benchmark/benchmark.h>

#include <numeric>
#include <ranges>

#include "block/frame/frame_builder.h"
#include "common/cut.h"
#include "common/process.h"
#include "common/service_context.h"
#include "matrix/layer_sum.h"
#include "matrix/link_sum.h"
#include "matrix/packed_builder.h"
#include "matrix/tile_split.h"
#include "unit/query/execute/simulated_shard_group.h"
#include "workload/traffic_generator.h"

namespace trafmat {
namespace {

constexpr int kBlockWindowLevel = 20;

struct Input {
  std::vector<TrafficProfile> feeds;
  int layer_level = 23;
  std::size_t layers_per_feed = 1;
  std::size_t node_count = 6;
  std::size_t shard_count = 1;

  auto operator<=>(const Input&) const = default;
};

// Returns one layer per shard.
std::vector<LayerPtr> generate_layers(const TrafficGenerator& generator, OffsetRange sequences,
                                      const Input& input) {
  static const CryptoPan crypto_pan(AnonymizationKey{{1}});
  std::vector<TileSet> tile_sets(input.node_count);
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    tile_sets[tile * tile_sets.size() / kTileCount].set(tile);
  }
  const TileSplitter splitter(std::span(tile_sets).first(input.shard_count));
  std::vector<PacketHeader> headers(std::min(sequences.size(), get_window_size(kBlockWindowLevel)));
  ShardLayers blocks(input.shard_count);
  for (std::uint64_t first = sequences.begin; first < sequences.end; first += headers.size()) {
    generator.generate_headers(first, headers);
    const auto parts = splitter.split_layer(*aggregate_headers(headers, &crypto_pan));
    for (std::size_t shard = 0; shard < parts.size(); ++shard) {
      blocks[shard].push_back(parts[shard]);
    }
  }
  std::vector<LayerPtr> layers(blocks.size());
  std::ranges::transform(blocks, layers.begin(), sum_layers);
  return layers;
}

// Keeps only the most recent input.
const ShardLayers& get_shards(const Input& input) {
  static Input cached_input;
  static ShardLayers shards;
  if (std::exchange(cached_input, input) != input) {
    const std::size_t layer_count = input.feeds.size() * input.layers_per_feed;
    shards.assign(input.shard_count, std::vector<LayerPtr>(layer_count));
    Runtime runtime(1);
    WorkerPool workers(std::min<std::size_t>(get_cpu_count(), 8), "generator");
    runtime.run_blocking(workers.run_parallel(Priority::kQuery, layer_count, [&](auto index) {
      const FeedId feed = index / input.layers_per_feed;
      const std::vector<LayerPtr> layers = generate_layers(
          TrafficGenerator(1, feed, input.feeds[feed]),
          get_window_range(input.layer_level, index % input.layers_per_feed), input);
      for (std::size_t shard = 0; shard < layers.size(); ++shard) {
        shards[shard][index] =
            input.layer_level > kBlockWindowLevel ? pack_layer(layers[shard]) : layers[shard];
      }
    }));
  }
  return shards;
}

// Returns the link count.
double report_time_per_link(benchmark::State& state,
                            std::span<const std::vector<LayerPtr>> shards) {
  const auto link_count = static_cast<double>(
      std::transform_reduce(shards.begin(), shards.end(), 0UL, std::plus(), count_stored_links));
  state.counters["links"] = link_count;
  for (const LayerPtr& layer : shards | std::views::join) {
    state.counters["stored_bytes"] += static_cast<double>(layer->get_memory_bytes()) / link_count;
  }
  state.counters["per_link"] = benchmark::Counter(
      link_count, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert);
  return link_count;
}

void measure_evaluation(benchmark::State& state, const Input& input, const QueryOptions& options) {
  const ShardLayers& layers = get_shards(input);
  const double link_count = report_time_per_link(state, layers);
  ServiceContext context(1, 1, std::size_t{8} << 30);
  const JobContext job_context{context.workers, context.memory, Priority::kQuery};
  for ([[maybe_unused]] auto iteration : state) {
    SimulatedShardGroup shards(layers, options, job_context);
    const Evaluation evaluation =
        context.runtime.run_blocking(evaluate_shards(shards, options, job_context)).value();
    state.counters["full_rounds"] = evaluation.used_full_exchange ? evaluation.round_count : 0;
    state.counters["bytes_per_link"] = static_cast<double>(shards.get_byte_count()) / link_count;
  }
}

// Evaluates a cut after one that lacks the last layer of each feed. Unless `keeps_scan`, only the
// contenders of that evaluation are remembered.
void measure_update(benchmark::State& state, const Input& input, bool keeps_scan) {
  const ShardLayers& layers = get_shards(input);
  report_time_per_link(state, layers);
  ShardLayers earlier(layers.size());
  for (std::size_t shard = 0; shard < layers.size(); ++shard) {
    for (std::size_t index = 0; index < layers[shard].size(); ++index) {
      if ((index + 1) % input.layers_per_feed != 0) {
        earlier[shard].push_back(layers[shard][index]);
      }
    }
  }
  ServiceContext context(1, 1, std::size_t{8} << 30);
  const JobContext job_context{context.workers, context.memory, Priority::kQuery};
  const QueryOptions options{kStoredTopCount};
  for ([[maybe_unused]] auto iteration : state) {
    ScanCache cache(context);
    const auto evaluate_layers = [&](const ShardLayers& shard_layers) {
      SimulatedShardGroup shards(shard_layers, options, job_context, UINT64_MAX, &cache);
      TRAFMAT_CHECK(
          context.runtime.run_blocking(evaluate_shards(shards, options, job_context)).ok());
    };
    state.PauseTiming();
    evaluate_layers(earlier);
    if (!keeps_scan) {
      std::ignore = context.memory.try_reserve(context.memory.get_limit_bytes());
    }
    state.ResumeTiming();
    evaluate_layers(layers);
  }
}

void measure_streamed_sum(benchmark::State& state, const Input& input, LinkOrder order) {
  const std::vector<LayerPtr>& layers = get_shards(input).front();
  for ([[maybe_unused]] auto iteration : state) {
    for (const KeyRange range : partition_key_space(layers, std::size_t{1} << 19)) {
      stream_link_sum(load_key_range(layers, range).value(), order,
                      [](const LinkBatch& links) { benchmark::DoNotOptimize(links.keys); });
    }
  }
  report_time_per_link(state, {&layers, 1});
}

void measure_stored_sum(benchmark::State& state, const Input& input) {
  const std::vector<LayerPtr>& layers = get_shards(input).front();
  for ([[maybe_unused]] auto iteration : state) {
    for (const KeyRange range : partition_key_space(layers, std::size_t{1} << 19)) {
      benchmark::DoNotOptimize(sum_and_pack_layers(slice_key_range(layers, range).value()));
    }
  }
  report_time_per_link(state, {&layers, 1});
}

template <typename... Arguments>
void register_case(const std::string& name, const Arguments&... arguments) {
  benchmark::RegisterBenchmark(name.c_str(), arguments...)
      ->MeasureProcessCPUTime()
      ->Unit(benchmark::kMillisecond);
}

bool register_benchmarks() {
  using enum TrafficProfile;
  const std::vector<TrafficProfile> backbone(16, kBackbone);
  std::vector<TrafficProfile> mixed = {kScan, kFlood, kChurn, kChurn};
  mixed.resize(16, kBackbone);
  const std::vector<TrafficProfile> exchange(64, kBackbone);
  std::vector<TrafficProfile> wide = exchange;
  wide.front() = kScan;
  std::vector<TrafficProfile> attack = mixed;
  attack.resize(exchange.size(), kBackbone);
  const std::vector<std::pair<std::string, Input>> inputs = {
      {"exchange_1x23", {{kBackbone}, 22, 2, 32, 32}},
      {"exchange_1x25", {{kBackbone}, 25, 1, 32, 32}},
      {"exchange_64x20", {exchange, 20, 1, 32, 32}},
      {"exchange_64x23", {exchange, 22, 2, 32, 32}},
      {"wide_64x19", {wide, 19, 1, 16, 16}},
      {"wide_64x20", {wide, 20, 1, 400, 400}},
      {"wide_64x23", {wide, 22, 2, 400, 400}},
      {"exchange_attack_64x20", {attack, 20, 1, 32, 32}},
      {"exchange_attack_64x23", {attack, 22, 2, 32, 32}},
      {"exchange_subset_2x24", {{kScan, kBackbone}, 22, 4, 32, 32}},
      {"exchange_churn_1x25", {{kChurn}, 25, 1, 32, 32}},
      {"exchange_scan_1x23", {{kScan}, 22, 2, 32, 32}},
      {"exchange_scan_1x26", {{kScan}, 22, 16, 32, 32}},
      {"exchange_flood_1x26", {{kFlood}, 22, 16, 32, 32}},
      {"backbone_4x20", {{kBackbone}, 20, 4}},
      {"backbone_8x22", {{kBackbone}, 22, 8}},
      {"one_of_22_64x24", {exchange, 22, 4, 22}},
      {"backbone_16x17", {backbone, 17, 1, 1}},
      {"backbone_1x20", {{kBackbone}, 20}},
      {"backbone_1x23", {{kBackbone}, 23}},
      {"backbone_16x20", {backbone, 20}},
      {"backbone_16x23", {backbone, 23}},
      {"backbone_16x22", {backbone, 20, 4}},
      {"backbone_16x24", {backbone, 22, 4}},
      {"backbone_16x26", {backbone, 23, 8}},
      {"backbone_16x25", {backbone, 23, 4}},
      {"backbone_16x25_held", {backbone, 25}},
      {"backbone_16x27", {backbone, 27}},
      {"mixed_16x23", {mixed, 23}},
      {"scan_1x26", {{kScan}, 23, 8}},
      {"scan_1x27", {{kScan}, 27}},
      {"flood_1x26", {{kFlood}, 23, 8}},
      {"cascaded_mixed_16x24", {mixed, 22, 4}},
      {"cascaded_mixed_16x25", {mixed, 22, 8}},
      {"cascaded_scan_1x23", {{kScan}, 22, 2}},
      {"cascaded_scan_1x27", {{kScan}, 22, 32}},
      {"cascaded_flood_1x27", {{kFlood}, 22, 32}},
      {"cascaded_scan_4x25", {{4, kScan}, 20, 32}}};
  for (const auto& [name, input] : inputs) {
    register_case(name + "/top10", &measure_evaluation, input, QueryOptions{});
    register_case(name + "/top100", &measure_evaluation, input, QueryOptions{kStoredTopCount});
    register_case(name + "/update", &measure_update, input, true);
    register_case(name + "/known_contenders", &measure_update, input, false);
    register_case(name + "/top10000", &measure_evaluation, input, QueryOptions{kMaxTopCount});
    register_case(name + "/all_metrics", &measure_evaluation, input,
                  QueryOptions{kStoredTopCount, true});
    register_case(name + "/unordered_sum", &measure_streamed_sum, input, LinkOrder::kAny);
    register_case(name + "/ordered_sum", &measure_streamed_sum, input, LinkOrder::kByKey);
    register_case(name + "/stored_sum", &measure_stored_sum, input);
  }
  return true;
}

[[maybe_unused]] const bool kIsRegistered = register_benchmarks();

}  // namespace
}  // namespace trafmat
