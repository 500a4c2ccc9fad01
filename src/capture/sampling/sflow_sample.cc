#include "capture/sampling/sflow_sample.h"

#include <xxh_x86dispatch.h>

#include <algorithm>

#include "capture/decoding/link_decoder.h"

namespace trafmat {
namespace {

std::uint64_t hash_bytes(ByteSpan bytes, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

bool has_subflows(std::uint32_t protocol, std::uint32_t destination_port) {
  // L2TP, GTP-U and IPsec, whose source port does not depend on the inner flow.
  constexpr std::array<std::uint32_t, 3> kTunnelPorts = {1701, 2152, 4500};
  return protocol == kUdpProtocol
             ? std::ranges::find(kTunnelPorts, destination_port) != kTunnelPorts.end()
             : protocol != kTcpProtocol;
}

// Does nothing for multicast, and for a source that is unspecified, loopback or link-local.
void hash_flow(ByteSpan addresses, std::uint32_t protocol, std::uint32_t ports,
               SampledPacketHashes& hashes) {
  const std::size_t size = addresses.size() / 2;
  hashes.origin = hash_bytes(addresses.first(size));
  const bool is_multicast = addresses[size] >= (size == 4 ? 224 : 255);
  if (!is_multicast && addresses[0] != 0 && addresses[0] != (size == 4 ? 127 : 0xFE)) {
    hashes.link = hash_bytes(addresses);
    hashes.flow = hash_bytes(addresses, (std::uint64_t{protocol} + 1) << 32 | ports);
    hashes.has_subflows = has_subflows(protocol, ports & UINT16_MAX);
  }
}

SampledPacketHashes hash_packet(const NetworkPacket& network, ByteSpan header) {
  const std::optional<IpPayload> payload = find_ip_payload(network);
  if (!payload) {
    return {.packet = hash_bytes(header), .has_raw_header = true};
  }
  // The 8 bytes that follow the IP header have a TCP sequence number or a UDP checksum.
  const ByteSpan transport = payload->bytes.first(std::min<std::size_t>(payload->bytes.size(), 8));
  // These include a TCP checksum, and are within a header of 64 bytes with two VLAN tags.
  const ByteSpan content = payload->bytes.first(std::min<std::size_t>(payload->bytes.size(), 20));
  const std::uint64_t fields =
      payload->fragment_offset << 24 ^ payload->wire_bytes << 8 ^ payload->protocol;
  const std::uint64_t id_field = std::uint64_t{payload->fragment_id} << 32;
  SampledPacketHashes hashes{
      .packet = hash_bytes(transport, hash_bytes(payload->addresses, id_field ^ fields)),
      .content = hash_bytes(content, hash_bytes(payload->addresses, fields)),
      .packet_id = payload->fragment_id,
      .hop_limit = network.bytes[network.status == HeaderStatus::kValid ? 8 : 7],
      .has_raw_header = true};
  const bool has_ports = (payload->protocol == kTcpProtocol || payload->protocol == kUdpProtocol) &&
                         payload->fragment_offset == 0;
  hash_flow(payload->addresses, payload->protocol,
            has_ports ? PacketReader(transport).read_u32() : 0, hashes);
  hashes.has_subflows |= payload->is_fragment();
  return hashes;
}

SampledPacketHashes hash_raw_header(PacketReader record) {
  const auto [protocol, frame_bytes, stripped_bytes, header_bytes] = record.read_words<4>();
  const ByteSpan header = record.read_bytes(header_bytes);
  const std::optional<LinkLayer> link_layer = find_sflow_link_layer(protocol);
  return link_layer
             ? SampledPacketHashes::compute_from(
                   {*link_layer, header, frame_bytes - std::min(stripped_bytes, frame_bytes)})
             : hash_packet({}, header);
}

SampledPacketHashes hash_ip_record(PacketReader record, std::size_t address_bytes) {
  SampledPacketHashes hashes{.packet = hash_bytes(record.get_remaining())};
  const auto [length, protocol] = record.read_words<2>();
  const ByteSpan addresses = record.read_bytes(2 * address_bytes);
  const auto [source_port, destination_port] = record.read_words<2>();
  if (!record.is_overrun()) {
    hash_flow(addresses, protocol, source_port << 16 | destination_port, hashes);
  }
  return hashes;
}

}  // namespace

SampledPacketHashes SampledPacketHashes::compute_from(const CapturedPacket& packet) {
  return hash_packet(find_network_packet(packet), packet.bytes);
}

SampledPacketHashes SampledPacketHashes::compute_from(PacketReader reader) {
  SampledPacketHashes hashes;
  visit_sflow_elements(reader, [&](std::uint32_t format, ByteSpan data) {
    if (hashes.has_raw_header) {
      return true;
    }
    if (format == kSflowRawHeaderRecord) {
      hashes = hash_raw_header(PacketReader(data));
    } else if (format == kSflowIpv4Record || format == kSflowIpv6Record) {
      hashes = hash_ip_record(PacketReader(data), format == kSflowIpv4Record ? 4 : 16);
    }
    return true;
  });
  return hashes;
}

}  // namespace trafmat
