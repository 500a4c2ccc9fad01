#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "common/cut.h"
#include "common/future.h"
#include "common/service_context.h"
#include "common/summary.h"
#include "query/execute/shard_queue.h"

namespace trafmat {

// Admits the shards of one node by a ShardQueue. A permit covers the acquisition and the scan of
// the layers. Background evaluations need none, because the publisher and the range jobs bound
// their number. Thread-safe.
class ShardAdmission {
 public:
  struct Request {
    const Cut& cut;
    const QueryOptions& options;
    std::size_t tile_count = 0;
    Priority priority = Priority::kQuery;
    UnixMicros start_time = 0;  // Of the evaluation, on its coordinator's clock.
  };

  // Ends the shard's turn when it is destroyed.
  class Permit {
   public:
    explicit Permit(ShardAdmission& admission) : admission_(admission) {}
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit();

    void mark_layers_acquired();

   private:
    friend class ShardAdmission;

    ShardAdmission& admission_;
    std::optional<ShardQueue::Id> id_;
  };

  // `executor` is the loop of the shards.
  ShardAdmission(ServiceContext& context, const Executor& executor);

  // Returns kOverloaded if the shard is refused, and kTimeout if the current work is cancelled.
  Task<Result<std::unique_ptr<Permit>>> admit_shard(Request request);

 private:
  Task<> monitor_loop();
  // Requires mutex_.
  void apply_decisions();

  WorkerPool& workers_;
  prometheus::Histogram& loop_delay_;
  prometheus::Gauge& waiting_gauge_;
  prometheus::Counter& refusal_counter_;

  std::mutex mutex_;  // Guards the rest.
  ShardQueue queue_;
  std::map<ShardQueue::Id, Future<bool>> waiters_;  // The value is whether the shard may start.
  TimePoint loop_saturation_end_ = TimePoint::min();
};

}  // namespace trafmat
