#include "capture/decoding/ip_packet.h"

#include <algorithm>

#include "capture/files/packet_reader.h"

namespace trafmat {
namespace {

// Returns the total length.
std::size_t read_ipv4_header(PacketReader& reader, IpPayload& payload) {
  const std::size_t header_bytes = get_ipv4_header_bytes(reader.read_bytes(2));
  const std::size_t total_bytes = reader.read_u16();
  payload.fragment_id = reader.read_u16();
  const std::size_t flags_and_offset = reader.read_u16();
  payload.fragment_offset = (flags_and_offset & 0x1FFF) * 8;
  payload.has_more_fragments = (flags_and_offset & 0x2000) != 0;
  payload.protocol = static_cast<std::uint8_t>(reader.read_u16());  // After the time to live.
  reader.skip_bytes(2);
  payload.addresses = reader.read_bytes(8);
  reader.skip_bytes(header_bytes - kMinIpv4HeaderBytes);
  return total_bytes;
}

// Returns the total length, or 0 if the payload length is 0.
std::size_t read_ipv6_headers(PacketReader& reader, IpPayload& payload) {
  constexpr std::uint8_t kHopByHop = 0;
  constexpr std::uint8_t kRouting = 43;
  constexpr std::uint8_t kFragment = 44;
  constexpr std::uint8_t kDestinationOptions = 60;
  reader.skip_bytes(4);
  const std::size_t payload_bytes = reader.read_u16();
  payload.protocol = reader.read_u8();
  reader.skip_bytes(1);
  payload.addresses = reader.read_bytes(32);
  while (!reader.is_overrun() && (payload.protocol == kHopByHop || payload.protocol == kRouting ||
                                  payload.protocol == kDestinationOptions)) {
    payload.protocol = reader.read_u8();
    reader.skip_bytes(std::size_t{reader.read_u8()} * 8 + 6);
  }
  if (payload.protocol == kFragment) {
    payload.protocol = static_cast<std::uint8_t>(reader.read_u16() >> 8);
    const std::size_t offset_and_flags = reader.read_u16();
    payload.fragment_offset = offset_and_flags & 0xFFF8;
    payload.has_more_fragments = (offset_and_flags & 1) != 0;
    payload.fragment_id = reader.read_u32();
  }
  return payload_bytes == 0 ? 0 : kIpv6HeaderBytes + payload_bytes;
}

}  // namespace

std::optional<IpPayload> find_ip_payload(const NetworkPacket& packet) {
  if (packet.status != HeaderStatus::kValid && packet.status != HeaderStatus::kIpv6) {
    return std::nullopt;
  }
  PacketReader reader(packet.bytes);
  IpPayload payload;
  std::size_t total_bytes = packet.status == HeaderStatus::kValid
                                ? read_ipv4_header(reader, payload)
                                : read_ipv6_headers(reader, payload);
  if (total_bytes == 0) {  // Segmentation offload leaves the length to the interface.
    total_bytes = packet.bytes.size() + packet.uncaptured_bytes;
  }
  payload.header_bytes = packet.bytes.size() - reader.get_remaining().size();
  if (reader.is_overrun() || total_bytes < payload.header_bytes) {
    return std::nullopt;
  }
  payload.wire_bytes = total_bytes - payload.header_bytes;
  payload.bytes = reader.read_bytes(payload.wire_bytes);
  return payload;
}

std::optional<UdpDatagram> find_udp_datagram(const IpPayload& payload) {
  PacketReader reader(payload.bytes);
  const std::uint16_t source_port = reader.read_u16();
  const std::uint16_t destination_port = reader.read_u16();
  const std::size_t datagram_bytes = reader.read_u32() >> 16;
  if (payload.protocol != kUdpProtocol || payload.fragment_offset != 0 || reader.is_overrun() ||
      datagram_bytes < kUdpHeaderBytes) {
    return std::nullopt;
  }
  return UdpDatagram{source_port, destination_port,
                     reader.read_bytes(datagram_bytes - kUdpHeaderBytes)};
}

std::uint16_t sum_checksum_words(ByteSpan bytes, std::uint64_t initial) {
  std::uint64_t sum = initial;
  for (std::size_t offset = 0; offset + 2 <= bytes.size(); offset += 2) {
    sum += boost::endian::load_big_u16(&bytes[offset]);
  }
  return static_cast<std::uint16_t>(sum == 0 ? 0 : (sum - 1) % UINT16_MAX + 1);
}

bool has_ipv4_checksum(ByteSpan bytes) {
  return !bytes.empty() && has_ipv4_version_and_length(bytes) &&
         bytes.size() >= get_ipv4_header_bytes(bytes) &&
         sum_checksum_words(bytes.first(get_ipv4_header_bytes(bytes))) == UINT16_MAX;
}

}  // namespace trafmat
