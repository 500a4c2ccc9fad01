#pragma once

#include <functional>
#include <vector>

#include "common/bytes.h"
#include "common/worker_pool.h"
#include "query/rollup/rollup_format.h"

namespace trafmat {

// Reads stored rollups. It caches nothing, because a recovery can reuse sequence numbers. Each
// function fails with the errors of `read_payload`, or with kCorrupt.
class RollupReader {
 public:
  using PayloadReader = std::function<Task<Result<SharedBytes>>(std::uint64_t sequence)>;
  using FeedPredicate = std::function<bool(FeedId)>;
  // Is called on a worker, once at a time.
  using TrafficConsumer = std::function<void(FeedId, RollupTraffic)>;

  RollupReader(PayloadReader read_payload, WorkerPool& workers, Priority priority)
      : read_payload_(std::move(read_payload)), workers_(workers), priority_(priority) {}

  // Returns a reader that leaves all other rankings empty, which is faster.
  [[nodiscard]] RollupReader select_rankings(RankingMask rankings) const {
    RollupReader reader = *this;
    reader.rankings_ = rankings;
    return reader;
  }

  Task<Result<RollupHead>> read_head(std::uint64_t sequence) const;
  Task<Status> read_feed_traffic(const RollupHead& head, FeedPredicate is_selected,
                                 TrafficConsumer consume) const;
  Task<Result<Rollup>> read_rollup(std::uint64_t sequence) const;

  template <typename Function>
  auto run_on_worker(Function function) const {
    return workers_.run(priority_, std::move(function));
  }

 private:
  PayloadReader read_payload_;
  WorkerPool& workers_;
  Priority priority_;
  RankingMask rankings_ = kAllRankings;
};

}  // namespace trafmat
