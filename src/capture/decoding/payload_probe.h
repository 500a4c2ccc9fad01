#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "capture/decoding/captured_packet.h"
#include "capture/input_statistics.h"

namespace trafmat {

// Notices, from its first packets, a capture of traffic that only transports the packets of
// interest. Counting that gives one link between two devices.
class PayloadProbe {
 public:
  void inspect_packets(std::span<const CapturedPacket> packets);

  // Returns what more than half of the inspected packets carry, unless `decapsulates` decodes it.
  [[nodiscard]] CarriedPayload find_dominant_payload(bool decapsulates) const;

 private:
  std::size_t packet_count_ = 0;
  std::array<std::size_t, 4> payload_counts_{};  // By CarriedPayload.
};

}  // namespace trafmat
