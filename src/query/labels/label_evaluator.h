#pragma once

#include <cstdint>
#include <string>

#include "common/cut.h"
#include "common/summary.h"
#include "query/labels/label_scan.h"
#include "query/labels/label_store.h"

namespace trafmat {

class Evaluator;
class LayerSource;

inline constexpr std::uint32_t kDefaultMatrixLabelCount = 100;
inline constexpr std::uint32_t kMaxMatrixLabelCount = 1000;

struct LabelQuery {
  Cut cut;  // As for Evaluator::evaluate.
  std::string name;
  std::string version;
  QueryOptions options;  // Without group_prefix_length.
  bool is_matrix = false;
};

// Computes the exact rankings or the matrix of any cut by label, and serves this node's shards of
// other nodes' queries. Thread-safe.
class LabelEvaluator {
 public:
  // The references must outlive the evaluator.
  LabelEvaluator(JobContext context, ClusterView& cluster, LayerSource& layers,
                 Evaluator& evaluator, LabelStore& tables);

  // Returns a JSON object with the fields of the answer that follow its cut.
  Task<Result<SharedBytes>> evaluate_query(LabelQuery query);

 private:
  // The memory of the shards' responses and of their sum.
  [[nodiscard]] std::size_t estimate_sum_bytes(const LabelQuery& query, std::size_t cell_count,
                                               const LabelScanOptions& options) const;
  Task<Result<LabelScan>> scan_shards(const LabelQuery& query, std::size_t cell_count,
                                      const LabelScanOptions& options);
  Task<RpcResult<wire::LabelScanResponse>> scan_local_shard(wire::LabelScanRequest request);

  JobContext context_;
  ClusterView& cluster_;
  LayerSource& layers_;
  Evaluator& evaluator_;
  LabelStore& tables_;
};

}  // namespace trafmat
