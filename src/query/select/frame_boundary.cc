#include "query/select/frame_boundary.h"

#include <algorithm>

#include "protocol/checkpoint_totals.h"
#include "storage/log/loss_lookup.h"

namespace trafmat {
namespace {

RecordMetadata get_last_record(const LogTail& tail) {
  return {.sequences = {tail.sequence_end, tail.sequence_end},
          .valid = {tail.valid_end - tail.last_valid_count, tail.valid_end},
          .time = tail.time,
          .checkpoint = tail.checkpoint};
}

// Returns kExpired if the record's header is an accepted loss.
Task<Result<RecordMetadata>> read_frame(LogService& logs, FeedId feed, std::uint64_t sequence) {
  Result<RecordMetadata> record = co_await logs.read_metadata(feed, make_sequence_query(sequence));
  if (!record) {
    co_return co_await convert_accepted_loss(logs, feed, sequence, record.error());
  }
  co_return record;
}

// `sequence` is the start of a record up to `tail`, or the end of the last one.
Task<Result<FrameBoundary>> read_boundary(LogService& logs, FeedId feed, const LogTail& tail,
                                          std::uint64_t sequence) {
  FrameBoundary boundary;
  if (sequence == tail.sequence_end) {
    boundary.previous = get_last_record(tail);
    co_return boundary;
  }
  if (sequence != 0) {
    TRAFMAT_CO_ASSIGN(boundary.previous, co_await read_frame(logs, feed, sequence - 1));
  }
  TRAFMAT_CO_ASSIGN(const RecordMetadata next, co_await read_frame(logs, feed, sequence));
  boundary.next_time = get_frame_time(next);
  boundary.next_has_valid_packet = !next.valid.empty();
  co_return boundary;
}

}  // namespace

Task<Result<FrameBoundary>> find_frame_boundary(LogService& logs, FeedId feed, LogTail tail,
                                                UnixMicros time, bool may_precede_loss) {
  FrameBoundary boundary;
  if (tail.sequence_end == 0 || tail.time < time) {
    boundary.previous = get_last_record(tail);
    co_return boundary;
  }
  if (auto record =
          co_await logs.read_metadata(feed, {.key = RecordQueryKey::kTime, .time = time - 1})) {
    boundary.previous = std::move(*record);
  } else if (record.error().code != ErrorCode::kNotFound) {
    co_return record.error();
  }
  const std::uint64_t sequence = boundary.previous.sequences.end;
  if (may_precede_loss &&
      find_lost_records(tail.lost_records, {sequence, sequence + 1}) != nullptr) {
    co_return boundary;
  }
  TRAFMAT_CO_ASSIGN(const RecordMetadata next,
                    co_await logs.read_metadata(feed, make_sequence_query(sequence)));
  boundary.next_time = next.time;
  boundary.next_has_valid_packet = !next.valid.empty();
  if (*boundary.next_time < time) {
    co_return make_error(ErrorCode::kUnavailable,
                         "a replaced leader of feed={} answered the search for time={}", feed,
                         format_time(time));
  }
  co_return boundary;
}

std::vector<ClockRun> list_clock_runs(const LogTail& tail) {
  return list_clock_runs(get_last_record(tail));
}

Task<Result<FrameBoundary>> find_run_boundary(LogService& logs, FeedId feed, const LogTail& tail,
                                              ClockRun run, UnixMicros time,
                                              bool may_precede_loss) {
  OffsetRange candidates = run.sequences;
  if (time > run.max_time) {
    candidates.begin = candidates.end;
  } else if (run.min_time != 0 && time <= run.min_time) {
    candidates.end = candidates.begin;
  } else if (!run.is_sorted) {
    co_return make_repeated_time_error(feed, {run.min_time, run.max_time + 1});
  } else if (run.min_time == 0 || time > run.min_record_time) {
    co_return co_await find_frame_boundary(logs, feed, tail, time, may_precede_loss);
  }
  // All these records have the same time, so the log's index cannot find the frame.
  candidates.begin = std::clamp(tail.sequence_floor, candidates.begin, candidates.end);
  while (!candidates.empty()) {
    const std::uint64_t middle = candidates.begin + (candidates.size() / 2);
    TRAFMAT_CO_ASSIGN(const RecordMetadata record, co_await read_frame(logs, feed, middle));
    if (get_frame_time(record) < time) {
      candidates.begin = std::min(record.sequences.end, candidates.end);
    } else {
      candidates.end = std::max(record.sequences.begin, candidates.begin);
    }
  }
  co_return co_await read_boundary(logs, feed, tail, candidates.begin);
}

Error make_repeated_time_error(FeedId feed, TimeRange period) {
  return make_error(ErrorCode::kExpired,
                    "the cluster's clock has stepped back, so feed={} has two series of packets "
                    "from {} to {}; select a time range that contains that period or is outside "
                    "it, or select windows",
                    feed, format_time(period.from), format_time(period.to));
}

Task<Result<UnixMicros>> read_frame_time(LogService& logs, FeedId feed,
                                         std::uint64_t valid_offset) {
  TRAFMAT_CO_ASSIGN(const RecordMetadata record,
                    co_await logs.read_metadata(feed, make_packet_query(valid_offset)));
  co_return get_frame_time(record);
}

Task<Result<UnixMicros>> read_packet_time(LogService& logs, FeedId feed,
                                          std::uint64_t valid_offset) {
  TRAFMAT_CO_ASSIGN(const RecordMetadata record,
                    co_await logs.read_metadata(feed, make_packet_query(valid_offset)));
  co_return record.time;
}

FeedPrefix make_feed_prefix(const LogTail& tail) {
  return {tail.valid_end, tail.sequence_end, tail.time,
          CheckpointTotals(tail.checkpoint).get_at_end()};
}

Window make_window(FeedId feed, const FrameBoundary& begin, const FrameBoundary& end) {
  Window window{.feed = feed,
                .valid = {begin.previous.valid.end, end.previous.valid.end},
                .sequences = {begin.previous.sequences.end, end.previous.sequences.end}};
  const CheckpointTotals preceding(begin.previous.checkpoint);
  window.preceding_loss = preceding.get_at_end().value_or(FeedTotals{}).loss;
  window.preceding_skipped = preceding.get_skipped_counts();
  window.end_totals = window.sequences.end == 0
                          ? FeedTotals{}
                          : CheckpointTotals(end.previous.checkpoint).get_at_end();
  if (!window.valid.empty()) {
    window.time_begin = begin.next_time.value_or(0);
    window.time_end = get_frame_time(end.previous);
  }
  return window;
}

}  // namespace trafmat
