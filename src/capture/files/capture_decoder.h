#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "capture/decoding/captured_packet.h"
#include "capture/decoding/decode_options.h"
#include "capture/decoding/ip_packet.h"
#include "capture/decoding/payload_probe.h"
#include "capture/header_batch.h"

namespace trafmat {

// Turns captured packets into headers, one for each packet on the wire. Performs no I/O.
class CaptureDecoder {
 public:
  explicit CaptureDecoder(const DecodeOptions& options)
      : options_(options), steps_(options.list_steps()) {}

  // Replaces the headers and timestamps of `batch` by those of a prefix of `packets`, and returns
  // its size, which is 0 only if `packets` is empty. A merged packet that cannot be split counts
  // once, and ends the prefix.
  std::size_t decode_packets(std::span<const CapturedPacket> packets, HeaderBatch& batch);

  // Returns a loss of unknown size for each such packet since the previous call.
  [[nodiscard]] PacketLoss take_loss() { return std::exchange(loss_, {}); }

  void add_statistics(InputStatistics& statistics) const;

 private:
  [[nodiscard]] std::size_t get_mtu() const;
  // Returns the number of packets that `network`, the counted part of `packet`, stands for, or
  // records that it is unknown.
  std::size_t count_headers(const CapturedPacket& packet, const NetworkPacket& network);

  DecodeOptions options_;  // With those of the current step.
  std::vector<DecodingStep> steps_;
  std::size_t step_index_ = 0;
  std::uint64_t header_count_ = 0;
  PayloadProbe probe_;
  std::uint64_t merged_packet_count_ = 0;
  PacketLoss loss_;
};

}  // namespace trafmat
