#include "query/rollup/rollup_reader.h"

#include <map>

namespace trafmat {
namespace {

Error make_missing_error(std::uint64_t sequence, std::string_view part) {
  return make_error(ErrorCode::kCorrupt, "the rollup record at sequence={} lacks {}", sequence,
                    part);
}

}  // namespace

Task<Result<RollupHead>> RollupReader::read_head(std::uint64_t sequence) const {
  TRAFMAT_CO_ASSIGN(const SharedBytes payload, co_await read_payload_(sequence));
  TRAFMAT_CO_ASSIGN(RollupRecord record, co_await run_on_worker([&] {
                      return decode_rollup_record(as_string_view(payload.span()), sequence, {},
                                                  rankings_);
                    }));
  if (!record.head) {
    co_return make_missing_error(sequence, "a head");
  }
  co_return std::move(*record.head);
}

Task<Status> RollupReader::read_feed_traffic(const RollupHead& head, FeedPredicate is_selected,
                                             TrafficConsumer consume) const {
  std::map<std::uint64_t, std::vector<FeedId>> feeds_by_sequence;
  for (const auto& [feed, entry] : head.feeds) {
    if (is_selected(feed) && head.feeds.size() == 1) {
      co_await run_on_worker([&] { consume(feed, head.traffic); });
    } else if (is_selected(feed)) {
      feeds_by_sequence[entry.traffic_sequence].push_back(feed);
    }
  }
  for (const auto& [sequence, feeds] : feeds_by_sequence) {
    TRAFMAT_CO_ASSIGN(const SharedBytes payload, co_await read_payload_(sequence));
    TRAFMAT_CO_TRY(co_await run_on_worker([&]() -> Status {
      TRAFMAT_ASSIGN(RollupRecord record, decode_rollup_record(as_string_view(payload.span()),
                                                               sequence, feeds, rankings_));
      if (record.feed_traffic.size() != feeds.size()) {
        return make_missing_error(sequence, "the traffic of a feed");
      }
      for (auto& [feed, traffic] : record.feed_traffic) {
        consume(feed, std::move(traffic));
      }
      return {};
    }));
  }
  co_return Status{};
}

Task<Result<Rollup>> RollupReader::read_rollup(std::uint64_t sequence) const {
  Rollup rollup;
  TRAFMAT_CO_ASSIGN(rollup.head, co_await read_head(sequence));
  TRAFMAT_CO_TRY(co_await read_feed_traffic(
      rollup.head, [](FeedId) { return true; },
      [&](FeedId feed, RollupTraffic traffic) { rollup.feed_traffic[feed] = std::move(traffic); }));
  co_return rollup;
}

}  // namespace trafmat
