#include "capture/decoding/packet_decoder.h"

#include <gtest/gtest.h>

#include "capture/decoding/link_decoder.h"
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
  const std::string ethernet = make_ethernet_frame(0x0800, "");
  const std::string pppoe = encode_u16({0x1100, 1, 22});
  const std::string snap = encode_u16({0xAAAA, 0x0300, 0, 0x0800});
  const std::string labels = encode_u32({0x10040, 0x20040, 0x30140});
  return {
      {"Ethernet", 1, make_ethernet_frame(0x0800, "")},
      {"Snap", 1, make_ethernet_frame(100, snap)},
      {"ThreeTags", 1, make_ethernet_frame(0x9100, encode_u16({1, 0x88A8, 2, 0x8100, 3, 0x0800}))},
      {"TagAndLabels", 1, make_ethernet_frame(0x8100, encode_u16({1, 0x8847}) + labels)},
      {"Arista64", 1, make_ethernet_frame(0xD28B, encode_u16({1, 0x0110, 1, 2, 3, 4, 0x0800}))},
      {"Arista48", 1, make_ethernet_frame(0xD28B, encode_u16({1, 0x0020, 1, 2, 3, 0x0800}))},
      {"VnTag", 1, make_ethernet_frame(0x8926, encode_u16({0, 20, 0x8100, 1, 0x0800}))},
      {"PortExtension", 1, make_ethernet_frame(0x893F, encode_u16({1, 2, 3, 0x0800}))},
      {"CiscoMetadata", 1, make_ethernet_frame(0x8909, encode_u16({0x0101, 1, 7, 0x0800}))},
      {"CiscoTimestamp", 1, make_ethernet_frame(0x8988, encode_u16({1, 2, 3, 0x0800}))},
      {"Hsr", 1, make_ethernet_frame(0x892F, encode_u16({1, 2, 0x0800}))},
      {"FabricPath", 1, make_ethernet_frame(0x8903, encode_u16({0x60}) + ethernet)},
      {"BackboneBridge", 1, make_ethernet_frame(0x88E7, encode_u32({5000}) + ethernet)},
      {"Macsec", 1, make_ethernet_frame(0x88E5, encode_u16({0, 0, 1, 0x0800}))},
      {"MacsecChannel", 1,
       make_ethernet_frame(0x88E5, encode_u16({0x2000, 0, 1, 2, 3, 4, 5, 0x0800}))},
      {"CiscoHdlcAsPpp", 9, encode_u16({0x0F00, 0x0800})},
      {"CiscoBroadcastAsPppInHdlc", 50, encode_u16({0x8F00, 0x0800})},
      {"PppAsCiscoHdlc", 104, encode_u16({0xFF03, 0x0021})},
      {"Juniper", 178, "MGC\x01" + ethernet},
      {"JuniperExtensions", 178, "MGC\x81" + encode_u16({4, 1, 2}) + ethernet},
      {"JuniperWithoutLinkHeader", 178, "MGC\x02" + encode_u32({0x02000000})},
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

PacketHeader decode_bytes(std::uint32_t link_type, const std::string& bytes,
                          bool decapsulates = false) {
  return decode_packet({get_link_layer(link_type).value(), as_byte_span(bytes)}, decapsulates);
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
      {make_ethernet_frame(0x8847, label + encode_u32({0x60000000, 0x3B40}) + std::string(32, 1)),
       HeaderStatus::kIpv6},
      {make_ethernet_frame(0x0800, with_first_byte(0x65)), HeaderStatus::kMalformed},
      {make_ethernet_frame(0x0800, with_first_byte(0x44)), HeaderStatus::kMalformed},
      {make_ethernet_frame(0x8847, label + with_first_byte(0)),
       HeaderStatus::kUnsupportedEncapsulation},
      {make_ethernet_frame(0x88E5, encode_u16({0x0C00, 0, 1}) + ipv4),
       HeaderStatus::kUnsupportedEncapsulation},
  };
  for (std::size_t index = 0; index < cases.size(); ++index) {
    EXPECT_EQ(decode_bytes(1, cases[index].first), make_skipped_header(cases[index].second))
        << index;
  }
}

TEST(PacketDecoderTest, PseudowireIsNotTakenForIpWhateverItsMacAddress) {
  const std::string label = encode_u32({0x140});
  std::string frame = make_ipv4_frame(kHeader.source, kHeader.destination) + std::string(26, 0);
  // The second word of the address stands where IPv4 has its length, and IPv6 has it in the third.
  for (std::uint32_t first_word = 0; first_word <= UINT16_MAX; first_word += 0x41) {
    frame.replace(0, 6, encode_u16({static_cast<std::uint16_t>(first_word), 60, 20}));
    for (const std::string& prefix : {label, label + encode_u32({7})}) {  // With a control word.
      const std::string packet = prefix + frame;
      ASSERT_EQ(decode_bytes(219, packet),
                make_skipped_header(HeaderStatus::kUnsupportedEncapsulation));
      ASSERT_EQ(decode_bytes(219, packet, true), kHeader) << first_word;
    }
  }
  const std::string arp = encode_u16({0x48DF, 0x3701, 2, 3, 4, 5, 0x0806}) + std::string(46, 1);
  EXPECT_EQ(decode_bytes(219, label + arp),
            make_skipped_header(HeaderStatus::kUnsupportedEncapsulation));
}

TEST(PacketDecoderTest, IpWithOptionsAfterLabelsNeedsItsChecksumOrItsLength) {
  // The first option word makes up for the longer header in the checksum.
  std::string packet =
      encode_u32({0x140}) + make_ipv4_packet(1, 2, 6, encode_u16({0xFEFF}) + std::string(500, 0));
  packet[4] = 0x46;
  std::string rewritten = packet.substr(0, 64);
  rewritten[19] = 3;
  EXPECT_EQ(decode_bytes(219, packet.substr(0, 64)), (PacketHeader{1, 2, 0}));
  EXPECT_EQ(decode_packet({LinkLayer::kMpls, as_byte_span(rewritten), packet.size()}),
            (PacketHeader{3, 2, 0}));
  EXPECT_NE(decode_bytes(219, rewritten).status, 0);
}

TEST(PacketDecoderTest, Ipv6AfterLabelsMayBeTruncatedByAMirrorSession) {
  const auto decode_ipv6 = [](std::size_t source, std::size_t destination, bool decapsulates) {
    // The payload length is 1,400, and the capture does not state the frame's original size.
    return decode_bytes(219,
                        encode_u32({0x140, 0x60000000, 0x05780640, source, 0, 0, 1, destination}) +
                            std::string(60, 1),
                        decapsulates);
  };
  for (const bool decapsulates : {false, true}) {
    EXPECT_EQ(decode_ipv6(0x20010DB8, 0x2A000000, decapsulates),
              make_skipped_header(HeaderStatus::kIpv6));
    EXPECT_EQ(decode_ipv6(0xFD000000, 0xFF3E0000, decapsulates),
              make_skipped_header(HeaderStatus::kIpv6));
  }
  EXPECT_EQ(decode_ipv6(0x11223344, 0x2A000000, false),
            make_skipped_header(HeaderStatus::kUnsupportedEncapsulation));
}

TEST(PacketDecoderTest, DecapsulatesEveryTunnelOnlyOnRequest) {
  const std::string ip = make_ipv4_header(kHeader.source, kHeader.destination);
  const std::string frame = make_ethernet_frame(0x0800, ip);
  const auto wrap = [](std::uint8_t protocol, const std::string& payload) {
    return make_ipv4_packet(7, 8, protocol, payload);
  };
  const auto wrap_udp = [&](std::uint16_t port, const std::string& payload) {
    return wrap(kUdpProtocol, make_udp_datagram(port, payload));
  };
  const std::string vxlan = wrap_udp(4789, encode_u32({0x08000000, 0x6400}) + frame);
  const std::map<std::string, std::string> tunnels = {
      {"IpInIp", wrap(4, ip)},
      {"GreWithKey", wrap(47, encode_u32({0xA0000800, 0, 9}) + ip)},
      {"Nvgre", wrap(47, encode_u32({0x20006558, 9}) + frame)},
      {"Erspan1", wrap(47, encode_u32({0x88BE}) + frame)},
      {"Erspan2", wrap(47, encode_u32({0x100088BE, 1, 0x10000001, 0}) + frame)},
      {"Erspan3", wrap(47, encode_u32({0x100022EB, 1, 0x20000001, 0, 1, 0, 0}) + frame)},
      {"Vxlan", vxlan},
      {"MirroredVxlan", wrap(47, encode_u32({0x88BE}) + make_ethernet_frame(0x0800, vxlan))},
      {"VxlanGpe", wrap_udp(4790, encode_u32({0x0C000001, 0x6400}) + ip)},
      {"Geneve", wrap_udp(6081, encode_u32({0x01006558, 0x6400, 0}) + frame)},
      {"GtpWithExtension", wrap_udp(2152, encode_u32({0x34FF0000, 1, 0x85, 0x01000900}) + ip)},
      {"MplsInUdp", wrap_udp(6635, encode_u32({0x140}) + ip)},
      {"Tzsp", wrap_udp(37008, encode_u32({0x01000001, 0x000A0155}) + '\x01' + frame)},
  };
  for (const auto& [name, packet] : tunnels) {
    EXPECT_EQ(decode_bytes(101, packet), (PacketHeader{7, 8, 0})) << name;
    EXPECT_EQ(decode_bytes(101, packet, true), kHeader) << name;
    EXPECT_EQ(decode_bytes(101, packet.substr(0, packet.size() - 1), true),
              make_skipped_header(HeaderStatus::kTruncated))
        << name;
  }
  EXPECT_EQ(decode_bytes(101, wrap_udp(53, frame), true), (PacketHeader{7, 8, 0}));
  const std::string ipv6 = encode_u32({0x60000000, 0x00140440}) + std::string(32, 1);
  for (const std::string& packet :
       {make_ethernet_frame(0x86DD, ipv6 + ip),
        make_ethernet_frame(0x22F3, encode_u16({0x3F, 1, 2}) + frame),
        make_ethernet_frame(0x894F, encode_u32({0x00020201, 0}) + ip)}) {
    EXPECT_NE(decode_bytes(1, packet).status, 0);
    EXPECT_EQ(decode_bytes(1, packet, true), kHeader);
  }
}

TEST(PacketDecoderTest, FindsUdpPayload) {
  const auto find_payload = [](const std::string& packet) -> std::string {
    const auto payload =
        find_ip_payload(find_network_packet({LinkLayer::kRawIp, as_byte_span(packet)}));
    const auto datagram = payload ? find_udp_datagram(*payload) : std::nullopt;
    return datagram ? std::string(as_string_view(datagram->payload)) : "none";
  };
  const std::string udp = encode_u16({1, 2, 12, 0}) + "datapadding";
  EXPECT_EQ(find_payload(make_ipv4_packet(1, 2, 17, udp)), "data");
  EXPECT_EQ(find_payload(make_ipv4_packet(1, 2, 17, udp).substr(0, 30)), "da");
  EXPECT_EQ(find_payload(encode_u32({0x46000000, 0, 0x40110000, 1, 2, 0}) + udp),
            "data");  // Options.
  EXPECT_EQ(find_payload(encode_u32({0x60000000, 0x000C1140}) + std::string(32, 1) + udp), "data");
  EXPECT_EQ(find_payload(encode_u32({0x45000000, 1, 0x40110000, 1, 2}) + udp),
            "none");  // Fragment.
  EXPECT_EQ(find_payload(encode_u32({0x45000000, 0, 0x40060000, 1, 2}) + udp), "none");  // TCP.
}

}  // namespace
}  // namespace trafmat
