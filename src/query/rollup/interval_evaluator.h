#pragma once

#include "query/rollup/ranking_scan.h"
#include "query/summary/summary_provider.h"

namespace trafmat {

// Computes the rollups of intervals. Use it from the executor of `summaries`.
class IntervalEvaluator {
 public:
  // Each read and evaluation is retried for `retry_timeout`.
  IntervalEvaluator(Duration retry_timeout, LogService& logs, SummaryProvider& summaries,
                    RankingScanner& scanner)
      : retry_timeout_(retry_timeout), logs_(logs), summaries_(summaries), scanner_(scanner) {}

  // Returns the peaks and rankings of `cut`, with only the totals that need a scan.
  Task<Result<Rollup>> rank_interval(IntervalCut cut);

  // Adds the other totals of `cut` to `rollup`. Reads no packets.
  Task<Status> add_totals(const IntervalCut& cut, Rollup& rollup);

  // Applies to the later calls of rank_interval().
  void watch_addresses(WatchedAddresses watched) {
    watched_ = std::make_shared<WatchedAddresses>(std::move(watched));
  }

 private:
  Task<Result<Rollup>> scan_rankings(std::vector<SampledRange> ranges, std::uint64_t packet_count);

  Duration retry_timeout_;
  LogService& logs_;
  SummaryProvider& summaries_;
  RankingScanner& scanner_;
  std::shared_ptr<const WatchedAddresses> watched_ = std::make_shared<WatchedAddresses>();
  TimePoint next_large_rescan_time_ = TimePoint::min();
};

}  // namespace trafmat
