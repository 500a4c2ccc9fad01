#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "common/parameters.h"
#include "query/select/feed_availability.h"
#include "query/select/resolved_cut.h"
#include "query/select/selector_resolver.h"

// The selector `from` and `to`: every frame that a feed's leader accepted in a time range.
namespace trafmat {

struct TimeRangeSelector {
  std::optional<std::vector<FeedId>> feeds;  // Sorted and distinct. Absent for `all`.
  TimeRange range;
  // For `to=now`, which includes every acknowledged frame even if a leader's clock is ahead.
  bool includes_tails = false;
  // The frames of a feed that end after this are omitted, so that an open range can be repeated.
  std::map<FeedId, std::uint64_t> sequence_ends;
};

[[nodiscard]] inline bool has_time_range(const Parameters& parameters) {
  return parameters.contains("from") || parameters.contains("to") ||
         parameters.contains("sequence_end");
}

// Reads `from`, `to`, `sequence_end` and `feeds`, and refuses `level`, `index` and `at`.
Result<TimeRangeSelector> parse_time_range_selector(const Parameters& parameters, UnixMicros now);

// Use it from the executor of `resolver`.
class TimeRangeResolver {
 public:
  // Transient failures are retried until `timeout`.
  TimeRangeResolver(Duration timeout, ServiceContext& context, ClusterView& cluster,
                    LogService& logs, SelectorResolver& resolver)
      : timeout_(timeout), context_(context), cluster_(cluster), logs_(logs), resolver_(resolver) {}

  // The cut includes every frame of the range that was acknowledged before the call. Returns
  // kExpired if a part of it is below a retention floor or in a lost period, or if a backward step
  // of the clock has left other frames between its own.
  Task<Result<ResolvedCut>> resolve_range(TimeRangeSelector selector);

  // Returns kExpired if `cut`, a result of resolve_range, has since come to overlap a lost period.
  Task<Status> check_range(ResolvedCut cut);

  // Returns the periods in which a recovery may have lost whole feeds and the publisher's records.
  [[nodiscard]] std::vector<TimeRange> list_lost_periods() const;

  // Returns kTooLarge if one history may not evaluate `packet_count` packets.
  Status check_packet_limit(std::uint64_t packet_count) const;

 private:
  // `view` is set for `all`, and `feeds` are then the candidates.
  Task<Result<ResolvedCut>> admit_and_read_cut(const TimeRangeSelector& selector,
                                               const std::optional<FrontierView>& view);
  Task<Result<ResolvedCut>> read_cut(const TimeRangeSelector& selector,
                                     const std::vector<FeedId>& feeds,
                                     const std::optional<FrontierView>& view);
  Task<Result<ResolvedCut>> read_windows(const TimeRangeSelector& selector, TimeRange range,
                                         const std::vector<FeedId>& feeds,
                                         const std::vector<LogTail>& tails,
                                         const std::optional<FrontierView>& view);
  Task<std::vector<FeedId>> list_predated_feeds(const Frontier& frontier, TimeRange range);

  Duration timeout_;
  ServiceContext& context_;
  ClusterView& cluster_;
  LogService& logs_;
  SelectorResolver& resolver_;
  FeedAvailability availability_{cluster_};
};

}  // namespace trafmat
