#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>

#include "common/parameters.h"
#include "common/service_context.h"
#include "explore/export_format.h"
#include "explore/export_stream.h"
#include "query/query_config.h"
#include "query/resolved_cut.h"

namespace trafmat {

class ClusterView;
class Evaluator;
class LayerSource;
class QueryService;

struct ExploreConfig {
  // Drill-downs and heat maps of larger cuts have their own queue, so small ones never wait.
  std::uint64_t large_cut_packets = std::uint64_t{1} << 26;
  AdmissionConfig small_admission = {.max_running_count = 8};
  AdmissionConfig large_admission = {.max_running_count = 2,
                                     .queue_timeout = std::chrono::seconds(15)};
  // The share of the memory limit that caches their answers.
  double cache_fraction = 1.0 / 512;

  AdmissionConfig export_admission = {.max_running_count = 3,
                                      .queue_timeout = std::chrono::seconds(15)};
};

struct RunningExport {
  ResolvedCut cut;
  ExportFormat format = ExportFormat::kCsv;
  ExportStream stream;
};

// Serves drill-downs, heat maps (docs/drill-down.md) and exports (docs/export.md) on any node.
// Callable from any thread. `parameters` and `analyst` are as for QueryService.
class ExploreService {
 public:
  // Registers RPC handlers. The references must outlive the service.
  ExploreService(ServiceContext& context, const ExploreConfig& config, ClusterView& cluster,
                 LayerSource& layers, Evaluator& evaluator, QueryService& queries);
  ~ExploreService();

  // Return the JSON body of a 200 response.
  Task<Result<std::string>> answer_drill_down(Parameters parameters, std::string analyst);
  Task<Result<std::string>> answer_heat_map(Parameters parameters, std::string analyst);

  // Returns once the size of the export is known. Read the stream on the caller's executor.
  Task<Result<RunningExport>> start_export(Parameters parameters, std::string analyst);

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace trafmat
