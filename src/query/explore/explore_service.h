#pragma once

#include <memory>
#include <string>

#include "common/parameters.h"
#include "common/service_context.h"
#include "query/explore/export_format.h"
#include "query/explore/export_stream.h"
#include "query/jobs/job_progress.h"
#include "query/select/resolved_cut.h"

namespace trafmat {

class ClusterView;
class Evaluator;
class LabelStore;
class LayerSource;
class QueryService;
class RangeJobs;

struct ExploreConfig {
  // The share of the memory limit that caches drill-downs and heat maps.
  double cache_fraction = 1.0 / 512;
};

struct RunningExport {
  ResolvedCut cut;
  ExportFormat format = ExportFormat::kCsv;
  ExportStream stream;
};

// Serves drill-downs, heat maps (docs/analysts/drill-down.md), queries by label and exports
// (docs/analysts/export.md) on any node. Callable from any thread. `parameters` are as for
// QueryService.
class ExploreService {
 public:
  // Registers RPC handlers. The references must outlive the service.
  ExploreService(ServiceContext& context, const ExploreConfig& config, ClusterView& cluster,
                 LayerSource& layers, Evaluator& evaluator, QueryService& queries,
                 RangeJobs& range_jobs, LabelStore& label_tables);
  ~ExploreService();

  // Return the JSON body of a 200 response.
  Task<Result<std::string>> answer_drill_down(Parameters parameters, JobProgressPtr progress);
  Task<Result<std::string>> answer_heat_map(Parameters parameters, JobProgressPtr progress);
  // `parameters` must have `group` and `label_version`.
  Task<Result<std::string>> answer_by_label(Parameters parameters, bool is_matrix,
                                            JobProgressPtr progress);

  // Returns once the size of the export is known. Read the stream on the caller's executor.
  Task<Result<RunningExport>> start_export(Parameters parameters, JobProgressPtr progress);

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace trafmat
