#pragma once

#include <cstdint>
#include <vector>

#include "common/async.h"
#include "common/result.h"
#include "common/summary.h"
#include "query/execute/axis_ranker.h"
#include "query/execute/exchange_plan.h"
#include "query/execute/job_context.h"
#include "query/execute/shard_report.h"

namespace trafmat {

// All shards of one matrix, as the coordinator of an evaluation sees them.
class ShardGroup {
 public:
  virtual ~ShardGroup() = default;

  // Returns one report per shard.
  virtual Task<Result<std::vector<ShardReport>>> scan_shards() = 0;

  // Returns one result per reducer. The shards are released after the last round.
  virtual Task<Result<std::vector<Rankers>>> exchange_totals(const ExchangeRound& round,
                                                             bool is_last_round) = 0;

  // Releases the scanned shards instead of an exchange. Returns false, with no effect, if only an
  // exchange can release them.
  virtual Task<bool> try_release_shards() = 0;
};

struct Evaluation {
  Summary summary;
  std::uint64_t unfiltered_packet_count = 0;
  std::size_t round_count = 0;
  bool used_full_exchange = false;  // Whether all addresses of an axis went to reducers.
};

// Returns kInvalidArgument if a member of `options` is out of range.
Status validate_query_options(const QueryOptions& options);

// Computes the exact metrics of the sum of `shards`, which must have been created with the same
// valid `options`. Returns the first error of any shard or reducer.
Task<Result<Evaluation>> evaluate_shards(ShardGroup& shards, const QueryOptions& options,
                                         JobContext context);

}  // namespace trafmat
