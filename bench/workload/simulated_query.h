#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/cut.h"
#include "common/packet_details.h"
#include "common/summary.h"
#include "protocol/workload.pb.h"

namespace trafmat {

enum class QueryClass : std::uint8_t {
  kNewestMerged,
  kEarlierMerged,
  kSingleFeed,
  kOpenMerged,
  kFeedSubset,
  // The investigators' classes, each about any earlier time.
  kOldSingleFeed,
  kOldFeedSubset,
  kFilter,
  kGrouping,
  kDrillDown,
  kHistory,
  kWindowListing
};

inline constexpr std::array<std::string_view, 12> kQueryClassNames = {
    "newest_merged", "earlier_merged",  "single_feed",     "open_merged",
    "feed_subset",   "old_single_feed", "old_feed_subset", "filter",
    "grouping",      "drill_down",      "history",         "window_listing"};

inline constexpr auto kAnalystClassCount = static_cast<std::size_t>(QueryClass::kOldSingleFeed);

// The indexes of the classes that `scenario` uses.
[[nodiscard]] std::vector<std::size_t> list_query_classes(const wire::Scenario& scenario);

inline constexpr std::uint32_t kGroupingPrefixLength = 24;
inline constexpr UnixMicros kHistoryRangeMicros = 60'000'000;

enum class FilterParameter : std::uint8_t {
  kSources,
  kDestinations,
  kExcludeSources,
  kExcludeDestinations
};

inline constexpr std::array<std::string_view, 4> kFilterParameterNames = {
    "sources", "destinations", "exclude_sources", "exclude_destinations"};

enum class SimulatedSelector : std::uint8_t { kIndex, kLatest, kOpen, kNow, kTime };

inline constexpr std::array<std::string_view, 5> kSelectorNames = {
    "index=K", "index=latest", "index=open", "at=now", "at=TIME"};

// One GET request with the default metrics.
struct SimulatedQuery {
  // Selects the endpoint and its parameters. The classes before kFilter make the same request.
  QueryClass query_class = QueryClass::kNewestMerged;
  SimulatedSelector selector = SimulatedSelector::kNow;
  int level = kMinLevel;
  std::uint64_t index = 0;    // For kIndex.
  UnixMicros time = 0;        // For kTime.
  std::vector<FeedId> feeds;  // Increasing. Empty selects all.
  std::uint32_t top_count = kDefaultTopCount;
  FilterParameter filter_parameter = FilterParameter::kSources;  // For kFilter.
  AddressPrefix prefix;                                          // For kFilter and kDrillDown.
  Weight weight = Weight::kPackets;
  bool needs_services = false;  // For kDrillDown.

  [[nodiscard]] std::string format_target() const;

  // Whether its answers have the metrics of all links of their cuts, by address.
  [[nodiscard]] bool has_plain_metrics() const {
    return query_class < QueryClass::kFilter || query_class == QueryClass::kHistory;
  }
};

struct ParsedAnswer {
  bool is_open = false;
  int level = 0;
  Cut cut;
  std::vector<std::uint64_t> indices;  // One per entry of `cut`, like `sequences`.
  std::vector<OffsetRange> sequences;
  Summary summary;

  // Indexed by feed; 0 for a feed without a window.
  [[nodiscard]] std::vector<std::uint64_t> get_valid_ends(std::size_t feed_count) const;
};

// Parses the body of a response with status 200. A history has one answer per point, a window
// listing one per window, and every other class exactly one. Those of a drill-down or a listing
// have an empty summary.
Result<std::vector<ParsedAnswer>> parse_answers(QueryClass query_class, std::string_view body);

}  // namespace trafmat
