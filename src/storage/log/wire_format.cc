#include "storage/log/wire_format.h"

#include <algorithm>

#include "protocol/checkpoint_totals.h"
#include "protocol/conversions.h"

namespace trafmat {

namespace {

using TruncationMessages = google::protobuf::RepeatedPtrField<wire::log::LogTruncation>;

void encode_truncations(const std::vector<LogTruncation>& truncations,
                        TruncationMessages& messages) {
  for (const LogTruncation& truncation : truncations) {
    wire::log::LogTruncation& message = *messages.Add();
    message.set_epoch(truncation.epoch);
    message.set_sequence_end(truncation.sequence_end);
    message.set_valid_end(truncation.valid_end);
  }
}

std::vector<LogTruncation> decode_truncations(const TruncationMessages& messages) {
  std::vector<LogTruncation> truncations;
  for (const wire::log::LogTruncation& message : messages) {
    truncations.push_back({message.epoch(), message.sequence_end(), message.valid_end()});
  }
  return truncations;
}

using WireRecords = google::protobuf::RepeatedPtrField<wire::log::Record>;

// Together these keep a response within kMaxRpcAttachmentCount and kMaxRpcMessageBytes.
constexpr std::size_t kMinAttachmentBytes = kPageSize;
constexpr std::size_t kMaxReadBytes = std::size_t{32} << 20;

wire::log::SegmentExtent to_wire(const SegmentExtent& extent) {
  wire::log::SegmentExtent message;
  *message.mutable_sequences() = to_wire(extent.sequences);
  *message.mutable_valid() = to_wire(extent.valid);
  message.set_first_time(extent.first_time);
  message.set_last_time(extent.last_time);
  message.set_byte_count(extent.byte_count);
  message.set_part_bytes(extent.part_bytes);
  return message;
}

SegmentExtent from_wire(const wire::log::SegmentExtent& message) {
  return {.sequences = trafmat::from_wire(message.sequences()),
          .valid = trafmat::from_wire(message.valid()),
          .first_time = message.first_time(),
          .last_time = message.last_time(),
          .byte_count = message.byte_count(),
          .part_bytes = message.part_bytes()};
}

wire::log::Member to_wire(Member member) {
  wire::log::Member message;
  message.set_node(member.node);
  message.set_incarnation(member.incarnation);
  return message;
}

Member from_wire(const wire::log::Member& message) {
  return {message.node(), message.incarnation()};
}

void encode_records(const std::vector<LogRecord>& records, WireRecords& messages,
                    Attachments& attachments) {
  for (const LogRecord& record : records) {
    wire::log::Record& message = *messages.Add();
    *message.mutable_metadata() = to_wire(record.metadata);
    if (!record.ledger.empty()) {
      message.set_ledger(record.ledger.data(), record.ledger.size());
    }
    if (record.payload.size() >= kMinAttachmentBytes) {
      message.set_is_attached(true);
      attachments.push_back(record.payload);
    } else {
      message.set_payload(std::string(as_string_view(record.payload.span())));
    }
  }
}

Result<std::vector<LogRecord>> decode_records(const WireRecords& messages,
                                              const Attachments& attachments) {
  std::vector<LogRecord> records;
  records.reserve(messages.size());
  auto attachment = attachments.begin();
  for (const wire::log::Record& message : messages) {
    if (message.is_attached() && attachment == attachments.end()) {
      return make_error(ErrorCode::kInvalidArgument, "record {} has no attachment", records.size());
    }
    records.push_back({trafmat::from_wire(message.metadata()),
                       message.is_attached()
                           ? *attachment++
                           : SharedBytes::copy_from(as_byte_span(message.payload()))});
    if (!message.ledger().empty()) {
      records.back().ledger = SharedBytes::copy_from(as_byte_span(message.ledger()));
    }
  }
  return records;
}

using LostRecordMessages = google::protobuf::RepeatedPtrField<wire::log::LostRecords>;

void encode_lost_records(const std::vector<LostRecords>& records, LostRecordMessages& messages) {
  for (const LostRecords& lost : records) {
    wire::log::LostRecords& message = *messages.Add();
    *message.mutable_sequences() = to_wire(lost.sequences);
    *message.mutable_valid() = to_wire(lost.valid);
  }
}

std::vector<LostRecords> decode_lost_records(const LostRecordMessages& messages) {
  std::vector<LostRecords> records;
  for (const wire::log::LostRecords& message : messages) {
    records.push_back(
        {trafmat::from_wire(message.sequences()), trafmat::from_wire(message.valid())});
  }
  return records;
}

}  // namespace

wire::log::RecordMetadata to_wire(const RecordMetadata& metadata) {
  wire::log::RecordMetadata message;
  *message.mutable_sequences() = to_wire(metadata.sequences);
  *message.mutable_valid() = to_wire(metadata.valid);
  message.set_time(metadata.time);
  message.mutable_boundary_sequences()->Add(metadata.boundary_sequences.begin(),
                                            metadata.boundary_sequences.end());
  message.set_checkpoint(metadata.checkpoint);
  message.set_part_bytes(metadata.part_bytes);
  message.set_is_payload_lost(metadata.is_payload_lost);
  message.set_is_placeholder(metadata.is_placeholder);
  return message;
}

RecordMetadata from_wire(const wire::log::RecordMetadata& message) {
  return {.sequences = trafmat::from_wire(message.sequences()),
          .valid = trafmat::from_wire(message.valid()),
          .time = message.time(),
          .boundary_sequences = {message.boundary_sequences().begin(),
                                 message.boundary_sequences().end()},
          .checkpoint = message.checkpoint(),
          .part_bytes = message.part_bytes(),
          .is_payload_lost = message.is_payload_lost(),
          .is_placeholder = message.is_placeholder()};
}

wire::log::SegmentId to_wire(SegmentId id) {
  wire::log::SegmentId message;
  message.set_log(id.log);
  message.set_epoch(id.epoch);
  message.set_index(id.index);
  return message;
}

SegmentId from_wire(const wire::log::SegmentId& message) {
  return {message.log(), message.epoch(), message.index()};
}

wire::log::AcceptedLosses to_wire(const AcceptedLosses& losses) {
  wire::log::AcceptedLosses message;
  encode_lost_records(losses.records, *message.mutable_records());
  for (const OffsetRange range : losses.parts) {
    *message.add_parts() = to_wire(range);
  }
  return message;
}

AcceptedLosses from_wire(const wire::log::AcceptedLosses& message) {
  AcceptedLosses losses{.records = decode_lost_records(message.records())};
  for (const wire::OffsetRange& range : message.parts()) {
    losses.parts.push_back(from_wire(range));
  }
  return losses;
}

wire::log::StoredSegment to_wire(const StoredSegment& segment) {
  wire::log::StoredSegment message;
  *message.mutable_id() = to_wire(segment.id);
  *message.mutable_extent() = to_wire(segment.extent);
  message.mutable_nodes()->Add(segment.nodes.begin(), segment.nodes.end());
  encode_lost_records(segment.lost_records, *message.mutable_lost_records());
  return message;
}

StoredSegment from_wire(const wire::log::StoredSegment& message) {
  return {.id = from_wire(message.id()),
          .extent = from_wire(message.extent()),
          .nodes = {message.nodes().begin(), message.nodes().end()},
          .lost_records = decode_lost_records(message.lost_records())};
}

wire::log::LogHead to_wire(const LogHead& head) {
  wire::log::LogHead message;
  message.set_epoch(head.epoch);
  *message.mutable_leader() = to_wire(head.leader);
  message.set_version(head.version);
  for (const OpenSegment& segment : head.open_segments) {
    wire::log::OpenSegment& entry = *message.add_open_segments();
    *entry.mutable_id() = to_wire(segment.id);
    for (const Member& member : segment.members) {
      *entry.add_members() = to_wire(member);
    }
    entry.set_write_quorum(segment.quorum.size);
  }
  *message.mutable_newest_segment() = to_wire(head.newest_segment);
  *message.mutable_last_closed_record() = to_wire(head.last_closed_record);
  message.set_valid_floor(head.valid_floor);
  message.set_sequence_floor(head.sequence_floor);
  message.set_forced_takeover_deadline(head.forced_takeover_deadline);
  message.set_awaits_lost_copies(head.awaits_lost_copies);
  message.set_disk_conflict(head.disk_conflict);
  message.set_commit_end(head.commit_end);
  message.set_acceptable_sequence_end(head.acceptable_sequence_end);
  message.set_acceptance_epoch(head.acceptance_epoch);
  encode_truncations(head.truncations, *message.mutable_truncations());
  *message.mutable_lost_periods() = encode_time_ranges(head.lost_periods);
  wire::log::PartLosses& losses = *message.mutable_part_losses();
  for (const OffsetRange range : head.part_losses.acceptable) {
    *losses.add_acceptable() = to_wire(range);
  }
  for (const OffsetRange range : head.part_losses.confirmed) {
    *losses.add_confirmed() = to_wire(range);
  }
  return message;
}

LogHead from_wire(const wire::log::LogHead& message) {
  LogHead head{.epoch = message.epoch(),
               .leader = from_wire(message.leader()),
               .version = message.version(),
               .newest_segment = from_wire(message.newest_segment()),
               .last_closed_record = from_wire(message.last_closed_record()),
               .valid_floor = message.valid_floor(),
               .sequence_floor = message.sequence_floor(),
               .forced_takeover_deadline = message.forced_takeover_deadline(),
               .awaits_lost_copies = message.awaits_lost_copies(),
               .disk_conflict = message.disk_conflict(),
               .commit_end = message.commit_end(),
               .truncations = decode_truncations(message.truncations()),
               .lost_periods = decode_time_ranges(message.lost_periods())};
  head.acceptable_sequence_end = message.acceptable_sequence_end();
  head.acceptance_epoch = message.acceptance_epoch();
  for (const wire::OffsetRange& range : message.part_losses().acceptable()) {
    head.part_losses.acceptable.push_back(from_wire(range));
  }
  for (const wire::OffsetRange& range : message.part_losses().confirmed()) {
    head.part_losses.confirmed.push_back(from_wire(range));
  }
  if (!message.has_part_losses() && !head.truncations.empty()) {
    head.part_losses.acceptable = {{0, head.truncations.back().valid_end}};
  }
  for (const wire::log::OpenSegment& entry : message.open_segments()) {
    OpenSegment& segment = head.open_segments.emplace_back();
    segment.id = from_wire(entry.id());
    for (const wire::log::Member& member : entry.members()) {
      segment.members.push_back(from_wire(member));
    }
    segment.quorum.size = entry.write_quorum() != 0
                              ? entry.write_quorum()
                              : std::min<std::size_t>(2, segment.members.size());
  }
  return head;
}

wire::log::ReadRequest to_wire(const SegmentReadRequest& query) {
  wire::log::ReadRequest message;
  message.set_key(static_cast<std::uint32_t>(query.key));
  *message.mutable_range() = to_wire(query.range);
  message.set_time(query.time);
  message.set_sequence_limit(query.sequence_limit);
  message.set_max_bytes(query.max_bytes);
  message.set_with_payload(query.with_payload);
  message.set_lists_intact_records(query.lists_intact_records);
  return message;
}

SegmentReadRequest from_wire(const wire::log::ReadRequest& message) {
  return {.key = static_cast<RecordQueryKey>(message.key()),
          .range = from_wire(message.range()),
          .time = message.time(),
          .sequence_limit = message.sequence_limit(),
          .max_bytes = std::min(message.max_bytes(), kMaxReadBytes),
          .with_payload = message.with_payload(),
          .lists_intact_records = message.lists_intact_records()};
}

wire::log::SegmentHeader to_wire(const SegmentHeader& header) {
  wire::log::SegmentHeader message;
  if (header.epoch_sequence_begin != UINT64_MAX) {
    message.set_epoch_sequence_begin(header.epoch_sequence_begin);
  }
  message.set_expected_bytes(header.expected_bytes);
  message.set_commit_end(header.commit_end);
  message.set_is_only_copy(header.is_only_copy);
  message.set_restored_end(header.restored_end);
  message.set_restores_removed_copy(header.restores_removed_copy);
  message.set_valid_floor(header.valid_floor);
  *message.mutable_lost_periods() = encode_time_ranges(header.lost_periods);
  if (header.part_losses) {
    auto& ranges = *message.mutable_part_losses()->mutable_acceptable();
    for (const OffsetRange range : *header.part_losses) {
      *ranges.Add() = to_wire(range);
    }
  }
  encode_lost_records(header.lost_records, *message.mutable_lost_records());
  if (header.takeover_end) {
    *message.mutable_takeover_end() = to_wire(*header.takeover_end);
  }
  return message;
}

SegmentHeader from_wire(const wire::log::SegmentHeader& message) {
  std::optional<std::vector<OffsetRange>> part_losses;
  if (message.has_part_losses()) {
    part_losses.emplace();
    for (const wire::OffsetRange& range : message.part_losses().acceptable()) {
      part_losses->push_back(from_wire(range));
    }
  }
  return {
      message.has_epoch_sequence_begin() ? message.epoch_sequence_begin() : UINT64_MAX,
      message.expected_bytes(),
      message.has_takeover_end() ? std::optional(from_wire(message.takeover_end())) : std::nullopt,
      message.commit_end(),
      message.is_only_copy(),
      message.valid_floor(),
      message.restored_end(),
      message.restores_removed_copy(),
      decode_time_ranges(message.lost_periods()),
      std::move(part_losses),
      decode_lost_records(message.lost_records())};
}

wire::log::CopyState to_wire(const CopyState& copy) {
  wire::log::CopyState message;
  *message.mutable_id() = to_wire(copy.id);
  *message.mutable_extent() = to_wire(copy.extent);
  if (!copy.last_record.sequences.empty()) {
    *message.mutable_last_record() = to_wire(copy.last_record);
  }
  message.set_is_original(copy.is_original);
  message.set_is_closed(copy.is_closed);
  message.set_is_corrupt(copy.is_corrupt);
  *message.mutable_header() = to_wire(copy.header);
  message.set_has_known_end(copy.has_known_end);
  if (!copy.extent_after_gap.empty()) {
    *message.mutable_extent_after_gap() = to_wire(copy.extent_after_gap);
  }
  return message;
}

CopyState from_wire(const wire::log::CopyState& message) {
  return {.id = from_wire(message.id()),
          .extent = from_wire(message.extent()),
          .last_record = from_wire(message.last_record()),
          .is_original = message.is_original(),
          .is_closed = message.is_closed(),
          .is_corrupt = message.is_corrupt(),
          .header = from_wire(message.header()),
          .has_known_end = message.has_known_end(),
          .extent_after_gap = from_wire(message.extent_after_gap())};
}

wire::log::LogTail to_wire(const LogTail& tail) {
  wire::log::LogTail message;
  message.set_epoch(tail.epoch);
  message.set_sequence_end(tail.sequence_end);
  message.set_valid_end(tail.valid_end);
  message.set_time(tail.time);
  message.set_checkpoint(tail.checkpoint);
  message.set_valid_floor(tail.valid_floor);
  message.set_sequence_floor(tail.sequence_floor);
  message.set_is_closed(tail.is_closed);
  message.set_last_valid_count(tail.last_valid_count);
  if (tail.pending_time) {
    message.set_pending_time(*tail.pending_time);
  }
  encode_truncations(tail.truncations, *message.mutable_truncations());
  *message.mutable_lost_periods() = encode_time_ranges(tail.lost_periods);
  encode_lost_records(tail.lost_records, *message.mutable_lost_records());
  for (const OffsetRange range : tail.lost_ranges) {
    *message.add_lost_ranges() = to_wire(range);
  }
  return message;
}

LogTail from_wire(const wire::log::LogTail& message) {
  LogTail tail{.epoch = message.epoch(),
               .sequence_end = message.sequence_end(),
               .valid_end = message.valid_end(),
               .time = message.time(),
               .checkpoint = message.checkpoint(),
               .valid_floor = message.valid_floor(),
               .sequence_floor = message.sequence_floor(),
               .is_closed = message.is_closed(),
               .truncations = decode_truncations(message.truncations()),
               .last_valid_count = message.last_valid_count(),
               .lost_periods = decode_time_ranges(message.lost_periods())};
  for (const wire::OffsetRange& range : message.lost_ranges()) {
    tail.lost_ranges.push_back(from_wire(range));
  }
  tail.lost_records = decode_lost_records(message.lost_records());
  if (message.has_pending_time()) {
    tail.pending_time = message.pending_time();
  }
  return tail;
}

wire::log::Boundary to_wire(const Boundary& boundary) {
  wire::log::Boundary message;
  message.set_sequence_end(boundary.sequence_end);
  message.set_time_before(boundary.time_before);
  if (boundary.time_after) {
    message.set_time_after(*boundary.time_after);
  }
  if (boundary.totals) {
    *message.mutable_totals() = to_wire(*boundary.totals);
  }
  return message;
}

Boundary from_wire(const wire::log::Boundary& message) {
  return {message.sequence_end(), message.time_before(),
          message.has_time_after() ? std::optional(message.time_after()) : std::nullopt,
          message.has_totals() ? std::optional(from_wire(message.totals())) : std::nullopt};
}

wire::log::LogStatus to_wire(const LogStatus& status) {
  wire::log::LogStatus message;
  message.set_problem(status.problem);
  *message.mutable_tail() = to_wire(status.tail);
  message.set_pending_bytes(status.pending_bytes);
  message.set_stored_bytes(status.stored_bytes);
  message.set_segment_count(status.segment_count);
  message.set_degraded_segment_count(status.degraded_segment_count);
  message.set_unavailable_segment_count(status.unavailable_segment_count);
  message.set_repair_pending_bytes(status.repair_pending_bytes);
  message.set_repaired_bytes(status.repaired_bytes);
  message.mutable_members()->Add(status.members.begin(), status.members.end());
  message.mutable_storing_nodes()->Add(status.storing_nodes.begin(), status.storing_nodes.end());
  message.mutable_critical_nodes()->Add(status.critical_nodes.begin(), status.critical_nodes.end());
  message.set_waits_for_disk_space(status.waits_for_disk_space);
  message.set_up_incarnation_sum(status.up_incarnation_sum);
  message.set_idle_seconds(status.idle_seconds);
  message.set_has_unverified_copies(status.has_unverified_copies);
  return message;
}

LogStatus from_wire(const wire::log::LogStatus& message) {
  return {.problem = message.problem(),
          .tail = from_wire(message.tail()),
          .pending_bytes = message.pending_bytes(),
          .stored_bytes = message.stored_bytes(),
          .segment_count = message.segment_count(),
          .degraded_segment_count = message.degraded_segment_count(),
          .unavailable_segment_count = message.unavailable_segment_count(),
          .repair_pending_bytes = message.repair_pending_bytes(),
          .repaired_bytes = message.repaired_bytes(),
          .members = {message.members().begin(), message.members().end()},
          .storing_nodes = {message.storing_nodes().begin(), message.storing_nodes().end()},
          .critical_nodes = {message.critical_nodes().begin(), message.critical_nodes().end()},
          .waits_for_disk_space = message.waits_for_disk_space(),
          .up_incarnation_sum = message.up_incarnation_sum(),
          .idle_seconds = message.idle_seconds(),
          .has_unverified_copies = message.has_unverified_copies()};
}

wire::log::ReplicaRequest to_wire(const ReplicaRequest& request, Attachments& attachments) {
  wire::log::ReplicaRequest message;
  message.set_operation(static_cast<std::uint32_t>(request.operation));
  *message.mutable_segment() = to_wire(request.segment);
  message.set_incarnation(request.incarnation);
  *message.mutable_newest_segment() = to_wire(request.newest_segment);
  *message.mutable_sequences() = to_wire(request.sequences);
  message.set_stamp_epoch(request.stamp.epoch);
  message.set_stamp_counter(request.stamp.counter);
  encode_records(request.records, *message.mutable_records(), attachments);
  message.set_is_urgent(request.is_urgent);
  message.set_min_free_bytes(request.min_free_bytes);
  *message.mutable_query() = to_wire(request.query);
  message.set_copy_limit(request.copy_limit);
  *message.mutable_header() = to_wire(request.header);
  return message;
}

Result<ReplicaRequest> from_wire(const wire::log::ReplicaRequest& message,
                                 const Attachments& attachments) {
  if (message.operation() < static_cast<std::uint32_t>(ReplicaOperation::kCreate) ||
      message.operation() > static_cast<std::uint32_t>(ReplicaOperation::kReplace)) {
    return make_error(ErrorCode::kInvalidArgument, "unknown replica operation={}",
                      message.operation());
  }
  TRAFMAT_ASSIGN(auto records, decode_records(message.records(), attachments));
  return ReplicaRequest{.operation = static_cast<ReplicaOperation>(message.operation()),
                        .segment = from_wire(message.segment()),
                        .incarnation = message.incarnation(),
                        .newest_segment = from_wire(message.newest_segment()),
                        .sequences = from_wire(message.sequences()),
                        .stamp = {message.stamp_epoch(), message.stamp_counter()},
                        .records = std::move(records),
                        .is_urgent = message.is_urgent(),

                        .query = from_wire(message.query()),
                        .copy_limit = message.copy_limit(),
                        .header = from_wire(message.header()),
                        .min_free_bytes = message.min_free_bytes()};
}

wire::log::ReplicaResponse to_wire(const ReplicaResponse& response, Attachments& attachments) {
  wire::log::ReplicaResponse message;
  message.set_incarnation(response.incarnation);
  message.set_durable_end(response.durable_end);
  message.set_free_bytes(response.space.free_bytes);
  message.set_used_bytes(response.space.used_bytes);
  for (const CopyState& copy : response.copies) {
    *message.add_copies() = to_wire(copy);
  }
  encode_records(response.records, *message.mutable_records(), attachments);
  return message;
}

Result<ReplicaResponse> from_wire(const wire::log::ReplicaResponse& message,
                                  const Attachments& attachments) {
  ReplicaResponse response{.incarnation = message.incarnation(),
                           .durable_end = message.durable_end(),
                           .space = {message.free_bytes(), message.used_bytes()}};
  for (const wire::log::CopyState& copy : message.copies()) {
    response.copies.push_back(from_wire(copy));
  }
  TRAFMAT_ASSIGN(response.records, decode_records(message.records(), attachments));
  return response;
}

}  // namespace trafmat
