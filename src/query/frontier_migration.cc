#include "query/frontier_migration.h"

namespace trafmat {
namespace {

// An added feed accepted frames at once, so by its leader's clock they may precede even the last
// frontier without the feed.
constexpr UnixMicros kAdditionMarginMicros = 60'000'000;

// Returns the times of the last frontier without `predicate` and the first one with it, or zeros if
// the former has expired.
Task<Result<TimeRange>> find_change(PublisherLogReader& publisher_log, std::uint64_t last_version,
                                    PublisherLogReader::Predicate predicate) {
  TRAFMAT_CO_ASSIGN(const std::uint64_t version,
                    co_await publisher_log.find_first_version(last_version, std::move(predicate)));
  const Result<FrontierPtr> before = co_await publisher_log.read_frontier(version - 1);
  const Result<FrontierPtr> after = co_await publisher_log.read_frontier(version);
  if (before && after) {
    co_return TimeRange{(*before)->time, (*after)->time};
  }
  const Error error = before ? after.error() : before.error();
  co_return error.code == ErrorCode::kExpired ? Result<TimeRange>(TimeRange{}) : error;
}

}  // namespace

Task<Result<FrontierPtr>> migrate_frontier(PublisherLogReader& publisher_log, FrontierPtr last) {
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
                      co_await find_change(publisher_log, entry.first_version, is_listed));
    entry.watermark = {std::max(entry.sealed_end, entry.open.valid_end), entry.open.sequence_end};
    entry.addition_time = addition.to;
    entry.min_frame_time = std::max<UnixMicros>(addition.from - kAdditionMarginMicros, 0);
    if (entry.is_retired) {
      TRAFMAT_CO_ASSIGN(const TimeRange retirement,
                        co_await find_change(publisher_log, last->version, is_retired));
      entry.retirement_time = retirement.to;
    }
  }
  co_return std::make_shared<const Frontier>(std::move(frontier));
}

}  // namespace trafmat
