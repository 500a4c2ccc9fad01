#include "query/publish/publisher_log_reader.h"

#include <bit>

#include "query/query_wire.h"
#include "storage/log/loss_lookup.h"

namespace trafmat {

void PublisherLogReader::cache_frontier(const FrontierPtr& frontier) {
  frontiers_.insert_value(frontier->version, frontier,
                          sizeof(Frontier) + frontier->feeds.size() * sizeof(FeedFrontier));
}

Task<Result<FrontierPtr>> PublisherLogReader::read_frontier(std::uint64_t version) {
  if (version == 0) {
    co_return std::make_shared<const Frontier>();
  }
  if (FrontierPtr cached = frontiers_.find_value(version)) {
    co_return cached;
  }
  const CacheStamp stamp;
  TRAFMAT_CO_ASSIGN(const PublisherRecord record, co_await read_record(version, false));
  if (stamp.is_current()) {
    cache_frontier(record.frontier);
  }
  co_return record.frontier;
}

Task<Result<FrontierPtr>> PublisherLogReader::read_last_frontier(LogTail tail) {
  if (tail.checkpoint.empty()) {
    co_return co_await read_frontier(tail.sequence_end);
  }
  co_return decode_frontier(tail.checkpoint, tail.sequence_end);
}

Task<Result<FrontierPtr>> PublisherLogReader::search_frontier(UnixMicros time,
                                                              std::uint64_t later_version) {
  const Predicate is_later = [time](const Frontier& frontier) { return frontier.time > time; };
  const Result<std::uint64_t> next_version = co_await find_first_version(later_version, is_later);
  if (next_version) {
    co_return co_await read_frontier(*next_version - 1);
  }
  // The search may have probed a lost segment, which the leader's index of times avoids.
  const Result<LogRecord> record = co_await logs_.read_by_time(kPublisherLog, time);
  if (!record && record.error().code != ErrorCode::kNotFound) {
    co_return record.error();
  }
  const std::uint64_t version = record ? record->metadata.sequences.end : 0;
  const Result<FrontierPtr> next = co_await read_frontier(version + 1);
  if (!next) {
    co_return co_await convert_accepted_loss(logs_, kPublisherLog, version, next.error());
  }
  if (!is_later(**next)) {
    co_return next_version.error();
  }
  co_return co_await read_frontier(version);
}

Task<Result<FrontierPtr>> PublisherLogReader::find_frontier(UnixMicros time,
                                                            std::uint64_t later_version) {
  Result<FrontierPtr> frontier = co_await search_frontier(time, later_version);
  if (!frontier && frontier.error().code == ErrorCode::kExpired) {
    co_return make_error(ErrorCode::kExpired,
                         "time={} has expired: it is beyond summary_retention_size or "
                         "summary_retention_age, or in an accepted loss; select windows by index, "
                         "or a later time",
                         format_time(time));
  }
  co_return frontier;
}

Task<Result<CutSummaryPtr>> PublisherLogReader::find_summary(Cut cut, StoredSummaryHint hint) {
  TRAFMAT_CO_ASSIGN(CutSummaryPtr summary, co_await read_summary(hint.summary_version, cut));
  if (summary || !hint.is_merged_window) {
    co_return summary;
  }
  TRAFMAT_CO_ASSIGN(const std::uint64_t version, co_await find_archive_version(cut));
  co_return co_await read_summary(version, std::move(cut));
}

Task<Result<PeakIndexPtr>> PublisherLogReader::read_peak_index(PeakIndexKind kind,
                                                               std::uint64_t version) {
  if (version == 0) {
    co_return std::make_shared<const PeakIndex>();
  }
  if (PeakIndexPtr cached = peak_indexes_.find_value({kind, version})) {
    co_return cached;
  }
  const CacheStamp stamp;
  Result<PublisherRecord> record = co_await read_record(version, true);
  if (!record) {
    // Without a late index, the main one still states that its intervals are skipped.
    const bool is_optional =
        kind == PeakIndexKind::kLate && record.error().code == ErrorCode::kDataLoss;
    co_return is_optional ? Error{ErrorCode::kExpired, record.error().message} : record.error();
  }
  const auto index = std::make_shared<const PeakIndex>(std::move(record->get_index(kind)));
  peak_indexes_.insert_value({kind, version}, index, index->capacity() * sizeof(PeakSpan), stamp);
  co_return index;
}

Task<Result<StepPeaks>> PublisherLogReader::read_step_peaks(const Frontier& frontier,
                                                            std::vector<UnixMicros> times) {
  std::vector<TimeRange> discarded_times(frontier.rollbacks.size());
  std::ranges::transform(frontier.rollbacks, discarded_times.begin(), &FeedRollback::time);
  const auto collect_peaks = [&](PeakIndexKind kind,
                                 std::uint64_t version) -> Task<Result<StepPeaks>> {
    std::uint64_t failed_version = 0;
    const auto read_index = [&](std::uint64_t index_version) -> Task<Result<PeakIndexPtr>> {
      Result<PeakIndexPtr> index = co_await read_peak_index(kind, index_version);
      if (!index && index.error().code == ErrorCode::kDataLoss) {
        failed_version = index_version;
      }
      co_return index;
    };
    Result<StepPeaks> peaks =
        co_await collect_step_peaks(read_index, version, times, discarded_times);
    if (!peaks) {
      co_return co_await convert_accepted_loss(logs_, kPublisherLog, failed_version - 1,
                                               peaks.error());
    }
    co_return peaks;
  };
  TRAFMAT_CO_ASSIGN(StepPeaks peaks,
                    co_await collect_peaks(PeakIndexKind::kMain, frontier.peak_index_version));
  TRAFMAT_CO_ASSIGN(StepPeaks late,
                    co_await collect_peaks(PeakIndexKind::kLate, frontier.late_index_version));
  for (std::size_t index = 0; index < peaks.steps.size(); ++index) {
    // The main index counts each late interval as skipped, also one that a rollback has discarded.
    Peaks& step = peaks.steps[index];
    step.skipped_cut_count -= std::min(step.skipped_cut_count, late.steps[index].cut_count);
    late.steps[index].skipped_cut_count = 0;
    step += late.steps[index];
  }
  co_return peaks;
}

Task<Result<CutSummaryPtr>> PublisherLogReader::read_summary(std::uint64_t version, Cut cut) {
  if (version == 0) {
    co_return nullptr;
  }
  const Result<PublisherRecord> record = co_await read_record(version, true);
  if (!record) {
    co_return co_await convert_accepted_loss(logs_, kPublisherLog, version - 1, record.error());
  }
  CutSummaryPtr summary = find_cut_summary(record->summaries, cut);
  if (summary != nullptr && !co_await is_summary_intact(cut, record->frontier)) {
    co_return nullptr;
  }
  co_return summary;
}

Task<bool> PublisherLogReader::is_summary_intact(Cut cut, FrontierPtr frontier) {
  if (get_rollback_count() == 0) {
    co_return true;
  }
  if (truncations_stamp_.renew()) {
    truncations_.clear();
  }
  const CacheStamp stamp;
  std::vector<LogId> feeds;
  for (const FeedRange& entry : cut) {
    if (!truncations_.contains(entry.feed)) {
      feeds.push_back(entry.feed);
    }
  }
  if (!feeds.empty()) {
    const auto tails = co_await logs_.get_tails(feeds, Consistency::kCommitted);
    for (std::size_t index = 0; index < feeds.size() && stamp.is_current(); ++index) {
      if (tails[index]) {
        truncations_[feeds[index]] = tails[index]->truncations;
      }
    }
  }
  co_return std::ranges::all_of(cut, [&](const FeedRange& entry) {
    const auto known = truncations_.find(entry.feed);
    const FeedFrontier* const feed = frontier->find_feed(entry.feed);
    return known != truncations_.end() && feed != nullptr &&
           std::ranges::none_of(known->second, [&](const LogTruncation& truncation) {
             return truncation.epoch > feed->watermark.epoch &&
                    truncation.valid_end < entry.range.end;
           });
  });
}

Task<Result<PublisherRecord>> PublisherLogReader::read_record(std::uint64_t version,
                                                              bool is_complete) {
  TRAFMAT_CO_ASSIGN(const std::vector<LogRecord> records,
                    co_await logs_.read_by_sequence(kPublisherLog, {version - 1, version}, 1));
  co_return decode_publisher_record(records.at(0), is_complete);
}

// Probes move backward by clearing the lowest set bit and then bisect. So a search for a recent
// record usually reads only recent ones, and all searches probe the same binary tree.
Task<Result<std::uint64_t>> PublisherLogReader::find_first_version(std::uint64_t matching_version,
                                                                   Predicate predicate) {
  std::uint64_t low = 0;
  std::uint64_t high = matching_version;
  while (high - low > 1) {
    const std::uint64_t parent = high & (high - 1);
    const std::uint64_t probe = parent > low ? parent : low + (high - low) / 2;
    const Result<FrontierPtr> frontier = co_await read_frontier(probe);
    if (!frontier && frontier.error().code != ErrorCode::kExpired) {
      co_return frontier.error();
    }
    (frontier && predicate(**frontier) ? high : low) = probe;
  }
  co_return high;
}

// Returns 0 if the archive has not reached the merged window `cut`, or has no valid summary of it.
Task<Result<std::uint64_t>> PublisherLogReader::find_archive_version(Cut cut) {
  const OffsetRange window = cut.at(0).range;
  const int level = std::countr_zero(window.size());
  const Predicate is_archived = [=](const Frontier& frontier) {
    return frontier.archived_window_counts.at(level - kMinStoredLevel) > window.begin >> level;
  };
  const std::vector<LogId> logs = {kPublisherLog};
  TRAFMAT_CO_ASSIGN(const LogTail tail,
                    (co_await logs_.get_tails(logs, Consistency::kCommitted)).at(0));
  TRAFMAT_CO_ASSIGN(const FrontierPtr newest, co_await read_last_frontier(tail));
  if (!is_archived(*newest) || newest->overlaps_rollback(cut)) {
    co_return std::uint64_t{0};
  }
  co_return co_await find_first_version(newest->version, is_archived);
}

}  // namespace trafmat
