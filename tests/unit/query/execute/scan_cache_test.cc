#include "query/execute/scan_cache.h"

#include "common/service_context.h"
#include "matrix/packed_builder.h"
#include "matrix/tile_split.h"
#include "support/reference_matrix.h"
#include "support/simd_targets.h"
#include "support/test_utilities.h"
#include "unit/query/execute/simulated_shard_group.h"

namespace trafmat {
namespace {

using reference::Shape;

// A layer and its part in each shard.
struct SplitLayer {
  LayerPtr whole;
  std::vector<LayerPtr> parts;
};

SplitLayer split_layer(const LayerPtr& layer, std::size_t shard_count, bool is_packed = false) {
  SplitLayer split{layer};
  for (std::size_t shard = 0; shard < shard_count; ++shard) {
    TileSet tiles;
    for (std::size_t tile = shard; tile < kTileCount; tile += shard_count) {
      tiles.set(tile);
    }
    const LayerPtr part = filter_layer(layer, tiles);
    split.parts.push_back(is_packed ? pack_layer(part) : part);
  }
  return split;
}

// All shards share one cache, as on a node that substitutes for others.
struct CacheHarness {
  // Returns the number of rounds.
  std::size_t check_evaluation(const std::vector<SplitLayer>& layers,
                               const QueryOptions& options = {}) {
    ShardLayers shard_layers(layers.front().parts.size());
    std::vector<LayerPtr> whole_layers;
    for (const SplitLayer& layer : layers) {
      whole_layers.push_back(layer.whole);
      for (std::size_t shard = 0; shard < shard_layers.size(); ++shard) {
        shard_layers[shard].push_back(layer.parts[shard]);
      }
    }
    const JobContext job_context{context.workers, context.memory, Priority::kQuery};
    SimulatedShardGroup shards(shard_layers, options, job_context, UINT64_MAX, &cache);
    const Evaluation evaluation =
        context.runtime.run_blocking(evaluate_shards(shards, options, job_context)).value();
    const reference::Links links = reference::list_links(whole_layers);
    EXPECT_EQ(evaluation.summary, reference::summarize_links(links, options));
    EXPECT_EQ(evaluation.unfiltered_packet_count,
              reference::summarize_links(links, {.top_count = 1}).valid_packets);
    return evaluation.round_count;
  }

  std::vector<SplitLayer> generate_layers(Shape shape, std::size_t layer_count,
                                          std::size_t link_count, std::size_t shard_count = 1) {
    std::vector<SplitLayer> layers;
    for (const LayerPtr& layer :
         reference::generate_layers(shape, layer_count, link_count, random)) {
      layers.push_back(split_layer(layer, shard_count, random() % 2 == 0));
    }
    return layers;
  }

  // Evaluates a sequence of cuts that grow, shrink, merge their layers and move between shards.
  void check_random_sequence(std::uint64_t seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    random.seed(seed);
    std::size_t shard_count = 1 + random() % 3;
    const std::size_t link_count = seed % 8 == 0 ? 200'000 : 1 + random() % 20'000;
    std::vector<SplitLayer> unused =
        generate_layers(seed % 2 == 0 ? Shape::kHeavyTailed : reference::kShapes[seed / 2 % 8], 30,
                        link_count, shard_count);
    std::ranges::move(
        generate_layers(reference::kShapes[random() % 8], 6, link_count / 8 + 1, shard_count),
        std::back_inserter(unused));
    std::vector<SplitLayer> layers;
    const auto move_random_layer = [&](std::vector<SplitLayer>& from, std::vector<SplitLayer>& to) {
      std::swap(from[random() % from.size()], from.back());
      to.push_back(std::move(from.back()));
      from.pop_back();
    };
    while (layers.size() < 16) {
      move_random_layer(unused, layers);
    }
    const QueryOptions usual_options{.top_count = seed % 3 == 0 ? 100U : 5U,
                                     .group_prefix_length = seed % 7 == 0 ? 24U : 32U};
    for (int step = 0; step < 12 && !testing::Test::HasFailure(); ++step) {
      QueryOptions options = usual_options;
      switch (random() % 9) {
        case 0:  // A rollback replaces a layer.
          move_random_layer(layers, unused);
          move_random_layer(unused, layers);
          break;
        case 1:
        case 2:
          move_random_layer(layers, unused);
          break;
        case 3: {  // A merge, often with a layer that the last cut lacked.
          if (random() % 2 == 0) {
            move_random_layer(unused, layers);
          }
          const reference::Links sum = reference::sum_links(
              reference::list_links(std::vector{layers.front().whole, layers.back().whole}));
          SplitLayer merged = split_layer(reference::build_layer(sum), shard_count, true);
          for (std::size_t shard = 0; shard < shard_count; ++shard) {
            merged.parts[shard] =
                record_terms(*merged.parts[shard],
                             std::vector{layers.front().parts[shard], layers.back().parts[shard]});
          }
          // The terms stay alive as unused layers, or one of them is freed.
          unused.push_back(std::exchange(layers.front(), merged));
          if (random() % 4 != 0) {
            unused.push_back(layers.back());
          }
          layers.pop_back();
          break;
        }
        case 4:  // Tiles move.
          shard_count = 1 + random() % 3;
          for (std::vector<SplitLayer>* list : {&layers, &unused}) {
            for (SplitLayer& layer : *list) {
              layer = split_layer(layer.whole, shard_count, random() % 2 == 0);
            }
          }
          break;
        case 5:
          options.top_count = 1 + random() % 200;
          options.group_prefix_length = random() % 2 == 0 ? 32 : 16;
          if (random() % 2 == 0) {
            options.source_filter.excluded = {{0, 1}};
          }
          break;
        default:
          move_random_layer(unused, layers);
      }
      check_evaluation(layers, options);
    }
  }

  std::uint64_t count_updates() {
    return static_cast<std::uint64_t>(
        context.metrics
            .get_counter("evaluation_scan_updates_total",
                         "Scans of a shard that started from an earlier one.")
            .Value());
  }

  ServiceContext context{1, 3, std::size_t{96} << 20};
  ScanCache cache{context, /*min_link_count=*/1};
  std::mt19937_64 random{7};
};

class ScanCachePropertyTest : public SimdTargetTest, public CacheHarness {};
INSTANTIATE_FOR_SIMD_TARGETS(ScanCachePropertyTest);

// --gtest_random_seed=N selects other cases.
TEST_P(ScanCachePropertyTest, UpdatedScansMatchReferenceForRandomSequencesOfCuts) {
  const std::uint64_t first_seed =
      static_cast<std::uint64_t>(GetParam()) * 1'000'003 + GTEST_FLAG_GET(random_seed) * 16U;
  for (std::uint64_t seed = first_seed; seed < first_seed + 16 && !HasFailure(); ++seed) {
    check_random_sequence(seed);
  }
  EXPECT_GT(count_updates(), 50U);
}

class ScanCacheTest : public testing::Test, public CacheHarness {};

// The heavy source has a single link, so it is absent from all shards but one.
TEST_F(ScanCacheTest, OnlyNewContendersNeedAnExchange) {
  constexpr std::size_t kShardCount = 3;
  const auto layers = generate_layers(Shape::kHeavyTailed, 4, 300'000, kShardCount);
  const auto make_heavy_layer = [](LinkKey key) {
    return split_layer(reference::build_layer({{key, 1'000'000'000}}), kShardCount);
  };
  const auto check_cut = [&](std::vector<LinkKey> heavy_links, const QueryOptions& options = {}) {
    std::vector<SplitLayer> cut = layers;
    std::ranges::transform(heavy_links, std::back_inserter(cut), make_heavy_layer);
    return check_evaluation(cut, options);
  };
  const LinkKey first = make_link_key(12'345'678, 87'654'321);
  const LinkKey second = make_link_key(23'456'789, 98'765'432);
  EXPECT_EQ(check_cut({first}), 1);
  EXPECT_EQ(check_cut({first}), 0);
  EXPECT_EQ(check_cut({second}), 1);
  EXPECT_EQ(check_cut({first, second}), 0);
  EXPECT_EQ(check_cut({first, second}, {.count_unique_addresses = true}), 1);
}

TEST_F(ScanCacheTest, LargestLinkIsFoundAfterAllListedLinksAreRemoved) {
  std::vector<SplitLayer> layers = generate_layers(Shape::kHeavyTailed, 4, 100'000);
  reference::Links heavy_links;
  for (std::uint64_t index = 0; index < 100; ++index) {
    heavy_links.emplace_back(random(), 10'000'000 + index * 100'000);
  }
  layers.push_back(split_layer(reference::build_layer(heavy_links), 1));
  check_evaluation(layers);
  layers.pop_back();
  check_evaluation(layers);
  EXPECT_EQ(count_updates(), 1U);
}

TEST_F(ScanCacheTest, MergeOfAllLayersIsAnUpdate) {
  const std::vector<SplitLayer> layers = generate_layers(Shape::kHeavyTailed, 8, 100'000);
  check_evaluation({layers.begin(), layers.end() - 1});
  std::vector<LayerPtr> whole_layers;
  std::vector<LayerPtr> terms;
  for (const SplitLayer& layer : layers) {
    whole_layers.push_back(layer.whole);
    terms.push_back(layer.parts.front());
  }
  const LayerPtr sum =
      reference::build_layer(reference::sum_links(reference::list_links(whole_layers)));
  check_evaluation({{sum, {record_terms(*sum, terms)}}});
  EXPECT_EQ(count_updates(), 1U);
}

TEST_F(ScanCacheTest, LinkOfMoreThan32BitsIsCountedByAFullScan) {
  std::vector<SplitLayer> layers = generate_layers(Shape::kHeavyTailed, 4, 100'000);
  for (int step = 0; step < 3; ++step) {
    layers.push_back(split_layer(reference::build_layer({{42, 3'000'000'000}}), 1));
    check_evaluation(layers);
  }
  EXPECT_GE(count_updates(), 1U);
}

TEST_F(ScanCacheTest, SmallScansDoNotDisplaceALargeOne) {
  const std::vector<SplitLayer> layers = generate_layers(Shape::kHeavyTailed, 8, 50'000);
  check_evaluation({layers.begin(), layers.end() - 1});
  std::vector<std::vector<SplitLayer>> small_cuts;
  for (std::uint64_t key = 0; key < 50; ++key) {
    check_evaluation(
        small_cuts.emplace_back(1, split_layer(reference::build_layer({{key, 1}}), 1)));
  }
  check_evaluation(layers);
  EXPECT_EQ(count_updates(), 1U);
}

TEST_F(ScanCacheTest, SelectedBucketAddsOnlyItsLargestAddressesToTheHistory) {
  const std::vector<LayerPtr> layers =
      reference::generate_layers(Shape::kHeavyTailed, 1, 200'000, random);
  const AddressRangeSet hashes({{0, 0x007FFFFF}, {0x80000000, 0x80000000}});
  const ExchangeRound round{{hashes, {}}, {0, kTotalsPartitionCount}};
  for (int repetition = 0; repetition < 5; ++repetition) {
    Shard shard(layers, {}, {context.workers, context.memory, Priority::kQuery}, nullptr, &cache);
    ASSERT_OK(context.runtime.run_blocking(shard.scan_links()));
    ASSERT_OK(context.runtime.run_blocking(shard.collect_totals(round, {})));
  }
  const std::vector<AddressHash> contenders =
      cache.get_contender_history().get_contenders(ContenderHistory::make_key({}, {}), kSourceAxis);
  EXPECT_GE(contenders.size(), 2U);
  EXPECT_LE(contenders.size(), 3U);
}

TEST_F(ScanCacheTest, PackedLayersAreNotPinnedAndTheRestIsReclaimed) {
  const LayerPtr whole = reference::generate_layers(Shape::kHeavyTailed, 1, 100'000, random).at(0);
  std::vector<SplitLayer> layers = {split_layer(whole, 1, true),
                                    split_layer(reference::build_layer({{1, 1}}), 1)};
  check_evaluation(layers);
  const std::weak_ptr<const Layer> packed = layers.front().parts.front();
  layers.clear();
  EXPECT_TRUE(packed.expired());
  EXPECT_GT(context.memory.get_used_bytes(), 0U);
  EXPECT_TRUE(context.memory.try_reserve(context.memory.get_limit_bytes()));
}

}  // namespace
}  // namespace trafmat
