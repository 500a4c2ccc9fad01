#include "storage/parts/part_wire.h"

#include "protocol/conversions.h"

namespace trafmat {
namespace {

wire::AuditCheckpoint encode_checkpoint(const AuditCheckpoint& checkpoint) {
  wire::AuditCheckpoint message;
  message.set_stamp_epoch(checkpoint.stamp.epoch);
  message.set_stamp_counter(checkpoint.stamp.counter);
  message.set_valid_end(checkpoint.valid_end);
  message.mutable_nodes()->Add(checkpoint.nodes.begin(), checkpoint.nodes.end());
  message.set_condition_hash(checkpoint.condition_hash);
  return message;
}

AuditCheckpoint decode_checkpoint(const wire::AuditCheckpoint& message) {
  return {.stamp = {message.stamp_epoch(), message.stamp_counter()},
          .valid_end = message.valid_end(),
          .nodes = {message.nodes().begin(), message.nodes().end()},
          .condition_hash = message.condition_hash()};
}

}  // namespace

wire::PartId to_wire(const PartId& id) {
  wire::PartId message;
  message.set_feed(id.feed);
  message.set_valid_begin(id.valid_begin);
  message.set_attempt(id.attempt);
  message.set_index(id.index);
  return message;
}

PartId from_wire(const wire::PartId& message) {
  return {message.feed(), message.valid_begin(), message.attempt(), message.index()};
}

wire::AuditPartsRequest to_wire(const AuditRequest& request) {
  wire::AuditPartsRequest message;
  message.set_feed(request.feed);
  message.set_incarnation(request.incarnation);
  message.set_stamp_epoch(request.stamp.epoch);
  message.set_stamp_counter(request.stamp.counter);
  message.set_answered_counter(request.answered_counter);
  message.set_valid_floor(request.valid_floor);
  message.set_committed_end(request.committed_end);
  *message.mutable_listed_range() = to_wire(request.listed_range);
  for (const PartId& id : request.removals) {
    *message.add_removals() = to_wire(id);
  }
  if (request.checkpoint) {
    *message.mutable_checkpoint() = encode_checkpoint(*request.checkpoint);
  }
  return message;
}

AuditRequest from_wire(const wire::AuditPartsRequest& message) {
  AuditRequest request{.feed = message.feed(),
                       .incarnation = message.incarnation(),
                       .stamp = {message.stamp_epoch(), message.stamp_counter()},
                       .answered_counter = message.answered_counter(),
                       .valid_floor = message.valid_floor(),
                       .committed_end = message.committed_end(),
                       .listed_range = from_wire(message.listed_range())};
  for (const wire::PartId& id : message.removals()) {
    request.removals.push_back(from_wire(id));
  }
  if (message.has_checkpoint()) {
    request.checkpoint = decode_checkpoint(message.checkpoint());
  }
  return request;
}

wire::AuditPartsResponse to_wire(const AuditResponse& response) {
  wire::AuditPartsResponse message;
  for (const PartInfo& part : response.parts) {
    wire::AuditPartsResponse::Part& entry = *message.add_parts();
    *entry.mutable_id() = to_wire(part.id);
    entry.set_is_relocated(part.is_relocated);
  }
  message.set_corrupt_count(response.summary.corrupt_count);
  message.set_is_full(response.summary.is_full);
  message.set_oldest_offset(response.summary.oldest_offset);
  message.set_oldest_written_offset(response.summary.oldest_written_offset);
  if (response.checkpoint) {
    *message.mutable_checkpoint() = encode_checkpoint(*response.checkpoint);
  }
  return message;
}

AuditResponse from_wire(const wire::AuditPartsResponse& message) {
  AuditResponse response{.summary = {.corrupt_count = message.corrupt_count(),
                                     .is_full = message.is_full(),
                                     .oldest_offset = message.oldest_offset(),
                                     .oldest_written_offset = message.oldest_written_offset()}};
  for (const wire::AuditPartsResponse::Part& part : message.parts()) {
    response.parts.push_back({.id = from_wire(part.id()), .is_relocated = part.is_relocated()});
  }
  if (message.has_checkpoint()) {
    response.checkpoint = decode_checkpoint(message.checkpoint());
  }
  return response;
}

}  // namespace trafmat
