#include "query/rollup/address_counter.h"

#include <random>

#include "block/volume/volume_codec.h"
#include "matrix/packed_builder.h"
#include "unit/query/rollup/ranking_reference.h"

namespace trafmat {
namespace {

using Links = std::map<LinkKey, std::uint32_t>;

void expect_counts(const std::vector<Links>& inputs, std::uint32_t sampling_rate) {
  std::vector<LayerPtr> layers;
  std::array<ExactTotals, kRankingCount> totals;
  std::uint64_t packet_count = 0;
  std::uint64_t byte_count = 0;
  for (const Links& links : inputs) {
    LayerBuilder builder;
    VolumeEncoder volume;
    for (const auto [key, count] : links) {
      builder.append_link(key, count);
      const std::uint64_t bytes = std::uint64_t{count} * (20 + (key % 1480));
      volume.append_entry({key, 0, count, bytes});
      packet_count += count;
      byte_count += bytes;
      for (std::size_t index = 0; index < kRankingCount; ++index) {
        const std::uint32_t address =
            get_ranking_axis(index) == kSourceAxis ? get_source(key) : get_destination(key);
        totals[index][address & (UINT32_MAX << (32 - get_ranking_prefix_length(index)))] +=
            (get_ranking_weight(index) == Weight::kBytes ? bytes : count) * sampling_rate;
      }
    }
    const LayerPtr layer = builder.finish_layer();
    layers.push_back(layers.size() % 2 == 0 ? layer : pack_layer(layer));
    if (!links.empty()) {
      layers.back() = attach_volume(
          layers.back(),
          make_volume({parse_volume_table(std::move(volume).finish_table()).value()}));
    }
  }
  const AddressCounts unwatched = count_addresses(layers, sampling_rate, {}).value();
  WatchList watched;
  for (std::size_t index = 0; index < kRankingCount; ++index) {
    ExactTotals addresses = totals[index];
    addresses.insert({{0, 0}, {0x12340000, 0}, {0xFFFF0000, 0}});
    for (const auto [address, value] : addresses) {
      watched[index].push_back(address);
    }
  }

  const AddressCounts counts = count_addresses(layers, sampling_rate, {{&watched}}).value();

  EXPECT_EQ(counts.packet_count, packet_count);
  EXPECT_EQ(counts.length_packet_count, packet_count);
  EXPECT_EQ(counts.byte_count, byte_count);
  for (std::size_t index = 0; index < kRankingCount; ++index) {
    BoundedRanking ranking = counts.rankings[index];
    expect_bounds(ranking, totals[index], 10);
    expect_bounds(unwatched.rankings[index], totals[index], 10);
    EXPECT_GE(ranking.entries.size(), std::min<std::size_t>(totals[index].size(), 128));
    EXPECT_LE(unwatched.rankings[index].max_unlisted_value,
              (get_ranking_weight(index) == Weight::kBytes ? byte_count : packet_count) *
                  sampling_rate / 400);
    ranking.set_exact_values(watched[index], counts.watched_values[0][index]);
    std::erase_if(ranking.entries, [](const BoundedValue& entry) { return entry.value == 0; });
    EXPECT_EQ(ranking.entries, make_exact_ranking(totals[index]).entries);
  }
}

TEST(AddressCounterTest, MatchesAMapForSkewedAndFlatLayers) {
  std::mt19937 random(1);
  for (const std::size_t link_count : {0, 1, 100, 300, 20'000, 50'000}) {
    for (const bool is_flat : {false, true}) {
      const auto draw_address = [&] {
        return static_cast<std::uint32_t>(is_flat ? random() : random() >> random() % 32);
      };
      std::vector<Links> inputs(3);
      for (std::size_t index = 0; index < link_count; ++index) {
        inputs[random() % 3][make_link_key(draw_address(), ~draw_address())] +=
            is_flat ? 1 : 1 + (random() % 1000);
      }
      expect_counts(inputs, is_flat ? 1 : 512);
    }
  }
}

TEST(AddressCounterTest, TotalsExceed32Bits) {
  Links links = {{0, 1U << 31}, {UINT64_MAX, 1U << 30}};
  for (std::uint32_t index = 1; index < 12'000; ++index) {
    links[make_link_key(hash_address(index), ~hash_address(index))] = 1;
  }
  expect_counts({links, links, links}, 4096);
}

}  // namespace
}  // namespace trafmat
