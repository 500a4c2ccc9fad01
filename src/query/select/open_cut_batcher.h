#pragma once

#include <array>
#include <functional>
#include <optional>

#include "query/select/selector_resolver.h"
#include "query/summary/summary_provider.h"

namespace trafmat {

// Limits the on-demand evaluations of `index=open` over all feeds to one at a time per level in the
// cluster. Queries that need another cut meanwhile wait at the publisher's node, and share a cut
// that is resolved after all of them have arrived. Use it from `executor`.
class OpenCutBatcher {
 public:
  using Listener = std::function<void(int level)>;

  // The publisher's node calls `on_cut_ahead` for each request whose cut is ahead of the frontier.
  OpenCutBatcher(Executor executor, const QueryConfig& config, ClusterView& cluster,
                 SelectorResolver& resolver, SummaryProvider& summaries, Listener on_cut_ahead);

  // Returns `selection`, or one that was resolved later. Correctness does not depend on the
  // publisher's node: after any failure the result is `selection`.
  Task<Selection> join_batch(Selection selection, QueryOptions options);

 private:
  struct LevelState {
    std::optional<Cut> running_cut;
    std::optional<Cut> failed_cut;  // Its evaluation can fail before a query has joined it.
    std::optional<Future<FrontierPtr>> next_frontier;  // Its value is null after a failure.
    Duration last_duration{};                          // For which the previous batch was awaited.
  };

  // Returns null if the caller should evaluate `cut`.
  Task<FrontierPtr> wait_for_batch(int level, Cut cut);
  Task<> run_batches(int level, Cut cut);

  Executor executor_;
  QueryConfig config_;
  ClusterView& cluster_;
  SelectorResolver& resolver_;
  SummaryProvider& summaries_;
  Listener on_cut_ahead_;
  std::array<LevelState, kMaxLevel + 1> levels_;
};

}  // namespace trafmat
