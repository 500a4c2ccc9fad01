#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>

#include "query/publish/frontier.h"
#include "query/summary/lru_cache.h"
#include "storage/log/log_service.h"

namespace trafmat {

// Finds past frontiers and stored summaries in the publisher's log. A search reads O(log n)
// records, and searches share their cached probes. Use it from one executor.
class PublisherLogReader {
 public:
  using Predicate = std::function<bool(const Frontier&)>;

  PublisherLogReader(LogService& logs, MemoryBudget& memory, std::size_t cache_bytes)
      : logs_(logs), frontiers_(memory, cache_bytes), peak_indexes_(memory, cache_bytes) {}

  void cache_frontier(const FrontierPtr& frontier);

  // `version` must be committed.
  Task<Result<FrontierPtr>> read_frontier(std::uint64_t version);

  // `tail` is one of the publisher's log. Reads a record only if it is of format version 1.
  Task<Result<FrontierPtr>> read_last_frontier(LogTail tail);

  // `predicate` is monotone and holds for `matching_version`. Expired records do not match.
  Task<Result<std::uint64_t>> find_first_version(std::uint64_t matching_version,
                                                 Predicate predicate);

  // Returns the frontier that was in effect at `time`, which must precede the time of the frontier
  // `later_version`. Before the first record, that is a frontier without feeds.
  Task<Result<FrontierPtr>> find_frontier(UnixMicros time, std::uint64_t later_version);

  // Returns null if no summary of `cut` is stored where `hint` says.
  Task<Result<CutSummaryPtr>> find_summary(Cut cut, StoredSummaryHint hint);

  // Whether no feed has lost a packet of `cut` since the record of `frontier`. A view can precede
  // the publisher's detection of that, so once a log was rolled back, this asks the feeds' leaders.
  Task<bool> is_summary_intact(Cut cut, FrontierPtr frontier);

  // As collect_step_peaks, for the intervals of both indexes of `frontier`.
  Task<Result<StepPeaks>> read_step_peaks(const Frontier& frontier, std::vector<UnixMicros> times);

  // `version` must be committed and not 0. Bypasses the cache.
  Task<Result<PublisherRecord>> read_record(std::uint64_t version, bool is_complete);

 private:
  // `version` is the index's version in a frontier, or a children_version. The index of 0 is empty.
  Task<Result<PeakIndexPtr>> read_peak_index(PeakIndexKind kind, std::uint64_t version);
  Task<Result<CutSummaryPtr>> read_summary(std::uint64_t version, Cut cut);
  Task<Result<FrontierPtr>> search_frontier(UnixMicros time, std::uint64_t later_version);
  Task<Result<std::uint64_t>> find_archive_version(Cut cut);

  LogService& logs_;
  LruCache<std::uint64_t, FrontierPtr> frontiers_;
  LruCache<std::pair<PeakIndexKind, std::uint64_t>, PeakIndexPtr> peak_indexes_;
  std::map<FeedId, std::vector<LogTruncation>> truncations_;
  CacheStamp truncations_stamp_;
};

}  // namespace trafmat
