#include "storage/log/metadata/segment_chain.h"

#include <algorithm>
#include <utility>

namespace trafmat {

namespace {

// Covers the windows that live queries and tile rebuilds read.
constexpr std::uint64_t kFirstBatchSequenceCount = 4 * get_window_size(kMaxLevel);

}  // namespace

SegmentChain::SegmentChain(LeaderContext& context, VersionedHead head, Callbacks callbacks)
    : environment_(context.environment),
      callbacks_(std::move(callbacks)),
      batch_size_(context.config.segment_batch_size),
      head_(std::move(head.head)),
      unloaded_{head_.sequence_floor, head_.last_closed_record.sequences.end},
      batch_sequence_count_(kFirstBatchSequenceCount),
      update_{.log = context.log, .expected_revision = head.revision} {
  load_batch();
}

void SegmentChain::submit_change(ChainChange change) {
  changes_.push_back(std::move(change));
  if (changes_.size() == 1) {
    start_update();
  }
}

void SegmentChain::verify_epoch() {
  environment_.load_head(update_.log, [this](const Result<VersionedHead>& current) {
    if (current.ok() &&
        (current->head.epoch > head_.epoch || current->head.has_acceptance_request())) {
      report_conflict();
    } else if (current.ok()) {
      time_without_request_ = environment_.get_time();
    }
  });
}

SegmentExtent SegmentChain::get_preceding_extent() const {
  const RecordMetadata& last = head_.last_closed_record;
  return {
      .sequences = {0, closed_.empty() ? last.sequences.end : closed_[0].extent.sequences.begin},
      .valid = {0, closed_.empty() ? last.valid.end : closed_[0].extent.valid.begin}};
}

const StoredSegment* SegmentChain::find_closed_segment(SegmentId id) const {
  const auto position = std::ranges::lower_bound(closed_, id, {}, &StoredSegment::id);
  return position != closed_.end() && position->id == id ? &*position : nullptr;
}

bool SegmentChain::is_open_or_future(SegmentId id) const {
  return id > head_.newest_segment ||
         std::ranges::count(head_.open_segments, id, &OpenSegment::id) != 0;
}

// A batch is a range of sequence numbers, not a limit on a larger range: etcd visits every key of
// a range whatever the limit.
void SegmentChain::load_batch() {
  if (is_loaded()) {
    return;
  }
  const OffsetRange range{unloaded_.end - std::min(batch_sequence_count_, unloaded_.size()),
                          unloaded_.end};
  environment_.load_segments(
      update_.log, range, [this, range](Result<std::vector<StoredSegment>> segments) {
        if (!segments.ok()) {
          return environment_.schedule_callback(kRetryDelay, [this] { load_batch(); });
        }
        if (segments->size() <= batch_size_ / 2) {
          batch_sequence_count_ = 2 * std::min(batch_sequence_count_, UINT64_MAX / 2);
        } else if (segments->size() > batch_size_) {
          batch_sequence_count_ /= 2;
        }
        prepend_segments(std::move(*segments), range.begin);
      });
}

void SegmentChain::prepend_segments(std::vector<StoredSegment> segments,
                                    std::uint64_t sequence_begin) {
  std::uint64_t expected_end = get_preceding_extent().sequences.end;
  for (; !segments.empty() && segments.back().extent.sequences.end == expected_end;
       segments.pop_back()) {
    expected_end = segments.back().extent.sequences.begin;
    closed_bytes_ += segments.back().extent.get_stored_bytes();
    closed_.push_front(std::move(segments.back()));
  }
  if (!segments.empty() || (sequence_begin == unloaded_.begin && expected_end != sequence_begin)) {
    // If a successor's retention has deleted it, the next attempt succeeds.
    return report_failure(make_error(ErrorCode::kCorrupt,
                                     "etcd lacks the segment of log {} that ends at sequence={}",
                                     format_log_id(update_.log), expected_end));
  }
  unloaded_.end = sequence_begin;
  has_loaded_batch_ = true;
  load_batch();
  callbacks_.on_batch_loaded();
}

void SegmentChain::report_failure(const Error& error) {
  environment_.finish_with([on_failure = callbacks_.on_failure, error] { on_failure(error); });
}

void SegmentChain::report_conflict() {
  report_failure(make_error(ErrorCode::kNotLeader, "another leader has claimed log {} in etcd",
                            format_log_id(update_.log)));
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
  environment_.load_head(update_.log, [this](const Result<VersionedHead>& current) {
    if (!current.ok()) {
      environment_.schedule_callback(kRetryDelay, [this] { resolve_mismatch(); });
    } else if (current->head == update_.head) {
      apply_update(current->revision);
    } else {
      report_conflict();
    }
  });
}

void SegmentChain::apply_update(std::int64_t revision) {
  update_.expected_revision = revision;
  head_ = update_.head;
  if (!head_.has_acceptance_request()) {
    time_without_request_ = environment_.get_time();
  }
  for (StoredSegment& segment : update_.closed_segments) {
    const auto position = std::ranges::lower_bound(closed_, segment.id, {}, &StoredSegment::id);
    if (position == closed_.end()) {
      TRAFMAT_CHECK(closed_.empty() ||
                    closed_.back().extent.sequences.end == segment.extent.sequences.begin);
      closed_bytes_ += segment.extent.get_stored_bytes();
      closed_.push_back(std::move(segment));
    } else {
      TRAFMAT_CHECK(position->id == segment.id && position->extent == segment.extent);
      *position = std::move(segment);
    }
  }
  while (!closed_.empty() && closed_.front().extent.sequences.begin < head_.sequence_floor) {
    closed_bytes_ -= closed_.front().extent.get_stored_bytes();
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
