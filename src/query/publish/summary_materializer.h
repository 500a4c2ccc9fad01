#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "common/offset_history.h"
#include "common/result.h"
#include "query/publish/frontier.h"

namespace trafmat {

struct MergedWindowId {
  int level = kMinStoredLevel;
  std::uint64_t index = 0;

  auto operator<=>(const MergedWindowId&) const = default;
};

struct ArchiveEvaluation {
  MergedWindowId window;
  Cut cut;
};

struct ArchiveActions {
  std::vector<ArchiveEvaluation> evaluations;
  std::vector<MergedWindowId> overtaken_windows;  // Cancel their running evaluations.
};

// Has the merged windows of the stored levels evaluated as they seal, and keeps their summaries, in
// order, for the publisher's next record. Performs no I/O.
class SummaryMaterializer {
 public:
  // A window is skipped once one of its feeds has been this many packets ahead for kLiveHorizon.
  // Its layers may then be evicted, and feeds that far apart cover unrelated times.
  static constexpr std::uint64_t kMaxLeadPackets = 2 * get_window_size(kMaxLevel);

  explicit SummaryMaterializer(const Frontier& published);

  // `committed` is the published frontier with its sealed ends raised to the feeds' tails. A level
  // has one evaluation at a time, plus one for each of its windows that sealed in the last second.
  [[nodiscard]] ArchiveActions take_actions(const Frontier& committed, TimePoint now);

  // An evaluation that failed with a retryable error is repeated. So is one that failed with
  // kDataLoss, until retention could delete the level's next window. Other errors skip the window.
  void complete_evaluation(MergedWindowId id, const Result<CutSummaryPtr>& result, TimePoint now);

  [[nodiscard]] bool has_summaries() const { return !summaries_.empty(); }

  // Moves the summaries to `stored` and sets next.archived_window_counts.
  void write_summaries(Frontier& next, std::vector<CutSummaryPtr>& stored);

 private:
  enum class Stage : std::uint8_t { kWaiting, kRunning, kFinished };
  struct PendingWindow {
    Stage stage = Stage::kWaiting;
    TimePoint retry_time = TimePoint::min();
    bool has_data_loss = false;  // In its last evaluation.
    CutSummaryPtr summary;       // Null if it is skipped.
  };
  struct LevelProgress {
    std::uint64_t next_index = 0;       // The windows before it are finished.
    std::deque<PendingWindow> windows;  // From next_index on.
  };

  void advance_window(MergedWindowId id, const Frontier& committed, TimePoint now,
                      ArchiveActions& actions);
  [[nodiscard]] bool is_overtaken(const Cut& cut, TimePoint now);
  [[nodiscard]] PendingWindow& get_window(MergedWindowId id);
  void pop_finished_windows(LevelProgress& progress);

  std::array<LevelProgress, kStoredLevelCount> levels_;
  std::map<FeedId, OffsetHistory> sealed_ends_;
  OffsetHistory merged_ends_;
  std::vector<CutSummaryPtr> summaries_;
};

}  // namespace trafmat
