#pragma once

#include <cstddef>
#include <vector>

#include "common/async.h"
#include "common/result.h"
#include "matrix/layer.h"
#include "query/execute/job_context.h"

namespace trafmat {

// Adds any number of layers by an external merge sort. Only the indexes of the spilled runs stay in
// memory. After an error the sum is unchanged. Calls must not overlap.
class ExternalSum {
 public:
  // `context.spills` must be set.
  explicit ExternalSum(JobContext context) : context_(context) {}

  // `layers` must hold fewer than 2^32 packets.
  Task<Status> add_layers(std::vector<LayerPtr> layers);

  // Merges all runs if there are more than `max_run_count`.
  Task<Status> limit_runs(std::size_t max_run_count);

  // Returns spilled layers whose sum is that of the added ones.
  [[nodiscard]] std::vector<LayerPtr> get_layers() const;
  [[nodiscard]] std::size_t get_index_bytes() const;

 private:
  // A layer holds fewer than 2^32 packets, so a run is a sequence of layers in key order.
  struct Run {
    std::vector<LayerPtr> layers;
    // Spilled layers without links. A merge would multiply the views of a volume, so `layers` have
    // none.
    std::vector<LayerPtr> volumes;
    int merge_count = 0;
  };

  Task<Status> merge_runs(std::size_t first_run);
  // Returns the sum of `inputs` as spilled layers in key order. Takes at most 1/16 of the budget,
  // however large the inputs are.
  Task<Result<std::vector<LayerPtr>>> spill_sum(std::vector<LayerPtr> inputs) const;
  // Appends the concatenation of `pieces` to `output`.
  Task<Status> spill_pieces(std::vector<LayerPtr> pieces, std::vector<LayerPtr>& output) const;

  JobContext context_;
  std::vector<Run> runs_;  // By decreasing merge_count.
};

}  // namespace trafmat
