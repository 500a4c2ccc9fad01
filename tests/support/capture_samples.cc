#include "support/capture_samples.h"

#define ZLIB_CONST
#include <zlib.h>

#include <algorithm>
#include <array>
#include <numeric>

namespace trafmat {
namespace {

class MemorySource final : public ByteSource {
 public:
  MemorySource(ByteSpan bytes, std::size_t read_size) : bytes_(bytes), read_size_(read_size) {}

  Result<std::size_t> read_bytes(std::span<std::uint8_t> output) override {
    const std::size_t count = std::min({bytes_.size(), output.size(), read_size_});
    std::ranges::copy(bytes_.first(count), output.begin());
    bytes_ = bytes_.subspan(count);
    return count;
  }

 private:
  ByteSpan bytes_;
  std::size_t read_size_;
};

std::string encode_list(const std::vector<std::string>& elements) {
  return std::accumulate(elements.begin(), elements.end(), encode_u32({elements.size()}));
}

}  // namespace

std::string encode_u16(std::initializer_list<std::uint16_t> values) {
  std::string bytes;
  for (const std::uint16_t value : values) {
    bytes += {static_cast<char>(value >> 8), static_cast<char>(value)};
  }
  return bytes;
}

std::string encode_u32(std::initializer_list<std::size_t> values) {
  std::string bytes;
  for (const std::size_t value : values) {
    bytes +=
        encode_u16({static_cast<std::uint16_t>(value >> 16), static_cast<std::uint16_t>(value)});
  }
  return bytes;
}

std::string make_ipv4_header(std::uint32_t source, std::uint32_t destination) {
  return encode_u32({0x45000000, 0, 0x40110000, source, destination});  // The protocol is UDP.
}

std::string make_ethernet_frame(std::uint16_t type, const std::string& payload) {
  return std::string(12, '\x02') + encode_u16({type}) + payload;
}

std::string make_ipv4_frame(std::uint32_t source, std::uint32_t destination) {
  return make_ethernet_frame(0x0800, make_ipv4_header(source, destination));
}

std::string make_udp_frame(const std::string& payload) {
  const auto length = static_cast<std::uint16_t>(8 + payload.size());
  return make_ipv4_frame(1, 2) + encode_u16({50000, 6343, length, 0}) + payload;
}

std::string make_pcap_file(const std::vector<std::string>& packets, std::uint32_t link_type) {
  std::string file = encode_u32({0xA1B2C3D4, 0x00020004, 0, 0, 65535, link_type});
  for (const std::string& packet : packets) {
    file += encode_u32({0, 0, packet.size(), packet.size()});
    file += packet;
  }
  return file;
}

std::string make_pcapng_block(std::uint32_t type, std::string body) {
  body.resize(round_up(body.size(), 4));
  return encode_u32({type, body.size() + 12}) + body + encode_u32({body.size() + 12});
}

std::string make_sflow_element(std::uint32_t format, std::string data) {
  data.resize(round_up(data.size(), 4));
  return encode_u32({format, data.size()}) + data;
}

std::string make_sflow_header_record(const std::string& packet, std::uint32_t header_protocol) {
  return make_sflow_element(1, encode_u32({header_protocol, 1500, 4, packet.size()}) + packet);
}

std::string make_sflow_flow_sample(std::uint32_t sampling_rate,
                                   const std::vector<std::string>& records) {
  return make_sflow_element(1,
                            encode_u32({1, 2, sampling_rate, 3, 0, 4, 5}) + encode_list(records));
}

std::string make_sflow_datagram(std::uint32_t agent, std::uint32_t sequence,
                                const std::vector<std::string>& samples) {
  return encode_u32({5, 1, agent, 0, sequence, 1000}) + encode_list(samples);
}

std::string compress_gzip(const std::string& bytes) {
  z_stream stream{};
  TRAFMAT_CHECK(deflateInit2(&stream, 1, Z_DEFLATED, MAX_WBITS + 16, 8, Z_DEFAULT_STRATEGY) ==
                Z_OK);
  std::array<Bytef, 5> text = {"name"};
  gz_header header{
      .extra = text.data(), .extra_len = 4, .name = text.data(), .comment = text.data(), .hcrc = 1};
  deflateSetHeader(&stream, &header);
  std::string compressed(deflateBound(&stream, bytes.size()), '\0');
  stream.next_in = as_byte_span(bytes).data();
  stream.avail_in = static_cast<uInt>(bytes.size());
  stream.next_out = reinterpret_cast<Bytef*>(compressed.data());
  stream.avail_out = static_cast<uInt>(compressed.size());
  TRAFMAT_CHECK(deflate(&stream, Z_FINISH) == Z_STREAM_END);
  compressed.resize(stream.total_out);
  deflateEnd(&stream);
  return compressed;
}

DecodedInput read_all_headers(HeaderSource& source) {
  DecodedInput decoded;
  auto headers = source.read_headers();
  for (; headers.ok() && !headers->empty(); headers = source.read_headers()) {
    decoded.headers.insert(decoded.headers.end(), headers->begin(), headers->end());
  }
  if (!headers.ok()) {
    decoded.status = headers.error();
  }
  decoded.statistics = source.get_statistics();
  return decoded;
}

DecodedInput decode_input(std::string_view bytes, InputFormat format, std::size_t read_size,
                          std::string_view file_name, std::optional<MemberBuffering> buffering) {
  const auto source = open_stream_source(
      std::make_unique<MemorySource>(as_byte_span(bytes), read_size), format, file_name, buffering);
  return source.ok() ? read_all_headers(**source) : DecodedInput{.status = source.error()};
}

}  // namespace trafmat
