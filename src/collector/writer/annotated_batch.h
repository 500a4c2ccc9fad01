#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>

#include "common/packet_details.h"
#include "common/packet_header.h"
#include "common/packet_loss.h"
#include "protocol/spool.pb.h"

namespace trafmat {

// Every record of the log has a header, so this one carries a loss or ledger updates that no packet
// follows.
inline constexpr PacketHeader kCarrierHeader{.status =
                                                 static_cast<std::uint8_t>(HeaderStatus::kOther)};

// What consecutive batches change in a feed, besides adding headers and losses.
struct BatchMetadata {
  // Whether one frame can have both this and `later` without losing the meaning of either.
  [[nodiscard]] bool can_merge(const BatchMetadata& later, bool has_later_headers) const;
  // Without `has_later_headers`, the open streams that `later` does not close stay open.
  void merge(const BatchMetadata& later, bool has_later_headers);

  [[nodiscard]] std::size_t get_ledger_byte_count() const;

  std::map<std::uint64_t, std::string> ledger_updates;  // The last value of each key.
  // As in wire::FrameAnnotations.
  std::set<std::uint64_t> open_streams;
  std::set<std::uint64_t> closed_streams;
  wire::StreamExtent extent;  // The batches can be spooled only if it has a stream_id.
};

// Headers with what the feed's log records about them. They commit together.
struct AnnotatedBatch {
  std::span<const PacketHeader> headers;  // 1 to kMaxBatchHeaderCount.
  PacketLoss preceding_loss;
  PacketLoss following_loss;
  std::uint32_t sampling_rate = 1;
  BatchMetadata metadata;
  DetailSpan details;  // Of at most kMaxDetailedBatchHeaderCount headers.
};

// Adds a loss at `valid_offset`, which must not precede the last one of `annotations`.
void append_loss(std::uint64_t valid_offset, PacketLoss loss, wire::FrameAnnotations& annotations);

}  // namespace trafmat
