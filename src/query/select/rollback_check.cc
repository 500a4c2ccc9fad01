#include "query/select/rollback_check.h"

#include <utility>

#include "query/select/frame_boundary.h"

namespace trafmat {

PolledTail make_polled_tail(const LogTail& tail) {
  PolledTail polled{
      .prefix = make_feed_prefix(tail), .epoch = tail.epoch, .is_closed = tail.is_closed};
  if (!tail.lost_ranges.empty()) {
    polled.lost = {tail.lost_ranges.front().begin, tail.lost_ranges.back().end};
  }
  // Retention moves the floor in whole windows of kMaxLevel, and keeps the newest sealed one.
  if (const std::uint64_t floor = tail.valid_floor;
      floor != align_to_window(floor, kMaxLevel) ||
      (floor > 0 && floor + get_window_size(kMaxLevel) > tail.valid_end)) {
    polled.lost = {0, std::max(polled.lost.end, floor)};
  }
  return polled;
}

Task<std::optional<PolledTail>> check_for_rollback(LogService& logs, FeedId feed,
                                                   FeedWatermark watermark) {
  std::vector<LogId> feeds = {feed};
  const Result<LogTail> tail =
      (co_await logs.get_tails(std::move(feeds), Consistency::kConfirmed)).at(0);
  if (!tail) {
    co_return std::nullopt;
  }
  // The feed may already have passed the watermark again, but with later frames. Waiting for an
  // unreadable record would keep the feed stale for as long as that record is lost.
  FeedWatermark kept{tail->valid_end, tail->sequence_end, tail->time};
  if (watermark.time != 0) {
    if (const auto end = co_await find_frame_boundary(logs, feed, *tail, watermark.time + 1)) {
      kept = {end->previous.valid.end, end->previous.sequences.end, end->previous.time};
    }
  }
  PolledTail polled = make_polled_tail(*tail);
  bool is_cut_back =
      kept.sequence_end < watermark.sequence_end || kept.valid_end < watermark.valid_end;
  for (const LogTruncation& truncation : tail->truncations) {
    if (truncation.epoch <= watermark.epoch ||
        (!watermark.is_lower_bound && truncation.sequence_end >= watermark.sequence_end)) {
      continue;
    }
    if (!std::exchange(is_cut_back, true) || truncation.sequence_end < kept.sequence_end) {
      kept.valid_end = truncation.valid_end;
      kept.sequence_end = truncation.sequence_end;
    }
  }
  if (is_cut_back) {
    polled.rollback_end = kept;
  }
  co_return polled;
}

}  // namespace trafmat
