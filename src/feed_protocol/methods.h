#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "common/clock.h"
#include "protocol/ingest.pb.h"
#include "rpc/method.h"

namespace trafmat {

inline constexpr RpcMethod<wire::FindFeedLeaderRequest, wire::FindFeedLeaderResponse>
    kFindFeedLeaderMethod{"ingest.find_leader", TrafficClass::kControl,
                          RpcAccess::kNodesAndCollectors};
inline constexpr RpcMethod<wire::OpenSessionRequest, wire::OpenSessionResponse> kOpenSessionMethod{
    "ingest.open_session", TrafficClass::kControl, RpcAccess::kNodesAndCollectors};
inline constexpr RpcMethod<wire::AppendFrameRequest, wire::BatchDecision> kAppendFrameMethod{
    "ingest.append_frame", TrafficClass::kBulk, RpcAccess::kNodesAndCollectors};
// For a request with a raw_position. Such requests have their own share of a node's memory.
inline constexpr RpcMethod<wire::AppendFrameRequest, wire::BatchDecision> kAppendRawFrameMethod{
    "ingest.append_raw_frame", TrafficClass::kBulk, RpcAccess::kNodesAndCollectors};
// Any node passes these on to the leader, for a collector that cannot reach it.
inline constexpr RpcMethod<wire::OpenSessionRequest, wire::OpenSessionResponse>
    kForwardOpenSessionMethod{"ingest.forward_open_session", TrafficClass::kControl,
                              RpcAccess::kNodesAndCollectors};
inline constexpr RpcMethod<wire::AppendFrameRequest, wire::BatchDecision> kForwardFrameMethod{
    "ingest.forward_frame", TrafficClass::kBulk, RpcAccess::kNodesAndCollectors};
inline constexpr RpcMethod<wire::CheckBatchesRequest, wire::BatchDecision> kCheckBatchesMethod{
    "ingest.check_batches", TrafficClass::kBulk};

// How long a leader holds a frame for its predecessor, for credit and for space in the log.
inline constexpr Duration kFrameAdmissionTimeout = std::chrono::seconds(2);
// How long a leader waits for a commit before it reports an unknown outcome.
inline constexpr Duration kFrameCommitTimeout = std::chrono::seconds(3);
// Callers allow this much for the two waits above and the transfer.
inline constexpr Duration kLeaderCallTimeout = std::chrono::seconds(15);

// The limit on a feed's input ledger, and on the updates of one frame. Each key counts as
// kLedgerKeyBytes plus the size of its value.
inline constexpr std::size_t kMaxLedgerBytes = std::size_t{8} << 20;
inline constexpr std::size_t kLedgerKeyBytes = 80;
// The limit on the updates that await a record, which etcd stores. A close has at most half of it.
inline constexpr std::size_t kMaxPendingLedgerBytes = std::size_t{1} << 20;
// The ledger key that a collector sets once it has imported the feed's wire::LegacyInputs.
inline constexpr std::uint64_t kLegacyImportKey = 0x6c65'6761'6379'0000;
// The limit on a feed's open streams, and on each list of stream ids in a request.
inline constexpr int kMaxStreamCount = 1024;

}  // namespace trafmat
