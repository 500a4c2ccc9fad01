#pragma once

#include <memory>
#include <optional>

#include "query/query_config.h"
#include "query/rollup/report.h"
#include "query/rollup/rollup_recorder.h"

namespace trafmat {

// Reads reports on any node, and runs a RollupRecorder during each epoch in which this node leads
// kRollupLog. Use it from `executor`, which is that of `summaries`.
class RollupService {
 public:
  // Without `layers`, it records nothing.
  RollupService(ServiceContext& context, Executor executor, const QueryConfig& config,
                ClusterView& cluster, LogService& logs, SummaryProvider& summaries,
                LayerSource* layers);

  [[nodiscard]] UnixMicros get_interval() const { return interval_ / std::chrono::microseconds(1); }

  // Both cover every rollup that was committed before the call.
  Task<Result<RollupReport>> get_report(ReportRequest request);
  Task<Result<StepPeaks>> get_prefix_peaks(std::vector<UnixMicros> times,
                                           std::uint32_t prefix_length, Weight weight);

  // Exports nothing if the log's leader does not answer.
  Task<> export_metrics(Metrics& metrics);

 private:
  Task<> run_epoch(std::shared_ptr<LogWriter> log);
  Task<RpcResult<wire::GetRollupStateResponse>> confirm_state();
  Task<Result<RollupView>> fetch_view(Duration timeout);
  // Calls `read(view)` under admission control, and again with a new view after a transient error.
  template <typename T, typename Function>
  Task<Result<T>> read_with_view(Function read);

  ServiceContext& context_;
  Duration interval_;
  Duration timeout_;
  ClusterView& cluster_;
  LogService& logs_;
  SummaryProvider& summaries_;
  RollupReader reader_;
  std::optional<RankingScanner> scanner_;
  std::pair<Epoch, const RollupRecorder*> recorder_;  // The newest that is running, or null.
};

}  // namespace trafmat
