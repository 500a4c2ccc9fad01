#include "capture/record_buffer.h"

#include <gmock/gmock.h>

#include "capture/files/capture_decoder.h"
#include "collector/ledger/record_key.h"
#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

std::string make_tcp_packet(std::size_t data_bytes) {
  const auto pseudo_header_sum = static_cast<std::uint16_t>(1 + 2 + 6 + 20 + data_bytes);
  return make_ipv4_packet(
      1, 2, 6,
      encode_u16({1, 2, 0, 0, 0, 0, 0x5010, 0, pseudo_header_sum, 0}) + std::string(data_bytes, 1));
}

std::vector<std::string> make_frames() {
  const std::string vxlan = encode_u32({0x08000000, 0});
  const auto make_tunnel_frame = [&](const std::string& packet) {
    return make_ethernet_frame(
        0x0800,
        make_ipv4_packet(7, 8, 17,
                         make_udp_datagram(4789, vxlan + make_ethernet_frame(0x0800, packet))));
  };
  return {make_ipv4_frame(1, 2),
          make_ethernet_frame(0x0800, make_tcp_packet(1000)),
          make_ethernet_frame(0x0800, make_tcp_packet(9000)),
          make_tunnel_frame(make_tcp_packet(1000)),
          make_tunnel_frame(make_tcp_packet(9000)),
          make_ethernet_frame(0x8847, encode_u32({0x100}) + make_tcp_packet(1000)),
          make_ethernet_frame(0x86DD, encode_u32({0x60000000, 0x03E80640}) + std::string(1032, 2)),
          make_ethernet_frame(0x0806, std::string(300, 3)),
          make_ipv4_frame(3, 4).substr(0, 30),
          ""};
}

HeaderBatch decode_all_packets(std::span<const CapturedPacket> packets,
                               const DecodeOptions& options) {
  CaptureDecoder decoder(options);
  HeaderBatch total;
  while (!packets.empty()) {
    HeaderBatch batch;
    packets = packets.subspan(decoder.decode_packets(packets, batch));
    std::ranges::copy(batch.headers, std::back_inserter(total.headers));
    total.loss += batch.loss;
  }
  return total;
}

TEST(RecordBufferTest, CopyHasTheSameKeysAndHeadersWithEveryOption) {
  const std::vector<std::string> frames = make_frames();
  std::vector<CapturedPacket> packets;
  for (const CaptureTime time :
       std::vector<CaptureTime>{5, 4, 8'000'000, 3, 9'000'000, UINT64_MAX, 1UL << 40}) {
    for (const std::string& frame : frames) {
      packets.emplace_back(LinkLayer::kEthernet, as_byte_span(frame), frame.size(), time);
      packets.back().interface = packets.size() / 13 % 2;
    }
  }
  for (const InputFormat format : {InputFormat::kPcap, InputFormat::kSflow}) {
    for (const DecodeOptions& options : {DecodeOptions{},
                                         {.decapsulates = true},
                                         {.mtu = 576},
                                         {.decapsulates = true, .mtu = 1500}}) {
      const RecordBuffer original({.packets = packets}, format, options);
      const RecordBuffer buffer =
          RecordBuffer::parse_bytes(std::string(original.get_bytes())).value();
      std::vector<CapturedPacket> copies;
      ASSERT_EQ(buffer.expand_records(copies).packets.size(), packets.size());

      std::vector<RecordKey> expected_keys;
      std::vector<RecordKey> keys;
      compute_record_keys(packets, format, expected_keys);
      compute_record_keys(copies, format, keys);
      EXPECT_EQ(keys, expected_keys);
      const HeaderBatch expected = decode_all_packets(packets, options);
      const HeaderBatch actual = decode_all_packets(copies, options);
      EXPECT_EQ(actual.headers, expected.headers);
      EXPECT_EQ(actual.loss, expected.loss);
      EXPECT_EQ(copies[1].bytes.size() == frames[1].size(), format == InputFormat::kSflow);
    }
  }
}

TEST(RecordBufferTest, KeepsHeadersLossPeriodAndEnd) {
  const std::vector<PacketHeader> headers = {{1, 2, 0}, {0, 0, 3}};
  const RecordBuffer buffer({.headers = headers, .loss = {4, 5, 6}, .min_time = 7, .max_time = 8},
                            InputFormat::kHdr, {});
  std::vector<CapturedPacket> packets;
  const RecordBatch batch = buffer.expand_records(packets);
  EXPECT_THAT(batch.headers, testing::ElementsAreArray(headers));
  EXPECT_EQ(batch.loss, (PacketLoss{4, 5, 6}));
  EXPECT_EQ(std::pair(batch.min_time, batch.max_time), std::pair(CaptureTime{7}, CaptureTime{8}));
  EXPECT_FALSE(batch.is_end);
  EXPECT_TRUE(
      RecordBuffer({.is_end = true}, InputFormat::kPcap, {}).expand_records(packets).is_end);
}

TEST(RecordBufferTest, TruncatedOrExtendedBytesAreCorrupt) {
  const std::string frame = make_ipv4_frame(1, 2);
  const std::vector<CapturedPacket> packets = {{LinkLayer::kEthernet, as_byte_span(frame)},
                                               {LinkLayer::kOther, as_byte_span(frame)}};
  const std::string bytes(RecordBuffer({.packets = packets}, InputFormat::kPcap, {}).get_bytes());
  for (std::size_t size = 0; size <= bytes.size() + 1; ++size) {
    EXPECT_EQ(RecordBuffer::parse_bytes((bytes + "x").substr(0, size)).ok(), size == bytes.size());
  }
}

}  // namespace
}  // namespace trafmat
