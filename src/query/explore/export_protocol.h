#pragma once

#include "protocol/explore.pb.h"
#include "rpc/method.h"

namespace trafmat {

using ExportMethod = RpcMethod<wire::ExportRequest, wire::ExportResponse>;

inline constexpr ExportMethod kIndexExportMethod{"export.index", TrafficClass::kBulk};
inline constexpr ExportMethod kReadExportMethod{"export.read", TrafficClass::kBulk};
inline constexpr ExportMethod kCloseExportMethod{"export.close", TrafficClass::kBulk};

}  // namespace trafmat
