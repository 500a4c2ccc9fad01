#include "capture/live/forwarding_detector.h"

#include <xxhash.h>

#include <algorithm>
#include <optional>

#include "capture/decoding/packet_decoder.h"

namespace trafmat {
namespace {

// Omits the addresses, ports and checksums, which NAT changes, and the length, which segmentation
// and fragmentation change.
std::uint64_t hash_invariant_fields(const IpPayload& payload) {
  // TCP's sequence and acknowledgment numbers, or the data after a UDP or ICMP header.
  const bool is_tcp = payload.protocol == kTcpProtocol;
  const ByteSpan rest =
      payload.bytes.subspan(std::min<std::size_t>(is_tcp ? 4 : 8, payload.bytes.size()));
  return XXH3_64bits_withSeed(rest.data(), std::min<std::size_t>(is_tcp ? 8 : 32, rest.size()),
                              std::uint64_t{payload.fragment_id} << 8 | payload.protocol);
}

}  // namespace

std::size_t ForwardingDetector::count_forwarded_packets(std::span<const CapturedPacket> packets) {
  constexpr std::size_t kTimeToLiveOffset = 8;
  std::size_t count = 0;
  for (const CapturedPacket& packet : packets) {
    const NetworkPacket network = find_counted_packet(packet, decapsulates_);
    const std::optional<IpPayload> payload =
        network.status == HeaderStatus::kValid ? find_ip_payload(network) : std::nullopt;
    if (!payload) {
      continue;
    }
    const std::uint64_t hash = hash_invariant_fields(*payload);
    const Entry entry{load_unaligned<std::uint64_t>(payload->addresses.data()),
                      static_cast<std::uint32_t>(hash >> 32), packet.interface,
                      network.bytes[kTimeToLiveOffset]};
    Entry& earlier = entries_[hash % entries_.size()];
    // The rings can deliver the two copies in either order. Routing decrements the outgoing one's
    // TTL.
    const int direction_difference = (entry.interface & 1) - (earlier.interface & 1);
    if (earlier.hash == entry.hash && earlier.interface != entry.interface &&
        (earlier.addresses == entry.addresses ||
         (direction_difference != 0 &&
          earlier.time_to_live - entry.time_to_live == direction_difference))) {
      ++count;
    }
    earlier = entry;
  }
  return count;
}

}  // namespace trafmat
