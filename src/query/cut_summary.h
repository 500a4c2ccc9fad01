#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/summary.h"
#include "query/resolved_cut.h"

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

// Where the publisher's log may hold the summary of a cut.
struct StoredSummaryHint {
  bool is_merged_window = false;      // The cut is one window index of all feeds.
  std::uint64_t summary_version = 0;  // If not 0, the version of a record to look in.
};

struct CutSummaryRequest {
  Cut cut;
  QueryOptions options = {.top_count = kStoredTopCount};
  std::string analyst;
  bool is_for_publisher = false;  // Bypasses admission control and runs at Priority::kSeal.
  StoredSummaryHint hint;
};

}  // namespace trafmat
