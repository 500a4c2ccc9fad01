#include "storage/log/leader/boundary_index.h"

#include "protocol/checkpoint_totals.h"

namespace trafmat {

void BoundaryIndex::add_record(const RecordMetadata& metadata) {
  if (metadata.valid.empty()) {
    return;
  }
  if (!boundaries_.empty() && !boundaries_.back().time_after) {
    boundaries_.back().time_after = metadata.time;
  }
  last_index_ = metadata.valid.begin >> kMinLevel;
  if (metadata.boundary_sequences.empty()) {
    return;
  }
  const CheckpointTotals totals(metadata.checkpoint);
  for (const std::uint64_t sequence_end : metadata.boundary_sequences) {
    const bool has_next_packet = (++last_index_ << kMinLevel) < metadata.valid.end;
    boundaries_.push_back({sequence_end, metadata.time,
                           has_next_packet ? std::optional(metadata.time) : std::nullopt,
                           totals.get_at_boundary(last_index_ << kMinLevel)});
    if (boundaries_.size() > kMaxBoundaryCount) {
      boundaries_.pop_front();
    }
  }
}

std::optional<Boundary> BoundaryIndex::find_boundary(std::uint64_t valid_offset) const {
  const std::uint64_t index = valid_offset >> kMinLevel;
  if (index > last_index_ || last_index_ - index >= boundaries_.size()) {
    return std::nullopt;
  }
  return boundaries_[boundaries_.size() - 1 - (last_index_ - index)];
}

}  // namespace trafmat
