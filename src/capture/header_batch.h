#pragma once

#include <cstdint>
#include <vector>

#include "capture/decoding/ip_packet.h"
#include "capture/input_statistics.h"

namespace trafmat {

// The output of a RecordDecoder.
struct HeaderBatch {
  // Keeps the loss.
  void clear_headers() {
    headers.clear();
    sampling_rates.clear();
    details.clear();
  }

  void append_sample(const DecodedPacket& packet, std::uint32_t sampling_rate) {
    headers.push_back(packet.header);
    details.push_back(packet.details);
    sampling_rates.push_back(sampling_rate);
  }

  std::vector<PacketHeader> headers;
  // The number of packets that each header represents, at least 1. Empty unless they are samples.
  std::vector<std::uint32_t> sampling_rates;
  PacketLoss loss;  // In packets on the wire, so a lost sample counts as its sampling rate.
  std::vector<PacketDetails> details;  // Empty, or one for each header.
};

}  // namespace trafmat
