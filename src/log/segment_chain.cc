#include "log/segment_chain.h"

#include <algorithm>
#include <utility>

namespace trafmat {

SegmentChain::SegmentChain(LeaderContext& context, LogMetadata metadata,
                           std::function<void()> on_conflict)
    : environment_(context.environment),
      on_conflict_(std::move(on_conflict)),
      head_(std::move(metadata.head)),
      update_{.log = context.log, .expected_revision = metadata.revision} {
  for (StoredSegment& segment : metadata.closed_segments) {
    closed_bytes_ += segment.extent.byte_count;
    closed_.push_back(std::move(segment));
  }
}

void SegmentChain::submit_change(ChainChange change) {
  changes_.push_back(std::move(change));
  if (changes_.size() == 1) {
    start_update();
  }
}

const StoredSegment* SegmentChain::find_closed_segment(SegmentId id) const {
  const auto position = std::ranges::lower_bound(closed_, id, {}, &StoredSegment::id);
  return position != closed_.end() && position->id == id ? &*position : nullptr;
}

bool SegmentChain::is_open_or_future(SegmentId id) const {
  return id > head_.newest_segment ||
         std::ranges::count(head_.open_segments, id, &OpenSegment::id) != 0;
}

void SegmentChain::start_update() {
  ChainChange& change = changes_.front();
  update_.head = head_;
  ++update_.head.version;
  if (change.edit_head) {
    change.edit_head(update_.head);
  }
  update_.deletes_expired_segments = update_.head.sequence_floor > head_.sequence_floor;
  update_.closed_segments = std::move(change.closed_segments);
  std::erase_if(update_.closed_segments, [&](const StoredSegment& segment) {
    return segment.extent.sequences.begin < update_.head.sequence_floor;
  });
  send_update();
}

// Repeating an update is safe: all attempts expect the same revision, so at most one applies.
void SegmentChain::send_update() {
  environment_.update_metadata(update_, [this](const Result<std::optional<std::int64_t>>& result) {
    if (!result.ok()) {
      environment_.schedule_callback(kRetryDelay, [this] { send_update(); });
    } else if (result->has_value()) {
      apply_update(**result);
    } else {
      resolve_mismatch();
    }
  });
}

// The head may have been changed by an earlier attempt whose response was lost.
void SegmentChain::resolve_mismatch() {
  environment_.load_metadata(update_.log, false, [this](const Result<LogMetadata>& metadata) {
    if (!metadata.ok()) {
      environment_.schedule_callback(kRetryDelay, [this] { resolve_mismatch(); });
    } else if (metadata->head == update_.head) {
      apply_update(metadata->revision);
    } else {
      environment_.finish_with(on_conflict_);
    }
  });
}

void SegmentChain::apply_update(std::int64_t revision) {
  update_.expected_revision = revision;
  head_ = update_.head;
  for (StoredSegment& segment : update_.closed_segments) {
    const auto position = std::ranges::lower_bound(closed_, segment.id, {}, &StoredSegment::id);
    if (position == closed_.end()) {
      TRAFMAT_CHECK(closed_.empty() ||
                    closed_.back().extent.sequences.end == segment.extent.sequences.begin);
      closed_bytes_ += segment.extent.byte_count;
      closed_.push_back(std::move(segment));
    } else {
      TRAFMAT_CHECK(position->id == segment.id && position->extent == segment.extent);
      *position = std::move(segment);
    }
  }
  while (!closed_.empty() && closed_.front().extent.sequences.begin < head_.sequence_floor) {
    closed_bytes_ -= closed_.front().extent.byte_count;
    closed_.pop_front();
  }
  const std::function<void()> on_applied = std::move(changes_.front().on_applied);
  changes_.pop_front();
  if (!changes_.empty()) {
    start_update();
  }
  on_applied();
}

}  // namespace trafmat
