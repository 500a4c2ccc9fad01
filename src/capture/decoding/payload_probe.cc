#include "capture/decoding/payload_probe.h"

#include <algorithm>
#include <numeric>

#include "capture/decoding/link_decoder.h"
#include "capture/decoding/tunnel_decoder.h"
#include "capture/files/packet_reader.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxInspectedPacketCount = 1024;

CarriedPayload identify_payload(const IpPayload& payload) {
  if (find_tunneled_packet(payload)) {
    return CarriedPayload::kTunnel;
  }
  const std::optional<UdpDatagram> datagram = find_udp_datagram(payload);
  PacketReader reader(datagram ? datagram->payload : ByteSpan());
  const std::uint32_t first_word = reader.read_u32();
  // The version and the type of the agent's address.
  if (first_word == 5 && reader.read_u32() <= 2 && !reader.is_overrun()) {
    return CarriedPayload::kSflow;
  }
  // The version and the length of the message.
  if (first_word >> 16 == 10 && (payload.has_more_fragments ||
                                 (first_word & 0xFFFF) + kUdpHeaderBytes == payload.wire_bytes)) {
    return CarriedPayload::kIpfix;
  }
  return CarriedPayload::kNone;
}

}  // namespace

void PayloadProbe::inspect_packets(std::span<const CapturedPacket> packets) {
  for (const CapturedPacket& packet :
       packets.first(std::min(packets.size(), kMaxInspectedPacketCount - packet_count_))) {
    ++packet_count_;
    const std::optional<IpPayload> payload = find_ip_payload(find_network_packet(packet));
    if (!payload || payload->fragment_offset == 0) {
      ++payload_counts_[static_cast<std::size_t>(payload ? identify_payload(*payload)
                                                         : CarriedPayload::kNone)];
    }
  }
}

CarriedPayload PayloadProbe::find_dominant_payload(bool decapsulates) const {
  const auto* largest = std::ranges::max_element(payload_counts_);
  const auto payload = static_cast<CarriedPayload>(largest - payload_counts_.begin());
  const bool is_dominant =
      2 * *largest > std::reduce(payload_counts_.begin(), payload_counts_.end());
  return is_dominant && !(decapsulates && payload == CarriedPayload::kTunnel)
             ? payload
             : CarriedPayload::kNone;
}

}  // namespace trafmat
