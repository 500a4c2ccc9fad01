#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "common/address_filter.h"
#include "common/cut.h"
#include "matrix/address_totals.h"
#include "query/execute/job_context.h"

namespace trafmat {

class ClusterView;
class LayerSource;

// A heat map divides each of two prefixes into 2^kHeatMapBits equal parts.
inline constexpr std::uint32_t kHeatMapBits = 4;
inline constexpr std::size_t kHeatMapSize = std::size_t{1} << kHeatMapBits;
inline constexpr std::uint32_t kMaxHeatMapPrefixLength = 32 - kHeatMapBits;

// Row-major; rows are sources. max_link_packets is not computed.
using HeatMap = std::array<LinkTotals, kHeatMapSize * kHeatMapSize>;

struct HeatMapQuery {
  Cut cut;  // As for Evaluator::evaluate.
  // Their lengths are at most kMaxHeatMapPrefixLength.
  AddressPrefix source;
  AddressPrefix destination;
};

// Computes the exact heat map of any cut, and serves this node's shards of other nodes' heat maps.
// Thread-safe.
class HeatMapEvaluator {
 public:
  // The references must outlive the evaluator.
  HeatMapEvaluator(JobContext context, ClusterView& cluster, LayerSource& layers);

  Task<Result<HeatMap>> evaluate_query(HeatMapQuery query);

 private:
  JobContext context_;
  ClusterView& cluster_;
  const LayerSource& layers_;
};

}  // namespace trafmat
