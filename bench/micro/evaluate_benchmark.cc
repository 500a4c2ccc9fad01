// CPU time of an evaluation per stored link, on the tiles of one node in six.
#include <benchmark/benchmark.h>

#include <map>

#include "block/frame_builder.h"
#include "common/cut.h"
#include "common/process.h"
#include "common/service_context.h"
#include "evaluate/local_shard_group.h"
#include "matrix/layer_sum.h"
#include "matrix/link_sum.h"
#include "matrix/packed_links.h"
#include "matrix/tile_split.h"
#include "workload/traffic_generator.h"

namespace trafmat {
namespace {

constexpr int kBlockWindowLevel = 20;
constexpr std::size_t kNodeCount = 6;

struct Input {
  std::vector<TrafficProfile> feeds;
  int layer_level = 23;
  std::size_t layers_per_feed = 1;
  bool packs_scans = false;

  auto operator<=>(const Input&) const = default;
};

LayerPtr generate_layer(const TrafficGenerator& generator, OffsetRange sequences) {
  static const CryptoPan crypto_pan(AnonymizationKey{{1}});
  const TileSet tiles = get_all_tiles() >> (kTileCount - kTileCount / kNodeCount);
  std::vector<PacketHeader> headers(std::min(sequences.size(), get_window_size(kBlockWindowLevel)));
  std::vector<LayerPtr> blocks;
  for (std::uint64_t first = sequences.begin; first < sequences.end; first += headers.size()) {
    generator.generate_headers(first, headers);
    blocks.push_back(filter_layer(aggregate_headers(headers, &crypto_pan), tiles));
  }
  return sum_layers(blocks);
}

const std::vector<LayerPtr>& get_layers(const Input& input) {
  static std::map<Input, std::vector<LayerPtr>> cache;
  std::vector<LayerPtr>& layers = cache[input];
  if (layers.empty()) {
    layers.resize(input.feeds.size() * input.layers_per_feed);
    Runtime runtime(1);
    WorkerPool workers(std::min<std::size_t>(get_cpu_count(), 8), "generator");
    runtime.run_blocking(workers.run_parallel(Priority::kQuery, layers.size(), [&](auto index) {
      const FeedId feed = index / input.layers_per_feed;
      const LayerPtr layer =
          generate_layer(TrafficGenerator(1, feed, input.feeds[feed]),
                         get_window_range(input.layer_level, index % input.layers_per_feed));
      const bool is_scan =
          input.feeds[feed] == TrafficProfile::kScan || input.feeds[feed] == TrafficProfile::kFlood;
      layers[index] = input.packs_scans && is_scan ? pack_layer(layer) : layer;
    }));
  }
  return layers;
}

void report_time_per_link(benchmark::State& state, const std::vector<LayerPtr>& layers) {
  const auto link_count = static_cast<double>(count_stored_links(layers));
  state.counters["links"] = link_count;
  state.counters["per_link"] = benchmark::Counter(
      link_count, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert);
}

void measure_evaluation(benchmark::State& state, const Input& input, const QueryOptions& options) {
  const std::vector<LayerPtr>& layers = get_layers(input);
  ServiceContext context(1, 1, std::size_t{8} << 30);
  const JobContext job_context{context.workers, context.memory, Priority::kQuery};
  for ([[maybe_unused]] auto iteration : state) {
    LocalShardGroup shards(layers, options, job_context);
    const Evaluation evaluation =
        context.runtime.run_blocking(evaluate_shards(shards, options, job_context)).value();
    state.counters["full_rounds"] = evaluation.used_full_exchange ? evaluation.round_count : 0;
  }
  report_time_per_link(state, layers);
}

void measure_streamed_sum(benchmark::State& state, const Input& input, LinkOrder order) {
  const std::vector<LayerPtr>& layers = get_layers(input);
  for ([[maybe_unused]] auto iteration : state) {
    for (const KeyRange range : partition_key_space(layers, std::size_t{1} << 19)) {
      stream_link_sum(load_key_range(layers, range).value(), order,
                      [](const LinkBatch& links) { benchmark::DoNotOptimize(links.keys); });
    }
  }
  report_time_per_link(state, layers);
}

void measure_stored_sum(benchmark::State& state, const Input& input) {
  const std::vector<LayerPtr>& layers = get_layers(input);
  for ([[maybe_unused]] auto iteration : state) {
    for (const KeyRange range : partition_key_space(layers, std::size_t{1} << 19)) {
      benchmark::DoNotOptimize(sum_layers(load_key_range(layers, range).value()));
    }
  }
  report_time_per_link(state, layers);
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
  const std::vector<std::pair<std::string, Input>> inputs = {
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
      {"packed_mixed_16x24", {mixed, 22, 4, true}},
      {"packed_scan_1x23", {{kScan}, 22, 2, true}},
      {"packed_scan_1x27", {{kScan}, 22, 32, true}},
      {"packed_flood_1x27", {{kFlood}, 22, 32, true}},
      {"packed_scan_4x25", {{4, kScan}, 20, 32, true}}};
  for (const auto& [name, input] : inputs) {
    register_case(name + "/top10", &measure_evaluation, input, QueryOptions{});
    register_case(name + "/top100", &measure_evaluation, input, QueryOptions{kStoredTopCount});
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
