#pragma once

#include <cstdint>

#include "common/result.h"
#include "common/summary.h"
#include "common/worker_pool.h"
#include "protocol/evaluate.pb.h"
#include "query/execute/axis_ranker.h"
#include "query/execute/exchange_plan.h"
#include "query/execute/shard_report.h"
#include "rpc/feature_version.h"
#include "rpc/method.h"

// The RPC methods of an evaluation and the conversions of their messages. The decode functions
// return kInvalidArgument for a message that violates the invariants of its struct.
namespace trafmat {

// The first three are called on kEvaluationConnectionIndex, so that they delay no log append.
inline constexpr RpcMethod<wire::EvaluationScanRequest, wire::EvaluationScanResults>
    kScanShardMethod{"evaluate.scan", TrafficClass::kReplication};
inline constexpr RpcMethod<wire::EvaluationFetchRequest, wire::EvaluationFetchResponse>
    kFetchTotalsMethod{"evaluate.fetch", TrafficClass::kReplication};
inline constexpr RpcMethod<wire::EvaluationReduceRequest, wire::EvaluationReduceResponse>
    kReduceTotalsMethod{"evaluate.reduce", TrafficClass::kReplication};
inline constexpr RpcMethod<wire::EvaluationProbeRequest, wire::EvaluationProbeResponse>
    kProbeEvaluationMethod{"evaluate.probe", TrafficClass::kControl};

// From this version, a report states which totals are exact, and the next method exists.
inline constexpr FeatureVersion kExactReportFeatureVersion = 5;
// Closes the scanned shards of an evaluation that needs no exchange.
inline constexpr RpcMethod<wire::EvaluationProbeRequest, wire::EvaluationProbeResponse>
    kReleaseShardsMethod{"evaluate.release", TrafficClass::kReplication};

// Maps an unknown value to the lowest priority.
[[nodiscard]] Priority decode_evaluation_priority(std::uint32_t value);

[[nodiscard]] wire::EvaluationOptions encode_query_options(const QueryOptions& options);
Result<QueryOptions> decode_query_options(const wire::EvaluationOptions& message);

[[nodiscard]] wire::EvaluationScanResponse encode_shard_report(const ShardReport& report);
Result<ShardReport> decode_shard_report(const wire::EvaluationScanResponse& message);

[[nodiscard]] wire::EvaluationRound encode_exchange_round(const ExchangeRound& round);
Result<ExchangeRound> decode_exchange_round(const wire::EvaluationRound& message);

[[nodiscard]] wire::EvaluationReduceResponse encode_rankers(const Rankers& rankers);
Result<Rankers> decode_rankers(const wire::EvaluationReduceResponse& message,
                               std::uint32_t top_count);

}  // namespace trafmat
