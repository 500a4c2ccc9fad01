#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "capture/sflow_listener.h"
#include "common/port_range.h"
#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::ElementsAre;

std::string make_record(std::uint32_t source) {
  return make_sflow_header_record(make_ipv4_frame(source, 9));
}

DecodedInput decode_datagrams(std::vector<std::string> datagrams) {
  std::ranges::transform(datagrams, datagrams.begin(), make_udp_frame);
  return decode_input(make_pcap_file(datagrams), InputFormat::kSflow);
}

SflowStatistics get_sflow_statistics(const DecodedInput& input) {
  return input.statistics.sflow.value_or(SflowStatistics{});
}

TEST(SflowTest, UnknownAndMalformedElementsDoNotHideTheirNeighbors) {
  constexpr std::uint32_t kVendorFormat = (4413 << 12) | 1;
  const std::string expanded_sample =
      make_sflow_element(3, encode_u32({1, 0, 2, 4096, 3, 0, 0, 4, 0, 5, 1}) + make_record(3));
  const DecodedInput input = decode_datagrams({make_sflow_datagram(
      1, 1,
      {make_sflow_element(2, "counters"),
       make_sflow_flow_sample(512, {make_sflow_element(1001, "switch"), make_record(1),
                                    make_sflow_element(kVendorFormat, std::string(40, 0)),
                                    make_sflow_element(1, "short"), make_record(2)}),
       make_sflow_element(kVendorFormat, "vendor"), make_sflow_element(1, "short"), expanded_sample,
       make_sflow_flow_sample(1024, {make_sflow_header_record("token ring", 3)})})});

  EXPECT_THAT(input.headers, ElementsAre(PacketHeader{1, 9, 0}, PacketHeader{2, 9, 0},
                                         PacketHeader{3, 9, 0}, PacketHeader{0, 0, 5}));
  const SflowStatistics statistics = get_sflow_statistics(input);
  EXPECT_EQ(statistics.malformed_datagram_count, 1U);
  EXPECT_EQ(statistics.min_sampling_rate, 512U);
  EXPECT_EQ(statistics.max_sampling_rate, 4096U);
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

TEST(SflowTest, ReportsSamplesWithOnlyDecodedFields) {
  const std::string ipv4_record = make_sflow_element(3, encode_u32({40, 6, 1, 9, 0, 0, 0, 0}));
  const DecodedInput input = decode_datagrams(
      {make_sflow_datagram(1, 1,
                           {make_sflow_flow_sample(1, {ipv4_record}),
                            make_sflow_flow_sample(1, {ipv4_record, make_record(1)})})});
  EXPECT_EQ(input.headers.size(), 1U);
  EXPECT_EQ(get_sflow_statistics(input).headerless_sample_count, 1U);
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
  const SflowStatistics statistics = get_sflow_statistics(decode_datagrams(datagrams));
  EXPECT_EQ(statistics.datagram_count, 9U);
  EXPECT_EQ(statistics.ignored_packet_count, 1U);
  EXPECT_EQ(statistics.sequence_gap_count, 2U);
  EXPECT_EQ(statistics.missing_datagram_count, 4U);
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

// Sends `datagram_count` datagrams to a new loopback listener before it reads any.
DecodedInput receive_datagrams(std::uint32_t datagram_count, std::vector<std::uint32_t> senders) {
  const PortRange ports = reserve_port_range(1).value();
  const StopFlag stop = true;
  const auto source =
      open_sflow_listener(fmt::format(":{}", ports.first_port), std::move(senders), stop).value();
  const FileDescriptor sender(socket(AF_INET, SOCK_DGRAM, 0));
  const sockaddr_in address{AF_INET, htons(ports.first_port), {htonl(INADDR_LOOPBACK)}};
  EXPECT_EQ(connect(sender.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  for (std::uint32_t index = 0; index < datagram_count; ++index) {
    const std::string datagram =
        make_sflow_datagram(1, index, {make_sflow_flow_sample(1, {make_record(index)})});
    EXPECT_OK(write_all(sender.get(), as_byte_span(datagram + std::string(8000, 0))));
  }
  return read_all_headers(*source);
}

TEST(SflowListenerTest, DeliversQueuedDatagramsAfterStop) {
  EXPECT_THAT(receive_datagrams(2, {INADDR_LOOPBACK}).headers,
              ElementsAre(PacketHeader{0, 9, 0}, PacketHeader{1, 9, 0}));
}

TEST(SflowListenerTest, IgnoresOtherSenders) {
  const DecodedInput input = receive_datagrams(2, {INADDR_LOOPBACK + 1});
  EXPECT_TRUE(input.headers.empty());
  EXPECT_EQ(get_sflow_statistics(input).ignored_packet_count, 2U);
}

TEST(SflowListenerTest, ReportsEveryKernelDrop) {
  constexpr std::uint32_t kDatagramCount = 20'000;  // Exceeds the largest receive buffer.
  const DecodedInput input = receive_datagrams(kDatagramCount, {});
  EXPECT_LT(input.headers.size(), kDatagramCount);
  EXPECT_EQ(input.statistics.kernel_drop_count, kDatagramCount - input.headers.size());
}

TEST(SflowListenerTest, RefusesInvalidAddress) {
  const StopFlag stop = true;
  for (const char* address : {"6343", ":0", ":65536", "127.0.0:6343"}) {
    EXPECT_EQ(open_sflow_listener(address, {}, stop).error().code, ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace trafmat
