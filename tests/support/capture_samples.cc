#include "support/capture_samples.h"

#define ZLIB_CONST
#include <zlib.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "capture/decoding/ip_packet.h"
#include "capture/input_reader.h"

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
  return make_ipv4_packet(source, destination, kUdpProtocol, "");
}

std::string make_ipv4_packet(std::uint32_t source, std::uint32_t destination, std::uint8_t protocol,
                             const std::string& payload, std::uint16_t fragment_field) {
  std::string header = encode_u32({0x45000014 + payload.size(), fragment_field,
                                   0x40000000U | protocol << 16, source, destination});
  const auto checksum = static_cast<std::uint16_t>(~sum_checksum_words(as_byte_span(header)));
  return header.replace(10, 2, encode_u16({checksum})) + payload;
}

std::string make_ethernet_frame(std::uint16_t type, const std::string& payload) {
  return std::string(12, '\x02') + encode_u16({type}) + payload;
}

std::string make_ipv4_frame(std::uint32_t source, std::uint32_t destination) {
  return make_ethernet_frame(0x0800, make_ipv4_header(source, destination));
}

std::string make_udp_datagram(std::uint16_t port, const std::string& payload) {
  return encode_u16({50000, port, static_cast<std::uint16_t>(8 + payload.size()), 0}) + payload;
}

std::string make_udp_frame(const std::string& payload, std::uint32_t sender) {
  return make_ethernet_frame(
      0x0800, make_ipv4_packet(sender, 2, kUdpProtocol, make_udp_datagram(6343, payload)));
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
                                   const std::vector<std::string>& records,
                                   const FlowSampleFields& fields) {
  return make_sflow_element(1, encode_u32({fields.sequence, fields.source, sampling_rate, 3,
                                           fields.drop_count, fields.input, fields.output}) +
                                   encode_list(records));
}

std::string make_sflow_datagram(std::uint32_t agent, std::uint32_t sequence,
                                const std::vector<std::string>& samples, std::uint32_t uptime_ms) {
  return encode_u32({5, 1, agent, 0, sequence, uptime_ms}) + encode_list(samples);
}

std::string make_ipfix_set(std::uint16_t id, const std::string& records) {
  return encode_u16({id, static_cast<std::uint16_t>(4 + records.size())}) + records;
}

std::string make_ipfix_message(std::uint32_t sequence, const std::string& sets) {
  return encode_u16({10, static_cast<std::uint16_t>(16 + sets.size())}) +
         encode_u32({0, sequence, 1}) + sets;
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

DecodedInput read_all_headers(RecordSource& source, InputFormat format,
                              const DecodeOptions& options, const DecodedInputTraits& traits) {
  struct TimestampRecorder final : RecordSource {
    Result<RecordBatch> read_records() override {
      TRAFMAT_ASSIGN(const RecordBatch batch, source->read_records());
      std::ranges::transform(batch.packets, std::back_inserter(timestamps),
                             &CapturedPacket::timestamp);
      return batch;
    }
    InputStatistics get_statistics() override { return source->get_statistics(); }

    RecordSource* source = nullptr;
    std::vector<CaptureTime> timestamps;
  } recorder;
  recorder.source = &source;
  const auto decoder = RecordDecoder::create(format, options);
  if (!decoder.ok()) {
    return {.status = decoder.error()};
  }
  HeaderReader reader(recorder, **decoder, /*is_continued=*/false);
  (*decoder)->begin_input(traits);
  DecodedInput decoded;
  while (decoded.status.ok() && !reader.is_at_end()) {
    HeaderBatch batch;
    decoded.status = reader.read_batch(batch);
    if (!batch.loss.is_empty()) {
      decoded.losses[decoded.headers.size()] += batch.loss;
      decoded.total_loss += batch.loss;
    }
    std::ranges::copy(batch.headers, std::back_inserter(decoded.headers));
    std::ranges::copy(batch.sampling_rates, std::back_inserter(decoded.sampling_rates));
  }
  decoded.timestamps = std::move(recorder.timestamps);
  decoded.statistics = reader.get_statistics();
  return decoded;
}

DecodedInput decode_input(std::string_view bytes, InputFormat format, std::size_t read_size,
                          std::string_view file_name, std::optional<MemberBuffering> buffering,
                          const DecodeOptions& options) {
  const auto source =
      make_stream_source(std::make_unique<MemorySource>(as_byte_span(bytes), read_size), format,
                         file_name, buffering, options);
  return read_all_headers(*source, format, options);
}

DecodedInput decode_input(std::string_view bytes, InputFormat format,
                          const DecodeOptions& options) {
  return decode_input(bytes, format, SIZE_MAX, {}, {}, options);
}

}  // namespace trafmat
