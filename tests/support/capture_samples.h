#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <map>
#include <string>
#include <vector>

#include "capture/record_decoder.h"
#include "capture/stream_source.h"

// Builders of packets, capture files and sFlow datagrams, and a reader for them.
namespace trafmat {

// Big-endian fields.
[[nodiscard]] std::string encode_u16(std::initializer_list<std::uint16_t> values);
[[nodiscard]] std::string encode_u32(std::initializer_list<std::size_t> values);

[[nodiscard]] std::string make_ipv4_header(std::uint32_t source, std::uint32_t destination);
[[nodiscard]] std::string make_ipv4_packet(std::uint32_t source, std::uint32_t destination,
                                           std::uint8_t protocol, const std::string& payload,
                                           std::uint16_t fragment_field = 0);
[[nodiscard]] std::string make_ethernet_frame(std::uint16_t type, const std::string& payload);
[[nodiscard]] std::string make_ipv4_frame(std::uint32_t source, std::uint32_t destination);
[[nodiscard]] std::string make_udp_datagram(std::uint16_t port, const std::string& payload);
[[nodiscard]] std::string make_udp_frame(const std::string& payload, std::uint32_t sender = 1);

// Big-endian files.
[[nodiscard]] std::string make_pcap_file(const std::vector<std::string>& packets,
                                         std::uint32_t link_type = 1);
[[nodiscard]] std::string make_pcapng_block(std::uint32_t type, std::string body);

struct FlowSampleFields {
  std::uint32_t sequence = 1;
  std::uint32_t source = 2;
  std::uint32_t drop_count = 0;
  std::uint32_t input = 4;
  std::uint32_t output = 5;
};

// An sFlow sample or record.
[[nodiscard]] std::string make_sflow_element(std::uint32_t format, std::string data);
[[nodiscard]] std::string make_sflow_header_record(const std::string& packet,
                                                   std::uint32_t header_protocol = 1);
[[nodiscard]] std::string make_sflow_flow_sample(std::uint32_t sampling_rate,
                                                 const std::vector<std::string>& records,
                                                 const FlowSampleFields& fields = {});
[[nodiscard]] std::string make_sflow_datagram(std::uint32_t agent, std::uint32_t sequence,
                                              const std::vector<std::string>& samples,
                                              std::uint32_t uptime_ms = 1000);

[[nodiscard]] std::string make_ipfix_set(std::uint16_t id, const std::string& records);
[[nodiscard]] std::string make_ipfix_message(std::uint32_t sequence, const std::string& sets);

// The member has every optional header field.
[[nodiscard]] std::string compress_gzip(const std::string& bytes);

struct DecodedInput {
  std::vector<PacketHeader> headers;  // Up to the end or the error.
  std::vector<std::uint32_t> sampling_rates;
  std::vector<CaptureTime> timestamps;       // Of the records.
  std::map<std::size_t, PacketLoss> losses;  // By the index of the header that each precedes.
  PacketLoss total_loss;
  Status status;
  InputStatistics statistics;
};

[[nodiscard]] DecodedInput read_all_headers(RecordSource& source,
                                            InputFormat format = InputFormat::kPcap,
                                            const DecodeOptions& options = {},
                                            const DecodedInputTraits& traits = {});

// Decodes `bytes` as if each read returned at most `read_size` bytes.
[[nodiscard]] DecodedInput decode_input(std::string_view bytes, InputFormat format,
                                        std::size_t read_size = SIZE_MAX,
                                        std::string_view file_name = {},
                                        std::optional<MemberBuffering> buffering = {},
                                        const DecodeOptions& options = {});
[[nodiscard]] DecodedInput decode_input(std::string_view bytes, InputFormat format,
                                        const DecodeOptions& options);

}  // namespace trafmat
