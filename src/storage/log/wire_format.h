#pragma once

#include <vector>

#include "protocol/conversions.h"
#include "protocol/log.pb.h"
#include "rpc/method.h"
#include "storage/log/log_types.h"
#include "storage/log/replica/replica_messages.h"

// Converts the log's structs to and from the messages of protocol/log.proto.
namespace trafmat {

[[nodiscard]] wire::log::SegmentId to_wire(SegmentId id);
[[nodiscard]] SegmentId from_wire(const wire::log::SegmentId& message);

[[nodiscard]] wire::log::RecordMetadata to_wire(const RecordMetadata& metadata);
[[nodiscard]] RecordMetadata from_wire(const wire::log::RecordMetadata& message);

[[nodiscard]] wire::log::AcceptedLosses to_wire(const AcceptedLosses& losses);
[[nodiscard]] AcceptedLosses from_wire(const wire::log::AcceptedLosses& message);

[[nodiscard]] wire::log::StoredSegment to_wire(const StoredSegment& segment);
[[nodiscard]] StoredSegment from_wire(const wire::log::StoredSegment& message);

[[nodiscard]] wire::log::LogHead to_wire(const LogHead& head);
[[nodiscard]] LogHead from_wire(const wire::log::LogHead& message);

[[nodiscard]] wire::log::ReadRequest to_wire(const SegmentReadRequest& query);
[[nodiscard]] SegmentReadRequest from_wire(const wire::log::ReadRequest& message);

[[nodiscard]] wire::log::SegmentHeader to_wire(const SegmentHeader& header);
[[nodiscard]] SegmentHeader from_wire(const wire::log::SegmentHeader& message);

[[nodiscard]] wire::log::CopyState to_wire(const CopyState& copy);
[[nodiscard]] CopyState from_wire(const wire::log::CopyState& message);

[[nodiscard]] wire::log::LogTail to_wire(const LogTail& tail);
[[nodiscard]] LogTail from_wire(const wire::log::LogTail& message);

[[nodiscard]] wire::log::Boundary to_wire(const Boundary& boundary);
[[nodiscard]] Boundary from_wire(const wire::log::Boundary& message);

// Omit `log` and `leader`, which the caller knows.
[[nodiscard]] wire::log::LogStatus to_wire(const LogStatus& status);
[[nodiscard]] LogStatus from_wire(const wire::log::LogStatus& message);

// Large payloads travel uncopied, in `attachments`.
[[nodiscard]] wire::log::ReplicaRequest to_wire(const ReplicaRequest& request,
                                                Attachments& attachments);
Result<ReplicaRequest> from_wire(const wire::log::ReplicaRequest& message,
                                 const Attachments& attachments);
[[nodiscard]] wire::log::ReplicaResponse to_wire(const ReplicaResponse& response,
                                                 Attachments& attachments);
Result<ReplicaResponse> from_wire(const wire::log::ReplicaResponse& message,
                                  const Attachments& attachments);

}  // namespace trafmat
