#include "capture/decoding/packet_decoder.h"

#include "capture/decoding/link_decoder.h"
#include "capture/decoding/tunnel_decoder.h"

namespace trafmat {

NetworkPacket find_counted_packet(const CapturedPacket& packet, bool decapsulates) {
  NetworkPacket network = find_network_packet(packet, decapsulates);
  // Each tunnel consumes an IP header, so the loop terminates.
  while (decapsulates) {
    const std::optional<IpPayload> payload = find_ip_payload(network);
    const auto inner = payload ? find_tunneled_packet(*payload) : std::nullopt;
    if (!inner) {
      break;
    }
    network = find_network_packet(*inner, decapsulates);
  }
  return network;
}

}  // namespace trafmat
