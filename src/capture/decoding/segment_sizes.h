#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "capture/decoding/ip_packet.h"

namespace trafmat {

// The maximum segment sizes (RFC 9293, section 3.7.1) that the handshakes of a capture announce,
// as far as they are smaller than the link allows. Keeps the last 2^18 to 2^19 that were used.
class SegmentSizes {
 public:
  explicit SegmentSizes(std::uint32_t link_mtu) : link_mtu_(link_mtu) {}

  // Returns false if record_packet() has no effect and no result for a TCP packet with these bytes
  // from its plain IPv4 header on.
  [[nodiscard]] bool needs_packet(ByteSpan packet) const {
    constexpr std::size_t kFlagsOffset = kMinIpv4HeaderBytes + 13;
    return packet[9] == kTcpProtocol && packet.size() > kFlagsOffset &&
           ((packet[kFlagsOffset] & kSynFlag) != 0 ||
            boost::endian::load_big_u16(&packet[2]) > min_mtu_);
  }

  struct ConnectionMtu {
    std::uint32_t bytes = 0;      // The IP length of a full segment.
    bool is_upper_bound = false;  // Whether the packet may have more segments than that gives.
  };

  // Records a SYN. Has a result for a merged TCP packet of a known connection.
  std::optional<ConnectionMtu> record_packet(const NetworkPacket& packet);

 private:
  static constexpr std::uint8_t kSynFlag = 2;

  // A sender's own announced size may limit its segments or not. Decides that by the sizes of its
  // merged packets, most of which have only full segments. `key` is that of the sender's SYN.
  ConnectionMtu select_mtu(const IpPayload& payload, std::uint64_t key, std::uint32_t receiver_mtu);
  // Returns link_mtu_ if `key` is absent.
  std::uint32_t find_mtu(std::uint64_t key);
  void set_mtu(std::uint64_t key, std::uint32_t mtu);

  std::uint32_t link_mtu_;
  std::uint32_t min_mtu_ = UINT32_MAX;
  // The announced size plus the fixed headers, by the addresses and ports of the SYN. The next
  // key has the same value once the sender is known to use that size.
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> current_;
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> previous_;
};

}  // namespace trafmat
