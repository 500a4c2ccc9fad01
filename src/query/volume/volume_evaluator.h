#pragma once

#include "common/cut.h"
#include "common/service_context.h"
#include "query/volume/held_layers.h"
#include "query/volume/marginal_cache.h"
#include "query/volume/volume_ranking.h"

namespace trafmat {

class ClusterView;
class Evaluator;
class LayerSource;

// Serves this node's shards of the rankings of volumes. Every node needs one.
class VolumeServer {
 public:
  // The references must outlive this object.
  VolumeServer(ServiceContext& context, ClusterView& cluster, LayerSource& layers);

 private:
  Task<Result<wire::VolumeResponse>> answer_request(wire::VolumeRequest request);

  ServiceContext& context_;
  LayerSource& layers_;
  MarginalCache cache_;
  HeldLayers held_layers_;
};

// Ranks the volume of one cut, on the nodes that hold it. Use it from one executor.
class VolumeEvaluator {
 public:
  // `cut` is as for Evaluator::evaluate. The references must outlive this object.
  VolumeEvaluator(ClusterView& cluster, const LayerSource& layers, Evaluator& evaluator, Cut cut,
                  JobContext context)
      : cluster_(cluster),
        layers_(layers),
        evaluator_(evaluator),
        cut_(std::move(cut)),
        context_(context) {}

  Task<Result<VolumeAnswer>> rank_keys(VolumeQuery query);

  // Returns kInvalidArgument, naming the feeds, unless `coverage` includes every packet of the cut
  // at `level`.
  Task<Status> require_coverage(VolumeCoverage coverage, DetailLevel level);

  // Returns the result of make_byte_summary(), or the error of require_coverage().
  Task<Result<Summary>> summarize_bytes(QueryOptions options);
  // The same for only valid_bytes.
  Task<Result<std::uint64_t>> count_bytes(QueryOptions options);

 private:
  Task<Result<std::vector<wire::VolumeResponse>>> call_shards(wire::VolumeRequest request);

  ClusterView& cluster_;
  const LayerSource& layers_;
  Evaluator& evaluator_;
  const Cut cut_;
  const JobContext context_;
};

// As Evaluator::evaluate, but a Summary for Weight::kBytes also has the metrics of packets.
Task<Result<Summary>> evaluate_all_metrics(Evaluator& evaluator, Cut cut, QueryOptions options,
                                           Priority priority);

}  // namespace trafmat
