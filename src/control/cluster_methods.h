#pragma once

#include "protocol/cluster.pb.h"
#include "rpc/method.h"

namespace trafmat {

inline constexpr RpcMethod<wire::PeerHeartbeatRequest, wire::PeerHeartbeatResponse>
    kPeerHeartbeatMethod{"cluster.heartbeat", TrafficClass::kMembership};
inline constexpr RpcMethod<wire::PeerProbeRequest, wire::PeerProbeResponse> kPeerProbeMethod{
    "cluster.probe", TrafficClass::kMembership};
inline constexpr RpcMethod<wire::ClusterJoinRequest, wire::ClusterJoinResponse> kClusterJoinMethod{
    "cluster.join", TrafficClass::kMembership};
inline constexpr RpcMethod<wire::PlacementPushRequest, wire::PlacementPushResponse>
    kPlacementPushMethod{"cluster.push_placement", TrafficClass::kMembership};
inline constexpr RpcMethod<wire::PlacementFetchRequest, wire::PlacementDelta> kPlacementFetchMethod{
    "cluster.fetch_placement", TrafficClass::kMembership};
inline constexpr RpcMethod<wire::ProcessIdentityRequest, wire::ProcessIdentityResponse>
    kProcessIdentityMethod{"cluster.identify_process", TrafficClass::kMembership};
inline constexpr RpcMethod<wire::SaveMembership, wire::SaveMembership> kSaveMembershipMethod{
    "cluster.save_membership", TrafficClass::kControl};
inline constexpr RpcMethod<wire::NodeLoadRequest, wire::NodeLoadResponse> kNodeLoadMethod{
    "cluster.measure_load", TrafficClass::kControl};
inline constexpr RpcMethod<wire::PreparedTilesRequest, wire::PreparedTilesResponse>
    kPreparedTilesMethod{"cluster.get_prepared_tiles", TrafficClass::kControl};
// Sent in the traffic class of the connection that it checks.
inline constexpr RpcMethod<wire::PeerPing, wire::PeerPing> kPeerPingMethod{"cluster.ping"};

}  // namespace trafmat
