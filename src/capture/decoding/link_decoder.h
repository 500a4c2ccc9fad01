#pragma once

#include "capture/decoding/captured_packet.h"
#include "capture/decoding/ip_packet.h"

namespace trafmat {

// Returns the outermost network header, after link-layer headers, tags, MPLS labels and PPPoE.
// With `decapsulates`, it also continues through Ethernet pseudowires, TRILL and NSH.
[[nodiscard]] NetworkPacket find_network_packet(const CapturedPacket& packet,
                                                bool decapsulates = false);

// Returns the size of the PPPoE and MPLS headers before the outermost network header. Unlike VLAN
// tags, they take part of the link's MTU.
[[nodiscard]] std::size_t count_mtu_overhead_bytes(const CapturedPacket& packet);

// As find_network_packet() was in release 0.1.0, whose input cursors have digests of its results.
[[nodiscard]] NetworkPacket find_first_release_packet(const CapturedPacket& packet);

}  // namespace trafmat
