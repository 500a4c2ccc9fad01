#pragma once

#include "common/work_context.h"
#include "protocol/tile.pb.h"
#include "rpc/method.h"

namespace trafmat {

// The tiles of a scan request are expected to have at most the packets of a window of this level.
inline constexpr int kMaxScanLevel = 22;
// Its range may be as large as this window if its frames are split, because a scan then reads only
// the parts of its tiles.
inline constexpr int kMaxSplitScanLevel = 25;

// Scans have their own connections, as deliveries do (cells.h), so that deliveries do not queue
// behind a rebuild, nor evaluations behind either.
inline constexpr std::uint32_t kScanConnectionIndex = 1;

inline constexpr RpcMethod<wire::TileDeliveryRequest, wire::TileDeliveryResponse>
    kTileDeliveryMethod{"tile.deliver", TrafficClass::kReplication};

inline constexpr RpcMethod<wire::TileScanRequest, wire::TileScanResponse> kTileScanMethod{
    "tile.scan", TrafficClass::kBulk};

inline constexpr RpcMethod<wire::CellReadRequest, wire::TileScanResponse> kCellReadMethod{
    "tile.read_cell", TrafficClass::kBulk};

inline constexpr RpcMethod<wire::LayerFetchRequest, wire::LayerFetchResponse> kLayerFetchMethod{
    "tile.fetch", TrafficClass::kBulk};

inline constexpr RpcMethod<wire::LayerBatch, wire::LayerPushResponse> kLayerPushMethod{
    "tile.push", TrafficClass::kBulk};

}  // namespace trafmat
