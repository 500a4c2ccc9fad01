#include "query/rollup/interval_evaluator.h"

#include <algorithm>

#include "common/retry.h"
#include "query/select/cut_quality.h"

namespace trafmat {
namespace {

// An interval is scanned again, watching the addresses that the first scan found, if that corrects
// one of the first ranks. A large interval seldom is, and only for the rankings of all feeds.
constexpr std::uint64_t kMaxCheapPacketCount = std::uint64_t{1} << 24;
constexpr Duration kLargeRescanPeriod = std::chrono::minutes(1);

// Whether one of the first `top_count` values is inexact, although it is above the background.
bool has_inexact_value(const BoundedRankings& rankings, std::size_t top_count) {
  return std::ranges::any_of(rankings, [&](const BoundedRanking& ranking) {
    return std::ranges::any_of(select_top_values(ranking, top_count).entries, [&](auto entry) {
      return entry.max_error != 0 && entry.value > ranking.max_unlisted_value;
    });
  });
}

Peak make_peak(std::uint64_t represented_value, std::uint32_t address, const IntervalCut& cut,
               std::optional<std::uint32_t> sampling_rate) {
  return {represented_value / sampling_rate.value_or(1),
          sampling_rate.value_or(kMixedSamplingRates), address, cut.get_frame_times()};
}

void set_scanned_peaks(const IntervalCut& cut, RollupHead& head) {
  const std::optional<std::uint32_t> rate = find_common_sampling_rate(cut.windows);
  for (std::size_t index = kFirstPrefixRanking; PrefixPeak & prefix : head.peaks.prefixes) {
    const BoundedRanking& ranking = head.traffic.rankings[index++];
    prefix.upper_bound = ranking.max_unlisted_value;
    for (const BoundedValue& entry : ranking.entries) {
      prefix.upper_bound = std::max(prefix.upper_bound, entry.get_upper_bound());
      prefix.peak.raise_to(make_peak(entry.value, entry.address, cut, rate));
    }
  }
  RollupTotals totals;
  for (const auto& [feed, entry] : head.feeds) {
    totals += entry.totals;
  }
  head.peaks.peaks.valid_bytes.raise_to(make_peak(totals.represented_bytes, 0, cut, rate));
  head.peaks.lengthless_cut_count = totals.length_packets < totals.ranked_packets ? 1 : 0;
}

// An interval has one point, with its totals.
void set_series(Rollup& rollup) {
  SeriesPoint sum{rollup.head.link.time.from};
  for (const auto& [feed, entry] : rollup.head.feeds) {
    const SeriesPoint point{sum.time, entry.totals.represented_packets,
                            entry.totals.represented_bytes};
    rollup.feed_traffic[feed].series = {point};
    sum.packets += point.packets;
    sum.bytes += point.bytes;
  }
  rollup.head.traffic.series = {sum};
}

}  // namespace

Task<Result<Rollup>> IntervalEvaluator::rank_interval(IntervalCut cut) {
  TRAFMAT_CO_ASSIGN(const std::vector<SampledRange> ranges,
                    co_await split_by_sampling_rate(logs_, cut.windows, retry_timeout_));
  // The publisher asks for the same summary, so the cut is evaluated once for both.
  const auto peaks = start_task(co_await asio::this_coro::executor,
                                evaluate_interval_peaks(logs_, summaries_, cut, retry_timeout_));
  Result<Rollup> scanned = co_await scan_rankings(ranges, count_packets(make_cut(cut.windows)));
  TRAFMAT_CO_ASSIGN(const Peaks address_peaks, co_await peaks.wait());
  TRAFMAT_CO_ASSIGN(Rollup rollup, std::move(scanned));
  RollupHead& head = rollup.head;
  head.link.time = cut.time;
  head.peaks.peaks = address_peaks;
  for (const auto& [entry, sampling_rate] : ranges) {
    head.feeds[entry.feed].totals.ranked_packets += entry.range.size() * sampling_rate;
  }
  set_scanned_peaks(cut, head);
  set_series(rollup);
  co_return rollup;
}

Task<Result<Rollup>> IntervalEvaluator::scan_rankings(std::vector<SampledRange> ranges,
                                                      std::uint64_t packet_count) {
  const std::shared_ptr<const WatchedAddresses> watched = watched_;
  TRAFMAT_CO_ASSIGN(Rollup rollup, co_await retry_attempt(retry_timeout_, [&](TimePoint) {
                      return scanner_.scan_ranges(ranges, *watched);
                    }));
  bool needs_rescan = false;
  if (packet_count <= kMaxCheapPacketCount) {
    needs_rescan = has_inexact_value(rollup.head.traffic.rankings, kStoredTopCount) ||
                   std::ranges::any_of(rollup.feed_traffic, [](const auto& entry) {
                     return has_inexact_value(entry.second.rankings, kDefaultTopCount);
                   });
  } else if (Clock::now() >= next_large_rescan_time_ &&
             has_inexact_value(rollup.head.traffic.rankings, kDefaultTopCount)) {
    needs_rescan = true;
    next_large_rescan_time_ = Clock::now() + kLargeRescanPeriod;
  }
  if (needs_rescan) {
    const WatchedAddresses found{rollup, watched->persistent};
    if (Result<Rollup> refined = co_await scanner_.scan_ranges(ranges, found)) {
      co_return refined;
    }
  }
  co_return rollup;
}

Task<Status> IntervalEvaluator::add_totals(const IntervalCut& cut, Rollup& rollup) {
  TRAFMAT_CO_ASSIGN(const std::vector<SampledRange> ranges,
                    co_await split_by_sampling_rate(logs_, cut.windows, retry_timeout_));
  RollupHead& head = rollup.head;
  for (const auto& [entry, sampling_rate] : ranges) {
    head.feeds[entry.feed].totals += {.valid_packets = entry.range.size(),
                                      .represented_packets = entry.range.size() * sampling_rate,
                                      .min_sampling_rate = sampling_rate,
                                      .max_sampling_rate = sampling_rate};
  }
  for (const Window& window : cut.windows) {
    RollupTotals& totals = head.feeds[window.feed].totals;
    totals.loss = sum_loss({&window, 1});
    totals.skipped = get_skipped_counts(window);
  }
  set_series(rollup);
  co_return Status{};
}

}  // namespace trafmat
