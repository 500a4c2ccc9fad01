#include <bzlib.h>
#include <lz4frame.h>
#include <lzma.h>
#include <zstd.h>

#include "capture/decoding/packet_decoder.h"
#include "capture/record_buffer.h"
#include "collector/ledger/record_key.h"
#include "fuzz/fuzz_target.h"
#include "support/capture_samples.h"

namespace trafmat {
namespace {

// Returns two members of each format, because a decompressor is reset between them.
std::vector<std::string> compress_in_every_format(std::string bytes) {
  std::vector<std::string> streams = {compress_gzip(bytes) + compress_gzip(bytes)};
  std::string buffer(1 << 17, 0);
  const auto add_stream = [&](std::size_t size) {
    streams.push_back(buffer.substr(0, size) + buffer.substr(0, size));
  };
  add_stream(ZSTD_compress(buffer.data(), buffer.size(), bytes.data(), bytes.size(), 1));
  add_stream(LZ4F_compressFrame(buffer.data(), buffer.size(), bytes.data(), bytes.size(), nullptr));
  auto bzip2_size = static_cast<unsigned>(buffer.size());
  TRAFMAT_CHECK(BZ2_bzBuffToBuffCompress(buffer.data(), &bzip2_size, bytes.data(), bytes.size(), 1,
                                         0, 0) == BZ_OK);
  add_stream(bzip2_size);
  std::size_t xz_size = 0;
  TRAFMAT_CHECK(lzma_easy_buffer_encode(0, LZMA_CHECK_CRC32, nullptr, as_byte_span(bytes).data(),
                                        bytes.size(),
                                        reinterpret_cast<std::uint8_t*>(buffer.data()), &xz_size,
                                        buffer.size()) == LZMA_OK);
  add_stream(xz_size);
  return streams;
}

}  // namespace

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
  std::vector<std::string> seeds = compress_in_every_format(pcap);
  seeds.insert(seeds.end(), {packet, pcap, pcapng, erf, gre, vxlan});
  return seeds;
}

void test_input(ByteSpan input) {
  // Within a file's read buffer, AddressSanitizer cannot see a read past the end of a packet.
  for (int index = 0; index <= static_cast<int>(LinkLayer::kMpls); ++index) {
    const CapturedPacket packet{static_cast<LinkLayer>(index), input};
    const PacketHeader header = decode_packet(packet);
    TRAFMAT_CHECK(header.status == 0 || (header.source == 0 && header.destination == 0));
    TRAFMAT_CHECK(find_counted_packet(packet, true).bytes.size() <= input.size());
    for (const bool decapsulates : {false, true}) {
      const RecordBuffer buffer({.packets = {&packet, 1}}, InputFormat::kPcap, {decapsulates});
      std::vector<CapturedPacket> copies;
      TRAFMAT_CHECK(
          decode_packet_fields(buffer.expand_records(copies).packets.front(), decapsulates) ==
          decode_packet_fields(packet, decapsulates));
      std::vector<RecordKey> expected_keys;
      std::vector<RecordKey> keys;
      compute_record_keys({&packet, 1}, InputFormat::kPcap, expected_keys);
      compute_record_keys(copies, InputFormat::kPcap, keys);
      TRAFMAT_CHECK(keys == expected_keys);
    }
  }
  if (const auto buffer = RecordBuffer::parse_bytes(std::string(as_string_view(input)));
      buffer.ok()) {
    std::vector<CapturedPacket> packets;
    TRAFMAT_CHECK(buffer->expand_records(packets).get_record_count() <= input.size());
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
