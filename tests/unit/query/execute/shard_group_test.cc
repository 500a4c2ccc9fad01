#include "query/execute/shard_group.h"

#include "common/service_context.h"
#include "matrix/packed_builder.h"
#include "matrix/tile_split.h"
#include "query/execute/summarize_layers.h"
#include "support/reference_matrix.h"
#include "support/simd_targets.h"
#include "support/test_utilities.h"
#include "unit/query/execute/simulated_shard_group.h"

namespace trafmat {
namespace {

using reference::Shape;

struct ShardLayout {
  std::size_t shard_count = 1;
  std::uint64_t max_round_entry_count = UINT32_MAX;
  bool packs_layers = false;
};

// Returns shards of unequal sizes.
ShardLayers split_layers(const std::vector<LayerPtr>& layers, ShardLayout layout) {
  std::vector<TileSet> tile_sets(layout.shard_count);
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    tile_sets[tile * tile * layout.shard_count / (kTileCount * kTileCount)].set(tile);
  }
  ShardLayers shards;
  for (const TileSet& tiles : tile_sets) {
    std::vector<LayerPtr>& parts = shards.emplace_back();
    for (const LayerPtr& layer : layers) {
      const LayerPtr part = filter_layer(layer, tiles);
      parts.push_back(layout.packs_layers && parts.size() % 2 == 0 ? pack_layer(part) : part);
    }
  }
  return shards;
}

struct EvaluationHarness {
  // Returns the evaluation after comparing its summary with the reference.
  Evaluation check_evaluation(const std::vector<LayerPtr>& layers, const QueryOptions& options,
                              ShardLayout layout = {}) {
    const JobContext job_context{context.workers, context.memory, Priority::kQuery};
    const auto evaluate_layers = [&](bool requires_exchange) {
      SimulatedShardGroup shards(split_layers(layers, layout), options, job_context,
                                 layout.max_round_entry_count);
      if (requires_exchange) {
        shards.require_exchange();
      }
      return context.runtime.run_blocking(evaluate_shards(shards, options, job_context)).value();
    };
    Evaluation evaluation = evaluate_layers(false);
    if (evaluation.round_count == 0) {
      EXPECT_EQ(evaluate_layers(true).summary, evaluation.summary);
    }
    const reference::Links links = reference::list_links(layers);
    std::uint64_t packet_count = 0;
    for (const auto& [key, count] : links) {
      packet_count += count;
    }
    EXPECT_EQ(evaluation.summary, reference::summarize_links(links, options));
    EXPECT_EQ(evaluation.unfiltered_packet_count, packet_count);
    return evaluation;
  }

  void check_random_case(std::uint64_t seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    random.seed(seed);
    const auto choose = [&](std::initializer_list<std::uint32_t> values) {
      return values.begin()[random() % values.size()];
    };
    const std::size_t link_count = random() % choose({3, 300, 30'000, 150'000});
    const auto layers =
        reference::generate_layers(reference::kShapes[seed % reference::kShapes.size()],
                                   choose({1, 2, 16, 300}), link_count, random);
    QueryOptions options{.top_count = choose({1, 2, 10, 10, 100, 100, 1000, kMaxTopCount}),
                         .count_unique_addresses = random() % 6 == 0,
                         .group_prefix_length = choose({32, 32, 32, 32, 24, 16, 8, 1})};
    for (AddressFilter* filter : {&options.source_filter, &options.destination_filter}) {
      if (random() % 5 == 0) {
        *filter = reference::generate_filter(reference::list_links(layers), random);
      }
    }
    check_evaluation(layers, options,
                     {.shard_count = choose({1, 1, 2, 5, 24}),
                      .max_round_entry_count = choose({UINT32_MAX, UINT32_MAX, 10'000}),
                      .packs_layers = random() % 5 == 0});
  }

  Result<Summary> summarize(const std::vector<LayerPtr>& layers, const QueryOptions& options,
                            MemoryBudget* memory = nullptr) {
    return context.runtime.run_blocking(
        summarize_layers(layers, options, context.workers, Priority::kQuery, memory));
  }

  ServiceContext context{1, 3, std::size_t{48} << 20};
  std::mt19937_64 random{7};
};

class EvaluationPropertyTest : public SimdTargetTest, public EvaluationHarness {};
INSTANTIATE_FOR_SIMD_TARGETS(EvaluationPropertyTest);

// --gtest_random_seed=N selects other cases.
TEST_P(EvaluationPropertyTest, MatchesReferenceForRandomMatricesOptionsAndShards) {
  const std::uint64_t first_seed =
      static_cast<std::uint64_t>(GetParam()) * 1'000'003 + GTEST_FLAG_GET(random_seed) * 100U;
  for (std::uint64_t seed = first_seed; seed < first_seed + 100 && !HasFailure(); ++seed) {
    check_random_case(seed);
  }
  EXPECT_EQ(context.memory.get_used_bytes(), 0U);
}

class ShardGroupTest : public testing::Test, public EvaluationHarness {};

TEST_F(ShardGroupTest, SkewedMatricesNeedNoFullExchange) {
  for (const Shape shape : {Shape::kHeavyTailed, Shape::kEqualRows}) {
    const auto layers = reference::generate_layers(shape, 16, 700'000, random);
    for (const std::size_t shard_count : {1, 4}) {
      EXPECT_FALSE(check_evaluation(layers, {.top_count = 100}, {shard_count}).used_full_exchange);
    }
  }
}

TEST_F(ShardGroupTest, PackedLayerBesideSkewedOnesNeedsNoFullExchange) {
  auto layers = reference::generate_layers(Shape::kUniform, 1, 20'000, random);
  layers.push_back(reference::generate_layers(Shape::kHeavyTailed, 1, 700'000, random).front());
  EXPECT_FALSE(
      check_evaluation(layers, {.top_count = 100}, {.shard_count = 8, .packs_layers = true})
          .used_full_exchange);
}

TEST_F(ShardGroupTest, ScanBesideTwentyTimesFewerSkewedLinksNeedsNoFullExchange) {
  auto layers = reference::generate_layers(Shape::kUniform, 1, 3'000'000, random);
  layers.push_back(reference::generate_layers(Shape::kHeavyTailed, 1, 150'000, random).front());
  EXPECT_FALSE(
      check_evaluation(layers, {.top_count = 100}, {.shard_count = 4, .packs_layers = true})
          .used_full_exchange);
}

TEST_F(ShardGroupTest, HeavyLinksOfUnsampledAddressesNeedNoFullExchange) {
  auto layers = reference::generate_layers(Shape::kHeavyTailed, 4, 400'000, random);
  reference::Links heavy_links;
  for (std::uint64_t rank = 1; rank <= 2000; ++rank) {
    heavy_links.emplace_back(random(), 100'000'000 / rank);
  }
  layers.push_back(reference::build_layer(heavy_links));
  EXPECT_FALSE(check_evaluation(layers, {.top_count = 100}, {3}).used_full_exchange);
}

// Each source has one heavy link to a frequent destination, so only the other shards lack it.
TEST_F(ShardGroupTest, RowsThatAreHeavyInAnotherShardAreExact) {
  auto layers = reference::generate_layers(Shape::kHeavyTailed, 4, 400'000, random);
  const auto destination = static_cast<std::uint32_t>(
      reference::summarize_links(reference::list_links(layers), {}).top_fan_in.front().address);
  reference::Links heavy_links;
  reference::Links light_links;
  for (const std::uint32_t source : {0U, 0x12345678U, UINT32_MAX}) {
    heavy_links.emplace_back(make_link_key(source, destination), 1'000'000'000);
    for (const std::uint32_t other : {0U, 1U, 77U, 4096U, 99'999U, UINT32_MAX}) {
      light_links.emplace_back(make_link_key(source, other), 2);
      light_links.emplace_back(make_link_key(source ^ 1, other), 3);
    }
  }
  layers.push_back(reference::build_layer(heavy_links));
  layers.insert(layers.end(), 2, reference::build_layer(light_links));
  for (const std::uint32_t prefix_length : {32, 24}) {
    check_evaluation(layers, {.top_count = 3, .group_prefix_length = prefix_length},
                     {.shard_count = 3, .packs_layers = true});
  }
}

TEST_F(ShardGroupTest, FlatMatrixIsExchangedInBoundedRounds) {
  const auto layers = reference::generate_layers(Shape::kUniform, 4, 200'000, random);
  const Evaluation evaluation =
      check_evaluation(layers, {}, {.shard_count = 3, .max_round_entry_count = 20'000});
  EXPECT_TRUE(evaluation.used_full_exchange);
  EXPECT_GE(evaluation.round_count, 2 * 200'000 / (3 * 20'000U));
}

TEST_F(ShardGroupTest, PackedFlatMatrixWithRareRepeatsIsExact) {
  // Layers without common links take another path than those with them.
  std::vector<LayerPtr> layers;
  for (int index = 0; index < 3; ++index) {
    reference::Links links(100'000);
    std::ranges::generate(links, [&] { return std::pair(random() & 0xFF0FFF0F'FFFFFFFF, 1); });
    layers.push_back(reference::build_layer(links));
  }
  for (const QueryOptions& options : {QueryOptions{100}, QueryOptions{kMaxTopCount, true}}) {
    check_evaluation(layers, options, {.shard_count = 3, .packs_layers = true});
    check_evaluation(layers, options, {.max_round_entry_count = 150'000, .packs_layers = true});
  }
}

TEST_F(ShardGroupTest, CountsBeyond32BitsAreExact) {
  auto layers = reference::generate_layers(Shape::kHeavyTailed, 2, 50'000, random);
  layers.insert(layers.end(), 600,
                reference::build_layer({{0, 1U << 31}, {UINT64_MAX, (1U << 31) - 1}}));
  check_evaluation(layers, {}, {2});
  check_evaluation(layers, {.count_unique_addresses = true}, {2});
}

TEST_F(ShardGroupTest, RowAndColumnBeyondThePackedDegreeLimitAreExact) {
  constexpr std::uint32_t kDegree = kMaxPackedTotals.degree + 1000;
  LayerBuilder row;
  LayerBuilder column;
  for (std::uint32_t peer = 10; peer < 10 + kDegree; ++peer) {
    row.append_link(make_link_key(1, peer), 2);
    column.append_link(make_link_key(peer, 2), 3);
  }
  const std::vector<LayerPtr> layers = {row.finish_layer(), column.finish_layer()};
  MemoryBudget memory(std::size_t{64} << 20);
  for (const std::uint32_t top_count : {1, 2}) {
    const Summary summary = summarize(layers, {.top_count = top_count}, &memory).value();
    EXPECT_EQ(summary.top_fan_out.front(), (RankedAddress{1, kDegree}));
    EXPECT_EQ(summary.top_sources.front(), (RankedAddress{1, 2 * kDegree}));
    EXPECT_EQ(summary.top_fan_in.front(), (RankedAddress{2, kDegree}));
    EXPECT_EQ(summary.top_destinations.front(), (RankedAddress{2, 3 * kDegree}));
  }
  EXPECT_EQ(memory.get_used_bytes(), 0U);
}

TEST_F(ShardGroupTest, EmptyMatrixHasEmptyRankings) {
  EXPECT_EQ(summarize({}, {}).value(), Summary{});
  EXPECT_EQ(summarize({}, {.count_unique_addresses = true}).value(),
            (Summary{.unique_sources = 0, .unique_destinations = 0}));
}

TEST_F(ShardGroupTest, PacketCountPastTheLimitIsRefused) {
  const std::vector<LayerPtr> layers(1025, reference::build_layer({{1, UINT32_MAX}}));
  EXPECT_EQ(summarize(layers, {}).error().code, ErrorCode::kTooLarge);
}

TEST_F(ShardGroupTest, OptionsOutOfRangeAreRefused) {
  const std::vector<AddressPrefix> too_many_prefixes(kMaxFilterPrefixCount + 1);
  for (const QueryOptions& options :
       {QueryOptions{.top_count = 0}, QueryOptions{.top_count = kMaxTopCount + 1},
        QueryOptions{.group_prefix_length = 0}, QueryOptions{.group_prefix_length = 33},
        QueryOptions{.source_filter = {.included = {{0, 33}}}},
        QueryOptions{.destination_filter = {.excluded = too_many_prefixes}}}) {
    EXPECT_EQ(summarize({}, options).error().code, ErrorCode::kInvalidArgument);
  }
}

TEST(SpilledExchangeTest, ManyRoundsReadSpilledLayersOnlyAFewTimes) {
  ServiceContext context(1, 2, std::size_t{1} << 30);
  std::mt19937_64 random(1);
  const std::vector<LayerPtr> layers = reference::generate_layers(Shape::kScan, 3, 300'000, random);
  ShardLayers shards = split_layers(layers, {.shard_count = 3});
  std::size_t stored_bytes = 0;
  std::atomic<std::size_t> read_bytes = 0;
  for (std::vector<LayerPtr>& shard : shards) {
    for (LayerPtr& layer : shard) {
      const LayerPtr packed = pack_layer(layer);
      std::vector<LayerChunk> chunks;
      for (const LayerChunk& chunk : packed->get_chunks()) {
        const SharedBytes bytes = chunk.get_packed_links().read_bytes().value();
        stored_bytes += bytes.size();
        chunks.push_back(chunk.get_packed_links().relocate_bytes(
            [bytes, &read_bytes](std::size_t offset, std::size_t length) -> Result<SharedBytes> {
              read_bytes += length;
              return bytes.slice(offset, length);
            }));
      }
      layer = std::make_shared<const Layer>(std::move(chunks));
    }
  }
  // Returns the number of passes over the layers.
  const auto check_evaluation = [&](const std::filesystem::path& path, const QueryOptions& options,
                                    std::size_t memory_bytes = 1 << 30) {
    MemoryBudget memory(memory_bytes);
    SpillDirectory spills(path);
    const JobContext jobs{context.workers, memory, Priority::kQuery, &spills};
    SimulatedShardGroup group(shards, options, jobs, 8'000);
    read_bytes = 0;
    const Evaluation evaluation =
        context.runtime.run_blocking(evaluate_shards(group, options, jobs)).value();
    EXPECT_EQ(evaluation.summary,
              reference::summarize_links(reference::list_links(layers), options));
    return read_bytes / stored_bytes;
  };
  const TemporaryDirectory directory;
  check_evaluation(directory.get_path(), {.top_count = 1000});
  const std::size_t pass_count =
      check_evaluation(directory.get_path(), {.count_unique_addresses = true});
  EXPECT_LE(pass_count, 8U);
  // This budget buffers only a few rounds at a time.
  EXPECT_GT(check_evaluation(directory.get_path(), {.count_unique_addresses = true}, 4 << 20),
            pass_count);
  // This one buffers none.
  check_evaluation(directory.get_path(), {.count_unique_addresses = true}, 80'000);
  // Without a directory every write fails, and each round reads the layers.
  EXPECT_GT(check_evaluation({}, {.count_unique_addresses = true}), 20);
}

}  // namespace
}  // namespace trafmat
