#include "workload/traffic_generator.h"

#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <vector>

#include "common/cut.h"
#include "workload/random_hash.h"

namespace trafmat {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;
using Counts = boost::unordered_flat_map<std::uint64_t, std::uint64_t>;

constexpr std::uint64_t kSeed = 2027;
constexpr std::array kProfiles = {TrafficProfile::kBackbone, TrafficProfile::kChurn,
                                  TrafficProfile::kScan,     TrafficProfile::kFlood,
                                  TrafficProfile::kPortScan, TrafficProfile::kSpoofedFlood};

std::vector<PacketHeader> generate_range(const TrafficGenerator& generator, OffsetRange sequences) {
  std::vector<PacketHeader> headers(sequences.size());
  generator.generate_headers(sequences.begin, headers);
  return headers;
}

// Returns the packet counts of the links whose hash is a multiple of `sampling_period`.
Counts count_links(const TrafficGenerator& generator, OffsetRange sequences,
                   std::uint64_t sampling_period = 1) {
  constexpr std::uint64_t kStepSize = 1 << 14;
  Counts counts;
  for (std::uint64_t begin = sequences.begin; begin < sequences.end; begin += kStepSize) {
    for (const PacketHeader& header : generate_range(generator, {begin, begin + kStepSize})) {
      const std::uint64_t link = (std::uint64_t{header.source} << 32) | header.destination;
      if (header.status == 0 && (get_random_value(link, 0) & (sampling_period - 1)) == 0) {
        ++counts[link];
      }
    }
  }
  return counts;
}

// Returns the packet counts by source prefix, in decreasing order.
std::vector<std::uint64_t> sum_by_source_prefix(const Counts& links, int prefix_length) {
  Counts totals;
  for (const auto& [link, packet_count] : links) {
    totals[link >> (64 - prefix_length)] += packet_count;
  }
  std::vector<std::uint64_t> values;
  for (const auto& [prefix, packet_count] : totals) {
    values.push_back(packet_count);
  }
  std::ranges::sort(values, std::greater());
  return values;
}

double estimate_links_per_packet(TrafficProfile profile, int level) {
  const std::uint64_t sampling_period = get_window_size(level) >> std::min(level, 20);
  const Counts links =
      count_links({kSeed, 0, profile}, get_window_range(level, 3), sampling_period);
  return static_cast<double>(links.size() * sampling_period) / get_window_size(level);
}

// Returns the share of the links of `left` with `min_packet_count` packets that are in `right`.
double measure_overlap(const Counts& left, const Counts& right, std::uint64_t min_packet_count) {
  double link_count = 0;
  double common_count = 0;
  for (const auto& [link, packet_count] : left) {
    if (packet_count >= min_packet_count) {
      ++link_count;
      common_count += static_cast<double>(right.count(link));
    }
  }
  return common_count / link_count;
}

TEST(TrafficGeneratorTest, HeadersDoNotDependOnBatchBoundaries) {
  for (const TrafficProfile profile : kProfiles) {
    const TrafficGenerator generator(kSeed, 3, profile);
    constexpr std::uint64_t kBase = (std::uint64_t{1} << 42) - 3000;
    const std::vector<PacketHeader> whole = generate_range(generator, {kBase, kBase + 10'000});
    for (const auto [begin, end] : {OffsetRange{0, 0}, {0, 1}, {951, 953}, {2999, 10'000}}) {
      EXPECT_TRUE(std::ranges::equal(generate_range(generator, {kBase + begin, kBase + end}),
                                     std::span(whole).subspan(begin, end - begin)));
    }
  }
}

TEST(TrafficGeneratorTest, PortAttacksHaveManyServicesPerLink) {
  for (const TrafficProfile profile : {TrafficProfile::kPortScan, TrafficProfile::kPortFlood}) {
    const TrafficGenerator generator(kSeed, 0, profile);
    const std::vector<PacketHeader> headers = generate_range(generator, {0, kFirstHighPort});
    std::vector<PacketDetails> details(headers.size());
    generator.generate_details(0, headers, DetailLevel::kServices, details);
    Counts services;
    for (const PacketDetails& packet : details) {
      ++services[packet.service.get_key()];
    }
    EXPECT_GT(services.size(), headers.size() / 2);
    EXPECT_EQ(count_links(generator, {0, 30'000}, 1).size(), 1);
  }
}

TEST(TrafficGeneratorTest, AllSimdTargetsAgree) {
  for (const TrafficProfile profile : kProfiles) {
    const TrafficGenerator generator(kSeed, 1, profile);
    const std::vector<PacketHeader> expected = generate_range(generator, {77, 300'000});
    for (const auto target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_TRUE(generate_range(generator, {77, 300'000}) == expected) << hwy::TargetName(target);
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST(TrafficGeneratorTest, ValidOffsetsMatchTheGeneratedStatuses) {
  const TrafficGenerator generator(kSeed, 2);
  std::uint64_t sequence_end = 0;
  std::uint64_t valid_count = 0;
  EXPECT_EQ(generator.find_sequence_end(0), 0);
  for (const PacketHeader& header : generate_range(generator, {0, 1'000'000})) {
    ++sequence_end;
    if (header.status == 0) {
      ASSERT_EQ(generator.find_sequence_end(++valid_count), sequence_end);
    }
    ASSERT_EQ(generator.count_valid_headers(sequence_end), valid_count);
  }
  EXPECT_NEAR(sequence_end - valid_count, 5000, 10);
}

TEST(TrafficGeneratorTest, ProfilesHaveTheirLinksPerPacket) {
  for (const auto& [level, expected] : {std::pair{17, 0.25}, {20, 0.15}, {23, 0.09}, {27, 0.06}}) {
    SCOPED_TRACE(level);
    EXPECT_NEAR(estimate_links_per_packet(TrafficProfile::kBackbone, level), expected,
                0.1 * expected);
    EXPECT_GE(estimate_links_per_packet(TrafficProfile::kChurn, level), 0.45);
    EXPECT_GE(estimate_links_per_packet(TrafficProfile::kScan, level), 0.8);
    EXPECT_GE(estimate_links_per_packet(TrafficProfile::kFlood, level), 0.8);
  }
}

TEST(TrafficGeneratorTest, ScannerAndFloodVictimHaveFiftyMillionPeersPerWindow) {
  constexpr std::uint64_t kSamplingPeriod = 1024;
  for (const auto& [profile, shift] :
       {std::pair{TrafficProfile::kScan, 32}, {TrafficProfile::kFlood, 0}}) {
    Counts degrees;
    std::uint64_t max_degree = 0;
    for (const auto& [link, packet_count] :
         count_links({kSeed, 0, profile}, get_window_range(27, 1), kSamplingPeriod)) {
      max_degree = std::max(max_degree, ++degrees[(link >> shift) & UINT32_MAX]);
    }
    EXPECT_GE(max_degree * kSamplingPeriod, 50'000'000);
  }
}

TEST(TrafficGeneratorTest, BackboneHasTwoToFourLinksPerSource) {
  for (const int level : {17, 22, 27}) {
    const Counts links = count_links({kSeed, 0}, get_window_range(level, 0));
    EXPECT_THAT(static_cast<double>(links.size()) / sum_by_source_prefix(links, 32).size(),
                AllOf(Ge(2), Le(4)));
  }
}

TEST(TrafficGeneratorTest, SourcesFollowZipfAndClusterInPrefixes) {
  const Counts links = count_links({kSeed, 0}, get_window_range(23, 0));
  const std::vector<std::uint64_t> sources = sum_by_source_prefix(links, 32);
  const double exponent =
      std::log(static_cast<double>(sources[2]) / sources[29'999]) / std::log(1e4);
  EXPECT_NEAR(exponent, 1.1, 0.1);
  EXPECT_EQ(sum_by_source_prefix(links, 8).size(), 256);
  // Uniformly distributed sources would have 0.99 prefixes of 24 bits per source.
  EXPECT_LT(sum_by_source_prefix(links, 24).size(), 0.8 * sources.size());
}

TEST(TrafficGeneratorTest, ATenthOfLightAndHeavyLinksOccursInOtherFeeds) {
  const OffsetRange window = get_window_range(20, 5);
  Counts other_links;
  for (FeedId feed = 1; feed < 16; ++feed) {
    other_links.merge(count_links({kSeed, feed}, window));
  }
  const Counts links = count_links({kSeed, 0}, window);
  EXPECT_NEAR(measure_overlap(links, other_links, 1), 0.1, 0.02);
  EXPECT_NEAR(measure_overlap(links, other_links, 100), 0.1, 0.05);
  EXPECT_LT(measure_overlap(links, count_links({kSeed + 1, 0}, window), 1), 0.001);
}

TEST(TrafficGeneratorTest, HeavyFlowsPersistBetweenWindowsAndThenEnd) {
  const auto count_window = [](std::uint64_t index) {
    return count_links({kSeed, 0}, get_window_range(20, index));
  };
  EXPECT_GT(measure_overlap(count_window(0), count_window(1), 100), 0.8);
  EXPECT_LT(measure_overlap(count_window(0), count_window(4096), 100), 0.4);
}

}  // namespace
}  // namespace trafmat
