#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/summary.h"
#include "query/select/resolved_cut.h"

namespace trafmat {

// Everything that an answer states about a cut. The unit of caching and of storage.
struct CutSummary {
  std::vector<Window> windows;
  Summary summary;

  bool operator==(const CutSummary&) const = default;
};

using CutSummaryPtr = std::shared_ptr<const CutSummary>;

// Returns null if none of `summaries` describes `cut`.
[[nodiscard]] inline CutSummaryPtr find_cut_summary(const std::vector<CutSummaryPtr>& summaries,
                                                    const Cut& cut) {
  for (const CutSummaryPtr& summary : summaries) {
    if (make_cut(summary->windows) == cut) {
      return summary;
    }
  }
  return nullptr;
}

// Whether a summary that the publisher evaluates can answer a query with `options`.
[[nodiscard]] inline bool has_default_metrics(const QueryOptions& options) {
  return options.top_count <= kStoredTopCount && options == QueryOptions{options.top_count};
}

// Where the publisher's log may hold the summary of a cut.
struct StoredSummaryHint {
  bool is_merged_window = false;      // The cut is one window index of all feeds.
  std::uint64_t summary_version = 0;  // If not 0, the version of a record to look in.
};

// The numeric values are part of the wire format.
enum class Requester : std::uint8_t {
  kAnalyst = 0,
  // A newest cut of all feeds with default options. It is charged to no analyst and needs no
  // admission, because most queries wait for one and the publisher's pace limits their number.
  kAllAnalysts = 1,
  kPublisher = 2,  // Bypasses admission control.
};

struct CutSummaryRequest {
  Cut cut;
  QueryOptions options = {.top_count = kStoredTopCount};
  Requester requester = Requester::kAnalyst;
  StoredSummaryHint hint;
};

}  // namespace trafmat
