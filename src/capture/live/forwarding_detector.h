#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "capture/decoding/captured_packet.h"

namespace trafmat {

// Recognizes an IPv4 packet that a capture of all interfaces has on two of them: because the host
// routes or bridges it, with or without NAT, or passes it between a card and its VLAN or bond.
// It compares only what those leave unchanged, which is too little to omit a packet.
class ForwardingDetector {
 public:
  explicit ForwardingDetector(bool decapsulates) : decapsulates_(decapsulates) {}

  // Returns how many of `packets` match a recent one of another interface or direction, as
  // PacketRing::read_block() gives them.
  [[nodiscard]] std::size_t count_forwarded_packets(std::span<const CapturedPacket> packets);

 private:
  struct Entry {
    std::uint64_t addresses = 0;
    std::uint32_t hash = 0;
    InterfaceId interface = kUnnamedInterface;
    std::uint8_t time_to_live = 0;
  };

  bool decapsulates_;
  std::vector<Entry> entries_ = std::vector<Entry>(std::size_t{1} << 16);  // By hash.
};

}  // namespace trafmat
