#include "workload/oracle.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "common/text.h"

namespace trafmat {
namespace {

KeyBytes get_sample_key() {
  KeyBytes key{};
  std::ranges::copy(
      absl::HexStringToBytes("1522178d33a4cf80130a5b1649907d10d8988f837979652762574c2d2a842202"),
      key.begin());
  return key;
}

Ranking rank_by_sorting(const std::map<std::uint32_t, std::uint64_t>& values,
                        std::size_t top_count) {
  Ranking ranking;
  for (const auto& [address, value] : values) {
    ranking.push_back({address, value});
  }
  std::ranges::sort(ranking, {}, [](const RankedAddress& entry) {
    return std::pair(~entry.value, entry.address);
  });
  ranking.resize(std::min(ranking.size(), top_count));
  return ranking;
}

// Reads every feed from its start and anonymizes every packet.
Summary summarize_sequentially(const Oracle& oracle, const Cut& cut, const QueryOptions& options) {
  const std::size_t top_count = options.top_count;
  ReferenceCryptoPan anonymizer(oracle.key);
  std::map<std::array<std::uint32_t, 2>, std::uint64_t> links;
  for (const auto& [feed, range] : cut) {
    std::vector<PacketHeader> headers(2 * range.end);
    oracle.generators[feed].generate_headers(0, headers);
    std::erase_if(headers, [](const PacketHeader& header) { return header.status != 0; });
    for (const PacketHeader& header : std::span(headers).subspan(range.begin, range.size())) {
      ++links[{anonymizer.anonymize_address(header.source),
               anonymizer.anonymize_address(header.destination)}];
    }
  }
  std::erase_if(links, [&](const auto& link) {
    return !options.source_filter.accepts(link.first[0]) ||
           !options.destination_filter.accepts(link.first[1]);
  });
  Summary summary{.unique_links = links.size()};
  std::array<std::map<std::uint32_t, std::uint64_t>, 2> packets;
  std::array<std::map<std::uint32_t, std::uint64_t>, 2> degrees;
  for (const auto& [addresses, packet_count] : links) {
    summary.valid_packets += packet_count;
    summary.max_link_packets = std::max(summary.max_link_packets, packet_count);
    for (const int side : {0, 1}) {
      const std::uint32_t group = addresses[side] & get_prefix_mask(options.group_prefix_length);
      packets[side][group] += packet_count;
      ++degrees[side][group];
    }
  }
  summary.unique_sources = packets[0].size();
  summary.unique_destinations = packets[1].size();
  summary.top_sources = rank_by_sorting(packets[0], top_count);
  summary.top_destinations = rank_by_sorting(packets[1], top_count);
  summary.top_fan_out = rank_by_sorting(degrees[0], top_count);
  summary.top_fan_in = rank_by_sorting(degrees[1], top_count);
  return summary;
}

TEST(ReferenceCryptoPanTest, ReproducesPublishedPairs) {
  ReferenceCryptoPan anonymizer(get_sample_key());
  const std::map<std::string, std::string> pairs = {{"128.11.68.132", "135.242.180.132"},
                                                    {"192.102.249.13", "252.138.62.131"},
                                                    {"4.3.88.225", "124.60.155.63"},
                                                    {"64.14.118.196", "0.255.183.58"}};
  for (const auto& [input, expected] : pairs) {
    EXPECT_EQ(format_address(anonymizer.anonymize_address(*parse_address("input", input))),
              expected);
  }
}

class OracleTest : public testing::TestWithParam<Cut> {};

TEST_P(OracleTest, EqualsSequentialCountAtAnyMemoryLimit) {
  Oracle oracle{.generators = {{7, 0}, {7, 1}, {7, 2, TrafficProfile::kScan}},
                .key = get_sample_key(),
                .thread_count = 3};
  const QueryOptions options{.top_count = 100, .count_unique_addresses = true};
  const Summary expected = summarize_sequentially(oracle, GetParam(), options);
  EXPECT_EQ(oracle.summarize_cut(GetParam(), options), expected);
  oracle.memory_limit_bytes = 2 << 20;
  EXPECT_EQ(oracle.summarize_cut(GetParam(), options), expected);
}

TEST(OracleOptionsTest, FiltersAndGroupsApplyToAnonymizedAddresses) {
  Oracle oracle{.generators = {{7, 0}}, .key = get_sample_key(), .thread_count = 2};
  const Cut cut = {{0, {0, 131'072}}};
  const Summary plain = oracle.summarize_cut(cut, {});
  const QueryOptions options{
      .count_unique_addresses = true,
      .group_prefix_length = 12,
      .source_filter = {.excluded = {{plain.top_sources[0].address, 24}}},
      .destination_filter = {.included = {{plain.top_destinations[0].address, 2}}}};
  const Summary expected = summarize_sequentially(oracle, cut, options);
  EXPECT_GT(expected.unique_links, 1000);
  EXPECT_EQ(oracle.summarize_cut(cut, options), expected);
  oracle.memory_limit_bytes = 64 << 10;
  EXPECT_EQ(oracle.summarize_cut(cut, options), expected);
}

INSTANTIATE_TEST_SUITE_P(Cuts, OracleTest,
                         testing::Values(Cut{}, Cut{{0, {5, 5}}}, Cut{{0, {0, 3}}},
                                         Cut{{0, {1000, 1'100'000}}, {1, {0, 131'072}}},
                                         Cut{{2, {131'072, 262'144}}}));

}  // namespace
}  // namespace trafmat
