#include "query/publish/frontier_migration.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "query/select/frame_boundary.h"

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

// Returns a readable frontier before `lost_version` whose successor is lost, or that of version 0.
Task<Result<FrontierPtr>> find_readable_frontier(PublisherLogReader& publisher_log,
                                                 std::uint64_t lost_version) {
  FrontierPtr readable = std::make_shared<const Frontier>();
  std::uint64_t low_version = 0;  // Readable or expired.
  // The distance doubles until a probe is not lost, and then the search bisects.
  for (std::uint64_t distance = 1; lost_version - low_version > 1; distance *= 2) {
    distance = std::min(distance, (lost_version - low_version) / 2);
    const std::uint64_t version = lost_version - distance;
    const Result<FrontierPtr> frontier = co_await publisher_log.read_frontier(version);
    if (frontier || frontier.error().code == ErrorCode::kExpired) {
      low_version = version;
      readable = frontier ? *frontier : readable;
    } else if (frontier.error().code == ErrorCode::kDataLoss) {
      lost_version = version;
    } else {
      co_return frontier.error();
    }
  }
  co_return readable;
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

Task<Result<FrontierPtr>> rebuild_lost_frontier(PublisherLogReader& publisher_log, LogService& logs,
                                                LogTail tail, std::vector<FeedInfo> feeds) {
  TRAFMAT_CO_ASSIGN(const FrontierPtr readable,
                    co_await find_readable_frontier(publisher_log, tail.sequence_end));
  TRAFMAT_CO_ASSIGN(const FrontierPtr migrated,
                    co_await migrate_frontier(publisher_log, logs, readable, true));
  Frontier frontier = *migrated;
  frontier.version = tail.sequence_end;
  frontier.time = tail.time;
  std::vector<LogId> feed_ids(feeds.size());
  std::ranges::transform(feeds, feed_ids.begin(), &FeedInfo::id);
  const auto feed_tails = co_await logs.get_tails(feed_ids, Consistency::kConfirmed);
  for (std::size_t index = 0; index < feed_ids.size(); ++index) {
    const FeedId feed = feed_ids[index];
    auto entry = std::ranges::lower_bound(frontier.feeds, feed, {}, &FeedFrontier::feed);
    if (entry == frontier.feeds.end() || entry->feed != feed) {
      const bool is_initial = readable->version == 0 && feeds[index].is_initial;
      entry = frontier.feeds.insert(entry, {.feed = feed,
                                            .join_offset = is_initial ? 0 : kUndecidedOffset,
                                            .first_version = readable->version + 1,
                                            .addition_time = readable->time});
    }
    if (entry->join_offset == kUndecidedOffset) {
      entry->mark_join_offset_lost();
    }
    // The lost records may have published any prefix, and no answer may move backward.
    TRAFMAT_CO_ASSIGN(const LogTail feed_tail, Result<LogTail>(feed_tails[index]));
    entry->advance_sealed_end(feed_tail.valid_end);
    entry->open = make_feed_prefix(feed_tail);
  }
  spdlog::warn("the publisher's records after version={} are lost; continuing without them",
               readable->version);
  co_return std::make_shared<const Frontier>(std::move(frontier));
}

}  // namespace trafmat
