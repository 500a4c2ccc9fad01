#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "capture/decoding/captured_packet.h"
#include "capture/decoding/decode_options.h"

namespace trafmat {

// The position of a datagram among those of its exporter. No path changes it.
struct DatagramPosition {
  // Of an sFlow sub-agent, or of an IPFIX observation domain with its source address.
  std::uint64_t exporter = 0;
  // The exporter's time in milliseconds in bits 63..32, and the sequence number in 31..0.
  std::uint64_t position = 0;
};

// Returns nullopt unless `packet` is an unfragmented datagram of `format`.
[[nodiscard]] std::optional<DatagramPosition> find_datagram_position(const CapturedPacket& packet,
                                                                     InputFormat format);

// The positions that a socket has received, as one range for each exporter's current run.
struct ExporterRanges {
  // Further exporters are not recorded, because each commit stores all ranges.
  static constexpr std::size_t kMaxExporterCount = 1024;

  // Positions wrap around.
  struct Range {
    [[nodiscard]] bool contains(std::uint64_t position) const {
      return position - first <= last - first;
    }
    bool operator==(const Range&) const = default;

    std::uint64_t exporter = 0;
    std::uint64_t first = 0;
    std::uint64_t last = 0;
  };

  void add_datagram(const DatagramPosition& datagram);
  [[nodiscard]] bool contains(const DatagramPosition& datagram) const;
  [[nodiscard]] bool intersects(const ExporterRanges& other) const;
  bool operator==(const ExporterRanges&) const = default;

  std::vector<Range> ranges;  // Ordered by exporter.
};

}  // namespace trafmat
