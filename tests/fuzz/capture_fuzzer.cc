#include "capture/decoding/packet_decoder.h"
#include "fuzz/fuzz_target.h"
#include "support/capture_samples.h"

namespace trafmat {

std::vector<std::string> make_seed_inputs() {
  const std::string packet = make_udp_frame(make_sflow_datagram(1, 1, {}));
  const std::string pcap = make_pcap_file({packet, make_ipv4_frame(1, 2)});
  const std::string pcapng =
      make_pcapng_block(0x0A0D0D0A, encode_u32({0x1A2B3C4D, 0x00010000, 0, 0})) +
      make_pcapng_block(1, encode_u32({0x00010000, 0})) +
      make_pcapng_block(6, encode_u32({0, 0, 0, packet.size(), 0}) + packet) +
      make_pcapng_block(3, encode_u32({packet.size()}) + packet);
  const std::string erf = encode_u32({0, 1, 0x02000000 | (18 + packet.size()), packet.size()}) +
                          encode_u16({0}) + packet;
  const std::string gre = make_ipv4_packet(1, 2, 47, encode_u16({0, 0x6558}) + packet);
  const std::string vxlan =
      make_ipv4_packet(1, 2, 17, make_udp_datagram(4789, encode_u32({0x08000000, 0}) + packet));
  return {packet, pcap, pcapng, compress_gzip(pcap), erf, gre, vxlan};
}

void test_input(ByteSpan input) {
  // Within a file's read buffer, AddressSanitizer cannot see a read past the end of a packet.
  for (int index = 0; index <= static_cast<int>(LinkLayer::kMpls); ++index) {
    const CapturedPacket packet{static_cast<LinkLayer>(index), input};
    const PacketHeader header = decode_packet(packet);
    TRAFMAT_CHECK(header.status == 0 || (header.source == 0 && header.destination == 0));
    TRAFMAT_CHECK(find_counted_packet(packet, true).bytes.size() <= input.size());
  }
  for (const InputFormat format :
       {InputFormat::kHdr, InputFormat::kPcap, InputFormat::kSflow, InputFormat::kIpfix}) {
    const DecodedInput whole = decode_input(as_string_view(input), format);
    const DecodedInput fragmented =
        decode_input(as_string_view(input), format, 13, "", MemberBuffering{SIZE_MAX});
    TRAFMAT_CHECK(whole.status.ok() == fragmented.status.ok());
    TRAFMAT_CHECK(!whole.status.ok() || whole.headers == fragmented.headers);
    TRAFMAT_CHECK(!whole.status.ok() || whole.losses == fragmented.losses);
  }
}

}  // namespace trafmat
