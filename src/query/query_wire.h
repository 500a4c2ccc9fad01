#pragma once

#include "common/log_record.h"
#include "common/result.h"
#include "protocol/query.pb.h"
#include "query/cut_summary.h"
#include "query/frontier.h"
#include "rpc/method.h"

// The query service's RPC methods, and conversions between its types and their messages.
namespace trafmat {

inline constexpr RpcMethod<wire::ConfirmFrontierRequest, wire::ConfirmFrontierResponse>
    kConfirmFrontierMethod{"query.confirm_frontier"};
inline constexpr RpcMethod<wire::CutSummaryRequest, wire::CutSummary> kSummarizeCutMethod{
    "query.summarize_cut"};

[[nodiscard]] wire::Frontier to_wire(const Frontier& frontier);
[[nodiscard]] FrontierPtr from_wire(const wire::Frontier& message);

[[nodiscard]] wire::CutSummary to_wire(const CutSummary& value);
[[nodiscard]] CutSummaryPtr from_wire(const wire::CutSummary& message);

[[nodiscard]] wire::CutSummaryRequest to_wire(const CutSummaryRequest& request);
Result<CutSummaryRequest> from_wire(const wire::CutSummaryRequest& message);

[[nodiscard]] LogRecord encode_publisher_record(const PublisherRecord& record);
// Returns kCorrupt for a malformed payload or an unknown format version.
Result<PublisherRecord> decode_publisher_record(const LogRecord& record, bool with_summaries);

}  // namespace trafmat
