#include "storage/log/replica/segment_transfer.h"

#include <algorithm>
#include <utility>

#include "storage/log/placeholders.h"

namespace trafmat {

namespace {

// A smaller read that times out has another cause than a slow link.
constexpr std::uint64_t kMinSlowReadBytes = std::uint64_t{1} << 20;
constexpr int kMaxTimeoutRoundCount = 4;

// Each chunk waits for a read and a sync, so a takeover copies a lagging member's tail in few.
std::size_t get_chunk_bytes(const LogConfig& config, TransferUrgency urgency) {
  constexpr std::size_t kMinChunkBytes = std::size_t{4} << 20;
  return std::max(kMinChunkBytes,
                  urgency == TransferUrgency::kTakeover ? config.max_pending_bytes / 2 : 0);
}

}  // namespace

SegmentTransfer::SegmentTransfer(LeaderContext& context, StoredSegment segment, NodeId target,
                                 TransferUrgency urgency, StatusCallback done,
                                 std::vector<NodeId> complete_nodes,
                                 PlaceholderOptions placeholder_options)
    : context_(context),
      environment_(context.environment),
      segment_(std::move(segment)),
      target_{.node = target},
      urgency_(urgency),
      done_(std::move(done)),
      complete_nodes_(std::move(complete_nodes)),
      placeholder_options_(std::move(placeholder_options)),
      // Only the end of a closed segment is final.
      may_read_target_(urgency == TransferUrgency::kBackground &&
                       contains_node(segment_.nodes, target)) {
  rewind_transfer();
  std::erase(segment_.nodes, target);
  std::erase(complete_nodes_, target);
  sort_by_proximity(segment_.nodes, context.self.node, context.get_placement());
  call_target({.operation = ReplicaOperation::kFence},
              [this](const ReplicaResponse& response) { inspect_copy(response); });
}

void SegmentTransfer::inspect_copy(const ReplicaResponse& response) {
  target_.incarnation = response.incarnation;
  if (segment_.has_loss() && target_.incarnation != placeholder_options_.examined_incarnation) {
    return finish_transfer(make_error(ErrorCode::kUnavailable,
                                      "the copy of segment {} on node {} may have lost records",
                                      format_segment_id(segment_.id), target_.node));
  }
  context_.space_tracker.record_space(target_.node, response.space);
  initial_free_bytes_ = response.space.free_bytes;
  const auto may_return = [this](NodeId node) {
    const NodeInfo* const info = context_.get_placement().find_node(node);
    return info != nullptr && !info->is_up && !info->is_draining;
  };
  // A full disk refuses the copy itself.
  if (urgency_ == TransferUrgency::kBackground && response.copies.empty() &&
      initial_free_bytes_ > 0 && complete_nodes_.size() > 1 &&
      !response.space.accepts_substitute_copies() &&
      std::ranges::any_of(segment_.nodes, may_return)) {
    return finish_transfer(make_error(ErrorCode::kDiskFull,
                                      "node {} keeps free_bytes={} for ingest", target_.node,
                                      response.space.free_bytes));
  }
  for (const CopyState& copy : response.copies) {
    const std::uint64_t end = segment_.extent.sequences.end;
    if (copy.is_intact_with_placeholders(end) &&
        copy.header.lost_records == segment_.lost_records) {
      return finish_transfer({});
    }
    const bool is_appendable =
        !copy.is_corrupt && !copy.is_closed && copy.header.lost_records.empty();
    is_verifying_sources_ = segment_.has_loss() ? !is_appendable || !copy.extent.empty()
                                                : !is_appendable && !copy.covers(end);
    is_replacing_ = is_verifying_sources_;
    if (!is_replacing_) {
      next_sequence_ = std::max(next_sequence_, copy.extent.sequences.end);
      may_use_reserve_ = copy.header.restores_removed_copy && complete_nodes_.size() == 1;
    } else if (should_remove_copy()) {
      prepare_removal();
    } else if (was_replacement_refused()) {
      context_.exclude_node(target_.node);
      return finish_transfer(make_error(ErrorCode::kUnavailable,
                                        "node {} has no space for a second file of segment {}",
                                        target_.node, format_segment_id(segment_.id)));
    }
  }
  context_.refused_replacements.erase({segment_.id, target_.node});
  continue_transfer();
}

// The factor covers the file's overhead and concurrent appends. Takeovers and the publisher use the
// reserve, whose space is not reported.
bool SegmentTransfer::lacks_replacement_space() const {
  return initial_free_bytes_ / 2 < segment_.extent.byte_count &&
         urgency_ == TransferUrgency::kBackground && segment_.id.log != kPublisherLog;
}

bool SegmentTransfer::should_remove_copy() const {
  // A full disk may also refuse the new copy, which must not leave the segment with a single one.
  const std::size_t min_complete_count = initial_free_bytes_ == 0 ? 2 : 1;
  return lacks_replacement_space() && complete_nodes_.size() >= min_complete_count;
}

// Another attempt would read the whole segment before the disk refuses it again.
bool SegmentTransfer::was_replacement_refused() const {
  const auto refusal = context_.refused_replacements.find({segment_.id, target_.node});
  return lacks_replacement_space() && refusal != context_.refused_replacements.end() &&
         initial_free_bytes_ <= std::min(refusal->second, segment_.extent.byte_count);
}

void SegmentTransfer::prepare_removal() {
  is_replacing_ = false;
  is_verifying_sources_ = true;
  may_read_target_ = false;
  rewind_transfer();
  std::erase_if(segment_.nodes,
                [this](NodeId node) { return !contains_node(complete_nodes_, node); });
}

void SegmentTransfer::rewind_transfer() {
  next_sequence_ = segment_.extent.sequences.begin;
  previous_record_ = {.time = segment_.extent.first_time};
}

void SegmentTransfer::continue_transfer() {
  if (const LostRecords* const lost =
          find_lost_records(segment_.lost_records, {next_sequence_, next_sequence_ + 1})) {
    return write_lost_records(*lost);
  }
  if (next_sequence_ < segment_.extent.sequences.end) {
    return read_records(0);
  }
  if (!is_verifying_sources_) {
    return finish_transfer({});
  }
  is_verifying_sources_ = false;
  rewind_transfer();
  if (is_replacing_) {
    return continue_transfer();
  }
  // Ingest may take the freed space, which must not leave the segment with a single copy.
  may_use_reserve_ = complete_nodes_.size() == 1;
  has_removed_copy_ = true;
  call_target({.operation = ReplicaOperation::kRemove},
              [this](const ReplicaResponse&) { continue_transfer(); });
}

void SegmentTransfer::read_records(std::size_t attempt_count, bool has_timeout) {
  // A read returns at least one record, which can exceed a chunk.
  const std::uint64_t max_byte_count = std::min<std::uint64_t>(
      segment_.extent.byte_count, get_chunk_bytes(context_.config, TransferUrgency::kTakeover));
  if (attempt_count == segment_.nodes.size()) {
    if (has_timeout && max_byte_count >= kMinSlowReadBytes &&
        timeout_round_count_ < kMaxTimeoutRoundCount) {
      ++timeout_round_count_;
      return read_records(0);
    }
    if (is_verifying_sources_ && std::exchange(may_read_target_, false)) {
      segment_.nodes.insert(segment_.nodes.begin(), target_.node);
      return read_records(0);
    }
    return finish_transfer(make_error(ErrorCode::kCorrupt,
                                      "no reachable copy of segment {} has sequence {} intact",
                                      format_segment_id(segment_.id), next_sequence_));
  }
  const std::uint64_t end = segment_.extent.sequences.end;
  const auto lost = std::ranges::find_if(segment_.lost_records, [this](const LostRecords& records) {
    return records.sequences.begin > next_sequence_;
  });
  const std::uint64_t read_end = lost == segment_.lost_records.end() ? end : lost->sequences.begin;
  environment_.call_replica(segment_.nodes.front(),
                            {.operation = ReplicaOperation::kRead,
                             .segment = segment_.id,
                             .is_urgent = urgency_ == TransferUrgency::kTakeover,
                             .query = {.range = {next_sequence_, read_end},
                                       .sequence_limit = end,
                                       .max_bytes = get_chunk_bytes(context_.config, urgency_)}},
                            get_transfer_timeout(max_byte_count, timeout_round_count_),
                            [this, attempt_count, has_timeout](Result<ReplicaResponse> response) {
                              if (response.ok()) {
                                return write_records(std::move(response->records));
                              }
                              std::ranges::rotate(segment_.nodes, segment_.nodes.begin() + 1);
                              read_records(
                                  attempt_count + 1,
                                  has_timeout || response.error().code == ErrorCode::kTimeout);
                            });
}

void SegmentTransfer::write_lost_records(LostRecords lost) {
  constexpr std::size_t kMaxRecordCount = 64;
  const auto& intact_metadata = placeholder_options_.intact_metadata;
  std::vector<LogRecord> records;
  std::uint64_t sequence = next_sequence_;
  auto entry = intact_metadata.lower_bound(sequence);
  for (; entry != intact_metadata.end() && entry->first == sequence &&
         entry->second.sequences.end <= lost.sequences.end && records.size() < kMaxRecordCount;
       ++entry) {
    records.push_back({.metadata = entry->second});
    records.back().metadata.is_payload_lost = true;
    sequence = entry->second.sequences.end;
  }
  if (!records.empty()) {
    return write_records(std::move(records));
  }
  if (sequence > lost.sequences.begin) {
    lost.sequences.begin = sequence;
    lost.valid.begin = previous_record_.valid.end;
  }
  if (entry != intact_metadata.end() && sequence < entry->first &&
      entry->first < lost.sequences.end) {
    lost.sequences.end = entry->first;
    lost.valid.end = entry->second.valid.begin;
  }
  const SegmentExtent& extent = segment_.extent;
  // After a rebuild, extent.last_time is only an upper bound.
  const bool has_last_time =
      lost.sequences.end == extent.sequences.end && lost.sequences.size() > 1;
  // If a rebuild of etcd lacks the later segments, the log resumes from the preceding checkpoint.
  RecordMetadata last{.time = has_last_time ? extent.last_time : 0,
                      .checkpoint = previous_record_.checkpoint};
  if (placeholder_options_.last_closed_record.sequences.end == lost.sequences.end) {
    last = placeholder_options_.last_closed_record;
  }
  // The parts of records that return must still be audited after a rebuild.
  last.part_bytes = extent.part_bytes > 0 || extent.byte_count == 0 ? 1 : 0;
  write_records(make_placeholders(lost, previous_record_.time, last));
}

void SegmentTransfer::write_records(std::vector<LogRecord> records) {
  SegmentExtent extent;
  for (const LogRecord& record : records) {
    extent.add_record(record);
  }
  next_sequence_ = extent.sequences.end;
  previous_record_ = records.back().metadata;
  const auto pace_transfer = [this, byte_count = extent.byte_count](const ReplicaResponse&) {
    const Duration delay =
        urgency_ == TransferUrgency::kBackground
            ? context_.repair_limiter.charge_bytes(byte_count, environment_.get_time())
            : Duration::zero();
    environment_.schedule_callback(delay, [this] { continue_transfer(); });
  };
  if (is_verifying_sources_) {
    return pace_transfer({});
  }
  transferred_bytes_ += extent.byte_count;
  call_target({.operation = is_replacing_ || segment_.has_loss() ? ReplicaOperation::kReplace
                                                                 : ReplicaOperation::kRestore,
               .records = std::move(records),
               .is_urgent = urgency_ == TransferUrgency::kTakeover || may_use_reserve_},
              pace_transfer);
}

void SegmentTransfer::call_target(ReplicaRequest request,
                                  std::function<void(const ReplicaResponse&)> next_step) {
  request.segment = segment_.id;
  request.incarnation = target_.incarnation;
  request.sequences = segment_.extent.sequences;
  request.header.restores_removed_copy = has_removed_copy_;
  request.header.lost_records = segment_.lost_records;
  request.header.is_only_copy = segment_.has_loss() && context_.get_group_size() == 1;
  request.stamp = context_.issue_stamp();
  const Duration timeout =
      request.operation == ReplicaOperation::kFence ? kControlTimeout : kDiskTimeout;
  environment_.call_replica(
      target_.node, std::move(request), timeout,
      [this, next_step = std::move(next_step)](const Result<ReplicaResponse>& response) {
        if (response.ok()) {
          return next_step(*response);
        }
        if (is_replacing_ && response.error().code == ErrorCode::kDiskFull) {
          if (urgency_ == TransferUrgency::kTakeover && !complete_nodes_.empty()) {
            prepare_removal();
            return continue_transfer();
          }
          context_.refused_replacements[{segment_.id, target_.node}] = initial_free_bytes_;
        }
        context_.exclude_node(target_.node);
        finish_transfer(make_error(ErrorCode::kUnavailable, "cannot copy segment {} to node {}: {}",
                                   format_segment_id(segment_.id), target_.node,
                                   response.error().message));
      });
}

void SegmentTransfer::finish_transfer(const Status& status) {
  environment_.finish_with([done = done_, status] { done(status); });
}

}  // namespace trafmat
