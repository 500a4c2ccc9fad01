#pragma once

#include "query/select/live_cut_batcher.h"
#include "query/select/selector_resolver.h"
#include "query/summary/summary_provider.h"

namespace trafmat {

struct SelectedSummary {
  Selection selection;
  CutSummaryPtr summary;
};

// Resolves `selector` and gets the summary of its cut. Once a live cut has been superseded for
// config.recheck_threshold, its evaluation stops. A query that all analysts share then moves to the
// current cut, and an ad hoc one gets kUnavailable. Use it from the executor of `resolver` and
// `summaries`.
Task<Result<SelectedSummary>> get_selected_summary(const QueryConfig& config,
                                                   SelectorResolver& resolver,
                                                   SummaryProvider& summaries,
                                                   LiveCutBatcher& batcher, Selector selector,
                                                   QueryOptions options);

}  // namespace trafmat
