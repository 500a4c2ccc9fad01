#pragma once

#include <optional>

#include "capture/decoding/captured_packet.h"
#include "capture/decoding/ip_packet.h"

namespace trafmat {

// Returns the packet that `payload` carries in GRE, ERSPAN, VXLAN, Geneve, GTP-U, TZSP, EtherIP, or
// IP or MPLS in IP or UDP. Returns nullopt for anything else, including a fragment after the first.
// The result is empty if the capture ends within the tunnel header.
[[nodiscard]] std::optional<CapturedPacket> find_tunneled_packet(const IpPayload& payload);

}  // namespace trafmat
