#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "common/bytes.h"
#include "common/packet_header.h"
#include "common/result.h"

namespace trafmat {

// The first header of a captured packet.
enum class LinkLayer : std::uint8_t {
  kEthernet,
  kRawIp,  // IPv4 or IPv6.
  kIpv4,
  kIpv6,
  kBsdLoopback,
  kLinuxSll,
  kLinuxSll2,
  kPpp,
  kPppoe,
  kCiscoHdlc,
  kMpls,
};

// Maps a LINKTYPE_ value or a Linux DLT_ value. Returns kInvalidArgument for an unsupported one.
Result<LinkLayer> get_link_layer(std::uint32_t link_type);

struct CapturedPacket {
  LinkLayer link_layer = LinkLayer::kEthernet;
  ByteSpan bytes;
};

// Returns the addresses of the outermost network header after link-layer headers, VLAN tags, MPLS
// labels and PPPoE. If that is not IPv4, the addresses are 0 and the status gives the reason.
[[nodiscard]] PacketHeader decode_packet(const CapturedPacket& packet);

// Sets headers[i] to decode_packet(packets[i]).
void decode_packets(std::span<const CapturedPacket> packets, PacketHeader* headers);

// Returns the captured payload if the outermost network header, IPv4 or IPv6, is directly followed
// by a UDP header.
[[nodiscard]] std::optional<ByteSpan> find_udp_payload(const CapturedPacket& packet);

}  // namespace trafmat
