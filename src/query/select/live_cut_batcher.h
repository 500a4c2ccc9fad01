#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "query/select/disclosure_pacer.h"
#include "query/select/selector_resolver.h"
#include "query/summary/summary_provider.h"

namespace trafmat {

// Limits the on-demand evaluations of `now`, `latest` and `open` over all feeds to one running and
// one pending *batch* per selector and level in the cluster. Queries that need another cut than the
// running one wait at the publisher's node, and share a cut that is resolved after all of them have
// arrived. Levels with equal open windows share their batches. Use it from `executor`.
class LiveCutBatcher {
 public:
  using Listener = std::function<void(int level)>;

  // The publisher's node calls `on_cut_ahead` for each request whose cut is ahead of the frontier.
  LiveCutBatcher(Executor executor, const QueryConfig& config, ClusterView& cluster,
                 SelectorResolver& resolver, SummaryProvider& summaries, Listener on_cut_ahead);

  // Returns `selection`, or one that was resolved later. Correctness does not depend on the
  // publisher's node: after any failure the result is `selection`.
  Task<Selection> join_batch(Selection selection, QueryOptions options);

 private:
  struct Batches {
    bool has_task = false;  // Of run_batches().
    std::optional<Cut> running_cut;
    std::optional<Cut> failed_cut;  // Its evaluation can fail before a query has joined it.
    std::optional<Future<FrontierPtr>> next_frontier;  // Its value is null after a failure.
    std::size_t waiter_count = 0;                      // For next_frontier.
  };

  // Returns null if the caller should evaluate request.cut.
  Task<FrontierPtr> wait_for_batch(Selector selector, CutSummaryRequest request);
  Task<> run_batches(Selector selector, CutSummaryRequest request);
  Task<> evaluate_batch(const Selector& selector, CutSummaryRequest request);
  [[nodiscard]] Batches& get_batches(const Selector& selector) {
    return batches_[{selector.kind, selector.level}];
  }

  Executor executor_;
  QueryConfig config_;
  ClusterView& cluster_;
  SelectorResolver& resolver_;
  SummaryProvider& summaries_;
  Listener on_cut_ahead_;
  DisclosurePacer disclosures_;
  std::map<std::pair<Selector::Kind, int>, Batches> batches_;
};

}  // namespace trafmat
