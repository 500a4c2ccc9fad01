#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "capture/sampling/sample_decoder.h"
#include "capture/sampling/udp_listener.h"
#include "common/port_range.h"
#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::ElementsAre;

std::string make_record(std::uint32_t source) {
  return make_sflow_header_record(make_ipv4_frame(source, 9));
}

DecodedInput decode_datagrams(std::vector<std::string> datagrams,
                              const DecodeOptions& options = {}) {
  for (std::string& datagram : datagrams) {
    datagram = make_udp_frame(datagram);
  }
  return decode_input(make_pcap_file(datagrams), InputFormat::kSflow, options);
}

SampleStatistics get_sflow_statistics(const DecodedInput& input) {
  return input.statistics.samples.value_or(SampleStatistics{});
}

TEST(SflowTest, UnknownAndMalformedElementsDoNotHideTheirNeighbors) {
  constexpr std::uint32_t kVendorFormat = (4413 << 12) | 1;
  const std::string expanded_sample =
      make_sflow_element(3, encode_u32({1, 0, 2, 4096, 3, 0, 0, 4, 0, 5, 1}) + make_record(3));
  const DecodedInput input = decode_datagrams({make_sflow_datagram(
      1, 1,
      {make_sflow_element(2, "counters"),
       make_sflow_flow_sample(512, {make_sflow_element(1001, "switch"), make_record(1)}),
       make_sflow_flow_sample(512, {make_sflow_element(kVendorFormat, std::string(40, 0)),
                                    make_sflow_element(1, "short"), make_record(2)}),
       make_sflow_element(kVendorFormat, "vendor"), make_sflow_element(1, "short"), expanded_sample,
       make_sflow_flow_sample(1024, {make_sflow_header_record("token ring", 3)})})});

  EXPECT_THAT(input.headers, ElementsAre(PacketHeader{1, 9, 0}, PacketHeader{2, 9, 0},
                                         PacketHeader{3, 9, 0}, PacketHeader{0, 0, 5}));
  const SampleStatistics statistics = get_sflow_statistics(input);
  EXPECT_EQ(statistics.malformed_datagram_count, 1U);
  EXPECT_EQ(statistics.min_sampling_rate, 512U);
  EXPECT_EQ(statistics.max_sampling_rate, 4096U);
}

TEST(SflowTest, MalformedRecordAfterTheCountedHeaderIsReported) {
  const DecodedInput input = decode_datagrams({make_sflow_datagram(
      1, 1,
      {make_sflow_flow_sample(512,
                              {make_record(1), make_sflow_element(1, "short"), make_record(2)})})});

  EXPECT_THAT(input.headers, ElementsAre(PacketHeader{1, 9, 0}));
  EXPECT_EQ(get_sflow_statistics(input).malformed_datagram_count, 1U);
}

TEST(SflowTest, TruncatedDatagramKeepsEarlierRecords) {
  const std::string datagram =
      make_sflow_datagram(1, 1, {make_sflow_flow_sample(1, {make_record(1), make_record(2)})});
  for (std::size_t removed = 1; removed <= make_record(2).size(); ++removed) {
    const DecodedInput input = decode_datagrams({datagram.substr(0, datagram.size() - removed)});
    ASSERT_FALSE(input.headers.empty());
    EXPECT_EQ(input.headers[0], (PacketHeader{1, 9, 0}));
    EXPECT_EQ(get_sflow_statistics(input).malformed_datagram_count, 1U);
  }
}

TEST(SflowTest, DecodedFieldsCountOnlyWithoutARawHeader) {
  const std::string ipv4_record = make_sflow_element(3, encode_u32({40, 6, 7, 9, 0, 0, 0, 0}));
  const DecodedInput input = decode_datagrams(
      {make_sflow_datagram(1, 1,
                           {make_sflow_flow_sample(2, {ipv4_record}),
                            make_sflow_flow_sample(3, {ipv4_record, make_record(1)}),
                            make_sflow_flow_sample(4, {make_sflow_element(4, "IPv6")}),
                            make_sflow_flow_sample(5, {make_sflow_element(2, "Ethernet")})})});
  EXPECT_THAT(input.headers,
              ElementsAre(PacketHeader{7, 9, 0}, PacketHeader{1, 9, 0}, PacketHeader{0, 0, 2}));
  EXPECT_THAT(input.sampling_rates, ElementsAre(2, 3, 4));
  EXPECT_EQ(get_sflow_statistics(input).headerless_sample_count, 1U);
  EXPECT_EQ(input.total_loss, (PacketLoss{5, 0}));
}

// Datagram `index` of an agent that sends three samples of one data source in each, at 1:100.
std::string make_numbered_datagram(std::uint32_t index, std::uint32_t drop_count = 0) {
  std::vector<std::string> samples;
  for (std::uint32_t sequence = 3 * index; sequence < 3 * index + 3; ++sequence) {
    samples.push_back(make_sflow_flow_sample(100, {make_record(sequence)},
                                             {.sequence = sequence, .drop_count = drop_count}));
  }
  return make_sflow_datagram(1, index, samples);
}

PacketLoss measure_loss(const std::vector<std::uint32_t>& indexes) {
  std::vector<std::string> datagrams(indexes.size());
  std::ranges::transform(indexes, datagrams.begin(),
                         [](std::uint32_t index) { return make_numbered_datagram(index); });
  return decode_datagrams(datagrams).total_loss;
}

TEST(SflowTest, MissingSamplesAreLostPacketsUnlessTheyArriveLate) {
  EXPECT_EQ(measure_loss({1, 2, 3}), PacketLoss{});
  EXPECT_EQ(measure_loss({1, 2, 5, 6}), (PacketLoss{600, 0}));
  EXPECT_EQ(measure_loss({1, 4, 2, 5}), (PacketLoss{300, 0}));
  EXPECT_EQ(measure_loss({1, 3, 2, 4}), PacketLoss{});
  EXPECT_EQ(measure_loss({1000, 1001, 1, 2}), PacketLoss{});
}

TEST(SflowTest, GapIsNoLossIfItHadOnlyCountersAndUnknownIfNoSampleFollows) {
  const std::string next_sample = make_sflow_flow_sample(100, {make_record(1)}, {.sequence = 6});
  EXPECT_EQ(decode_datagrams({make_numbered_datagram(1), make_sflow_datagram(1, 9, {next_sample})})
                .total_loss,
            PacketLoss{});
  EXPECT_EQ(decode_datagrams({make_numbered_datagram(1), make_sflow_datagram(1, 9, {})}).total_loss,
            (PacketLoss{0, 1}));
}

TEST(SflowTest, AgentDropsAndTruncatedDatagramsAreLostPackets) {
  const DecodedInput input = decode_datagrams(
      {make_numbered_datagram(1, 50), make_numbered_datagram(2, 57), make_numbered_datagram(3, 0)});
  EXPECT_THAT(input.losses, ElementsAre(std::pair(6, PacketLoss{700, 0})));
  const std::string truncated = make_numbered_datagram(2).substr(0, 140);
  EXPECT_EQ(decode_datagrams({make_numbered_datagram(1), truncated, make_numbered_datagram(3)})
                .total_loss,
            (PacketLoss{200, 0}));
}

TEST(SflowTest, RestartAndSharedAgentAddressAreNoGaps) {
  const DecodedInput input = decode_input(
      make_pcap_file({make_udp_frame(make_sflow_datagram(0, 3'000'000'000, {}, 9000), 1),
                      make_udp_frame(make_sflow_datagram(0, 500, {}), 2),
                      make_udp_frame(make_sflow_datagram(0, 1, {}, 5), 1),
                      make_udp_frame(make_sflow_datagram(0, 501, {}), 2),
                      make_udp_frame(make_sflow_datagram(0, 2, {}, 6), 1)}),
      InputFormat::kSflow);
  EXPECT_EQ(get_sflow_statistics(input).datagram_count, 5U);
  EXPECT_EQ(get_sflow_statistics(input).sequence_gap_count, 0U);
}

TEST(SflowTest, DatagramsThatAreMissingAfterARestartAreALoss) {
  const auto make_datagram = [](std::uint32_t sequence, std::uint32_t uptime_ms) {
    return make_sflow_datagram(
        1, sequence, {make_sflow_flow_sample(100, {make_record(1)}, {.sequence = sequence})},
        uptime_ms);
  };
  const std::string last = make_datagram(1000, 9'000'000);
  EXPECT_EQ(decode_datagrams({last, make_datagram(11, 5000)}).total_loss, PacketLoss{1000});
  EXPECT_EQ(decode_datagrams({last, make_datagram(2, 5000), make_datagram(1, 4999)}).total_loss,
            PacketLoss{});
  // Its uptime shows that this one is old.
  EXPECT_EQ(decode_datagrams({last, make_datagram(900, 8'000'000)}).total_loss, PacketLoss{});
}

TEST(SflowTest, UptimeThatRestartsAloneStatesNoFalseNumber) {
  const auto make_datagram = [](std::uint32_t sequence, std::uint32_t uptime_ms) {
    return make_sflow_datagram(
        1, sequence, {make_sflow_flow_sample(10, {make_record(sequence)}, {sequence})}, uptime_ms);
  };
  EXPECT_EQ(decode_datagrams({make_datagram(1000, 900'000'000), make_datagram(1100, 5)}).total_loss,
            (PacketLoss{0, 1}));
}

TEST(SflowTest, RecordOfLength0HasTheLengthOfAHeader) {
  const std::string datagram = make_sflow_datagram(
      1, 1,
      {make_sflow_flow_sample(2, {make_sflow_element(3, encode_u32({0, 6, 7, 9, 0, 0, 0, 0}))})});
  HeaderBatch batch;
  make_sflow_decoder({})->decode_datagram({{}, as_byte_span(datagram)}, batch);
  EXPECT_EQ(batch.details.at(0).length, 20U);
}

TEST(SflowTest, InterruptedCopyOfThreeFragmentsCountsOnce) {
  const std::string datagram = make_udp_datagram(6343, make_numbered_datagram(1));
  std::vector<std::string> packets;
  for (const std::uint16_t id : {1, 2}) {
    for (const std::uint16_t offset : {0, 136, 272}) {
      if (id == 2 && offset == 272) {
        packets.push_back(
            make_ipv4_packet(3, 2, 17, make_udp_datagram(6343, make_sflow_datagram(2, 1, {}))));
      }
      packets.push_back(make_ipv4_packet(1, 2, 17, datagram.substr(offset, 136),
                                         offset / 8 + (offset == 272 ? 0 : 0x2000))
                            .replace(4, 2, encode_u16({id})));
    }
  }
  const DecodedInput input = decode_input(make_pcap_file(packets, 101), InputFormat::kSflow);
  EXPECT_EQ(input.headers.size(), 3U);
  EXPECT_EQ(input.total_loss, PacketLoss{});
}

TEST(SflowTest, PacketSampledAtIngressAndEgressCountsByDirection) {
  const auto make_sample = [](std::uint32_t address, std::uint32_t source, std::uint32_t input) {
    return make_sflow_flow_sample(1, {make_record(address)},
                                  {.source = source, .input = input, .output = 2});
  };
  // Ports 1 and 2 are sampled, port 3 is not, and source 0 is the whole switch.
  const std::string datagram = make_sflow_datagram(
      1, 1,
      {make_sample(1, 1, 1), make_sample(2, 2, 1), make_sample(3, 2, 3), make_sample(4, 0, 1)});
  for (const auto& [direction, expected] : std::map<SflowDirection, std::vector<std::uint32_t>>{
           {SflowDirection::kUnspecified, {1, 3, 4}},
           {SflowDirection::kOnce, {1, 3, 4}},
           {SflowDirection::kIngress, {1, 4}},
           {SflowDirection::kEgress, {2, 3, 4}},
           {SflowDirection::kBoth, {1, 2, 3, 4}}}) {
    std::vector<std::uint32_t> sources;
    for (const PacketHeader header :
         decode_datagrams({datagram}, {.sflow_direction = direction}).headers) {
      sources.push_back(std::uint32_t{header.source});
    }
    EXPECT_EQ(sources, expected);
  }
  EXPECT_EQ(get_sflow_statistics(decode_datagrams({datagram})).ambiguous_sample_count, 1U);
}

TEST(SflowTest, ReassemblesFragmentsInAnyOrderAndUsesAnIncompleteDatagram) {
  const std::string datagram = make_udp_datagram(6343, make_numbered_datagram(1));
  std::vector<std::string> fragments;
  for (std::size_t offset = 0; offset < datagram.size(); offset += 136) {
    const auto field =
        static_cast<std::uint16_t>(offset / 8 + (offset + 136U < datagram.size() ? 0x2000 : 0));
    fragments.push_back(make_ipv4_packet(1, 2, 17, datagram.substr(offset, 136), field));
  }
  ASSERT_EQ(fragments.size(), 3U);
  const DecodedInput partial =
      decode_input(make_pcap_file({fragments[0], fragments[2]}, 101), InputFormat::kSflow);
  EXPECT_EQ(partial.headers.size(), 1U);
  EXPECT_EQ(partial.total_loss, (PacketLoss{0, 1}));
  std::ranges::sort(fragments);
  do {
    EXPECT_EQ(decode_input(make_pcap_file(fragments, 101), InputFormat::kSflow).headers.size(), 3U);
  } while (std::ranges::next_permutation(fragments).found);
}

// Returns the two IPv4 packets of make_numbered_datagram(index). The first has one whole sample.
std::array<std::string, 2> make_fragments(std::uint32_t index) {
  const std::string datagram = make_udp_datagram(6343, make_numbered_datagram(index));
  std::array fragments = {make_ipv4_packet(1, 2, 17, datagram.substr(0, 200), 0x2000),
                          make_ipv4_packet(1, 2, 17, datagram.substr(200), 200 / 8)};
  for (std::string& fragment : fragments) {
    fragment.replace(4, 2, encode_u16({static_cast<std::uint16_t>(index)}));
  }
  return fragments;
}

TEST(SflowTest, IncompleteDatagramKeepsItsPositionAndLosesOnlyItsRemainder) {
  std::vector<std::string> packets;
  for (std::uint32_t index = 0; index < 300; ++index) {
    const auto [first, second] = make_fragments(index);
    // The second fragment of datagram 5 is missing, and that of 10 is late. All others repeat.
    packets.insert(packets.end(), index == 5 || index == 10 ? 0 : 2, second);
    packets.insert(packets.end(), 2, first);
    packets.insert(packets.end(), index == 12 ? 1 : 0, make_fragments(10)[1]);
  }
  const DecodedInput input = decode_input(make_pcap_file(packets, 101), InputFormat::kSflow);
  EXPECT_EQ(input.headers.size(), 898U);
  EXPECT_EQ(input.total_loss, (PacketLoss{200, 0}));
  for (; packets.size() > 1; packets.resize(std::min<std::size_t>(packets.size() - 1, 60))) {
    const DecodedInput prefix = decode_input(make_pcap_file(packets, 101), InputFormat::kSflow);
    ASSERT_LE(prefix.headers.size(), input.headers.size());
    EXPECT_TRUE(std::equal(prefix.headers.begin(), prefix.headers.end(), input.headers.begin()));
  }
}

TEST(SflowTest, SteadyReorderingIsNoLoss) {
  std::vector<std::uint32_t> indexes = {0};
  for (std::uint32_t index = 2; index < 1006; index += 2) {
    indexes.insert(indexes.end(), index <= 1000 ? 1 : 0, index);
    indexes.insert(indexes.end(), index > 5 ? 1 : 0, index - 5);
  }
  EXPECT_EQ(measure_loss(indexes), PacketLoss{});
}

TEST(SflowTest, OnlyGapsThatOpenedBeforeATimeAreClosed) {
  const auto decoder = make_sflow_decoder({});
  HeaderBatch batch;
  const auto decode_index = [&](std::uint32_t index) {
    decoder->decode_datagram({{}, as_byte_span(make_numbered_datagram(index)), index}, batch);
  };
  decode_index(1);
  decode_index(3);
  decode_index(5);
  decoder->close_gaps(5);
  decode_index(4);
  EXPECT_FALSE(decoder->has_open_gaps());
  EXPECT_EQ(decoder->take_loss(), (PacketLoss{300, 0}));
}

TEST(SflowTest, GapIsStatedDespiteAnUptimeWrapOrAnIrregularSource) {
  const auto make_datagram = [](std::uint32_t sequence, std::uint32_t sample,
                                std::uint32_t uptime_ms) {
    return make_sflow_datagram(
        1, sequence,
        {make_sflow_flow_sample(1, {make_record(1)}, {.sequence = sequence, .source = 1}),
         make_sflow_flow_sample(1, {make_record(1)}, {.sequence = sample})},
        uptime_ms);
  };
  EXPECT_EQ(
      decode_datagrams({make_datagram(1, 1, UINT32_MAX), make_datagram(101, 101, 5)}).total_loss,
      (PacketLoss{198, 0}));
  EXPECT_EQ(
      decode_datagrams({make_datagram(1, 1, 0), make_datagram(2, 5, 0), make_datagram(4, 20, 0)})
          .total_loss,
      (PacketLoss{1, 1}));
}

TEST(SflowTest, DatagramFromEitherRelayIsNoLoss) {
  std::vector<std::string> frames;
  for (std::uint32_t index = 0; index < 20; ++index) {
    frames.push_back(make_udp_frame(make_numbered_datagram(index), 1 + index % 2));
    frames.insert(frames.end(), index % 5 == 4 ? 0 : 1,
                  make_udp_frame(make_numbered_datagram(index), 2 - index % 2));
  }
  const DecodedInput input = decode_input(make_pcap_file(frames), InputFormat::kSflow);
  EXPECT_EQ(input.headers.size(), 60U);
  EXPECT_EQ(input.total_loss, PacketLoss{});
}

TEST(SflowTest, CountsSequenceGapsPerAgent) {
  std::vector<std::string> datagrams = {"not sFlow"};
  for (const auto& [agent, sequence] :
       std::vector<std::pair<std::uint32_t, std::uint32_t>>{{1, 1000},
                                                            {2, UINT32_MAX},
                                                            {1, 1001},
                                                            {2, 0},     // Wraps around.
                                                            {1, 1005},  // Skips 3.
                                                            {1, 1003},  // Late.
                                                            {1, 1006},
                                                            {1, 1},     // Restarts.
                                                            {1, 3}}) {  // Skips 1.
    datagrams.push_back(make_sflow_datagram(agent, sequence, {}));
  }
  const SampleStatistics statistics = get_sflow_statistics(decode_datagrams(datagrams));
  EXPECT_EQ(statistics.datagram_count, 9U);
  EXPECT_EQ(statistics.ignored_packet_count, 1U);
  EXPECT_EQ(statistics.sequence_gap_count, 2U);
  EXPECT_EQ(statistics.missing_count, 4U);
  EXPECT_EQ(statistics.late_datagram_count, 1U);
}

TEST(SflowTest, DuplicateDatagramInACaptureCountsOnce) {
  const auto make_datagram = [](std::uint32_t agent, std::uint32_t sequence) {
    return make_sflow_datagram(agent, sequence, {make_sflow_flow_sample(1, {make_record(7)})});
  };
  std::vector<std::string> datagrams = {make_datagram(2, 0)};
  for (std::uint32_t index = 0; index < 20'000; ++index) {
    datagrams.push_back(make_datagram(1, index % 10'000));
  }
  const DecodedInput input = decode_datagrams(datagrams);
  EXPECT_EQ(input.headers.size(), 10'001U);
  EXPECT_EQ(get_sflow_statistics(input).duplicate_datagram_count, 10'000U);
}

TEST(SflowTest, ReplayThatResemblesARestartCountsOnce) {
  std::vector<std::string> datagrams;
  for (const std::uint32_t sequence : {500, 501, 502, 1, 2, 502, 2, 503, 503}) {
    datagrams.push_back(
        make_sflow_datagram(1, sequence, {make_sflow_flow_sample(1, {make_record(7)})}));
  }
  EXPECT_EQ(decode_datagrams(datagrams).headers.size(), 6U);
}

FileDescriptor connect_sender(std::uint16_t port) {
  FileDescriptor sender(socket(AF_INET, SOCK_DGRAM, 0));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  EXPECT_EQ(connect(sender.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  return sender;
}

// Sends `datagram_count` datagrams to a new loopback listener before it reads any.
DecodedInput receive_datagrams(std::uint32_t datagram_count, std::string_view sender_text) {
  const PortRange ports = reserve_port_range(1).value();
  const StopFlag stop = true;
  const auto source =
      open_udp_listener(fmt::format(":{}", ports.first_port),
                        {IpNetwork::parse_text("sender", sender_text).value()}, stop)
          .value();
  const FileDescriptor sender = connect_sender(ports.first_port);
  for (std::uint32_t index = 0; index < datagram_count; ++index) {
    const std::string datagram =
        make_sflow_datagram(1, index, {make_sflow_flow_sample(1, {make_record(index)})});
    EXPECT_OK(write_all(sender.get(), as_byte_span(datagram + std::string(8000, 0))));
  }
  return read_all_headers(*source, InputFormat::kSflow, {}, {.is_socket = true});
}

TEST(SflowListenerTest, DeliversQueuedDatagramsAfterStop) {
  EXPECT_THAT(receive_datagrams(2, "127.0.0.1").headers,
              ElementsAre(PacketHeader{0, 9, 0}, PacketHeader{1, 9, 0}));
}

TEST(SflowListenerTest, IgnoresOtherSenders) {
  const DecodedInput input = receive_datagrams(2, "127.0.0.2/31");
  EXPECT_TRUE(input.headers.empty());
  EXPECT_EQ(get_sflow_statistics(input).ignored_packet_count, 2U);
}

TEST(SflowListenerTest, ReportsEveryKernelDrop) {
  constexpr std::uint32_t kDatagramCount = 20'000;  // Exceeds the largest receive buffer.
  const DecodedInput input = receive_datagrams(kDatagramCount, "127.0.0.0/8");
  EXPECT_LT(input.headers.size(), kDatagramCount);
  EXPECT_EQ(input.statistics.kernel_drop_count, kDatagramCount - input.headers.size());
  EXPECT_EQ(input.total_loss, (PacketLoss{0, 1}));
}

TEST(SflowListenerTest, DropsFollowTheDatagramsThatWereQueuedBeforeThem) {
  constexpr std::uint64_t kDatagramCount = 20'000;
  const PortRange ports = reserve_port_range(1).value();
  const StopFlag stop = false;
  const auto source = open_udp_listener(fmt::format(":{}", ports.first_port), {}, stop).value();
  ASSERT_TRUE(source->read_records()->is_idle());
  const FileDescriptor sender = connect_sender(ports.first_port);
  for (std::uint64_t index = 0; index < kDatagramCount; ++index) {
    EXPECT_OK(write_all(sender.get(), as_byte_span(std::string(8000, 0))));
  }

  std::uint64_t received_count = 0;
  RecordBatch batch;
  while ((batch = source->read_records().value()).loss.is_empty()) {
    received_count += batch.get_record_count();
  }

  EXPECT_EQ(received_count + batch.loss.packet_count, kDatagramCount);
}

TEST(SflowListenerTest, SenderPrefixesOfBothFamiliesMatchBitByBit) {
  const auto contains = [](std::string_view network, std::string_view address) {
    return IpNetwork::parse_text("network", network)
        ->contains_address(IpNetwork::parse_text("address", address)->address);
  };
  EXPECT_TRUE(contains("192.0.2.128/25", "192.0.2.255"));
  EXPECT_FALSE(contains("192.0.2.128/25", "192.0.2.127"));
  EXPECT_TRUE(contains("2001:db8::/33", "2001:db8:7fff::1"));
  EXPECT_FALSE(contains("2001:db8::/33", "2001:db8:8000::1"));
  EXPECT_FALSE(contains("0.0.0.0/0", "2001:db8::1"));
  EXPECT_FALSE(IpNetwork::parse_text("network", "192.0.2.0/33").ok());
}

TEST(SflowListenerTest, RefusesInvalidAddress) {
  const StopFlag stop = true;
  for (const char* address : {"6343", ":0", ":65536", "127.0.0:6343", "[::1]", "::1:6343"}) {
    EXPECT_EQ(open_udp_listener(address, {}, stop).error().code, ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace trafmat
