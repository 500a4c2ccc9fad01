#include "query/publish/summary_materializer.h"

#include <algorithm>

#include "common/retry.h"

namespace trafmat {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(1);
constexpr Duration kDataLossRetryDelay = std::chrono::seconds(5);
constexpr std::size_t kMaxUnwrittenSummaries = 256;
// Evaluations of up to this latency keep up with any rate. Slower ones show a lack of processors,
// which more concurrency would only increase.
constexpr Duration kPipelinePeriod = std::chrono::seconds(1);
constexpr std::uint64_t kMaxPipelineDepth = 16;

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

SummaryMaterializer::SummaryMaterializer(const Frontier& published)
    : merged_ends_(kPipelinePeriod, published.get_merged_end()) {
  for (int index = 0; index < kStoredLevelCount; ++index) {
    levels_[index].next_index = published.archived_window_counts[index];
  }
  for (const FeedFrontier& entry : published.feeds) {
    sealed_ends_.try_emplace(entry.feed, kLiveHorizon, entry.sealed_end);
  }
}

ArchiveActions SummaryMaterializer::take_actions(const Frontier& committed, TimePoint now) {
  for (const FeedFrontier& entry : committed.feeds) {
    sealed_ends_.try_emplace(entry.feed, kLiveHorizon)
        .first->second.record_offset(entry.sealed_end, now);
  }
  const std::uint64_t merged_end = committed.get_merged_end();
  merged_ends_.record_offset(merged_end, now);
  const std::uint64_t recent_packet_count =
      merged_end - std::min(merged_end, merged_ends_.get_past_offset(now));

  ArchiveActions actions;
  for (int level = kMinStoredLevel; level <= kMaxLevel; ++level) {
    LevelProgress& progress = levels_[level - kMinStoredLevel];
    const std::uint64_t depth = std::min(1 + (recent_packet_count >> level), kMaxPipelineDepth);
    for (std::uint64_t index = progress.next_index; index < merged_end >> level;
         index = std::max(index + 1, progress.next_index)) {
      if (index == progress.next_index + progress.windows.size()) {
        if (progress.windows.size() >= depth || summaries_.size() >= kMaxUnwrittenSummaries) {
          break;
        }
        progress.windows.emplace_back();
      }
      advance_window({level, index}, committed, now, actions);
      pop_finished_windows(progress);
    }
  }
  return actions;
}

void SummaryMaterializer::advance_window(MergedWindowId id, const Frontier& committed,
                                         TimePoint now, ArchiveActions& actions) {
  PendingWindow& window = get_window(id);
  if (window.stage == Stage::kFinished || now < window.retry_time) {
    return;
  }
  Cut cut = committed.get_merged_cut(id.level, id.index);
  if (window.stage == Stage::kRunning) {
    if (is_overtaken(cut, now)) {
      actions.overtaken_windows.push_back(id);
    }
  } else if (is_overtaken(cut, now) ||
             (window.has_data_loss && is_lost_window_skipped(id.level, id.index, committed))) {
    window.stage = Stage::kFinished;
  } else {
    window.stage = Stage::kRunning;
    actions.evaluations.push_back({id, std::move(cut)});
  }
}

bool SummaryMaterializer::is_overtaken(const Cut& cut, TimePoint now) {
  return cut.empty() || std::ranges::any_of(cut, [&](const FeedRange& entry) {
           return sealed_ends_.at(entry.feed).get_past_offset(now) >
                  entry.range.end + kMaxLeadPackets;
         });
}

SummaryMaterializer::PendingWindow& SummaryMaterializer::get_window(MergedWindowId id) {
  LevelProgress& progress = levels_[id.level - kMinStoredLevel];
  return progress.windows.at(id.index - progress.next_index);
}

void SummaryMaterializer::pop_finished_windows(LevelProgress& progress) {
  for (; !progress.windows.empty() && progress.windows.front().stage == Stage::kFinished;
       progress.windows.pop_front(), ++progress.next_index) {
    if (CutSummaryPtr& summary = progress.windows.front().summary) {
      summaries_.push_back(std::move(summary));
    }
  }
}

void SummaryMaterializer::complete_evaluation(MergedWindowId id,
                                              const Result<CutSummaryPtr>& result, TimePoint now) {
  if (!result && is_retryable_or_data_loss(result.error().code)) {
    const bool has_data_loss = result.error().code == ErrorCode::kDataLoss;
    get_window(id) = {.retry_time = now + (has_data_loss ? kDataLossRetryDelay : kRetryDelay),
                      .has_data_loss = has_data_loss};
    return;
  }
  get_window(id) = {.stage = Stage::kFinished, .summary = result ? *result : nullptr};
  pop_finished_windows(levels_[id.level - kMinStoredLevel]);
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
