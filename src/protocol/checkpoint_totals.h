#pragma once

#include <cstdint>
#include <optional>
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

 private:
  wire::FeedCheckpoint checkpoint_;
};

}  // namespace trafmat
