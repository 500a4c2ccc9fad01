#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "control/cluster_view.h"
#include "query/publish/frontier_client.h"
#include "query/query_config.h"
#include "query/select/selection.h"
#include "storage/log/log_service.h"

namespace trafmat {

// Resolves selectors to cuts. Every method retries transient failures until frontier_timeout, and
// returns kNotSealed only on the evidence of a confirmed tail or a past frontier. Use it from one
// executor.
class SelectorResolver {
 public:
  SelectorResolver(const QueryConfig& config, ClusterView& cluster, LogService& logs,
                   FrontierClient& frontiers, PublisherLogReader& publisher_log)
      : timeout_(config.frontier_timeout),
        disclosure_interval_(config.disclosure_interval),
        cluster_(cluster),
        logs_(logs),
        frontiers_(frontiers),
        publisher_log_(publisher_log) {}

  Task<Result<Selection>> resolve_selector(Selector selector);

  // The two steps of resolve_selector(). No client may learn of the selection before the second,
  // after which `index=open` includes it. The later that is, the longer open cuts stay shared, so
  // it waits for the DisclosurePacer until `deadline`.
  Task<Result<Selection>> resolve_undisclosed(Selector selector);
  Task<Status> disclose_selection(const Selection& selection, TimePoint deadline);

  // Settles `time` and returns the frontier that was in effect then. Returns kInvalidArgument for a
  // future time.
  Task<Result<FrontierPtr>> resolve_time(UnixMicros time);

  // As resolve_time, but returns the frontier of `view` for a later time than its own. Unless
  // `needs_settling`, commits no record, and a later publisher can change the result.
  Task<Result<FrontierPtr>> resolve_time_bound(UnixMicros time, const FrontierView& view,
                                               bool needs_settling = true);

  // Returns the last frontier up to that of `view` that is not later than `time`. Unlike
  // resolve_time, it ignores that the log may have lost a later one.
  Task<Result<FrontierPtr>> find_stored_frontier(UnixMicros time, const FrontierView& view);

  // Returns a view whose frontier is not earlier than `time`, so that no publisher can still change
  // what was in effect then. Returns kInvalidArgument for a future time.
  Task<Result<FrontierView>> settle_time(UnixMicros time);

  // Returns the current frontier once it lists the feeds that `selector` names.
  Task<Result<FrontierView>> confirm_view(Selector selector);

  // Returns the entry of `feed` once it is as this node's placement has it, and, if
  // `needs_decision`, is not undecided.
  Task<Result<FeedFrontier>> wait_for_feed_change(FeedId feed, bool needs_decision);

  // Returns kInvalidArgument if `selector` names a feed that does not exist.
  Task<Status> check_feeds_exist(const Selector& selector) const;

 private:
  Task<Result<Selection>> resolve_live(const Selector& selector, TimePoint deadline);
  Task<Result<Selection>> resolve_open(const Selector& selector, FrontierPtr published);
  Task<Error> explain_missing_window(const Selector& selector, FrontierPtr frontier,
                                     TimePoint deadline);
  Task<Result<Selection>> resolve_past(const Selector& selector);
  // Whether no rollback has discarded a part of `cut` since the frontier `past`.
  Task<bool> is_cut_intact(const Cut& cut, const Frontier& past);
  Task<Result<Selection>> resolve_merged_index(const Selector& selector, TimePoint deadline);
  Task<Result<Selection>> resolve_feed_indexes(const Selector& selector, TimePoint deadline);
  Task<Status> check_sealed(int level, Cut cut);
  Task<Status> disclose_cut(Cut cut, TimePoint deadline);
  Task<> wait_for_disclosure(TimePoint deadline);
  // Returns the ranges of `cut` that `index=open` is not known to include.
  [[nodiscard]] Cut list_undisclosed_ranges(Cut cut);

  Duration timeout_;
  Duration disclosure_interval_;
  ClusterView& cluster_;
  LogService& logs_;
  FrontierClient& frontiers_;
  PublisherLogReader& publisher_log_;
  std::map<FeedId, std::uint64_t> disclosed_ends_;  // Lower bounds, from earlier queries.
  CacheStamp disclosed_ends_stamp_;
};

// Reports the failure to read the tail of a feed that is known to exist, always as kUnavailable.
[[nodiscard]] Error make_tail_error(FeedId feed, const Error& cause);

}  // namespace trafmat
