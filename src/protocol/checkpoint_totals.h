#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "common/feed_totals.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

[[nodiscard]] wire::FeedTotals to_wire(const FeedTotals& totals);
[[nodiscard]] FeedTotals from_wire(const wire::FeedTotals& message);

using WireCounts = google::protobuf::RepeatedField<std::uint64_t>;

// Omits trailing zeros.
[[nodiscard]] WireCounts encode_skipped_counts(const SkippedCounts& counts);
[[nodiscard]] SkippedCounts decode_skipped_counts(const WireCounts& values);

[[nodiscard]] PacketLoss get_event_loss(const wire::LossEvent& event);
// Leaves event.valid_offset unchanged.
void add_event_loss(const PacketLoss& loss, wire::LossEvent& event);

// Updates annotations.trailing_skipped_counts for a further batch of its frame.
void record_trailing_headers(std::span<const PacketHeader> batch,
                             wire::FrameAnnotations& annotations);

// Returns the feed's skipped packets before the valid one at valid_end - 1, the last one up to the
// record of `checkpoint`. Where a release up to 0.4.0 has not located them, later ones count too.
[[nodiscard]] SkippedCounts count_skipped_before_last_packet(const wire::FeedCheckpoint& checkpoint,
                                                             std::uint64_t valid_end);

// The totals in the checkpoint of one record of a feed's log. There are none in the records of
// release 0.1.0, or in bytes that are not a feed checkpoint.
class CheckpointTotals {
 public:
  explicit CheckpointTotals(const std::string& checkpoint);

  // Includes the loss that follows the record's last valid packet.
  [[nodiscard]] std::optional<FeedTotals> get_at_end() const;

  // Requires that the record has the packet at valid_offset - 1, and that `valid_offset` is a
  // multiple of 2^kMinLevel. Excludes the loss and the skipped packets that follow that packet.
  [[nodiscard]] std::optional<FeedTotals> get_at_boundary(std::uint64_t valid_offset) const;

  // Up to the record's end, in the records of every release.
  [[nodiscard]] SkippedCounts get_skipped_counts() const;

  // Up to the last valid packet. `valid_end` is the record's.
  [[nodiscard]] SkippedCounts get_skipped_counts(std::uint64_t valid_end) const {
    return count_skipped_before_last_packet(checkpoint_, valid_end);
  }

 private:
  wire::FeedCheckpoint checkpoint_;
};

}  // namespace trafmat
