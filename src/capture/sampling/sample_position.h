#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "capture/decoding/captured_packet.h"
#include "capture/sampling/sequence_ranges.h"
#include "common/packet_loss.h"

namespace trafmat {

// What a SampleDecoder has read but not returned yet. Input cursors store its bytes.
struct SampleBacklog {
  // The loss if the decoder reads nothing more.
  [[nodiscard]] PacketLoss compute_final_loss() const {
    return PacketLoss{.unknown_loss_count = held_count != 0 ? 1U : 0U} += open_loss;
  }

  PacketLoss open_loss;          // Of the gaps that late datagrams may still fill.
  std::uint64_t held_count = 0;  // IPFIX records that wait for their rate.
  // Identifies the scopes of those records, or the sFlow ingress samples that were counted ahead.
  std::uint64_t digest = 0;
};

// The position after a read of a capture of samples. Unlike its headers, its records do not depend
// on the captures that were read before it.
struct SamplePosition {
  std::uint64_t record_count = 0;
  // Unkeyed hashes of the first record, and of all records.
  std::uint64_t first_hash = 0;
  std::uint64_t hash = 0;
  CaptureTime first_time = 0;
  CaptureTime last_time = 0;
  std::uint64_t header_count = 0;
  // Whether the capture ended with an incomplete datagram, whose leading samples were returned.
  bool has_decoded_last_fragment = false;
  SampleBacklog backlog;
  PacketLoss next_loss;       // Detected before this position, and returned by the next read.
  PacketLoss inherited_loss;  // The final loss of the backlog before the first record.
  // The results of SequenceRanges::get_newest_ranges() and take_new_ranges().
  std::vector<SequenceRange> newest_ranges;
  std::vector<SequenceRange> new_ranges;
  bool has_omitted_ranges = false;
};

// A position up to which an earlier read has delivered everything but `backlog`, if it had the same
// records. The source then discards its own losses and backlog so far, and continues with that one.
struct SampleResumePoint {
  std::uint64_t record_count = 0;
  SampleBacklog backlog;
  PacketLoss next_loss;
  bool has_decoded_last_fragment = false;
  // Is given the counts and hashes after `record_count` records, and returns whether to resume.
  std::function<bool(const SamplePosition&)> confirm_position;
};

}  // namespace trafmat
