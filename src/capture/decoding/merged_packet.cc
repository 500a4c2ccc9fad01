#include "capture/decoding/merged_packet.h"

#include <algorithm>

#include "capture/decoding/link_decoder.h"
#include "capture/decoding/tunnel_decoder.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxJumboBytes = 9216;
// The least tunnel, IPv4 and UDP headers. Ethernet's padding and checksum are shorter.
constexpr std::size_t kMinDatagramBytes = 36;

// Returns 0 if the length is unknown.
std::size_t get_transport_header_bytes(std::uint8_t protocol, ByteSpan captured) {
  constexpr std::size_t kTcpLengthOffset = 12;
  if (protocol == kTcpProtocol && captured.size() > kTcpLengthOffset) {
    return static_cast<std::size_t>(captured[kTcpLengthOffset] >> 4) * 4;
  }
  return protocol == kUdpProtocol ? kUdpHeaderBytes : 0;
}

// A jumbo frame from the wire is complete. In a merged packet, the host leaves the IPv4 length 0,
// or only the pseudo-header's sum in the checksum field.
bool is_left_to_offload(const NetworkPacket& packet, const IpPayload& payload) {
  if (packet.status == HeaderStatus::kValid && boost::endian::load_big_u16(&packet.bytes[2]) == 0) {
    return true;
  }
  const std::size_t checksum_offset = payload.protocol == kTcpProtocol ? 16 : 6;
  if (payload.bytes.size() < checksum_offset + 2) {
    return false;
  }
  const std::uint16_t checksum = boost::endian::load_big_u16(&payload.bytes[checksum_offset]);
  // Some drivers leave the length out of the sum.
  return checksum == sum_checksum_words(payload.addresses, payload.protocol + payload.wire_bytes) ||
         checksum == sum_checksum_words(payload.addresses, payload.protocol);
}

// Returns whether an IP packet of at most `max_bytes` plausibly begins at the start of `bytes`.
bool has_ip_header(ByteSpan bytes, std::size_t max_bytes) {
  if (bytes[0] >> 4 == 6) {
    constexpr std::uint8_t kIcmpv6Protocol = 58;
    return kIpv6HeaderBytes + boost::endian::load_big_u16(&bytes[4]) <= max_bytes &&
           (bytes[6] == kTcpProtocol || bytes[6] == kUdpProtocol || bytes[6] == kIcmpv6Protocol);
  }
  constexpr std::uint16_t kDontFragment = 0x4000;
  return has_ipv4_version_and_length(bytes) && has_ipv4_total_length(bytes.data()) &&
         boost::endian::load_big_u16(&bytes[2]) <= max_bytes &&
         ((boost::endian::load_big_u16(&bytes[6]) & ~kDontFragment) == 0 ||
          has_ipv4_checksum(bytes));
}

bool contains_ip_header(ByteSpan bytes, std::size_t uncaptured_bytes) {
  for (; bytes.size() >= kMinIpv4HeaderBytes; bytes = bytes.subspan(1)) {
    if (has_ip_header(bytes, bytes.size() + uncaptured_bytes)) {
      return true;
    }
  }
  return false;
}

// Returns whether further datagrams may follow the first packet in `tunneled`, the content of a
// UDP tunnel. `is_offloaded` describes that datagram's checksum.
bool has_further_datagrams(const CapturedPacket& tunneled, bool is_offloaded) {
  constexpr std::size_t kArpFrameBytes = 60;
  std::optional<std::size_t> first_bytes;
  const NetworkPacket network = find_network_packet(tunneled, true);
  if (const std::optional<IpPayload> first = find_ip_payload(network)) {
    first_bytes = static_cast<std::size_t>(network.bytes.data() - tunneled.bytes.data()) +
                  first->header_bytes + first->wire_bytes;
  } else if (network.status != HeaderStatus::kNotIp) {
    return false;
  } else if (tunneled.link_layer == LinkLayer::kEthernet && tunneled.bytes.size() >= 14 &&
             boost::endian::load_big_u16(&tunneled.bytes[12]) == 0x0806) {
    first_bytes = kArpFrameBytes;
  }
  if (first_bytes.value_or(0) + kMinDatagramBytes > tunneled.get_wire_bytes()) {
    return false;
  }
  const std::size_t uncaptured_bytes = tunneled.get_uncaptured_bytes();
  return (uncaptured_bytes != 0 && (first_bytes || is_offloaded)) ||
         contains_ip_header(
             tunneled.bytes.subspan(std::min(first_bytes.value_or(0), tunneled.bytes.size())),
             uncaptured_bytes);
}

}  // namespace

std::optional<Segments> count_wire_packets(const NetworkPacket& packet, std::uint32_t mtu) {
  const std::optional<IpPayload> payload = find_ip_payload(packet);
  if (!payload || payload->is_fragment()) {
    return Segments{};
  }
  const std::size_t total_bytes = payload->header_bytes + payload->wire_bytes;
  if (total_bytes <= (mtu != 0 ? mtu : kEthernetMtu)) {
    return Segments{};
  }
  const bool is_tcp = payload->protocol == kTcpProtocol;
  const std::size_t header_bytes =
      payload->header_bytes + get_transport_header_bytes(payload->protocol, payload->bytes);
  if (is_tcp && mtu > header_bytes) {
    return count_segments(kTcpProtocol, payload->bytes, payload->wire_bytes, mtu - header_bytes);
  }
  const bool is_merged =
      total_bytes > kMaxJumboBytes ||
      ((is_tcp || payload->protocol == kUdpProtocol) && is_left_to_offload(packet, *payload));
  return is_merged ? std::nullopt : std::optional(Segments{});
}

bool is_offloaded_tcp(const NetworkPacket& packet) {
  const std::optional<IpPayload> payload = find_ip_payload(packet);
  return payload && !payload->is_fragment() && payload->protocol == kTcpProtocol &&
         is_left_to_offload(packet, *payload);
}

bool has_merged_tunnel_datagrams(const CapturedPacket& packet, const NetworkPacket& innermost) {
  const std::optional<IpPayload> first = find_ip_payload(innermost);
  if (first && first->header_bytes + first->wire_bytes + kMinDatagramBytes >
                   innermost.bytes.size() + innermost.uncaptured_bytes) {
    return false;
  }
  for (std::optional<CapturedPacket> outer = packet; outer;) {
    const NetworkPacket network = find_network_packet(*outer, true);
    const std::optional<IpPayload> payload = find_ip_payload(network);
    outer = payload ? find_tunneled_packet(*payload) : std::nullopt;
    if (outer && payload->protocol == kUdpProtocol &&
        has_further_datagrams(*outer, is_left_to_offload(network, *payload))) {
      return true;
    }
  }
  return false;
}

std::optional<Segments> count_segments(std::uint8_t protocol, ByteSpan captured,
                                       std::size_t wire_bytes, std::size_t segment_bytes) {
  // A corrupt length must not expand one record into millions. Linux merges up to 512 KiB.
  constexpr std::size_t kMaxMergedBytes = std::size_t{1} << 20;
  const std::size_t header_bytes = get_transport_header_bytes(protocol, captured);
  if (header_bytes == 0 || segment_bytes == 0 || wire_bytes <= header_bytes ||
      wire_bytes > kMaxMergedBytes) {
    return std::nullopt;
  }
  const std::size_t data_bytes = wire_bytes - header_bytes;
  return Segments{(data_bytes + segment_bytes - 1) / segment_bytes, data_bytes, segment_bytes};
}

void Segments::divide_length(std::span<PacketDetails> details) const {
  std::size_t remaining_bytes = data_bytes;
  for (PacketDetails& segment : details) {
    const std::size_t own_bytes = std::min(segment_bytes, remaining_bytes);
    remaining_bytes -= own_bytes;
    // The length is that of another header than the data's, so a corrupt one can be smaller.
    if (segment.length > data_bytes) {
      segment.length -= data_bytes - own_bytes;
    }
  }
}

}  // namespace trafmat
