#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "capture/decoding/captured_packet.h"
#include "common/packet_header.h"
#include "common/packet_loss.h"
#include "common/result.h"

namespace trafmat {

// Of an sFlow or IPFIX input. A datagram of IPFIX is a message, and a sample is a data record.
struct SampleStatistics {
  std::uint64_t datagram_count = 0;
  std::uint64_t malformed_datagram_count = 0;  // Of those; their intact records are still used.
  std::uint64_t ignored_packet_count = 0;      // Of another protocol or version, or sender.
  std::uint64_t netflow_datagram_count = 0;    // Of those; versions 5 and 9.
  // Jumps in an exporter's sequence, and the datagrams (sFlow) or samples (IPFIX) that they
  // skipped.
  std::uint64_t sequence_gap_count = 0;
  std::uint64_t missing_count = 0;
  std::uint64_t late_datagram_count = 0;           // Out of order.
  std::uint64_t duplicate_datagram_count = 0;      // Identical copies, which were discarded.
  std::uint64_t headerless_sample_count = 0;       // Samples without a packet header or addresses.
  std::uint64_t dropped_sample_count = 0;          // By sFlow agents, according to their samples.
  std::uint64_t other_direction_sample_count = 0;  // Excluded by the SflowDirection.
  std::uint64_t ambiguous_sample_count = 0;        // See SflowDirection::kUnspecified.
  std::uint64_t uncertain_sample_count = 0;        // Whose device may sample their packets twice.
  std::uint64_t unverified_agent_count = 0;        // New ones that may be linked to another.
  std::uint64_t excluded_port_sample_count = 0;    // See DecodeOptions::sflow_excluded_ports.
  std::uint64_t shared_traffic_sample_count =
      0;  // Counted, although another agent has their traffic.
  std::uint64_t unknown_template_set_count = 0;  // IPFIX data sets that could not be decoded.
  std::uint64_t held_sample_count = 0;           // IPFIX records that still wait for their rate.
  std::uint64_t unknown_rate_sample_count = 0;   // Those that were discarded without one.
  bool has_unknown_rate = false;                 // See DecodeOptions::allows_unknown_rate.
  // One packet in this many was sampled. 0 before the first flow sample.
  std::uint32_t min_sampling_rate = 0;
  std::uint32_t max_sampling_rate = 0;
};

// What a capture's packets transport.
enum class CarriedPayload : std::uint8_t { kNone, kSflow, kIpfix, kTunnel };

inline constexpr std::size_t kMaxRecordDigestCount = 4096;

struct InputStatistics {
  bool is_compressed = false;
  bool is_truncated = false;             // The input ended within a record.
  std::uint64_t content_byte_count = 0;  // Read so far, after decompression.
  // Packets that the kernel or the interface discarded. Set for live inputs only.
  std::optional<std::uint64_t> kernel_drop_count;
  std::uint64_t recorded_drop_count = 0;     // Packets that a capture file says were dropped.
  std::uint64_t merged_packet_count = 0;     // Each counted once for an unknown number of packets.
  std::uint64_t forwarded_packet_count = 0;  // Of "any": also captured on another interface.
  // What most packets carry, if the input's options do not decode it.
  CarriedPayload undecoded_payload = CarriedPayload::kNone;
  std::optional<SampleStatistics> samples;
  StatusCounts status_counts{};  // Of the headers so far. Set by whoever decodes.
  // The fraction of a regular file that has been read.
  std::optional<double> progress;
  // The bits of the timestamp of a capture's first packet, or 0 if it has none. Release 0.1.0
  // identified a file by them.
  std::uint64_t first_timestamp = 0;
  // Of an interface or a socket, in Unix microseconds: it has received all packets from open_time
  // until stop_time. Each is 0 while it is unknown.
  std::uint64_t open_time = 0;
  std::uint64_t stop_time = 0;
  // Of a pipe: for how long it has been too full to be sure that its writer was not blocked.
  std::uint64_t blocked_microseconds = 0;
  // Of a .hdrx input: element i is a digest of all bytes of its first i + 1 records. It has those
  // that were read, up to kMaxRecordDigestCount.
  std::shared_ptr<const std::vector<std::uint32_t>> record_digests;
};

}  // namespace trafmat
