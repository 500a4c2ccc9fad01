#include "query/select/window_lookup.h"

#include <algorithm>

#include "common/future.h"
#include "common/retry.h"
#include "query/select/frame_boundary.h"

namespace trafmat {
namespace {

constexpr Duration kTakeoverTimeout = std::chrono::milliseconds(1500);

bool begins_at_boundary(OffsetRange range) {
  return range.begin == align_to_window(range.begin, kMinLevel);
}

bool ends_at_boundary(OffsetRange range) {
  return !range.empty() && range.end == align_to_window(range.end, kMinLevel);
}

// The last frames of an open window may have no valid packet, so the tail's time can be too late.
Task<Status> read_open_end_time(LogService& logs, Window& window) {
  TRAFMAT_CO_ASSIGN(window.time_end,
                    co_await read_packet_time(logs, window.feed, window.valid.end - 1));
  co_return Status{};
}

Task<Result<std::vector<Window>>> read_windows(LogService& logs,
                                               const std::vector<FeedRange>& ranges) {
  std::vector<BoundaryKey> keys;
  for (const auto& [feed, range] : ranges) {
    if (begins_at_boundary(range)) {
      keys.push_back({feed, range.begin});
    }
    if (ends_at_boundary(range)) {
      keys.push_back({feed, range.end});
    }
  }
  const std::vector<Result<Boundary>> boundaries = co_await logs.find_boundaries(std::move(keys));

  std::vector<Window> windows;
  auto next_boundary = boundaries.begin();
  for (const auto& [feed, range] : ranges) {
    Window window{.feed = feed, .valid = range};
    if (begins_at_boundary(range)) {
      TRAFMAT_CO_ASSIGN(Boundary first, *next_boundary++);
      // The packet is lost, or the leader had not reached it.
      if (!range.empty() && !first.time_after) {
        TRAFMAT_CO_ASSIGN(first.time_after, co_await read_packet_time(logs, feed, range.begin));
      }
      window.sequences.begin = first.sequence_end;
      const FeedTotals preceding = first.totals.value_or(FeedTotals{});
      window.preceding_loss = preceding.loss;
      window.preceding_skipped = preceding.skipped.value_or(SkippedCounts{});
      window.time_begin = range.empty() ? 0 : *first.time_after;
    }
    if (ends_at_boundary(range)) {
      TRAFMAT_CO_ASSIGN(const Boundary last, *next_boundary++);
      window.sequences.end = last.sequence_end;
      window.time_end = last.time_before;
      window.end_totals = last.totals;
    }
    windows.push_back(window);
  }
  std::vector<Task<Status>> reads;
  for (Window& window : windows) {
    if (window.time_begin != 0 && !ends_at_boundary(window.valid)) {
      reads.push_back(read_open_end_time(logs, window));
    }
  }
  for (const Status& status : co_await gather_results(std::move(reads))) {
    TRAFMAT_CO_TRY(status);
  }
  co_return windows;
}

}  // namespace

Task<Result<std::vector<Window>>> look_up_windows(LogService& logs, std::vector<FeedRange> ranges) {
  co_return co_await retry_attempt(kTakeoverTimeout,
                                   [&](TimePoint) { return read_windows(logs, ranges); });
}

Task<Status> check_accepted_losses(LogService& logs, Cut cut, bool has_failed) {
  std::vector<LogId> feeds(cut.size());
  std::ranges::transform(cut, feeds.begin(), &FeedRange::feed);
  std::vector<Result<LogTail>> tails = co_await logs.get_tails(feeds, Consistency::kCommitted);
  for (std::size_t index = 0; index < cut.size(); ++index) {
    if (!tails[index]) {
      continue;
    }
    std::vector<OffsetRange>& ranges = tails[index]->lost_ranges;
    if (!has_failed && ranges.size() >= PartLosses::kMaxRangeCount) {
      ranges.resize(PartLosses::kMaxRangeCount - 1);
    }
    for (const OffsetRange lost : ranges) {
      if (!intersect_ranges(lost, cut[index].range).empty()) {
        co_return make_error(
            ErrorCode::kExpired,
            "an operator has accepted the loss of the valid offsets [{}, {}) of feed={}",
            lost.begin, lost.end, feeds[index]);
      }
    }
  }
  co_return Status{};
}

}  // namespace trafmat
