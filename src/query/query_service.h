#pragma once

#include <cstdint>
#include <memory>

#include "common/async.h"
#include "common/bytes.h"
#include "common/parameters.h"
#include "common/result.h"
#include "common/service_context.h"
#include "query/jobs/job_progress.h"
#include "query/query_config.h"
#include "query/select/resolved_cut.h"

namespace trafmat {

class ClusterView;
class Evaluator;
class LayerSource;
class LogService;
class RangeJobs;

struct QueryStatus {
  bool is_publisher = false;
  std::uint64_t running_evaluation_count = 0;
  std::uint64_t queued_evaluation_count = 0;
  std::uint64_t cached_summary_bytes = 0;
};

// Answers analysts' queries on any node (docs/analysts/queries.md), and runs the publisher while
// this node leads kPublisherLog. Callable from any thread.
class QueryService {
 public:
  // Construct it before logs.start(). The references must outlive the service. Without
  // `range_jobs`, every time range is evaluated directly. Without `layers`, it records no rollups.
  QueryService(ServiceContext& context, QueryConfig config, ClusterView& cluster, LogService& logs,
               Evaluator& evaluator, RangeJobs* range_jobs = nullptr,
               LayerSource* layers = nullptr);
  ~QueryService();

  // Return the JSON body of a 200 response to GET /v1/query, /v1/history, /v1/report,
  // /v1/follow and /v1/windows. An unknown parameter is kInvalidArgument.
  Task<Result<SharedBytes>> answer_query(Parameters parameters, JobProgressPtr progress = nullptr);
  Task<Result<SharedBytes>> answer_history(Parameters parameters);
  Task<Result<SharedBytes>> answer_report(Parameters parameters);
  Task<Result<SharedBytes>> follow_windows(Parameters parameters);
  Task<Result<SharedBytes>> list_windows(Parameters parameters);

  // Whether a request waits for the memory that those bodies hold until they are destroyed.
  [[nodiscard]] bool has_response_waiters() const;

  // Resolves the parameters `level`, `index`, `at`, `from`, `to` and `feeds` as answer_query does,
  // with the same errors, and ignores all others. query/answer_json.h serializes the result.
  // Refuses windows without a common sampling rate, because the callers add their packet counts.
  Task<Result<ResolvedCut>> resolve_cut(Parameters parameters, bool allows_mixed_rates = false);

  // Returns kExpired if a recovery may have changed the time range of `cut` since it was resolved.
  Task<Status> check_time_range(ResolvedCut cut);

  // Waits for a frontier whose time is not before the call.
  Task<Status> settle_current_time();

  // Waits until `feeds=all` reflects that `feed` was added or retired, as far as this node knows.
  // The log of a retired feed is then closed.
  Task<Status> wait_for_feed_change(FeedId feed);

  // Returns the earliest time that a frame of `feed` may have, once its addition is published.
  Task<Result<UnixMicros>> get_feed_start_time(FeedId feed);

  Task<QueryStatus> get_status();

  // See query/publish/traffic_metrics.h.
  Task<> export_metrics(Metrics& metrics);

 private:
  class State;

  std::unique_ptr<State> state_;
};

}  // namespace trafmat
