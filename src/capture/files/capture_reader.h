#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "capture/files/capture_parser.h"
#include "capture/files/input_buffer.h"

namespace trafmat {

// Reads the packets of an uncompressed pcap, pcapng or ERF stream.
class CaptureReader {
 public:
  // See DecodeOptions::allows_padding.
  CaptureReader(InputBuffer input, bool allows_padding)
      : input_(std::move(input)), allows_padding_(allows_padding) {}

  // As HeaderSource::read_headers(). A read ends before each recorded loss.
  Result<std::span<const CapturedPacket>> read_packets();

  // Returns the recorded loss that precedes the packets of the last read.
  [[nodiscard]] PacketLoss take_loss() { return std::exchange(loss_, {}); }

  [[nodiscard]] InputStatistics get_statistics() const;

 private:
  Status select_parser();
  // Replaces packets_ and losses_.
  Status parse_packets();
  void take_leading_losses();
  // Consumes zeros, and returns whether the input has ended with them.
  Result<bool> skip_padding();

  InputBuffer input_;
  bool allows_padding_;
  std::unique_ptr<CaptureParser> parser_;
  std::vector<CapturedPacket> packets_;
  std::size_t next_index_ = 0;                      // In packets_.
  std::deque<CaptureParser::RecordedLoss> losses_;  // From next_index_ on.
  PacketLoss loss_;
  std::uint64_t packet_count_ = 0;
  std::uint64_t drop_count_ = 0;
};

}  // namespace trafmat
