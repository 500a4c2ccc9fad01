#pragma once

#include <cstdint>
#include <vector>

#include "capture/input_statistics.h"

namespace trafmat {

// The output of a RecordDecoder.
struct HeaderBatch {
  // Keeps the loss.
  void clear_headers() {
    headers.clear();
    sampling_rates.clear();
  }

  std::vector<PacketHeader> headers;
  // The number of packets that each header represents, at least 1. Empty unless they are samples.
  std::vector<std::uint32_t> sampling_rates;
  PacketLoss loss;  // In packets on the wire, so a lost sample counts as its sampling rate.
};

}  // namespace trafmat
