#include "capture/packet_decoder.h"

#include <gtest/gtest.h>

#include "support/capture_samples.h"

namespace trafmat {
namespace {

constexpr PacketHeader kHeader{0x01020304, 0xFFFFFFFE, 0};

struct Encapsulation {
  const char* name;
  std::uint32_t link_type;
  std::string prefix;  // Everything before the IPv4 header.
};

std::vector<Encapsulation> make_encapsulations() {
  const std::string pppoe = encode_u16({0x1100, 1, 22});
  const std::string snap = encode_u16({0xAAAA, 0x0300, 0, 0x0800});
  const std::string labels = encode_u32({0x10040, 0x20040, 0x30140});
  return {
      {"Ethernet", 1, make_ethernet_frame(0x0800, "")},
      {"Snap", 1, make_ethernet_frame(100, snap)},
      {"ThreeTags", 1, make_ethernet_frame(0x9100, encode_u16({1, 0x88A8, 2, 0x8100, 3, 0x0800}))},
      {"TagAndLabels", 1, make_ethernet_frame(0x8100, encode_u16({1, 0x8847}) + labels)},
      {"Pppoe", 1, make_ethernet_frame(0x8864, pppoe + encode_u16({0x0021}))},
      {"LabelsInPppoe", 1, make_ethernet_frame(0x8864, pppoe + encode_u16({0x0281}) + labels)},
      {"LittleEndianLoopback", 0, encode_u32({0x02000000})},
      {"BigEndianLoopback", 108, encode_u32({2})},
      {"CompressedPpp", 9, std::string(1, 0x21)},
      {"PppInHdlc", 50, encode_u16({0xFF03, 0x0021})},
      {"BarePppoe", 51, pppoe + encode_u16({0x0021})},
      {"RawIp", 101, ""},
      {"CiscoHdlc", 104, encode_u16({0x0F00, 0x0800})},
      {"LinuxSll", 113, std::string(14, 1) + encode_u16({0x0800})},
      {"SnapInLinuxSll", 113, std::string(14, 1) + encode_u16({4}) + snap},
      {"BareLabels", 219, labels},
      {"Ipv4", 228, ""},
      {"LinuxSll2", 276, encode_u16({0x0800}) + std::string(18, 1)},
  };
}

PacketHeader decode_bytes(std::uint32_t link_type, const std::string& bytes) {
  return decode_packet({get_link_layer(link_type).value(), as_byte_span(bytes)});
}

PacketHeader make_skipped_header(HeaderStatus status) {
  return {0, 0, static_cast<std::uint8_t>(status)};
}

TEST(PacketDecoderTest, FindsAddressesBehindEveryEncapsulation) {
  for (const auto& [name, link_type, prefix] : make_encapsulations()) {
    EXPECT_EQ(
        decode_bytes(link_type, prefix + make_ipv4_header(kHeader.source, kHeader.destination)),
        kHeader)
        << name;
  }
}

TEST(PacketDecoderTest, EveryProperPrefixIsTruncated) {
  for (const auto& [name, link_type, prefix] : make_encapsulations()) {
    const std::string packet = prefix + make_ipv4_header(1, 2);
    for (std::size_t size = 0; size < packet.size(); ++size) {
      EXPECT_EQ(decode_bytes(link_type, packet.substr(0, size)),
                make_skipped_header(HeaderStatus::kTruncated))
          << name << " with " << size << " bytes";
    }
  }
}

TEST(PacketDecoderTest, ReportsSkipReason) {
  const std::string ipv4 = make_ipv4_header(1, 2);
  const auto with_first_byte = [&](char byte) { return byte + ipv4.substr(1); };
  const std::string label = encode_u32({0x140});
  const std::vector<std::pair<std::string, HeaderStatus>> cases = {
      {make_ethernet_frame(0x0806, ipv4), HeaderStatus::kNotIp},
      {make_ethernet_frame(46, encode_u16({0x4242}) + ipv4), HeaderStatus::kNotIp},
      {make_ethernet_frame(0x8864, encode_u16({0x1100, 1, 22, 0xC021}) + ipv4),
       HeaderStatus::kNotIp},
      {make_ethernet_frame(0x86DD, ipv4), HeaderStatus::kIpv6},
      {make_ethernet_frame(0x8847, label + with_first_byte(0x60)), HeaderStatus::kIpv6},
      {make_ethernet_frame(0x0800, with_first_byte(0x65)), HeaderStatus::kMalformed},
      {make_ethernet_frame(0x0800, with_first_byte(0x44)), HeaderStatus::kMalformed},
      {make_ethernet_frame(0x8847, label + with_first_byte(0)),
       HeaderStatus::kUnsupportedEncapsulation},
      {make_ethernet_frame(0x88E5, ipv4), HeaderStatus::kUnsupportedEncapsulation},
  };
  for (std::size_t index = 0; index < cases.size(); ++index) {
    EXPECT_EQ(decode_bytes(1, cases[index].first), make_skipped_header(cases[index].second))
        << index;
  }
}

TEST(PacketDecoderTest, FindsUdpPayload) {
  const auto find_payload = [](const std::string& packet) -> std::string {
    const auto payload = find_udp_payload({LinkLayer::kRawIp, as_byte_span(packet)});
    return payload ? std::string(as_string_view(*payload)) : "none";
  };
  const std::string udp = encode_u16({1, 2, 12, 0}) + "datapadding";
  EXPECT_EQ(find_payload(make_ipv4_header(1, 2) + udp), "data");
  EXPECT_EQ(find_payload(make_ipv4_header(1, 2) + udp.substr(0, 10)), "da");
  EXPECT_EQ(find_payload(encode_u32({0x46000000, 0, 0x40110000, 1, 2, 0}) + udp),
            "data");  // Options.
  EXPECT_EQ(find_payload(encode_u32({0x60000000, 0x000C1140}) + std::string(32, 1) + udp), "data");
  EXPECT_EQ(find_payload(encode_u32({0x45000000, 1, 0x40110000, 1, 2}) + udp),
            "none");  // Fragment.
  EXPECT_EQ(find_payload(encode_u32({0x45000000, 0, 0x40060000, 1, 2}) + udp), "none");  // TCP.
}

}  // namespace
}  // namespace trafmat
