#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "common/result.h"
#include "query/publish/frontier.h"

namespace trafmat {

struct ArchiveEvaluation {
  int level = kMinStoredLevel;
  Cut cut;
};

// Has the merged windows of the stored levels evaluated in order as they seal, and keeps their
// summaries for the publisher's next record. Performs no I/O.
class SummaryMaterializer {
 public:
  // A window is skipped once one of its feeds has sealed this many more packets. Its layers are
  // then no longer in memory, and feeds that far apart cover unrelated times.
  static constexpr std::uint64_t kMaxLeadPackets = 2 * get_window_size(kMaxLevel);

  explicit SummaryMaterializer(const Frontier& published);

  // `committed` is the published frontier with its sealed ends raised to the feeds' tails.
  // At most one evaluation per level runs at a time.
  [[nodiscard]] std::vector<ArchiveEvaluation> start_evaluations(const Frontier& committed,
                                                                 TimePoint now);

  // Returns the levels whose running evaluation is of a window that would now be skipped.
  [[nodiscard]] std::vector<int> list_overtaken_levels(const Frontier& committed) const;

  // An evaluation that failed with a retryable error is repeated. So is one that failed with
  // kDataLoss, until retention could delete the level's next window. Other errors skip the window.
  void complete_evaluation(int level, const Result<CutSummaryPtr>& result, TimePoint now);

  [[nodiscard]] bool has_summaries() const { return !summaries_.empty(); }

  // Moves the summaries to `stored` and sets next.archived_window_counts.
  void write_summaries(Frontier& next, std::vector<CutSummaryPtr>& stored);

 private:
  struct LevelProgress {
    std::uint64_t next_index = 0;
    TimePoint next_start_time = TimePoint::min();  // The maximum while an evaluation runs.
    bool has_data_loss = false;                    // In the last evaluation of next_index.
  };

  std::array<LevelProgress, kStoredLevelCount> levels_;
  std::vector<CutSummaryPtr> summaries_;
};

}  // namespace trafmat
