#pragma once

#include "protocol/part_storage.pb.h"
#include "rpc/method.h"
#include "storage/files/part_types.h"
#include "storage/parts/audit_messages.h"

// The calls that read and maintain stored parts.
namespace trafmat {

inline constexpr std::size_t kMaxPartsPerRead = 64;

inline constexpr RpcMethod<wire::ReadPartsRequest, wire::ReadPartsResponse> kReadPartsMethod{
    "part.read", TrafficClass::kBulk};
inline constexpr RpcMethod<wire::LocatePartsRequest, wire::LocatePartsResponse> kLocatePartsMethod{
    "part.locate"};
inline constexpr RpcMethod<wire::FindPartHoldersRequest, wire::FindPartHoldersResponse>
    kFindPartHoldersMethod{"part.find_holders"};
inline constexpr RpcMethod<wire::AuditPartsRequest, wire::AuditPartsResponse> kAuditPartsMethod{
    "part.audit"};
inline constexpr RpcMethod<wire::RequestAuditRequest, wire::PartAcknowledgement>
    kRequestAuditMethod{"part.request_audit"};
inline constexpr RpcMethod<wire::RepairPartRequest, wire::PartAcknowledgement> kRepairPartMethod{
    "part.repair"};

[[nodiscard]] wire::PartId to_wire(const PartId& id);
[[nodiscard]] PartId from_wire(const wire::PartId& message);

[[nodiscard]] wire::AuditPartsRequest to_wire(const AuditRequest& request);
[[nodiscard]] AuditRequest from_wire(const wire::AuditPartsRequest& message);
[[nodiscard]] wire::AuditPartsResponse to_wire(const AuditResponse& response);
[[nodiscard]] AuditResponse from_wire(const wire::AuditPartsResponse& message);

}  // namespace trafmat
