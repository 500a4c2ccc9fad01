#include "query/volume/volume_ranking.h"

#include <atomic>
#include <map>

#include "block/volume/volume_merge.h"
#include "layers/cascade/spill_directory.h"
#include "layers/layer_source.h"
#include "matrix/tile_split.h"
#include "query/execute/evaluator.h"
#include "query/volume/service_index.h"
#include "query/volume/volume_evaluator.h"
#include "query/volume/volume_shard.h"
#include "support/attack_volume.h"
#include "support/reference_volume.h"
#include "support/test_cluster.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using reference::Attack;
using Layers = std::vector<LayerPtr>;

const std::vector kAllDimensions = {Dimension::kSource, Dimension::kDestination,
                                    Dimension::kService};

void expect_answer(const Result<VolumeAnswer>& answer, const reference::VolumeMap& volume,
                   const VolumeQuery& query) {
  ASSERT_OK(answer);
  const QueryOptions& options = query.options;
  for (std::size_t index = 0; const Dimension dimension : query.dimensions) {
    std::map<std::uint64_t, VolumeTotals> sums;
    std::uint64_t byte_count = 0;
    for (const auto& [key, totals] : volume) {
      const auto [link, service] = key;
      if (options.source_filter.accepts(get_source(link))) {
        const std::uint32_t address =
            dimension == Dimension::kSource ? get_source(link) : get_destination(link);
        sums[dimension == Dimension::kService
                 ? service
                 : address & get_prefix_mask(options.group_prefix_length)] +=
            {totals.first, totals.second};
        byte_count += totals.second;
      }
    }
    std::vector<KeyedVolume> expected;
    expected.reserve(sums.size());
    for (const auto& [key, totals] : sums) {
      expected.push_back({key, totals});
    }
    std::ranges::sort(expected, std::greater(), [&](const KeyedVolume& entry) {
      return std::pair(entry.totals.get_value(options.weight), ~entry.key);
    });
    expected.resize(std::min<std::size_t>(expected.size(), options.top_count));
    EXPECT_TRUE(answer->rankings[index++] == expected) << static_cast<int>(dimension);
    EXPECT_EQ(answer->byte_count, byte_count);
  }
}

std::uint64_t count_all_packets(const reference::VolumeMap& volume) {
  std::uint64_t packet_count = 0;
  for (const auto& [key, totals] : volume) {
    packet_count += totals.first;
  }
  return packet_count;
}

TEST(ServiceIndexTest, IndexesAreInTheOrderOfTheKeysAndRefuseImpossiblePorts) {
  std::optional<std::uint64_t> previous_index;
  constexpr std::array<PortClass, 8> kPorts = {0, 1, 32767, 32768, 0xFFFC, 0xFFFD, 0xFFFE, 0xFFFF};
  for (int protocol = 0; protocol < 256; ++protocol) {
    const auto is_possible = [&](PortClass port) {
      return port >= kUnrecordedPort || (has_ports(protocol) && port < kFirstHighPort);
    };
    for (const PortClass source : kPorts) {
      for (const PortClass destination : kPorts) {
        const ServiceKey key =
            Service{destination, source, static_cast<std::uint8_t>(protocol)}.get_key();
        const std::uint64_t index = get_service_index(key);
        if (!is_possible(source) || !is_possible(destination)) {
          EXPECT_EQ(index, kNoServiceIndex);
          continue;
        }
        EXPECT_EQ(get_indexed_service(index), key);
        EXPECT_LT(std::exchange(previous_index, index), index);
      }
    }
  }
  EXPECT_LT(previous_index, std::uint64_t{1} << 33);
}

// The last layer of a range job that has a link also has the link's whole volume.
TEST(VolumeRankingTest, TotalsOfOneVolumeCanExceed32Bits) {
  constexpr std::uint64_t kPacketCount = std::uint64_t{1} << 31;
  const LayerPtr step =
      reference::make_volume_layer({{make_link_key(1, 2), 0, kPacketCount, kPacketCount * 1500},
                                    {make_link_key(3, 4), 0, 1, 60}});
  const Layers layers = {attach_volume(step, sum_volumes(Layers(4, step)))};
  const reference::VolumeMap volume = reference::read_volume(layers);
  Runtime runtime(1);
  WorkerPool workers(2);
  const VolumeQuery query{{.weight = Weight::kBytes}, kAllDimensions};
  expect_answer(
      runtime.run_blocking(rank_local_volume(layers, query, count_all_packets(volume), workers)),
      volume, query);
}

TEST(VolumeRankingTest, ServicesOfOneLinkInOneTableMayExceed32BitsOfPackets) {
  constexpr std::uint64_t kPacketCount = std::uint64_t{3} << 30;
  std::vector<VolumeEntry> entries = {{make_link_key(1, 1), 0, 7, 420}};
  for (const std::uint64_t service : {1, 2, 3}) {
    entries.push_back({make_link_key(1, 2), service << VolumeEntry::kSliceBits, kPacketCount,
                       kPacketCount * kMaxPacketLength});
  }
  const Layers layers = {reference::make_volume_layer(entries)};
  const reference::VolumeMap volume = reference::read_volume(layers);
  Runtime runtime(1);
  WorkerPool workers(2);
  const VolumeQuery query = make_byte_query({.weight = Weight::kBytes});
  expect_answer(
      runtime.run_blocking(rank_local_volume(layers, query, count_all_packets(volume), workers)),
      volume, query);
}

TEST(VolumeRankingTest, LongRankingOfHeavyTailedTrafficNeedsNoExchange) {
  std::vector<VolumeEntry> entries;
  for (std::uint32_t rank = 1; rank <= 50'000; ++rank) {
    entries.push_back({make_link_key(rank, ~rank), 0, 1, 10'000'000 / rank});
  }
  const Layers layers = {reference::make_volume_layer(entries)};
  ServiceContext service{1, 2, std::size_t{256} << 20};
  MarginalCache cache(service.memory, std::size_t{32} << 20);
  const JobContext context{service.workers, service.memory, Priority::kQuery};
  const auto call_shard =
      [&](wire::VolumeRequest request) -> Task<Result<std::vector<wire::VolumeResponse>>> {
    TRAFMAT_CO_ASSIGN(auto response,
                      co_await answer_volume_request(request, layers, cache, context));
    co_return std::vector{response};
  };
  const auto refuse_exchange = [](VolumeQuery) -> Task<Result<Summary>> {
    co_return Error{ErrorCode::kInternal, "unexpected exchange"};
  };
  const VolumeQuery query = make_byte_query({.top_count = 2000, .weight = Weight::kBytes});
  expect_answer(service.runtime.run_blocking(
                    rank_volume(call_shard, refuse_exchange, query, entries.size(), context, 3)),
                reference::read_volume(layers), query);
  service.stop();
}

// The sum of the candidates takes several histograms, and marginals of both sizes.
TEST(VolumeRankingTest, HundredsOfLayersWithCommonAndOwnKeysAreExact) {
  std::mt19937_64 random(1);
  Layers layers;
  for (std::uint32_t feed = 0; feed < 200; ++feed) {
    std::vector<VolumeEntry> entries(feed % 4 == 0 ? 5000 : 900);
    const auto draw_address = [&] {
      const auto rank = static_cast<std::uint32_t>(1 + (random() >> 40 >> random() % 24));
      return rank + (rank % 3 == 0 ? 0 : feed << 24);
    };
    for (VolumeEntry& entry : entries) {
      entry = {make_link_key(draw_address(), draw_address()), 0, 1, 40 + (random() % 1460)};
    }
    layers.push_back(reference::make_volume_layer(entries));
  }
  const reference::VolumeMap volume = reference::read_volume(layers);
  Runtime runtime(1);
  WorkerPool workers(2);
  for (const std::uint32_t top_count : {10, 100, 3000}) {
    const VolumeQuery query = make_byte_query({.top_count = top_count, .weight = Weight::kBytes});
    expect_answer(
        runtime.run_blocking(rank_local_volume(layers, query, count_all_packets(volume), workers)),
        volume, query);
  }
}

// As at feature version 4.
TEST(VolumeRankingTest, FlatTrafficIsRankedInPagesWithoutAnExchange) {
  const Layers layers = reference::generate_attack_layers(Attack::kSpoofedFlood, 3, 50'000);
  ServiceContext service{1, 2, std::size_t{32} << 20};
  MarginalCache cache(service.memory, SIZE_MAX);
  const JobContext context{service.workers, service.memory, Priority::kQuery};
  const auto call_shard =
      [&](wire::VolumeRequest request) -> Task<Result<std::vector<wire::VolumeResponse>>> {
    EXPECT_FALSE(request.may_decline() || request.skips_marginals());
    TRAFMAT_CO_ASSIGN(auto response,
                      co_await answer_volume_request(request, layers, cache, context));
    co_return std::vector{response};
  };
  const VolumeQuery query{{.weight = Weight::kBytes}, kAllDimensions};
  expect_answer(
      service.runtime.run_blocking(rank_volume(call_shard, nullptr, query, 150'000, context)),
      reference::read_volume(layers), query);
  service.stop();
}

// Serves the layers of the test, and counts the bytes of volumes that are read.
class CountingSource final : public LayerSource {
 public:
  CountingSource(const Layers& layers, std::atomic<std::size_t>& read_bytes)
      : layers_(layers), read_bytes_(read_bytes) {}

  Task<Result<Layers>> acquire_layers(Cut cut, TileSet tiles, Priority /*priority*/) override {
    Layers parts;
    for (const LayerPtr& layer : cut.front().range.begin == 0 ? layers_ : Layers()) {
      const LayerPtr part = *compact_volume(filter_layer(layer, tiles));
      if (!part->empty()) {
        const std::shared_ptr<const VolumeTable> table = part->get_volume()->get_runs()[0].table;
        const auto read_bytes = [table, this](std::size_t offset, std::size_t length) {
          read_bytes_ += length;
          return Result<SharedBytes>(table->bytes.slice(offset, length));
        };
        parts.push_back(attach_volume(
            part, make_volume({{std::make_shared<VolumeTable>(VolumeTable{
                      .blocks = table->blocks, .reader = read_bytes, .spill_id = ++spill_id_})}})));
      }
    }
    co_return parts;
  }
  [[nodiscard]] SpillDirectory* get_evaluation_spills() override { return &spills_; }

 private:
  const Layers& layers_;
  std::atomic<std::size_t>& read_bytes_;
  std::atomic<std::uint64_t> spill_id_ = 0;
  TemporaryDirectory directory_;
  SpillDirectory spills_{directory_.get_path()};
};

struct Services {
  Services(TestNode& node, const Layers& layers, std::atomic<std::size_t>& read_bytes)
      : source(layers, read_bytes),
        evaluator(make_evaluator(node.context,
                                 {.hedging = {.delay = std::chrono::hours(1)},
                                  .min_tiled_range_packets = 1,
                                  .min_owner_packets = 1},
                                 node.view, source)) {}

  CountingSource source;
  std::unique_ptr<Evaluator> evaluator;
};

// The parameter is the number of nodes. Those of the larger cluster form cells with relays.
class ClusterVolumeTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  void set_attack(Attack attack) {
    // A whole number of split windows, so that the cut has no tail.
    layers_ = reference::generate_attack_layers(attack, 4, 1 << 18);
    volume_ = reference::read_volume(layers_);
  }

  // Returns the number of passes over the volume.
  double check_ranking(const VolumeQuery& query) {
    TestNode& node = cluster_.get_node(0);
    Services& services = node.get_services<Services>();
    VolumeEvaluator evaluator(node.view, services.source, *services.evaluator,
                              {{0, {0, count_all_packets(volume_)}}},
                              {node.context.workers, node.context.memory, Priority::kQuery});
    read_bytes_ = 0;
    expect_answer(node.context.runtime.run_blocking(evaluator.rank_keys(query)), volume_, query);
    return static_cast<double>(read_bytes_) / measure_volumes(layers_).encoded_bytes;
  }

  Layers layers_;
  reference::VolumeMap volume_;
  std::atomic<std::size_t> read_bytes_ = 0;
  // The small memory limit divides an exchange into many rounds.
  TestCluster cluster_{{.node_count = GetParam(),
                        .memory_limit_bytes = std::size_t{8} << 20,
                        .create_services =
                            [this](TestNode& node) {
                              return std::make_shared<Services>(node, layers_, read_bytes_);
                            },
                        .adjust_config = [](RpcServerConfig&,
                                            ClusterConfig& config) { config.max_cell_count = 2; }}};
};

TEST_P(ClusterVolumeTest, AttacksAreRankedExactlyInABoundedNumberOfPasses) {
  constexpr double kMaxPassCount = 6;
  set_attack(Attack::kSpoofedFlood);
  EXPECT_LT(check_ranking(make_byte_query({.weight = Weight::kBytes})), kMaxPassCount);
  check_ranking(make_byte_query({.top_count = kMaxTopCount,
                                 .group_prefix_length = 20,
                                 .source_filter = {.excluded = {{0, 1}}},
                                 .weight = Weight::kBytes}));
  set_attack(Attack::kPortFlood);
  EXPECT_LT(check_ranking({{.top_count = 1000}, {Dimension::kService}}), kMaxPassCount);
  check_ranking({{.weight = Weight::kBytes}, kAllDimensions});
  constexpr std::uint64_t kIcmp = Service::without_ports(1).get_key() << VolumeEntry::kSliceBits;
  // The totals of these links exceed an entry of the exchange.
  layers_ = {reference::make_volume_layer(
      {{make_link_key(1, 2), kIcmp, 1 << 19, std::uint64_t{kMaxPacketLength} << 19},
       {make_link_key(3, 2), kIcmp, 1 << 19, 0x12'3456'789A}})};
  volume_ = reference::read_volume(layers_);
  check_ranking({{.top_count = kMaxTopCount, .weight = Weight::kBytes}, kAllDimensions});
  set_attack(Attack::kPortScan);
  EXPECT_LT(check_ranking({{}, {Dimension::kService}}), kMaxPassCount);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, ClusterVolumeTest, testing::Values(1, 5));

}  // namespace
}  // namespace trafmat
