#pragma once

#include <cstdint>

#include "protocol/mirror.pb.h"
#include "rpc/method.h"

namespace trafmat {

// Parts do not queue behind layers. Above the indexes of tiles, evaluations and log probes.
inline constexpr std::uint32_t kMirrorConnectionIndex = 5;

// Limits of one read. The packets are those that its tiles are expected to have.
inline constexpr std::uint64_t kMaxMirrorReadPacketCount = std::uint64_t{1} << 23;
inline constexpr std::size_t kMaxMirrorReadRangeCount = 1024;
inline constexpr int kMaxMirrorRangeLevel = 25;

inline constexpr RpcMethod<wire::MirrorPushRequest, wire::MirrorPushResponse> kMirrorPushMethod{
    "mirror.push", TrafficClass::kBulk};

inline constexpr RpcMethod<wire::MirrorReadRequest, wire::MirrorReadResponse> kMirrorReadMethod{
    "mirror.read", TrafficClass::kBulk};

}  // namespace trafmat
