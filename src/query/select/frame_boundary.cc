#include "query/select/frame_boundary.h"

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
  if (auto record =
          co_await logs.read_metadata(feed, {.key = RecordQueryKey::kTime, .time = time - 1})) {
    boundary.previous = std::move(*record);
  } else if (record.error().code != ErrorCode::kNotFound) {
    co_return record.error();
  }
  const std::uint64_t sequence = boundary.previous.sequences.end;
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
    window.time_end = end.previous.time;
  }
  return window;
}

}  // namespace trafmat
