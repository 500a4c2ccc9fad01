#pragma once

#include "protocol/part_storage.pb.h"
#include "rpc/method.h"
#include "storage/part_types.h"

// The calls that read and maintain stored parts.
namespace trafmat {

inline constexpr RpcMethod<wire::ReadPartRequest, wire::ReadPartResponse> kReadPartMethod{
    "part.read", TrafficClass::kBulk};
inline constexpr RpcMethod<wire::LocatePartsRequest, wire::LocatePartsResponse> kLocatePartsMethod{
    "part.locate"};

[[nodiscard]] wire::PartId to_wire(const PartId& id);
[[nodiscard]] PartId from_wire(const wire::PartId& message);

}  // namespace trafmat
