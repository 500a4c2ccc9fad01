#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <utility>

#include "common/future.h"
#include "common/service_context.h"
#include "query/jobs/job_progress.h"
#include "query/select/resolved_cut.h"

namespace trafmat {

class ClusterView;
class JobLayerSource;

// Coordinates the evaluation of time ranges whose layers do not fit in memory
// (docs/design/evaluation.md). Thread-safe.
class RangeJobs {
 public:
  // Runs after the nodes have read the cut. An error ends the job.
  using CutCheck = std::function<Task<Status>(const ResolvedCut&)>;

  // The references must outlive this object.
  RangeJobs(ServiceContext& context, ClusterView& cluster, JobLayerSource& layers,
            CutCheck check_cut);

  [[nodiscard]] bool needs_job(const ResolvedCut& cut) const;

  // Has the tile owners sum `cut` into spill files, and then awaits `evaluation`, a Task of a
  // Result that reads the cut from `layers`. Both are background work, and stop when the caller's
  // work is cancelled, whose deadline this removes. `progress` may be null.
  template <typename T>
  Task<T> run_job(const ResolvedCut& cut, JobProgressPtr progress, Task<T> evaluation) {
    TRAFMAT_CO_ASSIGN(const Job job, co_await start_job(cut, std::move(progress)));
    T result = co_await run_in_context(job.context, std::move(evaluation));
    if (!result && job.failure.is_ready()) {
      result = job.failure.get_value();
    }
    job.context->cancel();
    co_return result;
  }

 private:
  struct Job {
    WorkContextPtr context;  // Its cancellation ends the job.
    WorkContext::Subscription caller_subscription;
    Future<bool> loaded;
    Future<Error> failure;
  };

  // Returns once all nodes have loaded the cut.
  Task<Result<Job>> start_job(const ResolvedCut& cut, JobProgressPtr progress);
  Task<> coordinate_job(Job job, Cut cut, JobProgressPtr progress);

  ServiceContext& context_;
  ClusterView& cluster_;
  JobLayerSource& layers_;
  const CutCheck check_cut_;
  const std::shared_ptr<std::atomic<int>> job_count_ = std::make_shared<std::atomic<int>>(0);
  prometheus::Gauge& running_jobs_;
};

}  // namespace trafmat
