// Traffic that an sFlow agent samples twice, or that two agents sample.

#include <gmock/gmock.h>

#include <random>

#include "capture/sampling/sflow_port_list.h"
#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::HasSubstr;

constexpr std::uint32_t kInternal = 0x3FFFFFFF;
constexpr std::uint32_t kNetwork = 10U << 24;

struct Sample {
  std::uint32_t agent = 1;
  std::uint32_t source = 0;
  std::uint32_t input = 0;
  std::uint32_t output = 0;
  std::uint32_t source_host = 0;
  std::uint32_t destination_host = 0;
  std::uint32_t packet_id = 0;
  bool has_address = true;
  std::uint8_t protocol = 6;
};

// Each sample is one datagram.
DecodedInput decode_samples(const std::vector<Sample>& samples, const DecodeOptions& options = {}) {
  std::map<std::uint32_t, std::uint32_t> datagram_counts;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> sample_counts;
  std::vector<std::string> frames;
  for (const Sample& sample : samples) {
    const std::string packet =
        make_ipv4_packet(kNetwork + sample.source_host, kNetwork + sample.destination_host,
                         sample.protocol, encode_u32({0x00500050, sample.packet_id}));
    const FlowSampleFields fields{++sample_counts[{sample.agent, sample.source}], sample.source, 0,
                                  sample.input, sample.output};
    frames.push_back(make_udp_frame(
        make_sflow_datagram(
            sample.has_address ? sample.agent : 0, ++datagram_counts[sample.agent],
            {make_sflow_flow_sample(1024, {make_sflow_header_record(packet, 11)}, fields)}),
        sample.agent));
  }
  return decode_input(make_pcap_file(frames), InputFormat::kSflow, options);
}

// Returns `count` samples of each of the two samplers, in turn. Both see the same `link_count`
// links. Unless `are_independent`, both draw the same packets.
std::vector<Sample> sample_twice(const Sample& first, const Sample& second, std::uint32_t count,
                                 std::uint32_t link_count, bool are_independent) {
  std::mt19937 random(1);
  std::vector<Sample> samples;
  for (std::uint32_t index = 0; index < 2 * count; ++index) {
    Sample sample = index % 2 == 0 ? first : second;
    const bool is_copy = index % 2 == 1 && !are_independent;
    sample.source_host = is_copy ? samples.back().source_host : 1 + random() % link_count;
    sample.packet_id = is_copy ? index - 1 : index;
    samples.push_back(sample);
  }
  return samples;
}

DecodeOptions exclude_ports(std::string_view text) {
  return {.sflow_excluded_ports = parse_sflow_ports(text).value()};
}

TEST(SflowRepeatedTrafficTest, AgentThatOmitsOneInterfaceCountsOnce) {
  const std::map<std::string, std::pair<Sample, Sample>> agents = {
      {"ports", {{1, 3, 3, kInternal}, {1, 4, kInternal, 4}}},
      {"subinterfaces", {{1, 2, 8, kInternal}, {1, 2, kInternal, 9}}},
      {"whole device", {{1, 0, 3, kInternal}, {1, 0, kInternal, 4}}},
      {"unknown input", {{1, 3, 3, 4}, {1, 4, 0, 4}}}};
  for (const auto& [name, samplers] : agents) {
    SCOPED_TRACE(name);
    const auto& [ingress, egress] = samplers;
    for (const bool are_independent : {false, true}) {
      for (const auto& samples : {sample_twice(ingress, egress, 500, 200, are_independent),
                                  sample_twice(egress, ingress, 500, 200, are_independent)}) {
        for (const SflowDirection direction : {SflowDirection::kUnspecified, SflowDirection::kOnce,
                                               SflowDirection::kIngress, SflowDirection::kEgress}) {
          const DecodedInput input = decode_samples(samples, {.sflow_direction = direction});
          EXPECT_EQ(input.headers.size(), 500U);
          EXPECT_EQ(input.total_loss, PacketLoss{});
        }
        EXPECT_EQ(
            decode_samples(samples, {.sflow_direction = SflowDirection::kBoth}).headers.size(),
            1000U);
      }
    }
  }
}

TEST(SflowRepeatedTrafficTest, MembersOfAggregatesCountOnceOrStateEachPeriod) {
  // The aggregate 1000 + n has the members 10 n and 10 n + 1. A flow keeps its members.
  for (const std::uint32_t aggregate_count : {2, 5}) {
    for (const bool samples_egress : {false, true}) {
      for (const bool are_independent : {false, true}) {
        SCOPED_TRACE(fmt::format("{} {} {}", aggregate_count, samples_egress, are_independent));
        std::mt19937 random(1);
        std::vector<Sample> samples;
        for (std::uint32_t index = 0, flow = 0; index < 10'000; ++index) {
          const bool is_egress = samples_egress && index % 2 == 1;
          const bool is_copy = is_egress && !are_independent;
          flow = is_copy ? flow : random() % 40;
          const std::uint32_t input = flow % aggregate_count;
          const std::uint32_t output =
              (input + 1 + flow / 5 % (aggregate_count - 1)) % aggregate_count;
          const std::uint32_t source =
              is_egress ? 10 * (output + 1) + flow / 10 % 2 : 10 * (input + 1) + flow / 20;
          samples.push_back(
              {1, source, 1001 + input, 1001 + output, 1 + flow, 0, is_copy ? index - 1 : index});
        }
        const DecodedInput input = decode_samples(samples);
        // Without a shared packet, these are also the samples of a neighbor that sprays its flows.
        EXPECT_EQ(input.headers.size(), samples_egress && !are_independent ? 5000U : 10'000U);
        EXPECT_EQ(input.total_loss, (PacketLoss{0, samples_egress ? 10U : 0U}));
      }
    }
  }
}

TEST(SflowRepeatedTrafficTest, FlowsThatANeighborBalancesOverMembersAllCount) {
  // Many IPsec tunnels, one TCP flow, and a minority of the TCP flows.
  for (const auto& [protocol, balanced_count, other_count] :
       {std::tuple(50, 20, 4000), std::tuple(6, 1, 4000), std::tuple(6, 20, 30)}) {
    std::mt19937 random(1);
    std::vector<Sample> samples;
    for (std::uint32_t index = 0; index < 8000; ++index) {
      const bool is_balanced = index % 10 == 0;
      const std::uint32_t flow =
          is_balanced ? random() % balanced_count : 100 + random() % other_count;
      const std::uint32_t member = 1 + (is_balanced ? random() : flow) % 2;
      samples.push_back({1, member, 1001, 1002, 1 + flow, 0, index, true,
                         static_cast<std::uint8_t>(is_balanced ? protocol : 6)});
    }
    const DecodedInput input = decode_samples(samples);
    EXPECT_EQ(input.headers.size(), samples.size()) << protocol << ' ' << balanced_count;
    // A TCP flow at two sources can also have been sampled in both directions.
    EXPECT_EQ(input.total_loss.is_empty(), protocol == 50);
  }
}

TEST(SflowRepeatedTrafficTest, InferredDirectionExcludesOnlyRepeatedTraffic) {
  std::vector<Sample> samples;
  for (std::uint32_t index = 0; index < 200; index += 2) {
    const std::uint32_t subinterface = 101 + index / 2 % 2;
    samples.push_back({1, 1, subinterface, 1049, 1, 2, index});
    samples.push_back({1, 49, 1049, subinterface, 2, 1, index + 1});
  }
  const DecodeOptions options{.sflow_direction = SflowDirection::kIngress};
  EXPECT_EQ(decode_samples(samples, options).headers.size(), 200U);
  EXPECT_EQ(
      decode_samples(sample_twice({1, 1, 1001, 1002}, {1, 2, 1001, 1002}, 100, 50, false), options)
          .headers.size(),
      100U);
}

TEST(SflowRepeatedTrafficTest, RepetitionAtSubinterfacesIsAnUnknownLoss) {
  for (const std::uint32_t output_count : {1, 2}) {
    std::vector<Sample> samples;
    for (std::uint32_t index = 0; index < 3000; ++index) {
      const std::uint32_t packet = index / 2;
      samples.push_back(
          {1, 1 + index % 2, 101 + packet % 2, 201 + packet / 2 % output_count, 1, 2, packet});
    }
    EXPECT_EQ(decode_samples(samples).total_loss, (PacketLoss{0, 3}));
    EXPECT_EQ(decode_samples(samples, {.sflow_direction = SflowDirection::kBoth}).total_loss,
              PacketLoss{});
  }
}

TEST(SflowRepeatedTrafficTest, RepeatedTunnelPacketsAreAnUnknownLoss) {
  std::vector<Sample> samples =
      sample_twice({1, 1, 1001, 1002}, {1, 2, 1001, 1002}, 100, 50, false);
  for (Sample& sample : samples) {
    sample.protocol = 50;
  }
  EXPECT_EQ(decode_samples(samples).total_loss, (PacketLoss{0, 1}));
}

TEST(SflowRepeatedTrafficTest, PortAndAggregateCountOnce) {
  const std::map<std::string, std::pair<Sample, Sample>> agents = {
      {"to an aggregate", {{1, 3, 3, 1002}, {1, 4, 3, 1002}}},
      {"from an aggregate", {{1, 3, 1001, 4}, {1, 4, 1001, 4}}}};
  for (const auto& [name, samplers] : agents) {
    SCOPED_TRACE(name);
    const auto& [ingress, egress] = samplers;
    for (const auto& samples : {sample_twice(ingress, egress, 500, 200, false),
                                sample_twice(egress, ingress, 500, 200, false)}) {
      const DecodedInput input = decode_samples(samples);
      EXPECT_EQ(input.headers.size(), 500U);
      EXPECT_EQ(input.total_loss, PacketLoss{});
    }
  }
}

TEST(SflowRepeatedTrafficTest, SenderNamesAnAgentWithoutAnAddress) {
  std::vector<Sample> samples = sample_twice({1, 1, 1, 49}, {2, 50, 50, 2}, 50, 1000, false);
  for (Sample& sample : samples) {
    sample.has_address = false;
  }
  EXPECT_FALSE(decode_samples(samples).status.ok());
  EXPECT_EQ(decode_samples(samples, exclude_ports("0.0.0.2:50")).headers.size(), 50U);
}

TEST(SflowRepeatedTrafficTest, PacketsThatAHostSendsAndReceivesAllCount) {
  std::vector<Sample> samples;
  for (std::uint32_t index = 0; index < 100; ++index) {
    samples.push_back({1, 2, 2, kInternal, 2 + index % 7, 1, index});
    samples.push_back({1, 2, kInternal, 2, 1, 2 + index % 7, index});
  }
  EXPECT_EQ(decode_samples(samples).headers.size(), 200U);
  // Another port forwards traffic, whose egress samples alone are left out.
  for (const Sample& sample :
       sample_twice({1, 3, 3, kInternal}, {1, 4, kInternal, 4}, 50, 20, false)) {
    samples.insert(samples.end() - 100, sample);
  }
  EXPECT_EQ(decode_samples(samples).headers.size(), 250U);
}

TEST(SflowRepeatedTrafficTest, AgentsWithSharedTrafficNeedTheirPorts) {
  for (const bool are_independent : {false, true}) {
    // With the same packets, no flow repeats.
    const std::vector<Sample> samples = sample_twice(
        {1, 1, 1, 49}, {2, 50, 50, 2}, 500, are_independent ? 30 : 1 << 20, are_independent);
    const DecodedInput refused = decode_samples(samples);
    ASSERT_FALSE(refused.status.ok());
    EXPECT_THAT(refused.status.error().message, HasSubstr("--sflow-exclude-ports"));
    EXPECT_THAT(refused.status.error().message, HasSubstr("0.0.0.2:50"));

    const DecodedInput excluded = decode_samples(samples, exclude_ports("0.0.0.1:49,0.0.0.2:50"));
    EXPECT_EQ(excluded.headers.size(), 500U);
    EXPECT_EQ(excluded.total_loss, PacketLoss{});
    EXPECT_EQ(decode_samples(samples, exclude_ports("none")).headers.size(), 1000U);
    const DecodedInput incomplete = decode_samples(samples, exclude_ports("0.0.0.1:49"));
    EXPECT_OK(incomplete.status);
    EXPECT_NE(
        incomplete.statistics.samples.value_or(SampleStatistics{}).shared_traffic_sample_count, 0U);
  }
}

TEST(SflowRepeatedTrafficTest, AgentThatAppearsLateIsCompared) {
  std::vector<Sample> samples = sample_twice({1, 1, 1, 49}, {1, 1, 1, 49}, 5000, 100, true);
  std::ranges::copy(sample_twice({1, 1, 1, 49}, {2, 50, 50, 2}, 3, 100, false),
                    std::back_inserter(samples));
  EXPECT_FALSE(decode_samples(samples).status.ok());
}

TEST(SflowRepeatedTrafficTest, UnrelatedTrafficAndReroutedFlowsNeedNoOption) {
  std::vector<Sample> samples;
  for (std::uint32_t index = 0; index < 3000; ++index) {
    // Each direction of a connection has its own agent, until both change sides.
    const std::uint32_t agent = index < 1500 ? 1 : 2;
    samples.push_back({agent, 1, 1, 2, 1 + index % 50, 99, index});
    samples.push_back({3 - agent, 1, 1, 2, 99, 1 + index % 50, index});
  }
  const DecodedInput input = decode_samples(samples);
  EXPECT_OK(input.status);
  EXPECT_EQ(input.headers.size(), 6000U);
}

TEST(SflowRepeatedTrafficTest, AgentsThatMayBeLinkedAreOneUnknownLoss) {
  std::vector<Sample> samples(100);
  for (std::uint32_t index = 0; index < samples.size(); ++index) {
    samples[index] = {1 + index % 5, 1, 1, 2, index, 99, index};
  }
  EXPECT_EQ(decode_samples(samples).total_loss, (PacketLoss{0, 1}));
  EXPECT_EQ(decode_samples(samples, exclude_ports("none")).total_loss, PacketLoss{});
}

TEST(SflowRepeatedTrafficTest, ExcludedPortIncludesItsSubinterfacesAndItsEgressSamples) {
  const std::vector<Sample> samples = {
      {1, 49, 8, kInternal, 1}, {1, 2, 49, 2, 2}, {1, 3, 3, 49, 3}};
  EXPECT_THAT(decode_samples(samples, exclude_ports("0.0.0.1:49")).headers,
              testing::ElementsAre(PacketHeader{kNetwork + 3, kNetwork, 0}));
}

TEST(SflowRepeatedTrafficTest, ParsesPortsOfBothAddressFamilies) {
  const std::set<SflowPort> ports =
      parse_sflow_ports("192.0.2.2:49,[2001:db8::1]:7,2001:db8::1:7").value();
  std::vector<std::string> texts;
  texts.reserve(ports.size());
  for (const auto& [agent, index] : ports) {
    texts.push_back(fmt::format("{}:{}", format_ip_address(agent), index));
  }
  EXPECT_THAT(texts, testing::ElementsAre("192.0.2.2:49", "[2001:db8::1]:7"));
  for (const char* text : {"", "49", "192.0.2.2", "192.0.2.2:0", "192.0.2.0/24:1", "192.0.2.2:1,",
                           "none,192.0.2.2:1"}) {
    EXPECT_FALSE(parse_sflow_ports(text).ok()) << text;
  }
}

}  // namespace
}  // namespace trafmat
