#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "common/packet_header.h"
#include "common/packet_loss.h"
#include "common/result.h"

namespace trafmat {

struct SflowStatistics {
  std::uint64_t datagram_count = 0;            // Of sFlow version 5.
  std::uint64_t malformed_datagram_count = 0;  // Of those; their intact records are still used.
  std::uint64_t ignored_packet_count = 0;      // Packets that are not sFlow version 5.
  // Jumps in an agent's datagram sequence, and the datagrams that they skipped.
  std::uint64_t sequence_gap_count = 0;
  std::uint64_t missing_datagram_count = 0;
  std::uint64_t late_datagram_count = 0;       // Out of order.
  std::uint64_t duplicate_datagram_count = 0;  // Identical copies, which were discarded.
  std::uint64_t headerless_sample_count = 0;   // Flow samples without a raw packet header record.
  // One packet in this many was sampled. 0 before the first flow sample.
  std::uint32_t min_sampling_rate = 0;
  std::uint32_t max_sampling_rate = 0;
};

struct InputStatistics {
  bool is_compressed = false;
  bool is_truncated = false;  // The input ended within a record.
  // Packets that the kernel or the interface discarded. Set for live inputs only.
  std::optional<std::uint64_t> kernel_drop_count;
  std::optional<SflowStatistics> sflow;
  // The fraction of a regular file that has been read.
  std::optional<double> progress;
  // The bits of the timestamp of a capture's first packet, or 0 if it has none.
  std::uint64_t first_timestamp = 0;
};

// A stream of packet headers, one for each packet. Not thread-safe.
class HeaderSource {
 public:
  virtual ~HeaderSource() = default;

  // Returns the next headers, valid until the next call, or an empty span at the end. Blocks only
  // until one header is available. All headers before a malformed record precede its error.
  virtual Result<std::span<const PacketHeader>> read_headers() = 0;

  // Returns the loss that was detected since the previous call, each loss once. It precedes, or
  // lies among, the headers of the last read; after the last header, it ends the stream. Counts are
  // packets on the wire, so a lost sample counts as its sampling rate. Called after every read.
  [[nodiscard]] virtual PacketLoss take_loss() { return {}; }

  // Returns, for each header of the last read, the number of packets that it represents (at least
  // 1), or an empty span if the input is not sampled. Valid until the next read.
  [[nodiscard]] virtual std::span<const std::uint32_t> get_sampling_rates() const { return {}; }

  [[nodiscard]] virtual InputStatistics get_statistics() = 0;
};

}  // namespace trafmat
