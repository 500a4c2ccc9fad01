#pragma once

#include "common/log_record.h"
#include "common/result.h"
#include "protocol/query.pb.h"
#include "query/publish/frontier.h"
#include "query/summary/cut_summary.h"
#include "rpc/feature_version.h"
#include "rpc/method.h"

// The query service's RPC methods, and conversions between its types and their messages.
namespace trafmat {

inline constexpr RpcMethod<wire::ConfirmFrontierRequest, wire::ConfirmFrontierResponse>
    kConfirmFrontierMethod{"query.confirm_frontier"};
inline constexpr RpcMethod<wire::WaitForPublicationRequest, wire::WaitForPublicationResponse>
    kWaitForPublicationMethod{"query.wait_for_publication"};
inline constexpr Duration kPublicationWaitTimeout = std::chrono::seconds(1);
inline constexpr RpcMethod<wire::CutSummaryRequest, wire::CutSummary> kSummarizeCutMethod{
    "query.summarize_cut"};
inline constexpr RpcMethod<wire::JoinOpenBatchRequest, wire::JoinOpenBatchResponse>
    kJoinOpenBatchMethod{"query.join_open_batch"};
inline constexpr RpcMethod<wire::WaitForDisclosureRequest, wire::WaitForDisclosureResponse>
    kWaitForDisclosureMethod{"query.wait_for_disclosure"};
// Adds that method, and the batches of `now` and `latest`.
inline constexpr FeatureVersion kLiveBatchFeatureVersion = 5;

[[nodiscard]] wire::Frontier to_wire(const Frontier& frontier);
[[nodiscard]] FrontierPtr from_wire(const wire::Frontier& message);

[[nodiscard]] wire::CutSummary to_wire(const CutSummary& value);
[[nodiscard]] CutSummaryPtr from_wire(const wire::CutSummary& message);

[[nodiscard]] wire::CutSummaryRequest to_wire(const CutSummaryRequest& request);
Result<CutSummaryRequest> from_wire(const wire::CutSummaryRequest& message);

// The message's time is relative to `origin`.
[[nodiscard]] wire::Peak encode_peak(const Peak& peak, UnixMicros origin);
[[nodiscard]] Peak decode_peak(const wire::Peak& message, UnixMicros origin);

[[nodiscard]] wire::IntervalCut to_wire(const IntervalCut& cut);
[[nodiscard]] IntervalCut from_wire(const wire::IntervalCut& message);

[[nodiscard]] LogRecord encode_publisher_record(const PublisherRecord& record);
// `bytes` is the checkpoint of the record `version`, or its payload if it has no checkpoint.
Result<FrontierPtr> decode_frontier(std::string_view bytes, std::uint64_t version);
// Returns kCorrupt for a malformed payload or an unknown format version. Decodes only the frontier
// unless `is_complete`.
Result<PublisherRecord> decode_publisher_record(const LogRecord& record, bool is_complete);

}  // namespace trafmat
