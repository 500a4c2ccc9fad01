#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>

#include "common/notifier.h"
#include "query/select/selector_resolver.h"
#include "query/summary/summary_provider.h"

namespace trafmat {

// Limits the on-demand evaluations of `index=open` over all feeds to one at a time per level in the
// cluster. Queries that need another cut meanwhile wait at the publisher's node, and share a cut
// that is resolved after all of them have arrived. Once a batch has expired, and until they are
// fast again, the levels take turns too. Use it from `executor`.
class OpenCutBatcher {
 public:
  using Listener = std::function<void(int level)>;

  // The publisher's node calls `on_cut_ahead` for each request whose cut is ahead of the frontier.
  OpenCutBatcher(Executor executor, const QueryConfig& config, ClusterView& cluster,
                 SelectorResolver& resolver, SummaryProvider& summaries, Listener on_cut_ahead);

  // Returns `selection`, or one that was resolved later. Correctness does not depend on the
  // publisher's node: after any failure the result is `selection`. Returns kOverloaded if the
  // level's turn does not come in time.
  Task<Result<Selection>> join_batch(Selection selection, QueryOptions options);

 private:
  struct LevelState {
    bool has_task = false;  // Of run_batches().
    bool has_turn = false;  // Its running batch counts in running_count_.
    std::optional<Cut> running_cut;
    std::optional<Cut> failed_cut;  // Its evaluation can fail before a query has joined it.
    std::optional<Future<FrontierPtr>> next_frontier;  // Its value is null after a failure.
    std::size_t waiter_count = 0;                      // For next_frontier.
    int long_batch_count = 0;  // Consecutive ones, up to the number that needs a turn.
    TimePoint last_start_time;
    Duration last_duration{};  // For which the previous batch was awaited.
  };

  // Returns null if the caller should evaluate `cut`.
  Task<Result<FrontierPtr>> wait_for_batch(int level, Cut cut);
  Task<> run_batches(int level);
  // Sets running_cut to a new cut for the level's waiters, if it has any.
  Task<> start_next_batch(int level);
  Task<> evaluate_batch(LevelState& state);
  // A level whose batches are short delays no other, and so waits for none.
  [[nodiscard]] static bool needs_turn(const LevelState& state);
  void take_turn(LevelState& state);
  [[nodiscard]] bool can_start_batch() const { return !is_serial_ || running_count_ == 0; }

  Executor executor_;
  QueryConfig config_;
  ClusterView& cluster_;
  SelectorResolver& resolver_;
  SummaryProvider& summaries_;
  Listener on_cut_ahead_;
  std::array<LevelState, kMaxLevel + 1> levels_;
  bool is_serial_ = false;
  std::size_t running_count_ = 0;
  std::deque<int> waiting_levels_;
  Notifier turn_changed_;
};

}  // namespace trafmat
