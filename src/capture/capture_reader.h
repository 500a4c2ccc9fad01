#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "capture/capture_parser.h"
#include "capture/input_buffer.h"

namespace trafmat {

// Reads the packets of an uncompressed pcap or pcapng stream.
class CaptureReader {
 public:
  explicit CaptureReader(InputBuffer input) : input_(std::move(input)) {}

  // As HeaderSource::read_headers().
  Result<std::span<const CapturedPacket>> read_packets();

  [[nodiscard]] InputStatistics get_statistics() const;

 private:
  Status select_parser();

  InputBuffer input_;
  std::unique_ptr<CaptureParser> parser_;
  std::vector<CapturedPacket> packets_;
  std::uint64_t packet_count_ = 0;
};

}  // namespace trafmat
