#include "query/history/peak_evaluation.h"

#include "common/retry.h"
#include "protocol/checkpoint_totals.h"
#include "query/select/cut_quality.h"
#include "storage/log/record_query.h"

namespace trafmat {
namespace {

// Each cut has packets of one sampling rate, its key.
using CutsByRate = std::multimap<std::uint32_t, Cut>;

// A cut has one range per feed, so a feed that returns to a rate needs another cut.
void add_range(CutsByRate& cuts, std::uint32_t rate, FeedRange entry) {
  for (auto [cut, end] = cuts.equal_range(rate); cut != end; ++cut) {
    if (cut->second.back().feed != entry.feed) {
      cut->second.push_back(entry);
      return;
    }
  }
  cuts.emplace(rate, Cut{entry});
}

// Adds the ranges between the changes of the sampling rate in `window`, from its end backward.
Task<Status> split_window(LogService& logs, Window window, Duration retry_timeout,
                          std::vector<SampledRange>& ranges) {
  FeedTotals totals = window.end_totals.value_or(FeedTotals{});
  while (true) {
    const std::uint64_t begin = std::max(totals.sampling_begin, window.valid.begin);
    TRAFMAT_CHECK(begin < window.valid.end);
    ranges.push_back({{window.feed, {begin, window.valid.end}}, totals.sampling_rate});
    if (begin == window.valid.begin) {
      co_return Status{};
    }
    window.valid.end = begin;
    TRAFMAT_CO_ASSIGN(const RecordMetadata record,
                      co_await retry_attempt(retry_timeout, [&](TimePoint) {
                        return logs.read_metadata(window.feed, make_packet_query(begin - 1));
                      }));
    totals = CheckpointTotals(record.checkpoint).get_at_end().value_or(FeedTotals{});
  }
}

}  // namespace

Task<Result<std::vector<SampledRange>>> split_by_sampling_rate(LogService& logs,
                                                               std::vector<Window> windows,
                                                               Duration retry_timeout) {
  std::vector<SampledRange> ranges;
  for (const Window& window : windows) {
    TRAFMAT_CO_TRY(co_await split_window(logs, window, retry_timeout, ranges));
  }
  std::ranges::sort(ranges, {}, &SampledRange::range);
  co_return ranges;
}

Task<Result<Peaks>> evaluate_interval_peaks(LogService& logs, SummaryProvider& summaries,
                                            IntervalCut cut, Duration retry_timeout) {
  const auto summarize_cut = [&](Cut ranges, std::uint32_t top_count) {
    const CutSummaryRequest request{.cut = std::move(ranges),
                                    .options = {.top_count = top_count},
                                    .requester = Requester::kPublisher};
    return retry_attempt(
        retry_timeout, [&summaries, request](TimePoint) { return summaries.get_summary(request); });
  };
  const Peak location{.time = cut.get_frame_times()};
  TRAFMAT_CO_ASSIGN(const CutSummaryPtr merged, co_await summarize_cut(make_cut(cut.windows), 1));
  Peaks peaks = make_peaks(cut.windows, merged->summary, location);
  if (find_common_sampling_rate(cut.windows)) {
    co_return peaks;
  }
  // The merged cut adds samples to packets, so the ranges of each rate are evaluated again.
  CutsByRate cuts;
  TRAFMAT_CO_ASSIGN(const std::vector<SampledRange> sampled_ranges,
                    co_await split_by_sampling_rate(logs, cut.windows, retry_timeout));
  for (const auto& [range, rate] : sampled_ranges) {
    add_range(cuts, rate, range);
  }
  std::multimap<std::uint32_t, Summary> rate_summaries;
  for (const auto& [rate, ranges] : cuts) {
    TRAFMAT_CO_ASSIGN(const CutSummaryPtr part, co_await summarize_cut(ranges, kStoredTopCount));
    rate_summaries.emplace(rate, part->summary);
  }
  peaks += make_mixed_packet_peaks(rate_summaries, location);
  peaks.cut_count = std::exchange(peaks.skipped_cut_count, 0);
  co_return peaks;
}

}  // namespace trafmat
