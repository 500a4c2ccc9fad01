#pragma once

#include <vector>

#include "query/publish/frontier.h"
#include "query/query_request.h"
#include "query/select/resolved_cut.h"

namespace trafmat {

// The committed cut that a selector denotes, before its sequence numbers and times are known.
struct Selection {
  Selector selector;
  Cut cut;
  FrontierPtr frontier;  // The one that it was resolved against.
  // For `open`: some prefixes in `frontier` are raised to what other answers have disclosed. For an
  // index: the cut may end beyond `frontier`.
  bool is_ahead_of_publisher = false;
  bool has_joined_batch = false;  // All waiting queries of its level share the cut.

  // Whether a query with `options` is for a live cut that all analysts share.
  [[nodiscard]] bool is_shared(const QueryOptions& options) const;
  [[nodiscard]] CutSummaryRequest make_summary_request(QueryOptions options) const;

  // `windows` is the result of look_up_windows for `cut`.
  [[nodiscard]] ResolvedCut make_resolved_cut(std::vector<Window> windows) const;
};

// The feeds that `selector` names, or else the active feeds of `frontier`.
[[nodiscard]] std::vector<FeedId> get_selected_feeds(const Selector& selector,
                                                     const Frontier& frontier);

// For any kind but kIndex. The result is empty if `frontier` has no window for `selector`.
[[nodiscard]] Cut select_cut(const Selector& selector, const Frontier& frontier);

// For kIndex, with named feeds or several indexes. With `all`, N indexes refer to the feeds that
// the cluster had when it had N, retired ones included, so later changes of feeds have no effect.
Result<Cut> select_indexed_cut(const Selector& selector, const Frontier& frontier);

}  // namespace trafmat
