#include "query/frame_boundary.h"

#include "protocol/checkpoint_totals.h"

namespace trafmat {

Task<Result<FrameBoundary>> find_frame_boundary(LogService& logs, FeedId feed, LogTail tail,
                                                UnixMicros time) {
  FrameBoundary boundary;
  if (tail.sequence_end == 0 || tail.time < time) {
    boundary.previous = {.sequences = {tail.sequence_end, tail.sequence_end},
                         .valid = {tail.valid_end - tail.last_valid_count, tail.valid_end},
                         .time = tail.time,
                         .checkpoint = std::move(tail.checkpoint)};
    co_return boundary;
  }
  if (Result<LogRecord> record = co_await logs.read_by_time(feed, time - 1)) {
    boundary.previous = std::move(record->metadata);
  } else if (record.error().code != ErrorCode::kNotFound) {
    co_return record.error();
  }
  const std::uint64_t sequence = boundary.previous.sequences.end;
  TRAFMAT_CO_ASSIGN(const std::vector<LogRecord> next,
                    co_await logs.read_by_sequence(feed, {sequence, sequence + 1}, 1));
  boundary.next_time = next.front().metadata.time;
  boundary.next_has_valid_packet = !next.front().metadata.valid.empty();
  if (*boundary.next_time < time) {
    co_return make_error(ErrorCode::kUnavailable,
                         "a replaced leader of feed={} answered the search for time={}", feed,
                         format_time(time));
  }
  co_return boundary;
}

Task<Result<UnixMicros>> read_packet_time(LogService& logs, FeedId feed,
                                          std::uint64_t valid_offset) {
  const OffsetRange packet{valid_offset, valid_offset + 1};
  TRAFMAT_CO_ASSIGN(const std::vector<LogRecord> records,
                    co_await logs.read_by_valid_offset(feed, packet, 1));
  co_return records.at(0).metadata.time;
}

FeedPrefix make_feed_prefix(const LogTail& tail) {
  return {tail.valid_end, tail.sequence_end, tail.time,
          CheckpointTotals(tail.checkpoint).get_at_end()};
}

Window make_window(FeedId feed, const FrameBoundary& begin, const FrameBoundary& end) {
  Window window{.feed = feed,
                .valid = {begin.previous.valid.end, end.previous.valid.end},
                .sequences = {begin.previous.sequences.end, end.previous.sequences.end}};
  window.preceding_loss =
      CheckpointTotals(begin.previous.checkpoint).get_at_end().value_or(FeedTotals{}).loss;
  window.end_totals = window.sequences.end == 0
                          ? FeedTotals{}
                          : CheckpointTotals(end.previous.checkpoint).get_at_end();
  if (!window.valid.empty()) {
    window.time_begin = begin.next_time.value_or(0);
    window.time_end = end.previous.time;
  }
  return window;
}

}  // namespace trafmat
