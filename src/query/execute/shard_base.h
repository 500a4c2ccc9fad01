#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "common/async.h"
#include "common/result.h"
#include "query/execute/deferral.h"
#include "query/execute/exchange_plan.h"
#include "query/execute/job_context.h"
#include "query/execute/shard_report.h"
#include "query/execute/spilled_totals.h"
#include "query/execute/totals_format.h"

namespace trafmat {

using MessageSink = std::function<void(const std::vector<TotalsMessages>&)>;

// One process's input to an exchange of totals. Call scan_links() once, then collect_totals() for
// one round at a time.
class ShardBase {
 public:
  ShardBase(JobContext context, Deferral* deferral) : context_(context), deferral_(deferral) {}
  virtual ~ShardBase() = default;

  virtual Task<Result<ShardReport>> scan_links() = 0;

  // Of the messages, for reduce_totals().
  [[nodiscard]] virtual Weight get_weight() const { return Weight::kPackets; }

  // The size of the messages of collect_totals().
  [[nodiscard]] std::size_t estimate_round_bytes(const ExchangeRound& round) const;

  // Returns the exact totals in this shard of the addresses that `round` selects, indexed by
  // reducer. The messages replace `reservation` and stay charged to the memory budget until they
  // are destroyed.
  Task<Result<std::vector<TotalsMessages>>> collect_totals(const ExchangeRound& round,
                                                           MemoryReservation reservation);

  // Makes running and later passes fail with kUnavailable. Thread-safe.
  void cancel_passes() { is_cancelled_ = true; }

 protected:
  // All running jobs together, and one round of an exchange, each use this fraction of the memory.
  static constexpr std::size_t kMemoryLimitDivisor = 10;

  // Ends scan_links(), whose passes read `input_count` links or entries. If `spills_totals`, one
  // pass serves all of ExchangeRound::combined_round, so the time is not quadratic in the input.
  void prepare_exchange(std::size_t input_count, bool spills_totals, ShardReport& report);

  // Calls `add_messages`, on several threads, with messages for each reducer of `round`.
  virtual Task<Status> encode_totals(const ExchangeRound& round, MessageSink add_messages) = 0;

  Task<> run_jobs(std::size_t job_count, std::function<void(std::size_t)> run_job);
  // Fails after cancel_passes(), or if the current work is cancelled.
  Status check_passes() const;

  JobContext context_;

 private:
  // Sets spilled_totals_ to the totals of `round` and of as many later rounds as it can index.
  Task<Status> spill_totals(const ExchangeRound& round);

  Deferral* deferral_;  // Suspends the passes, if set.
  std::atomic<bool> is_cancelled_ = false;

  // Set by prepare_exchange().
  std::uint64_t link_count_ = 0;
  std::size_t max_round_bytes_ = 0;
  bool spills_totals_ = false;

  std::shared_ptr<const ExchangeRound> combined_round_;  // Null unless totals are spilled.
  std::unique_ptr<SpilledTotals> spilled_totals_;
};

}  // namespace trafmat
