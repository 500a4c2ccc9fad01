#include "query/explore/pipeline_depth.h"

#include <algorithm>

#include "query/execute/shard.h"

namespace trafmat {

Task<Result<PipelineDepth>> PipelineDepth::create_adaptive(MemoryBudget& memory,
                                                           std::size_t value_bytes,
                                                           std::size_t max_depth) {
  PipelineDepth depth(max_depth);
  depth.memory_ = &memory;
  TRAFMAT_CO_ASSIGN(MemoryReservation first,
                    co_await memory.reserve(value_bytes, kEvaluationMemoryTimeout));
  depth.reservations_.push_back(std::move(first));
  co_return depth;
}

Task<> PipelineDepth::increase_depth() {
  for (const std::size_t target = std::min(2 * get_depth(), max_depth_); get_depth() < target;) {
    Result<MemoryReservation> reservation =
        co_await memory_->reserve(reservations_.front().size(), Duration::zero());
    if (!reservation) {
      break;
    }
    reservations_.push_back(std::move(*reservation));
  }
}

void PipelineDepth::decrease_depth() {
  if (reservations_.size() > 1) {
    reservations_.pop_back();
  }
}

}  // namespace trafmat
