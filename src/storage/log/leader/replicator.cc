#include "storage/log/leader/replicator.h"

#include <algorithm>
#include <utility>

namespace trafmat {

namespace {

constexpr std::size_t kMaxPendingRequests = 16;  // Per member.
constexpr std::size_t kMaxRequestBytes = std::size_t{4} << 20;
constexpr std::size_t kMaxRequestRecords = 1024;
// A slow member that cannot be replaced is dropped after this many slow_member_timeouts.
constexpr int kDropTimeoutFactor = 5;

// A member may briefly lag by one group commit. Beyond that, the logs that a node leads share two
// such allowances, because a slow node lags in all of them at once.
std::size_t get_max_lag_bytes(const LeaderContext& context, Duration lag) {
  if (lag < context.config.slow_member_timeout / 4) {
    return context.config.max_pending_bytes;
  }
  const std::size_t led_count =
      std::ranges::count(context.get_placement().feeds, context.self.node, &FeedInfo::leader);
  return 2 * context.config.max_pending_bytes / std::max<std::size_t>(2, led_count);
}

std::uint64_t get_quorum_end(const SegmentProgress& segment) {
  std::vector<std::uint64_t> ends(segment.members.size());
  std::ranges::transform(segment.members, ends.begin(), &MemberProgress::acknowledged_end);
  std::ranges::sort(ends, std::greater{});
  return std::min(ends[segment.quorum.size - 1], segment.sequences.end);
}

std::uint64_t get_longest_end(const SegmentProgress& segment) {
  return std::ranges::max_element(segment.members, {}, &MemberProgress::acknowledged_end)
      ->acknowledged_end;
}

}  // namespace

bool SegmentProgress::has_healthy_quorum() const {
  return std::cmp_greater_equal(std::ranges::count_if(members, &MemberProgress::is_healthy),
                                quorum.size);
}

bool SegmentProgress::needs_full_disk() const {
  std::size_t full_count = 0;
  std::size_t writable_count = 0;
  for (const MemberProgress& progress : members) {
    if (!progress.is_dropped) {
      ++(progress.is_disk_full ? full_count : writable_count);
    }
  }
  return full_count > 0 && writable_count < quorum.size;
}

StoredSegment SegmentProgress::describe_committed() const {
  StoredSegment stored{.id = id, .extent = committed};
  for (const bool is_complete : {true, false}) {
    for (const MemberProgress& progress : members) {
      if ((progress.acknowledged_end >= committed.sequences.end) == is_complete) {
        stored.nodes.push_back(progress.member.node);
      }
    }
  }
  return stored;
}

Replicator::Replicator(LeaderContext& context, RecordMetadata last_record, Callbacks callbacks)
    : context_(context),
      environment_(context.environment),
      callbacks_(std::move(callbacks)),
      last_committed_(std::move(last_record)) {
  appended_.add_record({.metadata = last_committed_});
}

Duration Replicator::get_idle_duration() const {
  const TimePoint now = environment_.get_time();
  if (last_commit_time_) {
    return now - *last_commit_time_;
  }
  // The time of an earlier leader's record can be in the future.
  return std::max<Duration>(
      now - context_.start_time,
      std::chrono::microseconds(environment_.get_wall_time() - last_committed_.time));
}

void Replicator::start_segment(const OpenSegment& segment) {
  const std::uint64_t begin =
      find_stalled_segment() != nullptr ? get_commit_end() : appended_.sequences.end;
  for (SegmentProgress& earlier : segments_) {
    earlier.sequences.end = std::clamp(begin, earlier.sequences.begin, earlier.sequences.end);
  }
  SegmentProgress progress{.id = segment.id,
                           .sequences = {begin, UINT64_MAX},
                           .start_time = environment_.get_time(),
                           .quorum = segment.quorum};
  for (const Member& member : segment.members) {
    progress.members.push_back({.member = member,
                                .acknowledged_end = begin,
                                .sent_end = begin,
                                .is_disk_full = context_.space_tracker.is_disk_full(member.node)});
  }
  segments_.push_back(std::move(progress));
  send_records();
}

void Replicator::append_records(std::vector<LogRecord> records) {
  TRAFMAT_CHECK(!segments_.empty());
  for (LogRecord& record : records) {
    const RecordMetadata& metadata = record.metadata;
    TRAFMAT_CHECK(metadata.sequences.begin == appended_.sequences.end &&
                      metadata.sequences.end > metadata.sequences.begin &&
                      metadata.valid.begin == appended_.valid.end &&
                      metadata.time >= appended_.last_time,
                  "log={}: record at sequence={} valid={} time={} does not continue sequence={} "
                  "valid={} time={}",
                  context_.log, metadata.sequences.begin, metadata.valid.begin, metadata.time,
                  appended_.sequences.end, appended_.valid.end, appended_.last_time);
    appended_.add_record(record);
    appended_bytes_ += SegmentExtent::estimate_record_bytes(record);
    buffer_.push_back({.record = std::move(record), .byte_end = appended_bytes_});
  }
  send_records();
}

void Replicator::check_lagging_members() {
  const LogConfig& config = context_.config;
  for (SegmentProgress& segment : segments_) {
    for (MemberProgress& progress : segment.members) {
      if (progress.is_dropped ||
          progress.acknowledged_end >= std::min(get_commit_end(), segment.sequences.end)) {
        continue;
      }
      const BufferedRecord& oldest = *find_record(progress.acknowledged_end);
      const Duration lag = environment_.get_time() - oldest.commit_time;
      progress.is_dropped = committed_bytes_ - oldest.byte_end > get_max_lag_bytes(context_, lag) ||
                            lag > config.slow_member_timeout * kDropTimeoutFactor;
      if (progress.is_dropped || lag > config.slow_member_timeout) {
        context_.exclude_node(progress.member.node);
      }
    }
  }
  release_records();
}

void Replicator::handle_probe_error(SegmentId segment, NodeId node, const Error& error) {
  if (MemberProgress* progress = find_member(segment, node)) {
    handle_member_error(*progress, error);
    callbacks_.on_progress();
  }
}

bool Replicator::can_close_oldest_segment() const {
  const SegmentProgress& segment = segments_.front();
  const std::uint64_t end = segment.sequences.end;
  return segment.sequences.empty() ||
         (end <= get_commit_end() &&
          std::ranges::none_of(segment.members, [&](const MemberProgress& progress) {
            return progress.is_healthy() && progress.acknowledged_end < end &&
                   context_.get_placement().is_process_up(progress.member.node,
                                                          progress.member.incarnation);
          }));
}

const SegmentProgress* Replicator::find_stalled_segment() const {
  const OffsetRange uncommitted{get_commit_end(), appended_.sequences.end};
  for (const SegmentProgress& segment : segments_) {
    if (!intersect_ranges(segment.sequences, uncommitted).empty() &&
        (!segment.has_healthy_quorum() || !has_enough_members(segment))) {
      return &segment;
    }
  }
  return nullptr;
}

bool Replicator::endangers_disk_reserve() const {
  const SegmentProgress* segment = find_stalled_segment();
  if (segment == nullptr || segment->members.size() == 1 || !segment->needs_full_disk()) {
    return false;
  }
  const auto first_pending =
      std::ranges::partition_point(buffer_, [this](const BufferedRecord& entry) {
        return entry.record.metadata.sequences.end <= get_commit_end();
      });
  return !segment->committed.empty() ||
         get_longest_end(*segment) >
             std::max(segment->sequences.begin, first_pending->record.metadata.sequences.end);
}

bool Replicator::has_enough_members(const SegmentProgress& segment) const {
  return segment.quorum.size >= context_.get_min_quorum().size;
}

Replicator::Buffer::iterator Replicator::find_record(std::uint64_t sequence_begin) {
  const auto get_begin = [](const BufferedRecord& entry) {
    return entry.record.metadata.sequences.begin;
  };
  const auto position = std::ranges::lower_bound(buffer_, sequence_begin, {}, get_begin);
  TRAFMAT_CHECK(position != buffer_.end() && get_begin(*position) == sequence_begin);
  return position;
}

MemberProgress* Replicator::find_member(SegmentId segment, NodeId node) {
  for (SegmentProgress& candidate : segments_) {
    for (MemberProgress& progress : candidate.members) {
      if (candidate.id == segment && progress.member.node == node) {
        return &progress;
      }
    }
  }
  return nullptr;
}

// A takeover copies the longest copy's tail into the reserve of a full disk. While a quorum needs
// such a disk, only that disk therefore gets a record that no member has, one at a time.
std::uint64_t Replicator::get_send_limit(const SegmentProgress& segment,
                                         const MemberProgress& progress) const {
  const std::uint64_t end = std::min(appended_.sequences.end, segment.sequences.end);
  if (!segment.needs_full_disk()) {
    return end;
  }
  const std::uint64_t probe_end =
      progress.is_disk_full ? std::max(get_commit_end(), segment.sequences.begin) + 1 : 0;
  return std::min(end, std::max(get_longest_end(segment), probe_end));
}

void Replicator::send_records() {
  for (SegmentProgress& segment : segments_) {
    for (MemberProgress& progress : segment.members) {
      const std::uint64_t end = get_send_limit(segment, progress);
      const std::size_t request_limit = progress.error ? 1 : kMaxPendingRequests;
      while (!progress.is_dropped && !progress.is_backing_off && progress.sent_end < end &&
             progress.pending_request_count < request_limit) {
        send_append(segment, progress, end);
      }
    }
  }
}

void Replicator::send_append(const SegmentProgress& segment, MemberProgress& progress,
                             std::uint64_t end) {
  ReplicaRequest request{.operation = ReplicaOperation::kAppend,
                         .segment = segment.id,
                         .incarnation = progress.member.incarnation,
                         .sequences = segment.sequences};
  const std::size_t record_limit = progress.error ? 1 : kMaxRequestRecords;
  std::size_t byte_count = 0;
  for (auto entry = find_record(progress.sent_end);
       entry != buffer_.end() && progress.sent_end < end && byte_count < kMaxRequestBytes &&
       request.records.size() < record_limit;
       ++entry) {
    request.records.push_back(entry->record);
    byte_count += entry->record.count_data_bytes();
    progress.sent_end = entry->record.metadata.sequences.end;
  }
  ++progress.pending_request_count;
  environment_.call_replica(
      progress.member.node, std::move(request),
      get_transfer_timeout(byte_count, progress.timeout_count),
      [this, id = segment.id, node = progress.member.node, failure_count = progress.failure_count,
       request_end = progress.sent_end,
       start_time = environment_.get_time()](const Result<ReplicaResponse>& response) {
        handle_append_response(id, node, failure_count, request_end, start_time, response);
      });
}

void Replicator::handle_append_response(SegmentId segment, NodeId node, std::uint64_t failure_count,
                                        std::uint64_t request_end, TimePoint start_time,
                                        const Result<ReplicaResponse>& response) {
  MemberProgress* progress = find_member(segment, node);
  if (progress == nullptr) {
    return;
  }
  const bool is_current = failure_count == progress->failure_count;
  if (is_current) {
    --progress->pending_request_count;
  }
  if (response.ok()) {
    progress->acknowledged_end = std::max(progress->acknowledged_end, response->durable_end);
    progress->sent_end = std::max(progress->sent_end, progress->acknowledged_end);
    progress->error.reset();
    progress->is_disk_full = false;
    if (environment_.get_time() - start_time < kDiskTimeout) {
      progress->timeout_count = 0;
    }
    commit_records();
  } else if (is_current && progress->acknowledged_end < request_end) {
    // Otherwise there is nothing to resend, and so no success that would clear the error.
    retry_after_error(segment, *progress, response.error());
    handle_member_error(*progress, response.error());
  }
  check_lagging_members();
  send_records();
  callbacks_.on_progress();
}

void Replicator::retry_after_error(SegmentId segment, MemberProgress& progress,
                                   const Error& error) {
  ++progress.failure_count;
  progress.timeout_count += error.code == ErrorCode::kTimeout ? 1 : 0;
  progress.error = error;
  progress.is_disk_full |= error.code == ErrorCode::kDiskFull;
  progress.pending_request_count = 0;
  progress.sent_end = progress.acknowledged_end;
  progress.is_backing_off = true;
  environment_.schedule_callback(kRetryDelay, [this, segment, node = progress.member.node] {
    if (MemberProgress* current = find_member(segment, node)) {
      current->is_backing_off = false;
      send_records();
    }
  });
}

void Replicator::handle_member_error(MemberProgress& progress, const Error& error) {
  if (error.code == ErrorCode::kFenced) {
    progress.is_dropped = true;
    callbacks_.on_fenced();
  } else if (error.code == ErrorCode::kNotFound) {
    progress.is_dropped = true;
  } else if (error.code != ErrorCode::kGap) {
    context_.exclude_node(progress.member.node);
  }
}

void Replicator::commit_records() {
  for (SegmentProgress& segment : segments_) {
    if (!segment.sequences.contains(get_commit_end()) || !has_enough_members(segment)) {
      continue;
    }
    const std::uint64_t quorum_end = get_quorum_end(segment);
    while (get_commit_end() < quorum_end) {
      BufferedRecord& entry = *find_record(get_commit_end());
      entry.commit_time = environment_.get_time();
      committed_bytes_ = entry.byte_end;
      last_committed_ = entry.record.metadata;
      last_commit_time_ = entry.commit_time;
      segment.committed.add_record(entry.record);
      segment.last_committed = last_committed_;
      callbacks_.on_commit(entry.record);
    }
  }
}

void Replicator::release_records() {
  std::uint64_t needed_begin = get_commit_end();
  for (const SegmentProgress& segment : segments_) {
    for (const MemberProgress& progress : segment.members) {
      if (!progress.is_dropped && progress.acknowledged_end < segment.sequences.end) {
        needed_begin = std::min(needed_begin, progress.acknowledged_end);
      }
    }
  }
  while (!buffer_.empty() && buffer_.front().record.metadata.sequences.end <= needed_begin) {
    buffer_.pop_front();
  }
}

}  // namespace trafmat
