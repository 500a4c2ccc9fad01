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

  // Records a SYN. For a merged TCP packet of a known connection, returns the IP length of its
  // segments.
  std::optional<std::uint32_t> record_packet(const NetworkPacket& packet);

 private:
  static constexpr std::uint8_t kSynFlag = 2;

  // Returns link_mtu_ if `key` is absent.
  std::uint32_t find_mtu(std::uint64_t key);
  void set_mtu(std::uint64_t key, std::uint32_t mtu);

  std::uint32_t link_mtu_;
  std::uint32_t min_mtu_ = UINT32_MAX;
  // The announced size plus the fixed headers, by the addresses and ports of the SYN.
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> current_;
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> previous_;
};

}  // namespace trafmat
