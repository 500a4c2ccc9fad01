#include "query/publish/summary_materializer.h"

#include <algorithm>

#include "common/retry.h"

namespace trafmat {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(1);
constexpr Duration kDataLossRetryDelay = std::chrono::seconds(5);
constexpr std::size_t kMaxUnwrittenSummaries = 256;

bool is_skipped(const Cut& cut, const Frontier& committed) {
  return cut.empty() || std::ranges::any_of(cut, [&](const FeedRange& entry) {
           return committed.find_feed(entry.feed)->sealed_end >
                  entry.range.end + SummaryMaterializer::kMaxLeadPackets;
         });
}

// Summaries are stored in order, so a lost window delays its successors. Retention keeps those
// while the lead is less than a window of kMaxLevel, or than two at that level. Every feed
// counts, because those of the lost window may be retired.
bool is_lost_window_skipped(int level, std::uint64_t index, const Frontier& committed) {
  const std::uint64_t max_sealed_end =
      get_window_range(level, index).end + get_window_size(std::max(level, kMaxLevel - 1));
  return std::ranges::any_of(
      committed.feeds, [&](const FeedFrontier& feed) { return feed.sealed_end > max_sealed_end; });
}

}  // namespace

SummaryMaterializer::SummaryMaterializer(const Frontier& published) {
  for (int index = 0; index < kStoredLevelCount; ++index) {
    levels_[index].next_index = published.archived_window_counts[index];
  }
}

std::vector<ArchiveEvaluation> SummaryMaterializer::start_evaluations(const Frontier& committed,
                                                                      TimePoint now) {
  std::vector<ArchiveEvaluation> evaluations;
  if (summaries_.size() >= kMaxUnwrittenSummaries) {
    return evaluations;
  }
  const std::uint64_t merged_end = committed.get_merged_end();
  for (int level = kMinStoredLevel; level <= kMaxLevel; ++level) {
    LevelProgress& progress = levels_[level - kMinStoredLevel];
    while (progress.next_start_time <= now && progress.next_index < merged_end >> level) {
      Cut cut = committed.get_merged_cut(level, progress.next_index);
      if (is_skipped(cut, committed) ||
          (progress.has_data_loss &&
           is_lost_window_skipped(level, progress.next_index, committed))) {
        progress = {.next_index = progress.next_index + 1};
      } else {
        progress.next_start_time = TimePoint::max();
        evaluations.push_back({level, std::move(cut)});
      }
    }
  }
  return evaluations;
}

std::vector<int> SummaryMaterializer::list_overtaken_levels(const Frontier& committed) const {
  std::vector<int> levels;
  for (int level = kMinStoredLevel; level <= kMaxLevel; ++level) {
    const LevelProgress& progress = levels_[level - kMinStoredLevel];
    if (progress.next_start_time == TimePoint::max() &&
        is_skipped(committed.get_merged_cut(level, progress.next_index), committed)) {
      levels.push_back(level);
    }
  }
  return levels;
}

void SummaryMaterializer::complete_evaluation(int level, const Result<CutSummaryPtr>& result,
                                              TimePoint now) {
  LevelProgress& progress = levels_[level - kMinStoredLevel];
  if (!result && is_retryable_or_data_loss(result.error().code)) {
    progress.has_data_loss = result.error().code == ErrorCode::kDataLoss;
    progress.next_start_time = now + (progress.has_data_loss ? kDataLossRetryDelay : kRetryDelay);
    return;
  }
  if (result) {
    summaries_.push_back(*result);
  }
  progress = {.next_index = progress.next_index + 1};
}

void SummaryMaterializer::write_summaries(Frontier& next, std::vector<CutSummaryPtr>& stored) {
  for (CutSummaryPtr& summary : std::exchange(summaries_, {})) {
    if (!find_cut_summary(stored, make_cut(summary->windows))) {
      stored.push_back(std::move(summary));
    }
  }
  for (int index = 0; index < kStoredLevelCount; ++index) {
    next.archived_window_counts[index] = levels_[index].next_index;
  }
}

}  // namespace trafmat
