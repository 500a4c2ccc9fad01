#include "capture/stream_source.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <array>
#include <random>

#include "capture/decoding/packet_decoder.h"
#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string make_section() {
  return make_pcapng_block(0x0A0D0D0A,
                           encode_u32({0x1A2B3C4D, 0x00010000, UINT32_MAX, UINT32_MAX}));
}

std::string make_interface(std::uint16_t link_type, std::uint32_t snapshot_bytes = 0) {
  return make_pcapng_block(1, encode_u16({link_type, 0}) + encode_u32({snapshot_bytes}));
}

std::string make_enhanced_packet(std::uint32_t interface, const std::string& packet) {
  return make_pcapng_block(6, encode_u32({interface, 0, 0, packet.size(), 1500}) + packet);
}

std::string make_random_bytes(std::size_t size) {
  std::mt19937 generator(1);
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(generator()); });
  return bytes;
}

std::string encode_headers(const DecodedInput& input) {
  return {reinterpret_cast<const char*>(input.headers.data()),
          input.headers.size() * sizeof(PacketHeader)};
}

void expect_error(const std::string& file, std::size_t header_count, const std::string& message) {
  const DecodedInput input = decode_input(file, InputFormat::kPcap);
  EXPECT_EQ(input.headers.size(), header_count) << message;
  ASSERT_FALSE(input.status.ok()) << message;
  EXPECT_THAT(input.status.error().message, HasSubstr(message));
}

TEST(StreamSourceTest, ReadsEveryPcapngPacketBlockAtAnyReadSize) {
  const std::string file =
      make_section() + make_interface(1, 34) + make_interface(189) + make_interface(101) +
      make_enhanced_packet(2, make_ipv4_header(1, 2)) + make_pcapng_block(0xBAD, "custom") +
      make_pcapng_block(3, encode_u32({1500}) + make_ipv4_frame(3, 4)) +
      make_pcapng_block(2, encode_u32({0x00020007, 0, 0, 20, 20}) + make_ipv4_header(5, 6)) +
      make_section() + make_interface(101, 19) +
      make_pcapng_block(3, encode_u32({20}) + make_ipv4_header(7, 8).substr(0, 19));
  for (const std::string& bytes : {file, compress_gzip(file)}) {
    for (const std::size_t read_size : {1, 7, 4096}) {
      const DecodedInput input = decode_input(bytes, InputFormat::kPcap, read_size);
      ASSERT_OK(input.status);
      EXPECT_FALSE(input.statistics.is_truncated);
      // The last packet's padding must not complete its destination address.
      EXPECT_THAT(input.headers, ElementsAre(PacketHeader{1, 2, 0}, PacketHeader{3, 4, 0},
                                             PacketHeader{5, 6, 0}, PacketHeader{0, 0, 3}));
    }
  }
}

std::string make_option(std::uint16_t code, std::string value) {
  const std::string header = encode_u16({code, static_cast<std::uint16_t>(value.size())});
  value.resize(round_up(value.size(), 4));
  return header + value;
}

// An Ethernet record with an extension header, at 1,000.5 s.
std::string make_erf_record(std::uint16_t lost_count, std::uint8_t type = 2) {
  return encode_u32({0x80, 0xE8030000}) +
         encode_u16({static_cast<std::uint16_t>(0x8004 | type << 8), 64, lost_count, 34}) +
         std::string(10, 0) + make_ipv4_frame(1, 2) + "padd";
}

TEST(StreamSourceTest, EveryFormatGivesAPacketTheSameTimestamp) {
  const std::string frame = make_ipv4_frame(1, 2);
  const auto make_pcap = [&](std::uint32_t magic, std::uint32_t fraction) {
    return encode_u32({magic}) + make_pcap_file({}).substr(4) +
           encode_u32({1000, fraction, 34, 34}) + frame;
  };
  const auto make_pcapng = [&](const std::string& options, std::uint64_t ticks) {
    return make_section() + make_pcapng_block(1, encode_u32({0x10000, 0}) + options) +
           make_pcapng_block(6, encode_u32({0, ticks >> 32, ticks, 34, 34}) + frame);
  };
  for (const std::string& file :
       {make_pcap(0xA1B2C3D4, 500'000), make_pcap(0xA1B23C4D, 500'000'999),
        make_pcapng("", 1'000'500'000), make_pcapng(make_option(9, "\x09"), 1'000'500'000'123),
        make_pcapng(make_option(9, "\x81"), 2001),
        make_pcapng(make_option(9, "\x03") + make_option(14, encode_u32({0, 1000})), 500),
        make_erf_record(0), make_pcap_file({make_erf_record(0)}, 197)}) {
    const DecodedInput input = decode_input(file, InputFormat::kPcap);
    EXPECT_THAT(input.headers, ElementsAre(PacketHeader{1, 2, 0}));
    EXPECT_THAT(input.timestamps, ElementsAre(1'000'500'000));
  }
}

TEST(StreamSourceTest, RecordedDropsCountOnceAndKeepTheirPositionAtAnyReadSize) {
  const std::string packet = make_enhanced_packet(0, make_ipv4_frame(1, 2));
  const auto make_statistics = [](std::uint32_t interface_drops, std::uint32_t system_drops) {
    return make_pcapng_block(5, encode_u32({0, 0, 0}) +
                                    make_option(5, encode_u32({0, interface_drops})) +
                                    make_option(7, encode_u32({0, system_drops})));
  };
  const std::string pcapng =
      make_section() + make_interface(1) + packet +
      make_pcapng_block(6, encode_u32({0, 0, 0, 0, 0}) + make_option(4, encode_u32({0, 5}))) +
      make_statistics(2, 3) + packet + make_statistics(2, 10);
  const std::string erf = make_erf_record(0) + make_erf_record(0, 27) + make_erf_record(5) +
                          make_erf_record(9, 11) + make_erf_record(7, 48);
  for (const std::size_t read_size : {1, 4096}) {
    EXPECT_THAT(decode_input(pcapng, InputFormat::kPcap, read_size).losses,
                ElementsAre(std::pair(1, PacketLoss{5}), std::pair(3, PacketLoss{7})));
    const DecodedInput input = decode_input(erf, InputFormat::kPcap, read_size);
    EXPECT_EQ(input.headers.size(), 3U);
    EXPECT_THAT(input.losses, ElementsAre(std::pair(1, PacketLoss{5})));
  }
}

std::string make_tcp_frame(std::size_t data_bytes, std::uint16_t checksum = 0x1234) {
  return make_ethernet_frame(
      0x0800, make_ipv4_packet(1, 2, 6,
                               encode_u16({1, 2, 0, 0, 0, 0, 0x8010, 0, checksum, 0}) +
                                   std::string(12 + data_bytes, 0)));
}

TEST(StreamSourceTest, MergedPacketIsSplitByTheMtuOrReportedAsUnknownLoss) {
  constexpr std::uint16_t kPseudoHeaderSum = 1 + 2 + 6 + 32 + 2896;
  const std::string file =
      make_pcap_file({make_tcp_frame(1448), make_tcp_frame(2896, kPseudoHeaderSum),
                      make_tcp_frame(14'481), make_tcp_frame(0)});
  const DecodedInput unsplit = decode_input(file, InputFormat::kPcap);
  EXPECT_EQ(unsplit.headers.size(), 4U);
  EXPECT_THAT(unsplit.losses,
              ElementsAre(std::pair(1, PacketLoss{0, 1}), std::pair(2, PacketLoss{0, 1})));
  const DecodedInput split = decode_input(file, InputFormat::kPcap, {.mtu = 1500});
  EXPECT_EQ(split.headers, std::vector(1 + 2 + 11 + 1, PacketHeader{1, 2, 0}));
  EXPECT_EQ(split.total_loss, PacketLoss{});
  EXPECT_EQ(decode_input(make_pcap_file({make_tcp_frame(8948)}), InputFormat::kPcap).total_loss,
            PacketLoss{});
}

TEST(StreamSourceTest, MergedPacketIsSplitByTheSegmentSizeOfItsHandshake) {
  const auto make_syn = [](std::uint16_t source, std::uint16_t segment_bytes) {
    const auto destination = static_cast<std::uint16_t>(3 - source);
    return make_ethernet_frame(
        0x0800, make_ipv4_packet(source, destination, 6,
                                 encode_u16({source, destination, 0, 0, 0, 0, 0x7002, 0, 0, 0,
                                             0x0101, 0x0101, 0x0204, segment_bytes})));
  };
  const auto count_headers = [](const std::vector<std::string>& frames) {
    return decode_input(make_pcap_file(frames), InputFormat::kPcap, {.mtu = 1500}).headers.size();
  };
  // The options of a data packet take 12 bytes of each segment.
  const std::string large = make_tcp_frame(5240);
  const std::string small = make_tcp_frame(1048);
  EXPECT_EQ(count_headers({make_syn(2, 536), large, small}), 1U + 10 + 2);
  EXPECT_EQ(count_headers({make_syn(1, 536), large, small}), 1U + 10 + 1);
  EXPECT_EQ(count_headers({make_syn(2, 536), make_syn(2, 1460), large, small}), 2U + 4 + 1);

  // The sender's own size applies only if the sizes of its packets show that.
  const auto decode_after_syn = [&](const std::vector<std::size_t>& sizes) {
    std::vector frames = {make_syn(1, 536)};
    for (const std::size_t size : sizes) {
      frames.push_back(make_tcp_frame(size));
    }
    const DecodedInput input =
        decode_input(make_pcap_file(frames), InputFormat::kPcap, {.mtu = 1500});
    return std::pair(input.headers.size() - 1, input.total_loss.unknown_loss_count);
  };
  EXPECT_THAT(decode_after_syn({3 * 1448, 3000}), testing::Pair(3 + 3, 0));
  EXPECT_THAT(decode_after_syn({4 * 524, 3000}), testing::Pair(4 + 6, 0));
  EXPECT_THAT(decode_after_syn({3000}), testing::Pair(3, 1));
  EXPECT_THAT(decode_after_syn({4 * 524, 3 * 1448, 3 * 1448}), testing::Pair(4 + 3 + 3, 2));
  EXPECT_THAT(decode_after_syn({2 * 1448, 4 * 524, 4 * 524}), testing::Pair(2 + 4 + 4, 1));
}

TEST(StreamSourceTest, DropsAmongMergedPacketsAreALowerBound) {
  const std::string frame = make_tcp_frame(2898);
  const std::string merged =
      make_pcapng_block(6, encode_u32({0, 0, 0, frame.size(), frame.size()}) + frame);
  const std::string drops =
      make_pcapng_block(5, encode_u32({0, 0, 0}) + make_option(7, encode_u32({0, 3})));
  for (const std::string& blocks : {merged + drops, drops + merged}) {
    EXPECT_EQ(
        decode_input(make_section() + make_interface(1) + blocks, InputFormat::kPcap, {.mtu = 1500})
            .total_loss,
        (PacketLoss{3, 1}));
  }
}

TEST(StreamSourceTest, RemainderOfATunnelDatagramIsALossOnlyIfItHasAPacket) {
  const std::string vxlan = encode_u32({0x08000000, 0x100});
  const std::string ip = vxlan + make_ipv4_frame(1, 2) + std::string(26, 0);
  const std::string arp = vxlan + make_ethernet_frame(0x0806, std::string(46, 1));
  const std::string lldp = vxlan + make_ethernet_frame(0x88CC, std::string(200, 1));
  for (const auto& [payload, expected_count] :
       std::map<std::string, std::uint64_t>{{ip + std::string(80, 0), 0},
                                            {arp, 0},
                                            {lldp, 0},
                                            {ip + ip, 1},
                                            {arp + ip, 1},
                                            {lldp + ip, 1}}) {
    const std::string packet = make_ipv4_packet(7, 8, 17, make_udp_datagram(4789, payload));
    EXPECT_EQ(decode_input(make_pcap_file({packet}, 101), InputFormat::kPcap, DecodeOptions{true})
                  .total_loss,
              (PacketLoss{0, expected_count}));
  }
}

TEST(StreamSourceTest, MergedPacketInATunnelSharesTheMtuWithItsHeaders) {
  const auto make_file = [](std::uint16_t checksum) {
    return make_pcap_file({make_ipv4_packet(7, 8, 4, make_tcp_frame(2896, checksum).substr(14))},
                          101);
  };
  const std::string file = make_file(1 + 2 + 6 + 32 + 2896);
  for (const bool decapsulates : {false, true}) {
    EXPECT_EQ(decode_input(file, InputFormat::kPcap, {decapsulates, 1500}).headers.size(), 3U);
    EXPECT_EQ(decode_input(file, InputFormat::kPcap, DecodeOptions{decapsulates}).total_loss,
              (PacketLoss{0, 1}));
  }
  // A mirrored packet has its final checksum.
  EXPECT_EQ(decode_input(make_file(0), InputFormat::kPcap, {true, 2948}).headers.size(), 1U);
}

TEST(StreamSourceTest, ImpossiblePcapRecordIsAnError) {
  const std::string packet = make_ipv4_frame(1, 2);
  const std::string file = make_pcap_file({packet});
  for (const std::string& record : {std::string(16, 0), encode_u32({1 << 30, 0, 50'000, 34}),
                                    encode_u32({1 << 30, 1 << 30, 34, 34}) + packet}) {
    const DecodedInput input = decode_input(file + record, InputFormat::kPcap);
    EXPECT_EQ(input.headers.size(), 1U);
    EXPECT_FALSE(input.status.ok());
  }
  // A step of the clock, and a writer that leaves out the original length.
  EXPECT_OK(decode_input(file + encode_u32({1 << 30, 0, 34, 34}) + packet +
                             encode_u32({1 << 30, 0, 34, 0}) + packet,
                         InputFormat::kPcap)
                .status);
}

TEST(StreamSourceTest, ArchiveOrUnsupportedCompressionIsNoHdrStream) {
  const std::string noise(900, '\x77');
  const std::string zeros(900, 0);
  EXPECT_FALSE(decode_input(noise, InputFormat::kHdr, SIZE_MAX, "a.hdr.gz").status.ok());
  EXPECT_FALSE(decode_input("\x02\x21\x4C\x18" + noise, InputFormat::kHdr).status.ok());
  EXPECT_FALSE(
      decode_input(std::string(zeros).replace(257, 5, "ustar"), InputFormat::kHdr).status.ok());
  EXPECT_EQ(decode_input(zeros, InputFormat::kHdr, SIZE_MAX, "a.hdr.gz").headers.size(), 100U);
}

TEST(StreamSourceTest, HdrContentCheckIsIndependentOfTheReadSize) {
  for (const std::size_t size : {900, 9000}) {
    const std::string noise(size, '\x77');
    const std::string zeros(size, 0);
    for (const std::size_t read_size : {1, 13, 200}) {
      const auto decode_hdr = [&](const std::string& bytes, std::string_view file_name = {}) {
        return decode_input(bytes, InputFormat::kHdr, read_size, file_name);
      };
      EXPECT_FALSE(decode_hdr(noise, "a.hdr.gz").status.ok());
      EXPECT_FALSE(decode_hdr("PK\3\4" + noise).status.ok());
      EXPECT_FALSE(decode_hdr(std::string(zeros).replace(257, 5, "ustar")).status.ok());
      const DecodedInput valid = decode_hdr(std::string(zeros).replace(0, 4, "PK\3\4"));
      EXPECT_OK(valid.status);
      EXPECT_EQ(valid.headers.size(), size / sizeof(PacketHeader));
    }
  }
}

TEST(StreamSourceTest, ArchiveWithShortReadsGivesNoHeaders) {
  const std::string tar = std::string(9000, 0)
                              .replace(0, 5, "a.hdr")
                              .replace(100, 7, "0000644")
                              .replace(257, 5, "ustar");
  const std::string noise(9000, '\x17');
  for (const std::string& archive : {tar, "PK\3\4" + noise, "7z\xBC\xAF" + noise}) {
    for (const std::size_t read_size : {1, 13, 200}) {
      const DecodedInput decoded = decode_input(archive, InputFormat::kHdr, read_size);
      EXPECT_FALSE(decoded.status.ok());
      EXPECT_EQ(decoded.headers.size(), 0U);
    }
  }
}

TEST(StreamSourceTest, TruncatedFileGivesCompletePackets) {
  const std::string packet = make_ipv4_frame(1, 2);
  const std::vector<std::pair<std::string, std::string>> formats = {
      {make_pcap_file({}), make_pcap_file({packet}).substr(24)},
      {make_section() + make_interface(1), make_enhanced_packet(0, packet)}};
  for (const auto& [file_header, record] : formats) {
    const std::string records = record + record;
    for (std::size_t size = 0; size <= records.size(); ++size) {
      const DecodedInput input =
          decode_input(file_header + records.substr(0, size), InputFormat::kPcap);
      ASSERT_OK(input.status);
      EXPECT_EQ(input.headers.size(), size / record.size());
      EXPECT_EQ(input.statistics.is_truncated, size % record.size() != 0);
    }
  }
}

TEST(StreamSourceTest, ReadsConcatenatedPcapFiles) {
  const std::string files = make_pcap_file({make_ipv4_frame(1, 2)}) + encode_u32({0, 1, 0, 0}) +
                            make_pcap_file({}) + make_pcap_file({make_ipv4_header(3, 4)}, 101);
  for (const std::size_t read_size : {1, 4096}) {
    const DecodedInput input = decode_input(files, InputFormat::kPcap, read_size);
    ASSERT_OK(input.status);
    EXPECT_THAT(input.headers,
                ElementsAre(PacketHeader{1, 2, 0}, PacketHeader{0, 0, 3}, PacketHeader{3, 4, 0}));
  }
}

TEST(StreamSourceTest, ReadsRecordLargerThanBuffer) {
  const std::string large_packet = make_ipv4_frame(1, 2) + std::string(900'000, 'x');
  const DecodedInput input =
      decode_input(make_pcap_file({large_packet, make_ipv4_frame(3, 4)}), InputFormat::kPcap);
  EXPECT_THAT(input.headers, ElementsAre(PacketHeader{1, 2, 0}, PacketHeader{3, 4, 0}));
}

TEST(StreamSourceTest, IgnoresFrameCheckSequenceBitsOfLinkType) {
  EXPECT_THAT(
      decode_input(make_pcap_file({make_ipv4_frame(1, 2)}, 0x24000001), InputFormat::kPcap).headers,
      ElementsAre(PacketHeader{1, 2, 0}));
}

TEST(StreamSourceTest, ErrorNamesCauseAndFollowsIntactPackets) {
  const std::string packet = make_ipv4_frame(1, 2);
  const std::string pcapng = make_section() + make_interface(1) + make_enhanced_packet(0, packet);
  expect_error("", 0, "not a pcap or pcapng capture");
  expect_error(std::string(100, 'x'), 0, "not a pcap or pcapng capture");
  expect_error(make_pcap_file({packet}, 147), 0, "unsupported link type 147");
  expect_error(make_pcap_file({packet}) + encode_u32({0, 0, UINT32_MAX, 0}), 1,
               "captured length exceeds");
  expect_error(pcapng + make_interface(189) + make_enhanced_packet(1, packet), 1, "link type 189");
  expect_error(pcapng + make_enhanced_packet(1, packet), 1, "interface id");
  expect_error(pcapng + make_section() + make_enhanced_packet(0, packet), 1, "interface id");
  expect_error(pcapng + make_pcapng_block(6, encode_u32({0, 0, 0, 4, 4})), 1, "captured length");
  expect_error(pcapng + encode_u32({6, 12, 12}), 1, "invalid length (after 1 packets)");
  expect_error(pcapng + encode_u32({9, 12, 16}), 1, "trailer");
  expect_error(pcapng + encode_u32({0x0A0D0D0A, 28, 0}), 1, "byte-order magic");

  std::string compressed = compress_gzip(pcapng);
  compressed[compressed.size() - 6] ^= 1;
  expect_error(compressed, 0, "corrupt gzip data");
}

TEST(StreamSourceTest, ReadsConcatenatedGzipMembers) {
  const std::string headers = make_random_bytes(900'000);
  const std::string file =
      compress_gzip(headers.substr(0, 10)) + compress_gzip("") + compress_gzip(headers.substr(10));
  const DecodedInput input = decode_input(file, InputFormat::kHdr);
  ASSERT_OK(input.status);
  EXPECT_FALSE(input.statistics.is_truncated);
  EXPECT_TRUE(encode_headers(input) == headers);
}

TEST(StreamSourceTest, IgnoresZeroPaddingAfterGzipMembers) {
  const std::string member = compress_gzip(make_random_bytes(90)) + std::string(512, 0);
  const DecodedInput input = decode_input(member + member, InputFormat::kHdr);
  ASSERT_OK(input.status);
  EXPECT_EQ(input.headers.size(), 20U);
  EXPECT_FALSE(input.statistics.is_truncated);
}

TEST(StreamSourceTest, TruncatedGzipMemberIsAnError) {
  const std::string member = compress_gzip(make_random_bytes(90));
  for (std::size_t size = 1; size < member.size(); ++size) {
    const DecodedInput input = decode_input(member + member.substr(0, size), InputFormat::kHdr);
    ASSERT_FALSE(input.status.ok()) << size;
    EXPECT_THAT(input.status.error().message, HasSubstr("no checksum"));
  }
}

TEST(StreamSourceTest, BufferingReturnsNothingOfAnUnverifiedGzipMember) {
  const std::string headers = make_random_bytes(900'000);
  const std::string member = compress_gzip(headers);
  std::string corrupt_member = member;
  corrupt_member[1000] ^= 1;
  const auto decode_members = [&](const std::string& last_member) {
    return decode_input(member + compress_gzip("") + std::string(512, 0) + last_member,
                        InputFormat::kHdr, 4093, "", MemberBuffering{1'000'000});
  };

  EXPECT_TRUE(encode_headers(decode_members(member)) == headers + headers);
  const std::string truncated_member = member.substr(0, member.size() - 1);
  for (const std::string& refused :
       {corrupt_member, truncated_member, compress_gzip(headers + headers)}) {
    const DecodedInput input = decode_members(refused);
    EXPECT_FALSE(input.status.ok());
    EXPECT_TRUE(encode_headers(input) == headers);
  }
}

TEST(StreamSourceTest, HdrStreamMayBeginWithGzipSignature) {
  const std::string headers = encode_u32({0x1F8B0800}) + make_random_bytes(8996);
  EXPECT_EQ(encode_headers(decode_input(headers, InputFormat::kHdr)), headers);
  EXPECT_EQ(decode_input(headers.substr(0, 9), InputFormat::kHdr).headers.size(), 1U);

  std::string ambiguous = compress_gzip("");
  ambiguous.resize(round_up(ambiguous.size(), sizeof(PacketHeader)));
  EXPECT_EQ(encode_headers(decode_input(ambiguous, InputFormat::kHdr, SIZE_MAX, "a.hdr")),
            ambiguous);
}

TEST(StreamSourceTest, GzipWithEarlyCorruptionIsNotTakenForHeaders) {
  std::string file = compress_gzip(make_random_bytes(900));
  file[100] ^= 1;
  const DecodedInput input = decode_input(file, InputFormat::kHdr);
  EXPECT_TRUE(input.headers.empty());
  EXPECT_FALSE(input.status.ok());
}

TEST(StreamSourceTest, OtherFormatsAreNotTakenForHeaders) {
  const std::string content = make_random_bytes(900);
  for (const std::string& file : {make_pcap_file({content}), compress_gzip(content)}) {
    const DecodedInput input = decode_input(file, InputFormat::kHdr, SIZE_MAX, "a.hdr");
    ASSERT_FALSE(input.status.ok());
    EXPECT_THAT(input.status.error().message, HasSubstr("not a .hdr stream"));
    EXPECT_EQ(
        decode_input(file.substr(0, 8) + std::string(892, 0), InputFormat::kHdr).headers.size(),
        100U);
  }
}

TEST(StreamSourceTest, PartialHdrRecordIsTruncated) {
  const DecodedInput input = decode_input(make_random_bytes(26), InputFormat::kHdr, 5);
  EXPECT_EQ(input.headers.size(), 2U);
  EXPECT_TRUE(input.statistics.is_truncated);
}

TEST(StreamSourceTest, OpenPipeDeliversEachPacketAndEndsOnStop) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor writer(descriptors[1]);
  const std::string file = make_pcap_file({make_ipv4_frame(1, 2), make_ipv4_frame(3, 4)});
  StopFlag stop = false;

  ASSERT_OK(write_all(writer.get(), as_byte_span(file).first(file.size() - 1)));
  const auto source = make_stream_source(
      make_descriptor_source(FileDescriptor(descriptors[0]), stop), InputFormat::kPcap);
  EXPECT_EQ(decode_packet(source->read_records().value().packets.back()), (PacketHeader{1, 2, 0}));
  ASSERT_OK(write_all(writer.get(), as_byte_span(file).last(1)));
  EXPECT_EQ(decode_packet(source->read_records().value().packets.front()), (PacketHeader{3, 4, 0}));
  stop = true;
  EXPECT_TRUE(source->read_records().value().is_end);
}

}  // namespace
}  // namespace trafmat
