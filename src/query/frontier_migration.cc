#include "query/frontier_migration.h"

namespace trafmat {
namespace {

// An added feed accepted frames at once, so by its leader's clock they may precede even the last
// frontier without the feed.
constexpr UnixMicros kAdditionMarginMicros = 60'000'000;

// Returns the times of the last frontier without `predicate` and the first one with it.
Task<Result<TimeRange>> read_change(PublisherLogReader& publisher_log, std::uint64_t last_version,
                                    PublisherLogReader::Predicate predicate) {
  TRAFMAT_CO_ASSIGN(const std::uint64_t version,
                    co_await publisher_log.find_first_version(last_version, std::move(predicate)));
  TRAFMAT_CO_ASSIGN(const FrontierPtr before, co_await publisher_log.read_frontier(version - 1));
  TRAFMAT_CO_ASSIGN(const FrontierPtr after, co_await publisher_log.read_frontier(version));
  co_return TimeRange{before->time, after->time};
}

// Returns the time of the first frame of `feed`, at most `addition_time`. A feed without frames
// gives no later frame an earlier time; see FeedStartTimeSource.
Task<Result<UnixMicros>> read_min_frame_time(LogService& logs, FeedId feed,
                                             UnixMicros addition_time) {
  std::vector<LogId> feeds = {feed};
  TRAFMAT_CO_ASSIGN(
      const LogTail tail,
      Result<LogTail>((co_await logs.get_tails(std::move(feeds), Consistency::kConfirmed)).at(0)));
  if (tail.sequence_end == 0) {
    co_return addition_time;
  }
  TRAFMAT_CO_ASSIGN(const std::vector<LogRecord> records,
                    co_await logs.read_by_sequence(feed, {0, 1}, 1));
  co_return std::min(records.front().metadata.time, addition_time);
}

}  // namespace

Task<Result<FrontierPtr>> migrate_frontier(PublisherLogReader& publisher_log, LogService& logs,
                                           FrontierPtr last, bool accepts_lost_records) {
  const auto is_accepted = [&](const Error& error) {
    return accepts_lost_records || error.code == ErrorCode::kExpired;
  };
  const auto find_change = [&](std::uint64_t last_version,
                               PublisherLogReader::Predicate predicate) -> Task<Result<TimeRange>> {
    const Result<TimeRange> change =
        co_await read_change(publisher_log, last_version, std::move(predicate));
    if (!change && is_accepted(change.error())) {
      co_return TimeRange{};
    }
    co_return change;
  };
  Frontier frontier = *last;
  for (FeedFrontier& entry : frontier.feeds) {
    const FeedId feed = entry.feed;
    const PublisherLogReader::Predicate is_listed = [feed](const Frontier& past) {
      return past.find_feed(feed) != nullptr;
    };
    const PublisherLogReader::Predicate is_retired = [feed](const Frontier& past) {
      return past.find_feed(feed) != nullptr && past.find_feed(feed)->is_retired;
    };
    TRAFMAT_CO_ASSIGN(const TimeRange addition,
                      co_await find_change(entry.first_version, is_listed));
    entry.watermark = {std::max(entry.sealed_end, entry.open.valid_end), entry.open.sequence_end};
    entry.addition_time = addition.to;
    if (addition.from != 0) {
      const Result<UnixMicros> time = co_await read_min_frame_time(logs, feed, addition.to);
      if (!time && !is_accepted(time.error())) {
        co_return time.error();
      }
      entry.min_frame_time = time ? *time : addition.from - kAdditionMarginMicros;
    }
    if (entry.is_retired) {
      TRAFMAT_CO_ASSIGN(const TimeRange retirement,
                        co_await find_change(last->version, is_retired));
      entry.retirement_time = retirement.to;
    }
  }
  co_return std::make_shared<const Frontier>(std::move(frontier));
}

}  // namespace trafmat
