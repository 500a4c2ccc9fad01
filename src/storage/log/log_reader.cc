#include "storage/log/log_reader.h"

#include <algorithm>
#include <utility>

#include "storage/log/leader/leader_client.h"
#include "storage/log/leader/leader_context.h"
#include "storage/log/leader/node_selector.h"
#include "storage/log/wire_format.h"

namespace trafmat {

namespace {

constexpr std::size_t kMaxKnownSegments = 128;  // Per log.

// Adjacent ranges usually share a record. If it is cached, the caller's next read finds it there.
void exclude_cached_last_record(const RecordCache& cache, LogId log, SegmentReadRequest& query) {
  SegmentReadRequest last_query = query;
  last_query.range.begin = query.range.end - 1;
  for (const LogRecord& record : cache.find_records(log, last_query)) {
    if (const std::uint64_t begin = select_range(query, record.metadata).begin;
        begin > query.range.begin) {
      query.range.end = begin;
    }
  }
}

}  // namespace

Task<Result<std::vector<LogRecord>>> LogReader::read_records(LogId log, SegmentReadRequest query) {
  if (query.key != RecordQueryKey::kTime) {
    if (query.range.begin >= query.range.end) {
      co_return make_error(ErrorCode::kInvalidArgument, "the range [{}, {}) of log {} is empty",
                           query.range.begin, query.range.end, log);
    }
    if (std::vector<LogRecord> cached = cache_.find_records(log, query); !cached.empty()) {
      co_return cached;
    }
    exclude_cached_last_record(cache_, log, query);
    // Repair or retention may have moved the copies, so a failure here is not final.
    if (const std::vector<StoredSegment> known = find_known_segments(log, query); !known.empty()) {
      if (auto records = co_await read_segment(known.front(), query); records.ok()) {
        co_return records;
      }
    }
  }
  TRAFMAT_CO_ASSIGN(const auto segments, co_await fetch_segments(log, query));
  const StoredSegment& segment = segments.front();
  // The copies can still have the metadata, and only they tell which record a time selects.
  const bool is_lost = query.key != RecordQueryKey::kTime && segment.is_record_lost(query);
  if (!is_lost || !query.with_payload) {
    Result<std::vector<LogRecord>> records = co_await read_segment(segment, query);
    if (records.ok() || records.error().code != ErrorCode::kDataLoss) {
      co_return records;
    }
    if (!segment.is_record_lost(query)) {
      co_return co_await confirm_loss(segment, query);
    }
  }
  // Without the metadata, a query has no cut to compare with LogTail::lost_ranges.
  const bool is_metadata_lookup = !query.with_payload && query.key == RecordQueryKey::kValidOffset;
  co_return make_error(
      is_metadata_lookup || query.key == RecordQueryKey::kTime ? ErrorCode::kExpired
                                                               : ErrorCode::kDataLoss,
      "an operator has accepted the loss of records with the sequence numbers [{}, {}) of log {}",
      segment.lost_records.front().sequences.begin, segment.lost_records.back().sequences.end,
      format_log_id(log));
}

// The copies also seem lost if repair or retention has just removed them, or if a replaced leader
// listed them.
Task<Result<std::vector<LogRecord>>> LogReader::confirm_loss(StoredSegment segment,
                                                             SegmentReadRequest query) {
  const LogId log = segment.id.log;
  Result<std::vector<LogRecord>> records = co_await read_segment(segment, query);
  if (records.ok() || records.error().code != ErrorCode::kDataLoss) {
    co_return records;
  }
  // An unlisted node can have a copy: one that repair has replaced, or that a recovery did not see.
  const PlacementPtr placement = cluster_.get_placement();
  StoredSegment unlisted{.id = segment.id, .extent = segment.extent};
  for (const NodeInfo& node : placement->nodes) {
    if (!contains_node(segment.nodes, node.id)) {
      unlisted.nodes.push_back(node.id);
    }
  }
  if (!unlisted.nodes.empty()) {
    Result<std::vector<LogRecord>> unlisted_records = co_await read_segment(unlisted, query);
    if (unlisted_records.ok()) {
      co_return unlisted_records;
    }
    if (unlisted_records.error().code != ErrorCode::kDataLoss) {
      co_return make_error(ErrorCode::kUnavailable, "{}; on the unlisted nodes, {}",
                           records.error().message, unlisted_records.error().message);
    }
  }
  const Status refresh_status = co_await cluster_.refresh_placement();
  TRAFMAT_CO_ASSIGN(const auto segments,
                    co_await fetch_segments(log, query, Consistency::kConfirmed));
  if (!refresh_status || cluster_.get_placement()->version != placement->version ||
      segments.front().id != segment.id || segments.front().nodes != segment.nodes) {
    co_return Error{ErrorCode::kUnavailable, records.error().message};
  }
  co_return make_error(ErrorCode::kDataLoss,
                       "{}; restore one of its files from a backup, and restart its node",
                       records.error().message);
}

Task<Result<std::vector<RangeLocation>>> LogReader::locate_range(LogId log, OffsetRange valid) {
  SegmentReadRequest query{.key = RecordQueryKey::kValidOffset, .range = valid};
  std::vector<RangeLocation> locations;
  while (query.range.begin < valid.end) {
    std::vector<StoredSegment> segments = find_known_segments(log, query);
    if (segments.empty() || segments.back().extent.valid.end < valid.end) {
      TRAFMAT_CO_ASSIGN(segments, co_await fetch_segments(log, query));
    }
    for (StoredSegment& segment : segments) {
      sort_by_proximity(segment.nodes, kNoNode, *cluster_.get_placement());
      locations.push_back(
          {intersect_ranges(segment.extent.valid, query.range), std::move(segment.nodes)});
    }
    query.range.begin = locations.back().valid.end;
  }
  co_return locations;
}

std::vector<StoredSegment> LogReader::find_known_segments(LogId log,
                                                          const SegmentReadRequest& query) {
  if (locations_stamp_.renew()) {
    locations_.clear();
  }
  std::vector<StoredSegment> segments;
  match_segments(locations_[log], query, kMaxKnownSegments, segments);
  std::size_t count = 0;
  std::uint64_t position = query.range.begin;
  while (count < segments.size() &&
         select_range(query, segments[count].extent).contains(position)) {
    position = select_range(query, segments[count++].extent).end;
  }
  segments.resize(count);
  return segments;
}

Task<Result<std::vector<StoredSegment>>> LogReader::fetch_segments(LogId log,
                                                                   SegmentReadRequest query,
                                                                   Consistency consistency) {
  std::vector queries{make_leader_query(log)};
  *queries.front().mutable_segments() = to_wire(query);
  if (consistency == Consistency::kConfirmed) {
    queries.emplace_back(make_leader_query(log))
        .set_tail_consistency(static_cast<std::uint32_t>(consistency));
  }
  const CacheStamp stamp;
  auto answers = co_await query_leaders(cluster_, std::move(queries));
  if (!answers.back().ok()) {
    co_return answers.back().error();
  }
  TRAFMAT_CO_ASSIGN(const wire::log::LeaderAnswer answer, std::move(answers.front()));
  std::vector<StoredSegment> segments;
  for (const wire::log::StoredSegment& message : answer.segments()) {
    segments.push_back(from_wire(message));
    if (stamp.is_current()) {
      cache_segment(segments.back());
    }
  }
  if (segments.empty()) {
    co_return make_error(ErrorCode::kInternal, "the leader of log {} listed no segment", log);
  }
  co_return segments;
}

void LogReader::cache_segment(const StoredSegment& segment) {
  std::vector<StoredSegment>& known = locations_[segment.id.log];
  std::erase_if(known, [&](const StoredSegment& entry) { return entry.id == segment.id; });
  if (known.size() == kMaxKnownSegments) {
    known.erase(known.begin());
  }
  known.insert(std::ranges::lower_bound(known, segment.id, {}, &StoredSegment::id), segment);
}

Task<Result<std::vector<LogRecord>>> LogReader::read_segment(StoredSegment segment,
                                                             SegmentReadRequest query) {
  constexpr std::size_t kLargeRecordDivisor = 10;
  const CacheStamp stamp;
  SegmentReadRequest first_query = query;
  first_query.range.end = query.range.begin + 1;
  const std::size_t record_bytes =
      query.with_payload ? store_.estimate_record_bytes(segment.id, first_query) : 0;
  const bool is_large = record_bytes > memory_.get_limit_bytes() / kLargeRecordDivisor;
  // Scans, which read by valid offset, have reserved their records.
  const MemoryReservation reservation = co_await memory_.reserve_for_job(
      is_large && query.key != RecordQueryKey::kValidOffset ? record_bytes : 0);
  TRAFMAT_CO_ASSIGN(std::vector<LogRecord> records,
                    co_await copies_.read_records(segment, query, is_large));
  if (query.with_payload && stamp.is_current()) {
    for (const LogRecord& record : records) {
      cache_.insert_record(segment.id.log, record, RecordCache::Source::kRead);
    }
  }
  co_return records;
}

}  // namespace trafmat
