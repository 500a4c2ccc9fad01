#include "query/execute/summarize_layers.h"

#include <utility>

#include "query/execute/local_shard_group.h"

namespace trafmat {

Task<Result<Summary>> summarize_layers(std::vector<LayerPtr> layers, QueryOptions options,
                                       WorkerPool& workers, Priority priority,
                                       MemoryBudget* memory) {
  TRAFMAT_CO_TRY(validate_query_options(options));
  MemoryBudget unlimited_memory(SIZE_MAX / 2);
  const JobContext context{workers, memory != nullptr ? *memory : unlimited_memory, priority};
  LocalShardGroup shards(std::move(layers), options, context);
  TRAFMAT_CO_ASSIGN(Evaluation evaluation, co_await evaluate_shards(shards, options, context));
  co_return std::move(evaluation.summary);
}

}  // namespace trafmat
