#pragma once

#include "query/select/open_cut_batcher.h"
#include "query/select/selector_resolver.h"
#include "query/summary/summary_provider.h"

namespace trafmat {

struct SelectedSummary {
  Selection selection;
  CutSummaryPtr summary;
};

// Resolves `selector` and gets the summary of its cut. A query for a newest cut that all analysts
// share also awaits each cut that supersedes it, and takes the first summary. The evaluation of a
// superseded cut stops after config.recheck_threshold; an ad hoc query then gets kUnavailable. Use
// it from the executor of `resolver` and `summaries`.
Task<Result<SelectedSummary>> get_selected_summary(const QueryConfig& config,
                                                   SelectorResolver& resolver,
                                                   SummaryProvider& summaries,
                                                   OpenCutBatcher& batcher, Selector selector,
                                                   QueryOptions options);

}  // namespace trafmat
